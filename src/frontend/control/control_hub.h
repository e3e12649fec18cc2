#pragma once

// The one connection between the control protocols and a node's protocol thread.
//
//   ControlHub hub(rig, node, options);
//   HttpServer http(hub, http_options);  // Each adapter opens its sockets on hub.get_io_context().
//   const ControlThread thread(hub);     // Last, so it stops before an adapter is destroyed.
//
// Every adapter runs on that one control thread, which has real-time priority. A handler must not
// block, and must return after a bounded amount of input. Longer work belongs on a
// BackgroundThread.

#include <functional>
#include <memory>
#include <thread>

#include "api/alarms.h"
#include "api/staged_media.h"
#include "control/attempt_table.h"
#include "model/status.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace cuelock {

/// Applies separately to the levels and to the timecode readings of one protocol step. Beyond it,
/// superseded levels and the oldest readings are dropped.
inline constexpr std::size_t kMaxQueuedValueCount = 16'384;
inline constexpr Duration kUpdateInterval = 100ms;
inline constexpr std::size_t kMaxDecisionsPerUpdate = 1024;

struct PlaybackForecast;

struct StatusUpdate {
  ClusterStatus status;
  /// Final answers to the requests of all consoles, in log order: those since the previous update,
  /// or the latest ones after any call of `subscribe`. Compare Reply::log_index to skip repeats.
  std::vector<Decision> decisions;
  /// The result of find_asset_alarm for the loaded show and the active media.
  std::optional<Alarm> asset_alarm;
  /// Set for `query_forecast`, unless the voter cannot provide one.
  std::shared_ptr<const PlaybackForecast> forecast;
};

/// The update is immutable, so a handler may keep it and pass it to another thread.
using StatusHandler = std::function<void(const std::shared_ptr<const StatusUpdate>&)>;
/// The subscription ends when this pointer is reset or destroyed.
using Subscription = std::shared_ptr<const StatusHandler>;

struct ControlHubOptions {
  /// Runs on the control thread after a batch of input. It must not block, and must cause the
  /// protocol thread to call take_input.
  std::function<void()> on_input;
  /// Returns the media versions to add since the last call. It runs on a thread of its own.
  std::function<std::vector<StagedMedia>()> read_staged_media;
};

class ControlHub {
 public:
  /// `rig` must outlive the hub.
  ControlHub(const Rig& rig, NodeId node, ControlHubOptions options);
  ControlHub(const ControlHub&) = delete;
  ControlHub& operator=(const ControlHub&) = delete;
  ~ControlHub();

  // For any thread.

  [[nodiscard]] boost::asio::io_context& get_io_context();
  /// Has only the initial assets; validate requests against get_names().get_rig().
  [[nodiscard]] const Rig& get_rig() const { return rig_; }
  [[nodiscard]] NodeId get_node() const { return node_; }

  // For adapters: on the control thread, or before it starts. Handlers run on that thread, and
  // never inside the call that registers them.

  /// Surfaces, the loaded show's surface groups, nodes and assets.
  [[nodiscard]] const NameIndex& get_names() const;
  /// Reads the disk for newly staged assets, and returns whether it found a new version. On the cue
  /// path, call it only after a lookup has failed. It waits up to 80 ms for the disk.
  bool reload_media_names();
  /// Whether a read has outlasted that wait, so that get_names may lack a staged version.
  [[nodiscard]] bool is_reading_media_names() const;
  /// The active version, if this host lacks its manifest.
  [[nodiscard]] std::optional<MediaVersion> find_missing_manifest() const;
  /// Never null. It has no lists until a show is loaded.
  [[nodiscard]] const std::shared_ptr<const Show>& get_show() const;
  /// `on_show` runs after each change of the show, with the time at which its load arrived.
  void set_show_handler(std::function<void(LocalTime)> on_show);
  [[nodiscard]] const ReplyCounters& get_counters() const;
  /// The number of requests and levels that were submitted.
  [[nodiscard]] std::int64_t get_command_count() const;
  /// `prefix`, a random number of this process and a counter, for a sender that supplies no id.
  [[nodiscard]] std::string generate_request_id(std::string_view prefix);

