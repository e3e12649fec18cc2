#pragma once

// Attributes the elections and the defective ticks of a run to their causes.

#include "benchmark/results/statistics.h"
#include "config/cluster_config.h"

namespace cuelock {

struct InjectedFault {
  std::string description;
  /// From the injection until the cluster is healthy again.
  TimeInterval interval;
  /// For a fault that causes elections, the term after them; otherwise 0.
  Term final_term;
  /// The faulty nodes, if they include a sink.
  std::vector<NodeId> nodes;
  /// The fault took effect only if a round has removed each of those sinks.
  bool excludes_sinks = false;
};

/// A round removed a member.
struct Exclusion {
  NodeId sink;
  /// The start of the frame in which the leader appended the round.
  LocalTime time;

  [[nodiscard]] bool is_caused_by(const InjectedFault& fault, Duration period) const {
    return std::ranges::count(fault.nodes, sink) > 0 && fault.interval.start - period <= time &&
           time <= fault.interval.end;
  }
};

/// The most up-to-date log of any voter. The cluster must have been stopped.
[[nodiscard]] Log read_latest_log(const ClusterConfig& config);
/// For each term that starts after `after_index`, the position of its first entry.
[[nodiscard]] std::vector<LogPosition> list_term_starts(const Log& log, LogIndex after_index);
[[nodiscard]] std::int64_t count_reschedules(const Log& log, LogIndex after_index);
/// Those after `after_index`, up to the last of `ticks`.
[[nodiscard]] std::vector<Exclusion> list_exclusions(const Log& log, LogIndex after_index,
                                                     const TickSummaries& ticks);
/// A description of each exclusion that one of `faults` requires and that `exclusions` lacks.
[[nodiscard]] std::vector<std::string> list_missing_exclusions(
    std::span<const Exclusion> exclusions, std::span<const InjectedFault> faults, const Rig& rig);

/// One element per leader change that no fault caused: the most frames by which a cue that was
/// unanswered at the time missed its lead.
[[nodiscard]] std::vector<std::int64_t> list_spurious_election_costs(
    std::span<const LogPosition> term_starts, std::span<const InjectedFault> faults,
    std::span<const CueTimes> cues, const TickSummaries& ticks, const Rig& rig);

/// One line per run of consecutive defective ticks that have the same cause. Ticks before the first
/// good one belong to the start-up.
[[nodiscard]] std::vector<std::string> describe_defects(const TickSummaries& ticks,
                                                        std::span<const InjectedFault> faults,
                                                        std::vector<TimeInterval> stalls,
                                                        Duration period);

}  // namespace cuelock
