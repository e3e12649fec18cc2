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
};

/// The most up-to-date log of any voter. The cluster must have been stopped.
[[nodiscard]] Log read_latest_log(const ClusterConfig& config);
/// For each term that starts after `after_index`, the position of its first entry.
[[nodiscard]] std::vector<LogPosition> list_term_starts(const Log& log, LogIndex after_index);
[[nodiscard]] std::int64_t count_reschedules(const Log& log, LogIndex after_index);

/// One element per leader change that no fault caused: the most frames by which a cue that was
/// unanswered at the time missed its lead.
[[nodiscard]] std::vector<std::int64_t> list_spurious_election_costs(
    std::span<const LogPosition> term_starts, std::span<const InjectedFault> faults,
    std::span<const ClientAttempt> attempts, const TickSummaries& ticks, const Rig& rig);

/// One line per run of consecutive defective ticks that have the same cause. Ticks before the first
/// good one belong to the start-up.
[[nodiscard]] std::vector<std::string> describe_defects(const TickSummaries& ticks,
                                                        std::span<const InjectedFault> faults,
                                                        std::vector<TimeInterval> stalls,
                                                        Duration period);

}  // namespace cuelock
