#pragma once

#include <optional>
#include <set>

#include "clock/clock_estimator.h"
#include "consensus/quorum.h"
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
  void poll();
  /// Starts a new era if the running clock is before `reached_time`, and returns whether it did.
  [[nodiscard]] bool skip_past(ShowTime reached_time);

  [[nodiscard]] bool is_running() const { return running_; }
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
  [[nodiscard]] std::optional<ShowTime> choose_start_time();
  [[nodiscard]] bool has_voter_quorum() const;
  void probe_nodes();

  NodeContext& context_;
  ClockBound bound_;
  std::optional<ShowTime> marked_time_;

  bool running_ = false;
  Duration offset_{};

  /// The most accurate sample of the latest known era.
  std::optional<ClockSample> best_sample_;
  Duration best_round_trip_{};
  std::set<NodeId> answered_nodes_;
  Supporters answered_voters_;
  bool recovery_forced_ = false;
  LocalTime first_reply_time_ = kDistantFuture;
  std::int64_t collection_probe_count_ = 0;
  LocalTime next_probe_time_ = kDistantPast;
};

}  // namespace cuelock
