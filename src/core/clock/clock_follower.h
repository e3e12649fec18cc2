#pragma once

#include <optional>

#include "clock/clock_estimator.h"
#include "model/disk.h"
#include "model/node.h"

namespace cuelock {

/// The players whose records `sink` presents.
[[nodiscard]] std::vector<NodeId> list_pair_players(const Rig& rig, NodeId sink);

/// The show clock of every node but the source. A player follows the sinks of its surface, and any
/// other node the arbiter. It asks other nodes while those are unreachable, and holds its rate
/// without any.
class ClockFollower {
 public:
  /// A player has no disk, and keeps the era and the last presented tick in `marker_store`.
  ClockFollower(NodeContext& context, ClockBound stored_bound, MarkerStore* marker_store = nullptr);
  /// Continues the estimate of a sink.
  ClockFollower(NodeContext& context, ClockBound bound, const ClockEstimator& estimate,
                ClockSource source);

  void answer_probe(const Origin& origin, const ClockProbe& probe,
                    RecoveryState recovery_state = RecoveryState::kEmpty,
                    bool recovery_forced = false);
  void receive_reply(const Origin& origin, const ClockReply& reply);
  /// Takes the era and limit of another node, and drops an estimate of an earlier era.
  void merge_bound(const ClockBound& bound);
  /// Probes at the fast rate again, because the sink's clock may have stepped.
  void start_settling();
  /// Once settled it requests no wake-up of its own: probes go out with the node's other work.
  void poll();

  /// Null until the first usable sample.
  [[nodiscard]] const ClockEstimator* get_estimate() const {
    return estimate_ ? &*estimate_ : nullptr;
  }
  /// Unset while the estimate has only had slow samples, because it would misdate timecode.
  [[nodiscard]] std::optional<ShowTime> get_show_time(LocalTime time) const {
    if (!estimate_ || first_slow_sample_time_) return std::nullopt;
    return estimate_->to_show_time(time);
  }
  [[nodiscard]] std::optional<ShowFrame> get_frame_at(LocalTime time) const;
  [[nodiscard]] const ClockBound& get_bound() const { return bound_; }
  [[nodiscard]] const ClockSource& get_source() const { return source_; }
  /// The current error bound of the estimate.
  [[nodiscard]] std::optional<Duration> get_error() const {
    const auto* estimate = get_estimate();
    return estimate != nullptr ? std::optional(estimate->get_error(context_.now)) : std::nullopt;
  }

 private:
  /// Whether `reply` has an earlier era or a lower rank than the estimate.
  [[nodiscard]] bool is_outdated(const ClockReply& reply, bool from_sink) const;
  [[nodiscard]] std::vector<NodeId> list_preferred_sinks() const;
  void probe_fallback_nodes();
  void count_settling_sample(LocalTime probe_sent_at);
  /// Whether a voter without an estimate must settle for a sample that is too slow for a player.
  [[nodiscard]] bool accept_slow_sample(const ClockSample& sample);

  NodeContext& context_;
  ClockBound bound_;
  MarkerStore* marker_store_;
  std::optional<ClockEstimator> estimate_;
  ClockSource source_;
  NodeId arbiter_ = context_.sink_round.arbiter;
  /// Present while probes are frequent: the consecutive round trips that confirmed the estimate.
  std::optional<int> settling_sample_count_ = 0;
  /// The arrival of the first such sample since the last accurate one.
  std::optional<LocalTime> first_slow_sample_time_;
  LocalTime last_counted_time_ = kDistantPast;
  LocalTime last_probe_time_ = kDistantPast;
  LocalTime last_sink_reply_time_;
  std::size_t fallback_count_ = 0;
  /// The last few. Their minimum follows a slower network, but not a stall.
  std::array<Duration, 4> round_trips_{};
};

}  // namespace cuelock
