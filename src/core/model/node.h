#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "model/message.h"

namespace cuelock {

enum class Delivery : std::uint8_t {
  kUrgent,
  /// Does not wake the receiver, which reads it before its next poll.
  kDeferred,
  /// Urgent, and causes Node::observe_unreachable if the receiver's host finds its port closed.
  kProbe,
};

/// The authenticated sender of a message, and the time at which the receiver's kernel got it.
struct Origin {
  NodeId node;
  Incarnation incarnation;
  LocalTime arrival;
  Delivery delivery = Delivery::kUrgent;
};

struct OutgoingMessage {
  NodeId destination;
  /// Shared by consecutive elements of a multicast, so that the host encodes it once.
  std::shared_ptr<const Message> message;
  Delivery delivery = Delivery::kUrgent;
};

/// The identity and current time of one node, and the effects that it produces. The host sets
/// `now` before each call into the node, and empties the vectors after each poll.
struct NodeContext {
  const Rig& rig;
  NodeId id;
  Incarnation incarnation;
  LocalTime now;

  std::vector<OutgoingMessage> outbox;
  /// Names of the infrequent branches taken. The daemon logs them and the simulator counts them.
  std::vector<std::string_view> events;
  /// The earliest time requested with `wake_at`. The host resets it before each poll.
  LocalTime wake_time = kDistantFuture;
  HostTable hosts;
  /// Set with `now`. Its only use is to measure an outage of the whole rig.
  WallTime wall_time;
  /// The measured round trip between this node and the sink, or from the sink to a typical player.
  Duration round_trip{};
  /// With sink pairs: the round that a sink has adopted, or the last committed one that a voter has
  /// heard of.
  SinkRound sink_round;

  void send_message(NodeId destination, Message message, Delivery delivery = Delivery::kUrgent) {
    multicast_message({&destination, 1}, std::move(message), delivery);
  }
  void multicast_message(std::span<const NodeId> destinations, Message message,
                         Delivery delivery = Delivery::kUrgent);
  [[nodiscard]] bool is_on_lan() const { return round_trip <= 1ms; }
  /// `name` must be a string literal.
  void record_event(std::string_view name) { events.push_back(name); }
  void wake_at(LocalTime time) { wake_time = std::min(wake_time, time); }
  /// Returns whether `deadline` has passed, and otherwise requests a poll at that time.
  [[nodiscard]] bool check_deadline(LocalTime deadline) {
    if (now >= deadline) return true;
    wake_at(deadline);
    return false;
  }
  /// A periodic timer: returns whether `next_time` has passed, and then moves it `interval` ahead.
  [[nodiscard]] bool check_interval(LocalTime& next_time, Duration interval) {
    const bool expired = now >= next_time;
    if (expired) next_time = now + interval;
    wake_at(next_time);
    return expired;
  }
};

/// A deterministic state machine with no socket, file, thread or clock. The daemon and the
/// simulator drive it alike: deliver every input that has arrived, then poll once.
class Node {
 public:
  Node() = default;
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;
  virtual ~Node() = default;

  virtual void receive_message(const Origin& origin, const Message& message) = 0;
  /// A hint that the process of `node` has ended. It is not authenticated, and may be late or
  /// wrong.
  virtual void observe_unreachable(NodeId /*node*/) {}
  /// Acts on the inputs and on expired deadlines. Called at start, after any input (an urgent
  /// message, a request, a finished sync, loaded media) and at `wake_time`. Every message that
  /// arrived before `now` has been delivered.
  virtual void poll() = 0;
};

}  // namespace cuelock
