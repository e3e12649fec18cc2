#pragma once

#include "model/node.h"

namespace cuelock {

/// A voter's failure detector for sink pairs. One voter of each rack probes every sink, and every
/// voter collects their observations, so a new leader has them at once.
class SinkMonitor {
 public:
  explicit SinkMonitor(NodeContext& context);

  void receive_answer(const Origin& origin, const SinkProbe& probe);
  void receive_observation(const Origin& origin, const SinkObservation& observation) {
    observations_.at(origin.node.value) = {observation, origin.arrival};
  }
  void poll(VoterSet healthy_voters, std::optional<NodeId> leader);
  /// What observers in two racks agree on. One lossy observer thus excludes no sink.
  [[nodiscard]] const SinkObservation& get_verdict() const { return verdict_; }

 private:
  struct Link {
    /// The send time of the first probe after the last answered one.
    LocalTime unanswered_since = kDistantFuture;
    LocalTime steady_since = kDistantFuture;
    /// The extremes of the round trip in the current and the previous window.
    std::array<Duration, 2> min_round_trips{Duration::max(), Duration::max()};
    std::array<Duration, 2> max_round_trips{};

    [[nodiscard]] Duration get_timeout() const;
  };
  struct TimedObservation {
    SinkObservation observation;
    LocalTime time = kDistantPast;
  };

  [[nodiscard]] bool is_prober(VoterSet healthy_voters, std::optional<NodeId> leader) const;
  void probe_sinks();
  void publish_observation(const SinkObservation& observation);
  [[nodiscard]] std::uint64_t find_agreement(std::uint64_t SinkObservation::* field) const;

  NodeContext& context_;
  /// False if the voters are in fewer than three racks. All of them then probe.
  bool has_racks_ = false;
  std::vector<Link> links_;  ///< By sink index.
  std::array<TimedObservation, kMaxVoterCount> observations_;
  SinkObservation verdict_;
  LocalTime probe_time_ = kDistantPast;
  /// The first probe after the last gap between two.
  LocalTime resume_time_ = kDistantPast;
  LocalTime next_window_time_ = kDistantPast;
  LocalTime publish_time_ = kDistantPast;
};

}  // namespace cuelock
