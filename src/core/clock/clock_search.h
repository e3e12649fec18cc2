#pragma once

#include <map>
#include <optional>
#include <set>

#include "clock/clock_estimator.h"
#include "consensus/quorum.h"
#include "model/node.h"

namespace cuelock {

/// How a sink without the show time obtains it: from a node that kept running, or else from the
/// markers, stored limits and wall clocks that bound the start of a new era.
class ClockSearch {
 public:
  /// `marked_time` is the start of the tick in the sink's marker, if it has one.
  ClockSearch(NodeContext& context, ClockBound stored_bound, std::optional<ShowTime> marked_time);

  /// The sink's own clock counts as a running node, if a round ends its era.
  void set_own_sample(const ClockSample& sample) { best_sample_.emplace(sample); }
  void probe_nodes();
  void receive_reply(const Origin& origin, const ClockReply& reply);
  /// The part of `receive_reply` that neither takes the time nor counts towards a quorum.
  void receive_bound(NodeId sender, const ClockReply& reply);

  /// The current show time for a single sink. These three are unset until enough nodes have
  /// replied.
  [[nodiscard]] std::optional<ShowTime> find_start_time();
  /// For a sink of a pair: the time of a running node with `min_generation` or a later one.
  [[nodiscard]] std::optional<ShowTime> find_running_time(std::int64_t min_generation);
  /// For an arbiter that may start an era. It continues the time of a running node if it can.
  [[nodiscard]] std::optional<ShowTime> find_era_start_time();

  /// True if the last `find_running_time` had enough replies, and none had the time.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] const ClockBound& get_bound() const { return bound_; }
  /// Unset once the search has found that the marker does not bound the presented ticks.
  [[nodiscard]] std::optional<ShowTime> get_marked_time() const { return marked_time_; }
  /// Set if a running node has supplied the time.
  [[nodiscard]] const std::optional<ClockEstimator>& get_sample() const { return best_sample_; }
  [[nodiscard]] const ClockSource& get_source() const { return source_; }
  /// The voters that could still prove the marker stale.
  [[nodiscard]] VoterSet get_unchecked_voters() const {
    return marked_time_ && !is_marker_confirmed() ? ~voters_with_bound_ : VoterSet();
  }
  [[nodiscard]] bool proves_marker_stale(const ClockBound& bound) const;

 private:
  [[nodiscard]] bool is_collection_complete();
  [[nodiscard]] bool is_best_sample_unusable() const;
  void discard_unusable_sample();
  void discard_outdated_sample();
  void discard_stale_marker();
  /// Whether `bound` has an era or a presented tick after the tick that begins at `tick_start`.
  [[nodiscard]] bool is_after_tick(const ClockBound& bound, ShowTime tick_start) const;
  [[nodiscard]] bool is_marker_confirmed() const;
  [[nodiscard]] bool may_trust_marker();
  [[nodiscard]] bool is_latest_era_known() const;
  [[nodiscard]] ShowTime choose_start_time(std::optional<ShowTime> marked_time);
  [[nodiscard]] std::vector<ShowTime> list_extrapolations() const;
  [[nodiscard]] bool has_voter_quorum() const;

  NodeContext& context_;
  /// The voters, the other sinks and the players of this sink.
  std::vector<NodeId> probed_nodes_;
  ClockBound bound_;
  /// Of any era. A node that has missed the latest one may have been the last to store a limit.
  ShowTime highest_limit_;
  /// Of any era of this host's sinks. A stale marker starts an era before it.
  ShowTime highest_presented_time_;
  std::optional<ShowTime> marked_time_;
  /// Of the other sinks that have a marker and no time.
  std::map<NodeId, ShowTime> peer_marked_times_;

  /// Extrapolates the sample of the latest known era and the highest rank whose bound, widened by
  /// its age, is tightest.
  std::optional<ClockEstimator> best_sample_;
  ClockSource source_;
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
  bool has_failed_ = false;
  LocalTime first_reply_time_ = kDistantFuture;
  std::int64_t collection_probe_count_ = 0;
  LocalTime next_probe_time_ = kDistantPast;
};

}  // namespace cuelock