  /// `request` must have passed validate_request. `on_reply` runs once, within 2 s of `arrival`.
  /// The sender is `request.console` or, if that is empty, `connection_id`.
  void submit_request(const Request& request, Arrival arrival, ReplyHandler on_reply,
                      std::uint64_t connection_id = 0) {
    submit_encoded_request(EncodedRequest(request), request.console, arrival, std::move(on_reply),
                           connection_id);
  }
  /// The same for a request of `console` that another thread has encoded.
  void submit_encoded_request(EncodedRequest request, const std::string& console, Arrival arrival,
                              ReplyHandler on_reply, std::uint64_t connection_id);
  /// Keeps the order of a console whose input is decoded on another thread. Until the matching
  /// `finish_deferred_input`, each request other than a panic waits if `may_have_console` is true
  /// for its console.
  void begin_deferred_input(std::function<bool(const std::string&)> may_have_console);
  /// Ends the oldest deferred input: calls `submit_input`, then submits the requests that waited.
  void finish_deferred_input(const std::function<void()>& submit_input);
  /// Bypasses the log. The reply is kAcknowledged once the sink has executed the command.
  void submit_sink_command(SinkVerb verb, NodeId player, Arrival arrival, ReplyHandler on_reply);
  /// Sets a fader, with no reply. `action` is a kLevel that has passed validate_actions.
  /// `latest_arrival` is for a value that the caller has dated before its last possible time.
  void submit_level(const Action& action, Arrival arrival, std::string group = {},
                    LocalTime latest_arrival = kDistantPast);
  /// The same for several actions, with one level for each surface group that they name.
  void submit_levels(const std::vector<Action>& actions,
                     const std::vector<GroupReference>& references, Arrival arrival,
                     LocalTime latest_arrival = kDistantPast);
  /// TCP gives all messages of one read the `arrival` of the last. If they waited through a stall
  /// of this thread, the result extends back to the start of that stall.
  [[nodiscard]] Arrival get_stream_arrival(LocalTime arrival);
  /// Whether this thread has stalled for more than kMaxInputStall since the start of `arrival`.
  [[nodiscard]] bool has_stalled_since(Arrival arrival);
  void start_stall_detection();
  /// The reply is kAcknowledged once the levels so far would survive the end of this process.
  void confirm_levels(ReplyHandler on_reply);
  /// The reply is kAcknowledged once get_show has every load that was acknowledged before this
  /// call.
  void confirm_show(ReplyHandler on_reply);
  /// `frame_start` is when `reading.timecode` began.
  void submit_timecode(TimecodeReading reading, LocalTime frame_start);
  void force_recovery();
  /// Calls `on_status` once. Concurrent queries share one status.
  void query_status(StatusHandler on_status);
  /// The same with StatusUpdate::forecast. The caller limits the rate.
  void query_forecast(StatusHandler on_status);
  /// Calls `on_update` every kUpdateInterval. Without a subscriber the hub does not poll.
  [[nodiscard]] Subscription subscribe(StatusHandler on_update);

  // For the protocol thread.

  /// The input since the last call. Cheap enough to call before every poll.
  [[nodiscard]] ControlInput take_input();
  /// Each attempt and each sink command needs exactly one reply. An empty vector costs nothing.
  void deliver_replies(std::vector<AttemptReply> replies);
  /// Must be called once for each input with `status_requested`.
  void deliver_status(ClusterStatus status, std::vector<Decision> decisions = {},
                      std::shared_ptr<const PlaybackForecast> forecast = nullptr);
  void deliver_show(std::shared_ptr<const Show> show, LocalTime load_time = kDistantFuture);
  /// Reports a media version that the log has activated. The last one is active.
  void deliver_media_version(MediaVersion version);
  void deliver_active_media(MediaSwitch media);

 private:
  struct State;

  const Rig& rig_;
  NodeId node_;
  std::unique_ptr<State> state_;
};

/// Runs the handlers of a hub and its adapters, with the priority of the thread that creates it.
class ControlThread {
 public:
  explicit ControlThread(ControlHub& hub);
  ControlThread(const ControlThread&) = delete;
  ControlThread& operator=(const ControlThread&) = delete;
  /// Stops and joins the thread. Pending handlers never run.
  ~ControlThread();

 private:
  boost::asio::io_context& io_context_;
  std::thread thread_;
};

}  // namespace cuelock
