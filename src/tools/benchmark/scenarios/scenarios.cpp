// To add a scenario, write one function and add it to kScenarios and to docs/results/benchmarks.md.

#include "benchmark/scenarios/scenarios.h"

#include <algorithm>
#include <array>

#include "benchmark/scenarios/scenario_scripts.h"
#include "benchmark/scenarios/timecode_songs.h"

namespace cuelock {
namespace {

constexpr std::uint64_t kGigabyte = 1000 * kMegabyte;

template <LeaderFault kFault>
BenchmarkResult run_leader_fault(Benchmark& benchmark) {
  return run_leader_trials(benchmark, kFault);
}

template <PairFault kFault>
constexpr Scenario make_pair_scenario(std::string_view name, std::string_view description) {
  return {.name = name,
          .description = description,
          .run_script = [](Benchmark& benchmark) { return run_pair_trials(benchmark, kFault); },
          .injects_faults = true,
          .min_voter_count = 3,
          .min_sink_count = 2,
          .cuts_network = kFault.kind != FaultKind::kPause,
          .cue_rate = 200};
}

void run_primary_kill_trial(Benchmark& benchmark) {
  auto& cluster = benchmark.get_cluster();
  const auto surface = benchmark.get_workload().draw_surface();
  benchmark.start_load({.burst_count = 60, .burst_interval = kStreamInterval});
  cluster.sleep_for(benchmark.get_workload().draw_duration(50ms, 150ms));
  const auto before = cluster.wait_until_healthy().surfaces.at(surface.value);
  const auto primary = before.on_air.value();
  cluster.kill_player(primary);
  benchmark.wait_for_replies();
  cluster.start_node(primary);
  benchmark.get_evidence().expect_takeover(
      fmt::format("a takeover from {}", benchmark.get_rig().get_node_name(primary)),
      before.standby.value(), before.epoch, cluster.wait_until_healthy().show_frame.value());
}

BenchmarkResult run_primary_kill(Benchmark& benchmark) {
  for (auto remaining = benchmark.get_burst_count(20); remaining > 0; --remaining) {
    run_primary_kill_trial(benchmark);
  }
  auto result = benchmark.finish_show();
  add_takeover_figures(result);
  return result;
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {.name = "single_cue",
     .description = "Single cues, 10 ms apart",
     .run_script = run_single_cue,
     .is_default = true,
     .only_sends_cues = true},
    {.name = "burst_array",
     .description = "Bursts 250 ms apart, each sent as one array",
     .run_script = run_burst_array,
     .is_default = true,
     .only_sends_cues = true},
    {.name = "burst_separate",
     .description = "Bursts 250 ms apart, each sent as simultaneous requests",
     .run_script = run_burst_separate,
     .is_default = true,
     .only_sends_cues = true},
    {.name = "burst_spread",
     .description = "Consecutive bursts, each spread over one second",
     .run_script = run_burst_spread,
     .is_default = true,
     .only_sends_cues = true},
    {.name = "leader_kill",
     .description = "SIGKILL to the leader, in a cue stream and in a burst",
     .run_script = run_leader_fault<LeaderFault::kKill>,
     .injects_faults = true,
     .min_voter_count = 3,
     .is_default = true},
    {.name = "primary_kill",
     .description = "SIGKILL to an on-air player in a cue stream",
     .run_script = run_primary_kill,
     .injects_faults = true,
     .is_default = true},
    {.name = "burst_consoles",
     .description = "Bursts 250 ms apart, each sent as one array per console",
     .run_script = run_burst_consoles,
     .only_sends_cues = true},
    {.name = "stream",
     .description = "Single cues at random times (200 cues/s for 50 s)",
     .run_script = run_stream,
     .only_sends_cues = true,
     .duration_seconds = 50,
     .cue_rate = 200},
    {.name = "slow_surface",
     .description = "The same, while both players of another surface stall 80 ms of every 100",
     .run_script = run_slow_surface,
     .injects_faults = true,
     .min_surface_count = 2,
     .duration_seconds = 50,
     .cue_rate = 200},
    {.name = "lossy_surface",
     .description = "The same, while both players of another surface lose 70% of their packets",
     .run_script = run_lossy_surface,
     .injects_faults = true,
     .min_surface_count = 2,
     .cuts_network = true,
     .duration_seconds = 50,
     .cue_rate = 200},
    {.name = "network_loss",
     .description = "A stream and bursts, while each of two networks fails once per second",
     .run_script = run_network_loss,
     .injects_faults = true,
     .min_network_count = 2,
     .cuts_network = true,
     .duration_seconds = 50,
     .cue_rate = 200},
    {.name = "leader_pause",
     .description = "SIGSTOP to the leader, in a cue stream and in a burst",
     .run_script = run_leader_fault<LeaderFault::kPause>,
     .injects_faults = true,
     .min_voter_count = 3},
    {.name = "leader_isolation",
     .description = "The leader is cut off, in a cue stream and in a burst",
     .run_script = run_leader_fault<LeaderFault::kIsolation>,
     .injects_faults = true,
     .min_voter_count = 3,
     .cuts_network = true},
    {.name = "leader_silent_kill",
     .description = "The leader is cut off and killed, in a cue stream and in a burst",
     .run_script = run_leader_fault<LeaderFault::kSilentKill>,
     .injects_faults = true,
     .min_voter_count = 3,
     .cuts_network = true},
    {.name = "leader_only_sends",
     .description = "The leader receives nothing, in a cue stream and in a burst",
     .run_script = run_leader_fault<LeaderFault::kOnlySends>,
     .injects_faults = true,
     .min_voter_count = 3,
     .cuts_network = true},
    {.name = "leader_only_receives",
     .description = "The leader's packets are lost, in a cue stream and in a burst",
     .run_script = run_leader_fault<LeaderFault::kOnlyReceives>,
     .injects_faults = true,
     .min_voter_count = 3,
     .cuts_network = true},
    {.name = "show_traffic",
     .description = "200 cues/s, a burst per second and moving faders, to two voters (50 s)",
     .run_script = run_show_traffic,
     .only_sends_cues = true,
     .duration_seconds = 50,
     .cue_rate = 200},
    {.name = "tour",
     .description = "128 surfaces, 16 consoles, 1,400 cues/s and a burst of 512 per second (20 s)",
     .run_script = run_tour,
     .only_sends_cues = true,
     .duration_seconds = 20,
     .cue_rate = 1400,
     .rig_defaults = RigDefaults{.surface_count = 128, .console_count = 16, .burst_size = 512}},
    make_pair_scenario<{FaultKind::kKill}>("sink_kill",
                                           "Each sink is cut off and killed in that traffic"),
    make_pair_scenario<{FaultKind::kPause}>("sink_pause", "SIGSTOP to each sink"),
    make_pair_scenario<{.kind = FaultKind::kPause, .is_repeated = true}>(
        "sink_repeated_pause", "Each sink stalls repeatedly, for 2 to 80 ms"),
    make_pair_scenario<{FaultKind::kOnlySends}>("sink_only_sends", "Each sink receives nothing"),
    make_pair_scenario<{FaultKind::kOnlyReceives}>("sink_only_receives",
                                                   "Each sink's packets are lost"),
    make_pair_scenario<{.kind = FaultKind::kKill, .affects_rack = true}>(
        "rack_kill", "Each rack is cut off and killed, and loses its markers"),
    make_pair_scenario<{.kind = FaultKind::kCut, .affects_rack = true}>("rack_isolation",
                                                                        "Each rack is cut off"),
    make_pair_scenario<{.kind = FaultKind::kCut, .affects_rack = true, .is_repeated = true}>(
        "rack_flapping", "Each rack is cut off repeatedly"),
    make_pair_scenario<{.kind = FaultKind::kLoss, .affects_rack = true}>(
        "rack_loss", "Each rack loses 20% of its packets"),
    {.name = "go_protocols",
     .description = "GO through HTTP, WebSocket, OSC and MSC, alone and beside 16 faders",
     .run_script = run_go_protocols},
    {.name = "sustained_rate",
     .description = "Arrays at a constant rate (20,000 cues/s for 45 s)",
     .run_script = run_sustained_rate,
     .duration_seconds = 45,
     .cue_rate = 20'000},
    {.name = "console_flood",
     .description = "One console sends 20 cues/s while another floods (100,000 cues/s)",
     .run_script = run_console_flood,
     .min_voter_count = 3,
     .min_console_count = 2,
     .only_sends_cues = true,
     .duration_seconds = 10,
     .cue_rate = 100'000},
    {.name = "wide_arrays",
     .description = "Single cues and panics beside arrays of 3,000 cues with an action per surface",
     .run_script = run_wide_arrays,
     .min_voter_count = 3,
     .min_console_count = 4},
    {.name = "fader_load",
     .description = "Single cues while every fader moves at 44 Hz, through OSC and HTTP",
     .run_script = run_fader_load,
     .min_voter_count = 3,
     .duration_seconds = 5},
    {.name = "crowded_frame",
     .description = "Single cues while 19,900 cues are scheduled for one frame, and run",
     .run_script = run_crowded_frame,
     .min_voter_count = 3,
     .min_console_count = 2},
    {.name = "show_load",
     .description = "A cue sheet is imported and loaded in a cue stream (30,000 cues)",
     .run_script = run_show_load,
     .cue_rate = 20},
    {.name = "full_show",
     .description = "A whole night with a fault every minute (3 hours, 40 GB)",
     .run_script = run_full_show,
     .injects_faults = true,
     .min_voter_count = 3,
     .min_surface_count = 2,
     .cuts_network = true,
     .duration_seconds = 3h / 1s,
     .recovery =
         RecoverySetup{.default_media_bytes = 40 * kGigabyte, .prepare_cluster = install_songs}},
    {.name = "standby_catch_up",
     .description = "An empty standby restarts after a long history",
     .run_script = run_standby_catch_up,
     .recovery = RecoverySetup{}},
    {.name = "history_restart",
     .description = "A voter, a sink and the rig restart after a short and a long history",
     .run_script = run_history_restart,
     .injects_faults = true,
     .min_voter_count = 3,
     .recovery = RecoverySetup{}},
    {.name = "standby_restart_all",
     .description = "All standbys restart at once",
     .run_script = run_standby_restart_all,
     .recovery = RecoverySetup{}},
    {.name = "heartbeat_flood",
     .description = "One player sends 6,000 heartbeats per second",
     .run_script = run_heartbeat_flood,
     .recovery = RecoverySetup{}},
    {.name = "open_consoles",
     .description = "20 operator consoles are open, and one more never reads",
     .run_script = run_open_consoles},
    {.name = "many_subscribers",
     .description = "Single cues beside 1,000 WebSocket subscribers of the status or its changes",
     .run_script = run_many_subscribers,
     .duration_seconds = 5},
    {.name = "media_recovery",
     .description = "A restarted standby verifies and repairs its media (40 GB)",
     .run_script = run_media_recovery,
     .injects_faults = true,
     .min_surface_count = 2,
     .recovery = RecoverySetup{.default_media_bytes = 40 * kGigabyte}},
    {.name = "media_refill",
     .description = "A standby restarts with an empty media directory (4 GB)",
     .run_script = run_media_refill,
     .recovery = RecoverySetup{.default_media_bytes = 4 * kGigabyte}},
    {.name = "large_manifest",
     .description = "A standby restarts with a manifest of sparse files (1 TB)",
     .run_script = run_large_manifest,
     .recovery = RecoverySetup{.default_media_bytes = 1000 * kGigabyte, .sparse_media = true}},
});

}  // namespace

std::span<const Scenario> list_scenarios() {
  return kScenarios;
}

Result<std::vector<Scenario>> select_scenarios(const std::vector<std::string>& names,
                                               const BenchmarkOptions& options) {
  std::vector<Scenario> scenarios;
  const auto is_permitted = [&](const Scenario& scenario) {
    return scenario.only_sends_cues || !options.uses_running_rig();
  };
  if (names.empty()) {
    std::ranges::copy_if(kScenarios, std::back_inserter(scenarios), [&](const Scenario& scenario) {
      return scenario.is_default && is_permitted(scenario);
    });
  }
  for (const auto& name : names) {
    const auto* scenario = std::ranges::find(kScenarios, name, &Scenario::name);
    if (scenario == kScenarios.end()) {
      return make_error("unknown scenario \"{}\"; `cuelock bench --help` lists them", name);
    }
    if (std::ranges::count(names, name) > 1) return make_error("scenario {} is repeated", name);
    if (!is_permitted(*scenario)) {
      return make_error("scenario {} needs a cluster of its own; run it without --cluster", name);
    }
    scenarios.push_back(*scenario);
  }
  for (const auto& scenario : scenarios) {
    for (const auto& [option, count, minimum] :
         {std::tuple{"--surfaces", options.cluster.surface_count, scenario.min_surface_count},
          std::tuple{"--voters", options.cluster.voter_count, scenario.min_voter_count},
          std::tuple{"--sinks", options.cluster.get_sink_count(), scenario.min_sink_count},
          std::tuple{"--consoles", options.console_count, scenario.min_console_count}}) {
      if (count >= minimum) continue;
      return make_error("{} is {}; scenario {} needs at least {}", option, count, scenario.name,
                        minimum);
    }
  }
  return scenarios;
}

}  // namespace cuelock
