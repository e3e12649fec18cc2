#pragma once

#include "model/devices.h"
#include "sink/feed_forwarder.h"
#include "sink/hold_monitor.h"
#include "sink/miss_tracker.h"
#include "sink/output_stage.h"
#include "sink/release_publisher.h"
#include "sink/sink_log.h"

namespace cuelock {

/// The sink's side towards its players: it collects their records and holds, tells them the release
/// and presents one record per surface and tick.
///
/// After a start it needs, in this order, the time, a release that it can trust together with the
/// entries up to it, and a short warm-up in which the players learn the new fences.
class Presenter {
 public:
  Presenter(NodeContext& context, SinkLog& log, ReferenceClock& clock, LoadMonitor& load,
            TickRecorder& recorder)
      : context_(context), log_(log), clock_(clock), load_(load), recorder_(recorder) {}

  void receive_report(const Origin& origin, const PlayerReport& report);
  void observe_partner_statuses(const std::vector<SurfaceStatus>& statuses);
  /// Called when the clock starts or skips. The next four require a running clock.
  void start_ticks();
  /// For the frame log only.
  void set_healthy_voters(VoterSet voters) { healthy_voters_ = voters; }
  /// Returns whether any was due.
  bool close_due_ticks(const SurfaceSet& out_of_service);
  /// Until SinkLog::may_present and a warm-up start it again.
  void stop_presentation();
  /// Called just before the release advances to `position`.
  void prepare_release(LogPosition position);
  /// Sends new entries, the release, the requests for the holds that `decision` awaits, and
  /// repairs.
  void update_players(const ReleaseDecision& decision);
  [[nodiscard]] ShowFrame get_frame_at(LocalTime time) const;

  [[nodiscard]] bool is_presenting() const { return log_.is_presented; }
  /// The next tick to close. It advances whenever the clock runs, also before presentation starts.
  [[nodiscard]] ShowFrame get_open_tick() const { return open_tick_; }
  [[nodiscard]] ShowFrame get_first_presented_tick() const { return first_presented_tick_; }
  [[nodiscard]] SurfaceInputs get_surface_inputs();
  [[nodiscard]] SurfaceSet get_dark_surfaces() const;
  [[nodiscard]] std::vector<SurfaceStatus> get_surface_statuses() const;
  [[nodiscard]] OutputReport make_output_report() const { return outputs_.make_report(); }
  [[nodiscard]] const RecentMisses& get_recent_misses() const {
    return misses_.get_recent_misses();
  }
  [[nodiscard]] std::vector<CueMiss> take_new_misses() { return misses_.take_new_misses(); }
  [[nodiscard]] const SinkLoad& get_load() const { return load_.get_load(); }
  [[nodiscard]] Switcher& get_switcher() { return switcher_; }

 private:
  [[nodiscard]] bool is_warm_up_over();
  void start_presentation();
  /// Returns the surfaces that were not blank.
  SurfaceSet present_tick(Duration lateness, const SurfaceSet& out_of_service);
  [[nodiscard]] bool is_open_tick_in_doubt() const;
  void check_executions(const SurfaceSet& presented, const SurfaceSet& out_of_service);
  [[nodiscard]] PairShare get_pair_share() const;
  /// Under load, marks both players of a surface that has or will get one good record.
  /// Repairing the other would delay the records of other surfaces.
  void skip_covered_surfaces(std::vector<bool>& delivered) const;
  void repair_losses();
  [[nodiscard]] LocalTime get_tick_deadline() const;

  NodeContext& context_;
  SinkLog& log_;
  ReferenceClock& clock_;
  LoadMonitor& load_;
  TickRecorder& recorder_;
  const MemberMarker& member_ = log_.store.get_member_marker();
  std::size_t pair_ = context_.rig.get_pair(context_.id);
  SurfaceSet surfaces_ = context_.rig.get_pair_surfaces(pair_);
  SurfaceSet unserved_surfaces_ = context_.rig.get_all_surfaces() - surfaces_;
  Switcher switcher_{context_, log_.store.get_registers()};
  PlayerTable players_{context_};
  HoldMonitor holds_{context_, players_};
  /// Used until presentation starts. It also finds players that are merely late, so it is no alarm.
  HoldMonitor startup_holds_{context_, players_};
  MissTracker misses_{context_, log_.store, log_.confirmations};
  UnheldEntries unheld_entries_{context_.rig, log_.feed};
  ReleasePublisher release_publisher_{context_,  clock_,          players_,
                                      switcher_, unheld_entries_, load_};
  FeedForwarder forwarder_{context_, log_, clock_, load_, switcher_.get_statuses()};
  OutputStage outputs_{context_.rig};

  VoterSet healthy_voters_;
  /// Those that have a picture in the partner's last status.
  SurfaceSet partner_surfaces_;
  ShowFrame open_tick_;
  ShowFrame first_presented_tick_;
  LocalTime tick_start_time_;
  LocalTime record_time_ = kDistantPast;
  LocalTime warm_up_start_ = kDistantFuture;
  std::size_t repair_count_ = 0;
  /// The end of the log a tick ago. If it has not moved, the sink is idle.
  LogIndex idle_index_;
  bool is_repair_due_ = false;
  LocalTime repair_time_ = kDistantPast;
};

}  // namespace cuelock
