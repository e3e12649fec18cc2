#include "benchmark/scenarios/scenario_scripts.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// 30,000 of 1,000,000 cues.
constexpr std::size_t kShortHistoryPercent = 3;
constexpr Duration kRestartPollInterval = 5ms;
constexpr Duration kRestartTimeout = 120s;

/// Kills `nodes`, and returns the time from their start until the status of `observer` has `flag`.
Duration measure_restart(Benchmark& benchmark, const std::vector<NodeId>& nodes, NodeId observer,
                         bool ClusterStatus::* flag) {
  auto& cluster = benchmark.get_cluster();
  const ClusterClient client(benchmark.get_config());
  const auto kill_time = read_slewed_clock();
  for (const auto node : nodes) cluster.kill_node(node);
  const auto start = read_slewed_clock();
  cluster.start_nodes(nodes);
  for (auto status = client.fetch_status(observer); !status || !((*status).*flag);
       status = client.fetch_status(observer)) {
    if (read_slewed_clock() - start > kRestartTimeout)
      throw std::runtime_error(fmt::format("a restart took more than {} s", kRestartTimeout / 1s));
    cluster.sleep_for(kRestartPollInterval);
  }
  const auto duration = read_slewed_clock() - start;
  const auto term = cluster.wait_until_healthy().term;
  benchmark.record_fault({.description = fmt::format("a restart of {} nodes", nodes.size()),
                          .interval = {kill_time, read_slewed_clock()},
                          .final_term = term,
                          .nodes = nodes});
  return duration;
}

std::vector<Figure> measure_restarts(Benchmark& benchmark, const std::string& prefix,
                                     MemoryTrend& memory) {
  const auto& rig = benchmark.get_rig();
  memory.add_sample(prefix);
  auto followers = rig.list_nodes(Role::kVoter);
  std::erase(followers, benchmark.get_cluster().wait_until_healthy().leader.value());
  const auto sink = rig.get_first_sink();
  std::vector<Figure> figures{
      make_figure(prefix + "_voter_ms", measure_restart(benchmark, {followers.front()},
                                                        followers.front(), &ClusterStatus::ready)),
      make_figure(prefix + "_sink_ms",
                  measure_restart(benchmark, {sink}, sink, &ClusterStatus::presenting)),
      make_figure(prefix + "_rig_ms",
                  measure_restart(benchmark, rig.list_nodes(), sink, &ClusterStatus::ready))};
  memory.add_sample(prefix + "_restarted");
  // A rig restarts with its outputs muted.
  if (!is_acknowledged(ClusterClient(benchmark.get_config()).send_sink_command(SinkVerb::kRestore)))
    throw std::runtime_error("cannot restore the outputs after the restart of the rig");
  benchmark.reconnect_consoles();
  std::ignore = benchmark.start_load({.burst_count = 1});
  benchmark.wait_for_replies();
  return figures;
}

}  // namespace

BenchmarkResult run_history_restart(Benchmark& benchmark) {
  const auto cue_count = benchmark.get_options().history_cue_count;
  const auto short_cue_count = cue_count * kShortHistoryPercent / 100;
  MemoryTrend memory(benchmark.get_cluster());
  load_cue_history(benchmark, short_cue_count);
  const auto short_figures = measure_restarts(benchmark, "short", memory);
  load_cue_history(benchmark, cue_count - short_cue_count);
  const auto long_figures = measure_restarts(benchmark, "long", memory);

  auto result = benchmark.finish_show();
  result.add_figures(short_figures);
  result.add_figures(long_figures);
  result.add_figures(memory.list_figures());
  return result;
}

}  // namespace cuelock
