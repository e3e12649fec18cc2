#include <algorithm>

#include "benchmark/harness/phase_comparison.h"
#include "benchmark/load/heartbeat_sender.h"
#include "benchmark/scenarios/scenario_scripts.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// The history is sent as one array per tick. Each round waits for the replies of the previous one.
constexpr std::size_t kHistoryArrayLength = 200;
constexpr std::size_t kHistoryArraysPerRound = 25;

}  // namespace

void load_cue_history(Benchmark& benchmark, std::size_t cue_count) {
  benchmark.get_progress().print_event(fmt::format("Loading a history of {} cues", cue_count));
  for (auto remaining = cue_count; remaining > 0;) {
    const auto array_length = std::min(remaining, kHistoryArrayLength);
    const auto acknowledged_count = benchmark.run_unrecorded_load(
        {.burst_count = std::min(remaining / array_length, kHistoryArraysPerRound),
         .burst_size = array_length,
         .burst_interval = benchmark.get_rig().frame_rate.get_period(),
         .as_array = true});
    if (acknowledged_count == 0) {
      throw std::runtime_error(
          fmt::format("no history cue was acknowledged after the first {}", cue_count - remaining));
    }
    remaining -= acknowledged_count;
  }
}

BenchmarkResult run_standby_catch_up(Benchmark& benchmark) {
  auto& cluster = benchmark.get_cluster();
  constexpr std::int64_t kKibibyte = 1024;
  const auto cue_count = static_cast<std::int64_t>(benchmark.get_options().history_cue_count);
  const auto initial_rss_kb = read_mean_voter_rss_kb(cluster);
  load_cue_history(benchmark, cue_count);
  const auto rss_kb = read_mean_voter_rss_kb(cluster);
  benchmark.reconnect_consoles();

  PhaseComparison comparison(benchmark, kDefaultControlBurstCount);
  comparison.run_alternating([&] {
    comparison.restart_players({benchmark.draw_standby()});
    comparison.wait_for_standbys();
  });
  return comparison.finish_show(
      {make_figure("history_cues", cue_count), make_figure("voter_rss_mb", rss_kb / kKibibyte),
       make_figure("voter_bytes_per_request", (rss_kb - initial_rss_kb) * kKibibyte / cue_count)});
}

BenchmarkResult run_standby_restart_all(Benchmark& benchmark) {
  PhaseComparison comparison(benchmark, kDefaultControlBurstCount);
  comparison.run_alternating([&] {
    comparison.restart_players(benchmark.get_cluster().fetch_standbys());
    comparison.wait_for_standbys();
  });
  return comparison.finish_show();
}

BenchmarkResult run_heartbeat_flood(Benchmark& benchmark) {
  auto& cluster = benchmark.get_cluster();
  const auto player = benchmark.draw_standby();
  cluster.kill_player(player);
  auto sender = std::make_unique<HeartbeatSender>(benchmark.get_config(), player);
  Duration flood_duration{};
  PhaseComparison comparison(benchmark, kDefaultControlBurstCount);
  comparison.run_alternating([&] {
    const auto initial_count = sender->get_message_count();
    flood_duration += comparison.get_batch_end() - read_slewed_clock();
    sender->send_until(comparison.get_batch_end());
    if (cluster.fetch_media_status(player).verified_bytes <= initial_count) {
      benchmark.get_evidence().report_missing(
          fmt::format("a heartbeat after number {} in the sink's status", initial_count));
    }
  });
  const auto message_rate = sender->get_message_count() * 1s / flood_duration;
  sender.reset();  // Frees the player's ports.
  cluster.start_node(player);
  return comparison.finish_show({make_figure("heartbeats_per_s", message_rate)});
}

}  // namespace cuelock
