#pragma once

#include <bitset>
#include <deque>

#include "model/node.h"

namespace cuelock {

/// A voter's failure detector for sink pairs. One voter of each rack probes every sink, and every
/// voter collects their observations, so a new leader has them at once.
///
/// A sink's *lag* is counted in probes that another sink has answered meanwhile. A burst or a stall
/// of this voter delays every answer alike, and thus causes no suspicion.
class SinkMonitor {
 public:
  explicit SinkMonitor(NodeContext& context);

  void receive_answer(const Origin& origin, const SinkProbe& probe);
  void receive_observation(const Origin& origin, const SinkObservation& observation);
  void poll(VoterSet healthy_voters, std::optional<NodeId> leader);
  /// What observers in two racks agree on. One lossy observer thus excludes no sink.
  [[nodiscard]] const SinkObservation& get_verdict() const { return verdict_; }
  /// Those that the verdict has often named of late, by sink index.
  [[nodiscard]] std::uint64_t find_unsteady_sinks() const;

 private:
  struct Link {
    LocalTime probe_time = kDistantPast;
    /// The send times of the probes after the last answered one.
    std::deque<LocalTime> unanswered_times;
    /// Bit i is set if a gap preceded the i-th answer before the last.
    std::bitset<10> losses;
    bool is_silent = false;
    bool has_penalty = false;
    /// The end of the last silence.
    LocalTime recovery_time = kDistantPast;
    /// The greatest lag in the current and the previous window.
    std::array<Duration, 2> max_lags{};
  };
  struct History {
    /// The starts of the last suspicions, the oldest first.
    std::array<LocalTime, 3> start_times{kDistantPast, kDistantPast, kDistantPast};
    LocalTime steady_time = kDistantPast;
  };
  struct TimedObservation {
    SinkObservation observation;
    LocalTime time = kDistantPast;
    Incarnation sender;
  };

  [[nodiscard]] bool is_prober(VoterSet healthy_voters, std::optional<NodeId> leader) const;
  [[nodiscard]] Duration get_lag(const Link& link) const;
  [[nodiscard]] bool is_silent(const Link& link, bool is_arbiter) const;
  void send_probes();
  void observe_sinks();
  void update_verdict();
  void publish_observation(const SinkObservation& observation);
  [[nodiscard]] std::uint64_t find_agreement() const;

  NodeContext& context_;
  /// False if the voters are in fewer than three racks. All of them then probe.
  bool has_racks_ = false;
  std::vector<Link> links_;  ///< By sink index.
  std::vector<History> histories_{links_.size()};
  std::array<TimedObservation, kMaxVoterCount> observations_;
  SinkObservation verdict_;
  LocalTime probe_time_ = kDistantPast;
  /// The send time of the latest probe that any sink has answered.
  LocalTime answered_time_ = kDistantPast;
  LocalTime next_window_time_ = kDistantPast;
  LocalTime publish_time_ = kDistantPast;
};

}  // namespace cuelock
