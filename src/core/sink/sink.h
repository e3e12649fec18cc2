#pragma once

#include "clock/reference_clock.h"
#include "feed/feed_follower.h"
#include "model/media_table.h"
#include "sink/confirmation_tracker.h"
#include "sink/feed_monitor.h"
#include "sink/hold_monitor.h"
#include "sink/leader_link.h"
#include "sink/lost_release_detector.h"
#include "sink/miss_tracker.h"
#include "sink/output_control.h"
#include "sink/output_stage.h"
#include "sink/panic_filter.h"
#include "sink/player_table.h"
#include "sink/release_publisher.h"
#include "sink/sink_store.h"
#include "sink/switcher.h"
#include "timeline/timeline.h"

namespace cuelock {

/// Stands for the video router: it keeps the show clock, releases cues and presents one record per
/// surface and tick.
///
/// After a start it needs, in this order, the time, a release that it can trust together with the
/// entries up to it, and a short warm-up in which the players learn the new fences.
class Sink final : public Node {
 public:
  Sink(NodeContext& context, Disk& disk, TickRecorder& recorder);

  void receive_message(const Origin& origin, const Message& message) override;
  void poll() override;

  /// Takes effect on the next tick.
  [[nodiscard]] Reply submit_command(SinkVerb verb, NodeId player, Arrival arrival);
  /// Replies to commands wait while this is true, so that a power loss does not undo them.
  [[nodiscard]] bool is_storing_command();
  /// Starts storing released entries, as each tick does. Returns whether work remains.
  bool store_released();
  [[nodiscard]] ClusterStatus get_status() const;
  [[nodiscard]] std::vector<CueMiss> take_new_misses() { return misses_.take_new_misses(); }
  /// True if the log has the complete entries up to the release.
  [[nodiscard]] bool can_supply_release() const;
  [[nodiscard]] bool is_presenting() const { return presenting_; }
  /// True while most voters lack a leader and wait for released entries that the log lacks.
  [[nodiscard]] bool has_unserved_voters() const { return lost_release_.has_waiting_majority(); }
  /// True once the release has proved lost or stale. The host then starts a new incarnation.
  [[nodiscard]] bool needs_restart() const { return needs_restart_; }

 private:
  void handle_record(const Origin& origin, const FrameRecord& record);
  void handle_report(const Origin& origin, const PlayerReport& report);
  void handle_command(const Origin& origin, const SinkCommand& command);
  void handle_clock_reply(const Origin& origin, const ClockReply& reply);
  void handle_update(const Origin& origin, const FeedUpdate& update);

  void start_ticks();
  void follow_log();
  void close_due_ticks();
  [[nodiscard]] bool is_warm_up_over();
  /// Returns the surfaces that were not blank.
  SurfaceSet present_tick(Duration lateness);
  void check_executions(const SurfaceSet& presented);
  void repair_losses();
  void release_entries();

  void report_to_voters();
  void send_status();

  /// True if the release is exact and the log has it.
  [[nodiscard]] bool has_current_release() const;
  /// The voters treat a sink that cannot as unreachable.
  [[nodiscard]] bool can_run_cues() const;
  [[nodiscard]] SurfaceSet get_dark_surfaces() const;
  [[nodiscard]] std::vector<SurfaceStatus> get_surface_statuses() const;
  /// What the players should hold.
  [[nodiscard]] LogPosition get_offered_position() const;
  [[nodiscard]] ShowFrame get_frame_at(LocalTime time) const;
  [[nodiscard]] LocalTime get_tick_deadline() const;

  NodeContext& context_;
  TickRecorder& recorder_;
  SinkStore store_;
  ReferenceClock clock_;
  FeedFollower feed_;
  const Log& log_;
  ConfirmationTracker confirmations_;
  PanicFilter panics_;
  Timeline timeline_;
  Switcher switcher_;
  OutputControl control_{context_, store_, clock_, switcher_};
  PlayerTable players_;
  HoldMonitor holds_{context_, players_};
  /// Used until presentation starts. It also finds players that are merely late, so it is no alarm.
  HoldMonitor startup_holds_{context_, players_};
  MissTracker misses_{context_, store_, confirmations_};
  MediaTable media_table_;
  LeaderLink leader_link_;
  FeedMonitor feed_monitor_{context_, log_, leader_link_};
  ReleasePublisher release_publisher_;
  LostReleaseDetector lost_release_{context_};
  bool needs_restart_ = false;
  OutputStage outputs_{context_.rig};
  std::optional<Duration> release_margin_;
  std::vector<SurfaceStatus> reported_statuses_;

  /// The next tick to close. It advances whenever the clock runs, also before presentation starts.
  ShowFrame open_tick_;
  LocalTime tick_start_time_;
  LocalTime record_time_ = kDistantPast;

  std::size_t repair_count_ = 0;
  bool presenting_ = false;
  LocalTime warm_up_start_ = kDistantFuture;

  LocalTime next_media_report_time_ = kDistantPast;
  LocalTime next_status_time_ = kDistantPast;
};

}  // namespace cuelock
