#pragma once

#include "model/media_table.h"
#include "model/sink_status_table.h"
#include "sink/lost_release_detector.h"
#include "sink/output_control.h"
#include "sink/release_arbiter.h"

namespace cuelock {

/// Stands for the video router: it keeps the show clock, releases cues and presents one record per
/// surface and tick.
class Sink final : public Node {
 public:
  Sink(NodeContext& context, Disk& disk, TickRecorder& recorder);

  void receive_message(const Origin& origin, const Message& message) override;
  void poll() override;

  /// Takes effect on the next tick.
  void submit_command(AttemptId attempt, SinkVerb verb, NodeId player, Arrival arrival) {
    control_.submit_command(attempt, verb, player, arrival);
  }
  /// Call it after each poll.
  [[nodiscard]] std::vector<AttemptReply> take_replies();
  /// Starts storing released entries, as each tick does. Returns whether work remains.
  bool store_released();
  [[nodiscard]] ClusterStatus get_status() const;
  [[nodiscard]] const FeedFollower& get_feed() const { return log_.feed; }
  /// Zero on the source of the show time; unset without that time.
  [[nodiscard]] std::optional<Duration> get_clock_error() const {
    return clock_.is_running() ? std::optional(clock_.get_error()) : std::nullopt;
  }
  [[nodiscard]] std::vector<CueMiss> take_new_misses() { return presenter_.take_new_misses(); }
  /// True if the log has the complete entries up to the release.
  [[nodiscard]] bool can_supply_release() const;
  [[nodiscard]] bool is_presenting() const { return presenter_.is_presenting(); }
  /// True while most voters lack a leader and wait for released entries that the log lacks.
  [[nodiscard]] bool has_unserved_voters() const { return lost_release_.has_waiting_majority(); }
  /// True once the release has proved lost or stale. The host then starts a new incarnation.
  [[nodiscard]] bool needs_restart() const { return needs_restart_; }

 private:
  void handle_command(const Origin& origin, const SinkCommand& command);
  /// Replies to commands wait while this is true, so that a power loss does not undo them.
  [[nodiscard]] bool is_storing_command();
  void handle_clock_reply(const Origin& origin, const ClockReply& reply);
  void run_ticks(bool was_running);
  void report_to_voters();
  [[nodiscard]] SinkStatus make_status() const;
  void send_status(std::span<const NodeId> receivers);
  [[nodiscard]] std::vector<NodeId> list_status_receivers() const;
  void merge_sink_statuses(ClusterStatus& status) const;

  NodeContext& context_;
  TickRecorder& recorder_;
  SinkLog log_;
  ReferenceClock clock_;
  LoadMonitor load_{context_};
  Presenter presenter_{context_, log_, clock_, load_, recorder_};
  ReleaseArbiter arbiter_{context_, log_, clock_, presenter_, recorder_};
  OutputControl control_{context_, log_.store, clock_, presenter_.get_switcher()};
  MediaTable media_table_{context_};
  LostReleaseDetector lost_release_{context_};
  SinkStatusTable statuses_{context_};
  /// The round and the presentation state in the last status.
  std::pair<LogPosition, bool> reported_membership_;
  bool needs_restart_ = false;
  std::vector<SurfaceStatus> reported_statuses_;
  LocalTime next_media_report_time_ = kDistantPast;
  LocalTime next_status_time_ = kDistantPast;
  LocalTime other_pairs_status_time_ = kDistantPast;
};

}  // namespace cuelock
