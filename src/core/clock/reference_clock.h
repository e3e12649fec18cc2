#pragma once

#include <optional>

#include "clock/clock_follower.h"
#include "clock/clock_search.h"
#include "model/frame_record.h"

namespace cuelock {

/// A sink's show clock. That of a single sink or of the arbiter is the *source*, which defines show
/// time: its monotonic clock plus a constant offset. Every other sink follows the arbiter.
class ReferenceClock {
 public:
  /// `marked_time` is the start of the tick in the sink's marker, if it has one.
  ReferenceClock(NodeContext& context, ClockBound stored_bound,
                 std::optional<ShowTime> marked_time);

  void answer_probe(const Origin& origin, const ClockProbe& probe);
  void receive_reply(const Origin& origin, const ClockReply& reply);
  /// Like `receive_reply`, but it neither starts the clock nor counts towards a quorum.
  void receive_bound(const Origin& origin, const ClockReply& reply);
  /// No call both stops and starts the clock.
  void poll();
  /// Starts a new era if this is the source and it is before `reached_time`, and returns whether it
  /// did.
  [[nodiscard]] bool skip_past(ShowTime reached_time);
  /// Lets the arbiter of the adopted round start the era that the round names, once.
  void permit_era_start() { permitted_era_ = context_.sink_round.era; }
  void set_presented_tick(ShowFrame tick, LogPosition release) {
    bound_.presented_time = context_.rig.frame_rate.get_frame_start(tick);
    bound_.presented_release = release;
  }
  /// Sends the last presented tick to `nodes`, which otherwise learn it with their next probe.
  void send_presented_time(const std::vector<NodeId>& nodes);
  /// An earlier sink may have presented the cues up to this time. Requires `is_running()`.
  [[nodiscard]] ShowTime get_previous_presented_time() const { return previous_presented_time_; }
  /// The downtime that ends before `tick`. It is empty in later calls. Requires `is_running()`.
  [[nodiscard]] Downtime take_downtime(ShowFrame tick);

  /// The clock of a pair's sink stops when its era ends, until it has the time of the next one.
  [[nodiscard]] bool is_running() const { return running_; }
  /// It runs and, with sink pairs, in the era that the adopted round names.
  [[nodiscard]] bool is_locked() const;
  /// With sink pairs: no node has supplied the time of that era, and this sink may not start it.
  [[nodiscard]] bool needs_era() const {
    return !running_ && !may_start_era() && search_->has_failed();
  }
  [[nodiscard]] bool has_waiting_player() const;
  /// Becomes false before a single sink's clock runs if a node knows of a later tick or era than
  /// the marker.
  [[nodiscard]] bool has_marked_time() const {
    return context_.rig.has_sink_pairs() || search_->get_marked_time();
  }
  /// True once a voter has shown, after the start, that the trusted marker was stale.
  [[nodiscard]] bool is_marker_refuted() const { return is_marker_stale_; }
  /// True if the marker or another node has outlived the previous sink process.
  [[nodiscard]] bool is_show_in_progress() const { return is_show_in_progress_; }
  /// True if a node that kept running has supplied the time.
  [[nodiscard]] bool is_inherited() const { return search_->get_sample().has_value(); }
  [[nodiscard]] bool is_first_start() const { return !is_inherited() && bound_.era == ShowTime(); }
  [[nodiscard]] const ClockBound& get_bound() const {
    return running_ ? bound_ : search_->get_bound();
  }

  /// These three require `is_running()`. The current time never decreases: after a correction
  /// backwards, it is constant until the estimate has reached it again.
  [[nodiscard]] ShowTime to_show_time(LocalTime time) const;
  [[nodiscard]] LocalTime to_local_time(ShowTime time) const;
  /// The bound of the difference to the source, or 2.5 ms if that is less.
  [[nodiscard]] Duration get_error() const;

 private:
  [[nodiscard]] bool may_start_era() const { return permitted_era_ == context_.sink_round.era; }
  [[nodiscard]] std::optional<ShowTime> find_start_time();
  [[nodiscard]] ShowTime estimate_show_time(LocalTime time) const;
  void start_clock(ShowTime start_time);
  void stop_clock();
  /// Makes them probe this sink at once, for the time of a new era.
  void prompt_other_sinks();
  void set_time(ShowTime time);
  /// Becomes the source or a follower, as the adopted round says.
  void update_role();
  void follow_reply(const Origin& origin, const ClockReply& reply);
  void check_late_reply(NodeId sender, const ClockReply& reply);

  NodeContext& context_;
  /// Always set. It is complete while the clock runs.
  std::optional<ClockSearch> search_;
  /// As stored, or when the clock last stopped.
  ClockBound previous_bound_;
  ClockBound bound_;
  std::optional<LogPosition> permitted_era_;

  /// If the clock has started from an unconfirmed marker: the voters that have not answered yet.
  VoterSet unchecked_voters_;
  bool is_marker_stale_ = false;

  bool running_ = false;
  /// The first probe from a player since the clock last ran.
  LocalTime player_probe_time_ = kDistantFuture;
  /// Applies without `follower_`.
  Duration offset_{};
  /// Set, with an estimate, while another sink is the source.
  std::optional<ClockFollower> follower_;
  ClockSource source_;
  /// The reading before the follower's last correction.
  ClockSample last_reading_;

  bool is_show_in_progress_ = false;
  /// No earlier sink presented a frame that starts after this time.
  std::optional<ShowTime> downtime_start_;
  bool has_skipped_ = false;
  ShowTime previous_presented_time_;
};

}  // namespace cuelock
