#include <algorithm>

#include "benchmark/scenarios/scenario_scripts.h"

namespace cuelock {
namespace {

constexpr std::size_t kQuietConsoleIndex = 0;
constexpr std::size_t kFloodConsoleIndex = 1;
constexpr Duration kQuietCueInterval = 50ms;

std::vector<Submission> plan_without_retries(Benchmark& benchmark, const LoadPattern& pattern,
                                             std::optional<std::size_t> console_index) {
  auto submissions =
      plan_load(pattern, benchmark.get_rig().frame_rate.get_period(), benchmark.get_workload());
  for (auto& submission : submissions) submission.console_index = console_index;
  return disable_retries(std::move(submissions));
}

LoadPattern make_rate_pattern(const BenchmarkOptions& options) {
  const Duration interval =
      Duration(1s) * static_cast<std::int64_t>(options.burst_size) / options.cue_rate.value();
  return {.burst_count = std::max<std::size_t>(options.get_duration() / interval, 1),
          .burst_size = options.burst_size,
          .burst_interval = interval,
          .as_array = true};
}

struct FloodPhase {
  std::string name;
  /// Unset in the control.
  std::optional<NodeId> flood_voter;
  TimeInterval interval;
  CueStatistics flood;
};

void run_flood_phase(Benchmark& benchmark, NodeId quiet_voter, FloodPhase& phase) {
  const auto& options = benchmark.get_options();
  benchmark.get_progress().print_event("Phase: " + phase.name);
  benchmark.get_cluster().wait_until_healthy();
  benchmark.reconnect_consoles({quiet_voter, phase.flood_voter.value_or(quiet_voter)});
  auto submissions = plan_without_retries(
      benchmark,
      {.burst_count = static_cast<std::size_t>(options.get_duration() / kQuietCueInterval),
       .burst_interval = kQuietCueInterval},
      kQuietConsoleIndex);
  if (phase.flood_voter) {
    std::ranges::move(
        plan_without_retries(benchmark, make_rate_pattern(options), kFloodConsoleIndex),
        std::back_inserter(submissions));
  }
  std::ranges::sort(submissions, {}, &Submission::offset);
  phase.interval = benchmark.start_submissions(std::move(submissions));
  const auto flood_attempts = benchmark.remove_attempts(
      [name = get_console_name(kFloodConsoleIndex)](const ClientAttempt& attempt) {
        return attempt.request.console == name;
      });
  phase.flood = compute_cue_statistics(flood_attempts, {}, {}, benchmark.get_rig());
}

}  // namespace

BenchmarkResult run_sustained_rate(Benchmark& benchmark) {
  auto& cluster = benchmark.get_cluster();
  MemoryTrend memory(cluster);
  const auto pattern = make_rate_pattern(benchmark.get_options());
  const auto [start, end] =
      benchmark.start_submissions(plan_without_retries(benchmark, pattern, std::nullopt));
  cluster.sleep_until(start + ((end - start) / 2));
  memory.add_sample("middle");
  cluster.sleep_until(end);
  memory.add_sample("end");

  auto result = benchmark.finish_show();
  const auto& cues = result.cues;
  result.scenario_figures = {make_figure("acked_per_s", cues.acknowledged_count * 1s /
                                                            (end - start + pattern.burst_interval)),
                             make_figure("refusals", cues.refusal_count),
                             make_figure("refusal_p50_ms", cues.refusal_latency.p50),
                             make_figure("refusal_p99_ms", cues.refusal_latency.p99)};
  result.add_figures(memory.list_figures());
  return result;
}

BenchmarkResult run_console_flood(Benchmark& benchmark) {
  auto followers = benchmark.get_rig().list_nodes(Role::kVoter);
  std::erase(followers, benchmark.get_cluster().wait_until_healthy().leader.value());
  std::vector<FloodPhase> phases{{"control"}, {"same", followers[0]}, {"other", followers[1]}};
  for (auto& phase : phases) run_flood_phase(benchmark, followers[0], phase);

  auto result = benchmark.finish_show();
  for (const auto& phase : phases) {
    const auto quiet = benchmark.compute_statistics(
        [&](const auto& attempt) { return phase.interval.contains(attempt.intended_at); });
    result.add_figures(
        {make_figure(phase.name + "_p99_ms", quiet.acknowledgement_latency.p99),
         make_decimal_figure(phase.name + "_on_time_pct", quiet.get_on_time_percent(), 2)});
    if (!phase.flood_voter) continue;
    const auto& flood = phase.flood;
    result.add_figures(
        {make_figure(phase.name + "_flood_acked_per_s",
                     flood.acknowledged_count * 1s / benchmark.get_options().get_duration()),
         make_figure(phase.name + "_flood_refusals", flood.refusal_count),
         make_figure(phase.name + "_flood_refusal_p99_ms", flood.refusal_latency.p99)});
  }
  return result;
}

}  // namespace cuelock
