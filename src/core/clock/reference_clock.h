#pragma once

#include <map>
#include <optional>
#include <set>

#include "clock/clock_estimator.h"
#include "consensus/quorum.h"
#include "model/frame_record.h"
#include "model/node.h"

namespace cuelock {

/// The sink's show clock, which defines show time: its monotonic clock plus an offset that is
/// chosen once, at start.
class ReferenceClock {
 public:
  /// `marked_time` is the start of the tick in the sink's marker, if it has one.
  ReferenceClock(NodeContext& context, ClockBound stored_bound,
                 std::optional<ShowTime> marked_time);

  void answer_probe(const Origin& origin, const ClockProbe& probe);
  void receive_reply(const Origin& origin, const ClockReply& reply);
  /// The part of `receive_reply` that neither takes the time nor counts towards a quorum.
  void receive_bound(NodeId sender, const ClockReply& reply);
  void poll();
  /// Starts a new era if the running clock is before `reached_time`, and returns whether it did.
  [[nodiscard]] bool skip_past(ShowTime reached_time);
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

  [[nodiscard]] bool is_running() const { return running_; }
  /// Becomes false before the clock runs if a node knows of a later tick or era than the marker.
  [[nodiscard]] bool has_marked_time() const { return marked_time_.has_value(); }
  /// True once a voter has shown, after the start, that the trusted marker was stale.
  [[nodiscard]] bool is_marker_refuted() const { return is_marker_stale_; }
  /// True if the marker or another node has outlived the previous sink process.
  [[nodiscard]] bool is_show_in_progress() const { return marked_time_ || best_sample_; }
  /// True if a node that kept running has supplied the time.
  [[nodiscard]] bool is_inherited() const { return best_sample_.has_value(); }
  [[nodiscard]] bool is_first_start() const { return !is_inherited() && bound_.era == ShowTime(); }
  [[nodiscard]] const ClockBound& get_bound() const { return bound_; }

  /// These two require `is_running()`.
  [[nodiscard]] ShowTime to_show_time(LocalTime time) const {
    return ShowTime(time.time_since_epoch() + offset_);
  }
  [[nodiscard]] LocalTime to_local_time(ShowTime time) const {
    return LocalTime(time.time_since_epoch() - offset_);
  }

 private:
  [[nodiscard]] bool is_collection_complete();
  [[nodiscard]] bool is_best_sample_unusable() const;
  void discard_unusable_sample();
  void discard_stale_marker();
  [[nodiscard]] bool proves_marker_stale(const ClockBound& bound) const;
  [[nodiscard]] bool is_marker_confirmed() const;
  [[nodiscard]] bool may_trust_marker();
  void check_late_reply(NodeId sender, const ClockReply& reply);
  [[nodiscard]] bool is_latest_era_known() const;
  [[nodiscard]] std::optional<ShowTime> choose_start_time();
  [[nodiscard]] std::vector<ShowTime> list_extrapolations() const;
  [[nodiscard]] bool has_voter_quorum() const;
  void probe_nodes();

  NodeContext& context_;
  ClockBound bound_;
  /// Of any era. A node that has missed the latest one may have been the last to store a limit.
  ShowTime highest_limit_;
  /// Of any era of this host's sinks. A stale marker starts an era before it.
  ShowTime highest_presented_time_;
  ShowTime stored_limit_;
  std::optional<ShowTime> marked_time_;

  /// If the clock has started from an unconfirmed marker: the voters that have not answered yet.
  VoterSet unchecked_voters_;
  bool is_marker_stale_ = false;

  bool running_ = false;
  Duration offset_{};
  /// No earlier sink presented a frame that starts after this time.
  std::optional<ShowTime> downtime_start_;
  bool has_skipped_ = false;
  ShowTime previous_presented_time_;

  /// Extrapolates the sample of the latest known era whose bound, widened by its age, is tightest.
  std::optional<ClockEstimator> best_sample_;
  /// The part of that bound that its sender reported.
  Duration sender_error_{};
  /// Whether the last reply of each node had the time.
  std::map<NodeId, bool> answered_nodes_;
  /// Each `ClockReply::extrapolated_time` of the latest known era, minus the local time.
  std::map<NodeId, Duration> extrapolated_offsets_;
  GrantedVotes answered_voters_;
  VoterSet voters_with_bound_;
  /// The senders of a `ClockReply::marked_bound`, and whether one of those proves the marker stale.
  std::set<NodeId> marked_players_;
  bool has_newer_player_checkpoint_ = false;
  bool recovery_forced_ = false;
  LocalTime first_reply_time_ = kDistantFuture;
  std::int64_t collection_probe_count_ = 0;
  LocalTime next_probe_time_ = kDistantPast;
};

}  // namespace cuelock
