#include "benchmark/results/incidents.h"

#include <algorithm>

#include "verify/checks/stall_index.h"
#include "verify/recording/cluster_files.h"
#include "wire/operation_codec.h"

namespace cuelock {
namespace {

struct DefectRun {
  ShowFrame first_tick;
  ShowFrame last_tick;
  std::string cause;
  std::int64_t max_blank_count = 0;
  Duration max_lateness{};
};

std::string find_cause(TimeInterval interval, std::span<const InjectedFault> faults,
                       const verify::StallIndex& stalls) {
  const bool stalled = stalls.measure_overlap(interval) > 0ns;
  const auto fault = std::ranges::find_if(
      faults, [&](const auto& candidate) { return candidate.interval.contains(interval.end); });
  if (fault == faults.end()) return stalled ? "host stall" : "unknown: no host stall and no fault";
  return (stalled ? "host stall during " : "") + fault->description;
}

}  // namespace

Log read_latest_log(const ClusterConfig& config) {
  DamageList damage;  // The verifier reports it.
  auto logs = unwrap_result(read_cluster_logs(config, damage));
  return std::move(*std::ranges::max_element(logs.voters, {}, &Log::get_last_position));
}

std::vector<LogPosition> list_term_starts(const Log& log, LogIndex after_index) {
  std::vector<LogPosition> positions;
  for (auto index = std::max(after_index, log.get_base().index) + 1; index <= log.get_last_index();
       ++index) {
    const auto position = log.get_position(index);
    if (position.term != log.get_position(index - 1).term) positions.push_back(position);
  }
  return positions;
}

std::int64_t count_reschedules(const Log& log, LogIndex after_index) {
  std::int64_t count = 0;
  for (auto index = std::max(after_index, log.get_base().index) + 1; index <= log.get_last_index();
       ++index) {
    if (std::holds_alternative<Reschedule>(decode_entry(log.get_entry(index)))) ++count;
  }
  return count;
}

std::vector<Exclusion> list_exclusions(const Log& log, LogIndex after_index,
                                       const TickSummaries& ticks) {
  std::vector<Exclusion> exclusions;
  std::vector<SinkMember> members;
  for (auto index = log.get_base().index + 1; index <= log.get_last_index(); ++index) {
    const auto operation = decode_entry(log.get_entry(index));
    const auto* reschedule = std::get_if<Reschedule>(&operation);
    if (reschedule == nullptr || !reschedule->sinks) continue;
    const auto tick = ticks.lower_bound(reschedule->decision_frame);
    for (const SinkMember& former : std::exchange(members, reschedule->sinks->members)) {
      const SinkMember* member = reschedule->sinks->find_member(former.sink);
      if ((member == nullptr || member->id != former.id) && index > after_index &&
          tick != ticks.end())
        exclusions.push_back({former.sink, tick->second.nominal_start});
    }
  }
  return exclusions;
}

std::vector<std::string> list_missing_exclusions(std::span<const Exclusion> exclusions,
                                                 std::span<const InjectedFault> faults,
                                                 const Rig& rig) {
  std::vector<std::string> descriptions;
  for (const InjectedFault& fault : faults) {
    for (const NodeId node : fault.nodes) {
      if (!fault.excludes_sinks || !rig.is_sink(node) ||
          std::ranges::any_of(exclusions, [&](const Exclusion& exclusion) {
            return exclusion.sink == node &&
                   exclusion.is_caused_by(fault, rig.frame_rate.get_period());
          }))
        continue;
      descriptions.push_back(
          fmt::format("the exclusion of {} after {}", rig.get_node_name(node), fault.description));
    }
  }
  return descriptions;
}

std::vector<std::int64_t> list_spurious_election_costs(std::span<const LogPosition> term_starts,
                                                       std::span<const InjectedFault> faults,
                                                       std::span<const CueTimes> cues,
                                                       const TickSummaries& ticks, const Rig& rig) {
  const auto period = rig.frame_rate.get_period();
  std::vector<std::int64_t> costs;
  auto tick = ticks.begin();
  for (const auto term_start : term_starts) {
    // The interruption ended in the period before the first tick with a release of the new term.
    while (tick != ticks.end() && tick->second.release_index < term_start.index) ++tick;
    if (tick == ticks.end()) break;
    const auto end = tick->second.nominal_start;
    if (std::ranges::any_of(faults, [&](const InjectedFault& fault) {
          return fault.interval.start <= end && term_start.term <= fault.final_term;
        })) {
      continue;
    }
    Duration delay{};
    for (const CueTimes& cue : cues) {
      const auto& frame = cue.assigned_frame;
      if (frame && cue.intended_at <= end && cue.acknowledged_at >= end - period &&
          !cue.has_delay && ticks.contains(*frame)) {
        delay = std::max(delay,
                         ticks.at(*frame).nominal_start - cue.intended_at - get_on_time_limit(rig));
      }
    }
    costs.push_back((delay + period - 1ns) / period);
  }
  return costs;
}

std::vector<std::string> describe_defects(const TickSummaries& ticks,
                                          std::span<const InjectedFault> faults,
                                          std::vector<TimeInterval> stalls, Duration period) {
  const verify::StallIndex stall_index(std::move(stalls));
  std::vector<DefectRun> runs;
  bool started = false;
  for (const auto& [tick, summary] : ticks) {
    started = started || !summary.defective;
    if (!started || !summary.defective) continue;
    const auto start = summary.nominal_start - (verify::kStallReachTicks * period);
    const auto cause =
        find_cause({start, summary.nominal_start + summary.lateness}, faults, stall_index);
    if (runs.empty() || runs.back().last_tick + 1 != tick || runs.back().cause != cause) {
      runs.push_back({.first_tick = tick, .cause = cause});
    }
    auto& run = runs.back();
    run.last_tick = tick;
    run.max_blank_count = std::max(run.max_blank_count, summary.blank_count);
    run.max_lateness = std::max(run.max_lateness, summary.lateness);
  }
  std::vector<std::string> lines(runs.size());
  std::ranges::transform(runs, lines.begin(), [](const DefectRun& run) {
    return fmt::format("Ticks {} to {}: up to {} blank surfaces, closed up to {} ms late; {}",
                       run.first_tick.value, run.last_tick.value, run.max_blank_count,
                       run.max_lateness / 1ms, run.cause);
  });
  return lines;
}

}  // namespace cuelock
