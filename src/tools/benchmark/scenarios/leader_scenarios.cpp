#include <algorithm>
#include <csignal>

#include "benchmark/harness/network_cut.h"
#include "benchmark/scenarios/scenario_scripts.h"
#include "runtime/scheduling.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// A fault this soon after a burst is sent finds its cues between arrival and acknowledgement.
constexpr Duration kMaxFaultDelayInBurst = 5ms;
/// Every trial has an election, even if its cues were acknowledged before the fault.
constexpr Duration kMinFaultDuration = 300ms;

std::optional<CutDirection> get_cut_direction(LeaderFault fault) {
  if (fault == LeaderFault::kKill || fault == LeaderFault::kPause) return std::nullopt;
  if (fault == LeaderFault::kOnlySends) return CutDirection::kIncoming;
  return fault == LeaderFault::kOnlyReceives ? CutDirection::kOutgoing : CutDirection::kBoth;
}

bool kills_leader(LeaderFault fault) {
  return fault == LeaderFault::kKill || fault == LeaderFault::kSilentKill;
}

void inject_fault(Benchmark& benchmark, LeaderFault fault, NodeId leader, LocalTime time) {
  auto& cluster = benchmark.get_cluster();
  set_thread_priority(Priority::kSink);  // A burst can keep every core busy.
  std::optional<NetworkCut> cut;
  if (const auto direction = get_cut_direction(fault))
    cut.emplace(cluster.get_config(), std::vector{leader}, *direction);
  cluster.sleep_until(time);
  if (cut) cut->start_cut();
  if (fault == LeaderFault::kPause) cluster.signal_node(leader, SIGSTOP);
  if (kills_leader(fault)) cluster.kill_node(leader);
  set_thread_priority(Priority::kNormal);
}

void end_fault(LocalCluster& cluster, LeaderFault fault, NodeId leader) {
  if (get_cut_direction(fault)) NetworkCut::end_cut();
  if (fault == LeaderFault::kPause) cluster.signal_node(leader, SIGCONT);
  if (kills_leader(fault)) cluster.start_node(leader);
}

/// Returns the interval of the intended send times.
TimeInterval run_trial(Benchmark& benchmark, LeaderFault fault, const LoadPattern& pattern,
                       Duration fault_delay) {
  auto& cluster = benchmark.get_cluster();
  const auto before = cluster.wait_until_healthy();
  const auto leader = before.leader.value();
  // Only a kill closes connections. Otherwise a console that used only the leader would measure its
  // own timeout.
  const bool has_copies = fault != LeaderFault::kKill;
  has_copies ? benchmark.reconnect_consoles_redundantly() : benchmark.reconnect_consoles();
  auto submissions =
      plan_load(pattern, benchmark.get_rig().frame_rate.get_period(), benchmark.get_workload());
  for (auto& submission : submissions) submission.has_copy = has_copies;

  const auto interval = benchmark.start_submissions(std::move(submissions));
  const auto fault_time = interval.start + fault_delay;
  inject_fault(benchmark, fault, leader, fault_time);
  cluster.sleep_until(std::max(fault_time, interval.end) + kMinFaultDuration);
  // The copies that the leader has received get no answer before the fault ends.
  if (!has_copies) benchmark.wait_for_replies();
  end_fault(cluster, fault, leader);
  benchmark.wait_for_replies();
  const auto after = benchmark.expect_election(before.term);
  benchmark.record_fault({"a leader fault", {fault_time, read_slewed_clock()}, after.term});
  return interval;
}

}  // namespace

BenchmarkResult run_leader_trials(Benchmark& benchmark, LeaderFault fault) {
  const LoadPattern stream{.burst_count = 160, .burst_interval = kStreamInterval};
  const LoadPattern burst{.burst_size = benchmark.get_options().burst_size};
  auto& workload = benchmark.get_workload();
  std::vector<Duration> stream_gaps;
  std::vector<Duration> burst_gaps;
  std::vector<LocalTime> burst_times;
  while (burst_times.size() < benchmark.get_burst_count(10)) {
    auto interval = run_trial(benchmark, fault, stream, workload.draw_duration(200ms, 400ms));
    stream_gaps.push_back(find_longest_gap(benchmark.wait_for_replies(), interval));
    interval =
        run_trial(benchmark, fault, burst, workload.draw_duration(0ms, kMaxFaultDelayInBurst));
    burst_gaps.push_back(find_longest_gap(benchmark.wait_for_replies(), interval));
    burst_times.push_back(interval.start);
  }
  auto result = benchmark.finish_show();
  const auto stream_gap = compute_percentiles(stream_gaps);
  const auto burst_gap = compute_percentiles(burst_gaps);
  const auto bursts = benchmark.compute_statistics([&](const ClientAttempt& attempt) {
    return std::ranges::binary_search(burst_times, attempt.intended_at);
  });
  result.scenario_figures = {
      make_figure("gap_p50_ms", stream_gap.p50),
      make_figure("gap_max_ms", stream_gap.max),
      make_figure("burst_gap_p50_ms", burst_gap.p50),
      make_figure("burst_gap_max_ms", burst_gap.max),
      make_worst_time_figure("screen_max_ms", result.cues, benchmark.get_rig()),
      make_decimal_figure("burst_max_frames", bursts.max_cue_to_screen_frames, 2),
      make_figure("burst_refusals", bursts.refusal_count),
      make_figure("refusals", result.cues.refusal_count)};
  return result;
}

}  // namespace cuelock
