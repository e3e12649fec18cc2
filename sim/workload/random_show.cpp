#include "sim/workload/random_show.h"

#include <array>

#include "sim/checkers/history_checker.h"
#include "sim/faults/fault_injector.h"
#include "sim/tracer.h"
#include "sim/workload/workload.h"

namespace cuelock::sim {
namespace {

constexpr std::array<FrameRate, 8> kFrameRates{
    {{24, 1}, {50, 1}, {60000, 1001}, {60000, 1001}, {60, 1}, {60, 1}, {120, 1}, {120, 1}}};
constexpr Duration kMinLead = 50ms;
/// With a lead of 2 frames at 60 fps, it leaves 7.7 ms for the cue path.
constexpr Duration kShortRenderWindow = 6ms;
/// The timing checks allow for no queue, so a higher cost belongs in a scenario.
constexpr Duration kMaxSeedPacketCost = 8us;

/// None of the seeds that have found a bug without a packet cost is among these.
bool has_packet_cost(std::uint64_t seed) {
  return seed % 12 < 2;
}

struct ShowPlan {
  Rig rig;
  std::uint64_t cluster_seed = 0;
  /// Of the workload and the faults. Healing and the progress checks follow.
  Duration duration{};
  WorkloadOptions workload;
  FaultOptions faults;
  bool buffers_ticks = true;
  Duration packet_cost{};
};

Rig draw_rig(Random& random) {
  const auto voter_count = random.draw_element(std::array{1U, 3U, 3U, 3U, 5U, 5U, 5U});
  // The sink relays a release through the voters only for more than 8 surfaces.
  auto rig = make_rig(voter_count, random.draw_chance(4)
                                       ? random.draw_integer(9, 18)
                                       : random.draw_element(std::array{1, 2, 2, 2, 3, 4}));
  for (auto& surface : rig.surfaces) surface.optional = random.draw_chance(25);
  rig.snapshot_interval = random.draw_element(std::array{1, 1, 2, 8, 64});
  rig.frame_rate = random.draw_element(kFrameRates);
  rig.lead_frames = std::max(rig.lead_frames, rig.frame_rate.count_frames(kMinLead));
  if (random.draw_chance(20)) rig.lead_frames += random.draw_integer(1, 10);
  if (rig.frame_rate.count_frames(1s) <= 60 && random.draw_chance(25)) {
    rig.lead_frames = 2;
    rig.render_window = kShortRenderWindow;
  }
  return rig;
}

ShowPlan draw_single_sink_plan(Random& random, std::uint64_t seed) {
  const auto rig = draw_rig(random);
  return {.rig = rig,
          .cluster_seed = random.draw_word(),
          .duration = (kMinTickCount * rig.frame_rate.get_period()) - kRecoveryTimeout,
          .workload = {.cue_count = random.draw_integer(kMinCueCount, 150),
                       .burst_count = random.draw_integer(0, 2),
                       .burst_size = random.draw_chance(10) ? 200 : random.draw_integer(2, 40),
                       .transport_count = random.draw_chance(25) ? 0 : random.draw_integer(1, 80),
                       .timecode_source_count = random.draw_element(std::array{0, 0, 1, 1, 2})},
          .faults = {.enabled_percent = random.draw_element(std::array{10, 20, 40, 100}),
                     .triggered_percent = random.draw_element(std::array{0, 30, 90}),
                     // Rare faults leave intervals in which the strictest timing checks apply.
                     .mean_interval = random.draw_log_uniform_duration(60ms, 15s),
                     .max_duration = random.draw_log_uniform_duration(50ms, 3s)},
          .packet_cost = has_packet_cost(seed)
                             ? random.draw_log_uniform_duration(500ns, kMaxSeedPacketCost)
                             : Duration()};
}

ShowPlan draw_plan(std::uint64_t seed, std::size_t sink_count) {
  Random random(seed);
  auto plan = draw_single_sink_plan(random, seed);
  if (sink_count == 1) return plan;
  add_sink_pairs(plan.rig, sink_count);
  plan.workload.has_moving_faders = random.draw_chance(50);
  plan.faults.has_single_failures = random.draw_chance(30);
  return plan;
}

void run_show(Simulation& simulation, const ShowPlan& plan) {
  auto& cluster = simulation.get_cluster();
  cluster.get_network().get_queues().set_packet_cost(plan.packet_cost);
  Workload workload(cluster, plan.workload, plan.duration);
  FaultInjector injector(cluster, simulation.get_triggers(), plan.faults, plan.duration);
  cluster.start_processes();
  cluster.advance_time(plan.duration);
  simulation.heal_and_check_progress();
  while (simulation.get_coverage().tick_count < kMinTickCount) {
    cluster.advance_time(plan.rig.frame_rate.get_period());
  }
}

void check_history_by_rerun(Simulation& first_run, const ShowPlan& plan) {
  HistoryChecker checker(first_run.get_cluster());
  Simulation second_run(plan.rig, plan.cluster_seed);
  second_run.get_cluster().add_observer(checker);
  run_show(second_run, plan);
  if (second_run.get_coverage() != first_run.get_coverage()) {
    throw Violation("two runs of the seed differ");
  }
  checker.finish_report();
}

Result<Coverage> run_plan(const ShowPlan& plan, std::ostream* trace) {
  Simulation simulation(plan.rig, plan.cluster_seed);
  auto& cluster = simulation.get_cluster();
  std::optional<Tracer> tracer;
  if (trace != nullptr) tracer.emplace(cluster, *trace);
  try {
    if (plan.buffers_ticks) {
      TickBuffer ticks;
      cluster.add_observer(ticks);
      run_show(simulation, plan);
      ticks.check_history(cluster);
    } else {
      run_show(simulation, plan);
      check_history_by_rerun(simulation, plan);
    }
  } catch (const std::exception& error) {
    if (tracer) tracer->write_executions();
    return make_error("{} (at {} s; {} voters, {} sinks, {} surfaces, {} fps)", error.what(),
                      format_seconds(cluster.get_time().time_since_epoch()), plan.rig.voter_count,
                      plan.rig.sink_count, plan.rig.surfaces.size(),
                      format_frame_rate(plan.rig.frame_rate));
  }
  return simulation.get_coverage();
}

}  // namespace

Result<Coverage> run_random_show(std::uint64_t seed, std::ostream* trace, std::size_t sink_count) {
  return run_plan(draw_plan(seed, sink_count), trace);
}

Result<Coverage> run_arena_show(std::uint64_t seed, Duration duration, std::ostream* trace,
                                std::size_t sink_count) {
  return run_plan({.rig = make_rig(5, 48, sink_count),
                   .cluster_seed = seed,
                   .duration = duration,
                   .workload = {.cue_count = 2500 * duration / 3h,
                                .burst_count = std::max<std::int64_t>(duration / 10min, 1),
                                .burst_size = 200,
                                .transport_count = 1 + (2500 * duration / 3h),
                                .timecode_source_count = 2},
                   .faults = {.triggered_percent = 30, .mean_interval = 1min, .max_duration = 20s},
                   .buffers_ticks = false},
                  trace);
}

}  // namespace cuelock::sim
