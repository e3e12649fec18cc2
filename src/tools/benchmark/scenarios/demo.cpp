#include "benchmark/scenarios/demo.h"

#include <fmt/format.h>

#include <algorithm>

#include "benchmark/scenarios/show_steps.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// The consoles together send 20 cues per second between the steps.
constexpr Duration kCueInterval = 50ms;

void send_cues_until(Benchmark& benchmark, LocalTime deadline) {
  const auto cue_count = (deadline - read_slewed_clock()) / kCueInterval;
  if (cue_count > 0) {
    benchmark.start_load(
        {.burst_count = static_cast<std::size_t>(cue_count), .burst_interval = kCueInterval});
  }
  benchmark.wait_for_replies();
}

}  // namespace

std::size_t choose_surface_count(std::size_t core_count) {
  // One core is for the voters, the sink and the consoles.
  constexpr std::size_t kSurfacesPerCore = 7;
  constexpr std::size_t kMinSurfaceCount = 2;
  return std::clamp((core_count - 1) * kSurfacesPerCore, kMinSurfaceCount,
                    InitOptions().surface_count);
}

BenchmarkResult run_demo_show(Benchmark& benchmark, Duration duration) {
  std::vector steps{fire_list_cues,          send_instant_bursts,   send_spread_burst,
                    send_duplicate_requests, stall_primary,         kill_primary_in_fade,
                    kill_leader_in_burst,    restart_empty_standby, stop_voter_majority};
  if (benchmark.get_rig().has_sink_pairs()) steps.push_back(kill_sink_in_burst);
  benchmark.get_progress().print_event(
      fmt::format("The show is running; {} consoles send {} cues per second",
                  benchmark.get_options().console_count, 1s / kCueInterval));
  const auto step_interval = duration / (std::ssize(steps) + 1);
  auto step_start = read_slewed_clock() + step_interval;
  for (const auto run_step : steps) {
    send_cues_until(benchmark, step_start);
    run_step(benchmark);
    step_start += step_interval;
  }
  send_cues_until(benchmark, step_start);
  return benchmark.finish_show();
}

}  // namespace cuelock
