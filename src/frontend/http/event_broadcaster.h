#pragma once

#include <boost/json/object.hpp>
#include <deque>
#include <map>

#include "api/http_response.h"
#include "control/background_thread.h"

namespace cuelock {

class ClientConnection;

/// The field `time_ms` of events and responses.
[[nodiscard]] std::int64_t read_event_time_ms();

struct EventTopics {
  bool status = false;
  bool status_changes = false;
  bool outputs = false;
  bool decisions = false;
};

/// Sends the hub's updates to WebSocket subscribers. Its background thread encodes each message
/// once and writes it to the sockets. A subscriber that has not read the previous messages is
/// skipped, so nothing queues up for it.
class EventBroadcaster {
 public:
  explicit EventBroadcaster(ControlHub& hub) : hub_(hub), thread_(hub, "events") {}

  void set_topics(const std::shared_ptr<ClientConnection>& connection, EventTopics topics);

 private:
  struct Subscriber {
    std::shared_ptr<ClientConnection> connection;
    EventTopics topics;
    // The background thread writes these two.
    std::optional<LogIndex> last_decision_index;
    /// It has received the last broadcast.
    bool is_reading = false;
  };
  struct EncodedDecision {
    LogIndex log_index;
    std::string json;
  };
  /// The messages for the subscribers of one variant of the status.
  struct StatusStream {
    boost::json::object status;
    SharedText complete_frame;
    /// It is `complete_frame` if the changes cannot be expressed.
    SharedText changes_frame;

    void set_status(boost::json::object next_status);
  };
  using Subscribers = std::map<const ClientConnection*, std::shared_ptr<Subscriber>>;
  using Updates = std::deque<std::shared_ptr<const StatusUpdate>>;

  void handle_update(const std::shared_ptr<const StatusUpdate>& update);
  static void finish_broadcast(const Subscribers& subscribers);

  // These run on the background thread, which owns `decisions_` and the streams.
  void broadcast_updates(const Updates& updates, const Subscribers& subscribers);
  /// The index in `decisions_` of the first one that `subscriber` needs.
  [[nodiscard]] std::size_t find_first_decision(const Subscriber& subscriber) const;
  [[nodiscard]] SharedText make_decisions_frame(std::size_t first_index) const;

  ControlHub& hub_;
  Subscribers subscribers_;
  Subscription subscription_;
  /// Those that arrived during the running broadcast.
  Updates pending_updates_;
  std::deque<EncodedDecision> decisions_;
  StatusStream stream_with_outputs_;
  StatusStream stream_without_outputs_;
  BackgroundThread thread_;
};

}  // namespace cuelock
