// To add a scenario, write one function and add it to kScenarios and to docs/performance.md.

#include "rehearsal/scenarios.h"

#include <algorithm>
#include <array>

#include "rehearsal/recovery_scenarios.h"

namespace cuelock {
namespace {

constexpr Duration kBurstInterval = 250ms;
/// 200 cues per second.
constexpr Duration kStreamInterval = 5ms;
/// A kill this soon after a burst is sent finds its cues between arrival and acknowledgement.
constexpr Duration kMaxKillDelayInBurst = 5ms;
constexpr std::uint64_t kGigabyte = 1000 * kMegabyte;

std::size_t get_burst_count(const Rehearsal& rehearsal, std::size_t default_count) {
  return rehearsal.get_options().burst_count.value_or(default_count);
}

Duration draw_duration(Rehearsal& rehearsal, Duration minimum, Duration maximum) {
  return Duration(rehearsal.get_workload().draw_integer(minimum.count(), maximum.count()));
}

RehearsalResult run_single_cue(Rehearsal& rehearsal) {
  rehearsal.start_load({.burst_count = get_burst_count(rehearsal, 1000), .burst_interval = 10ms});
  return rehearsal.finish_show();
}

template <bool kAsArray>
RehearsalResult run_bursts(Rehearsal& rehearsal) {
  rehearsal.start_load({.burst_count = get_burst_count(rehearsal, 100),
                        .burst_size = rehearsal.get_options().burst_size,
                        .burst_interval = kBurstInterval,
                        .as_array = kAsArray});
  return rehearsal.finish_show();
}

RehearsalResult run_burst_spread(Rehearsal& rehearsal) {
  const auto burst_size = rehearsal.get_options().burst_size;
  rehearsal.start_load({.burst_count = get_burst_count(rehearsal, 20),
                        .burst_size = burst_size,
                        .burst_interval = 1s,
                        .cue_interval = Duration(1s) / static_cast<std::int64_t>(burst_size)});
  return rehearsal.finish_show();
}

/// Returns the longest gap in acknowledgements.
Duration run_leader_kill_trial(Rehearsal& rehearsal, const LoadPattern& pattern,
                               Duration kill_delay) {
  const auto leader = rehearsal.wait_until_healthy().leader.value();
  const auto load_interval = rehearsal.start_load(pattern);
  rehearsal.kill_node_at(leader, load_interval.start + kill_delay);
  const auto gap = find_longest_gap(rehearsal.wait_for_replies(), load_interval);
  rehearsal.get_cluster().start_node(leader);
  rehearsal.wait_until_healthy();
  rehearsal.reconnect_consoles();
  return gap;
}

RehearsalResult run_leader_kill(Rehearsal& rehearsal) {
  const LoadPattern stream{.burst_count = 160, .burst_interval = kStreamInterval};
  const LoadPattern burst{.burst_size = rehearsal.get_options().burst_size};
  std::vector<Duration> stream_gaps;
  std::vector<Duration> burst_gaps;
  for (auto remaining = get_burst_count(rehearsal, 10); remaining > 0; --remaining) {
    stream_gaps.push_back(
        run_leader_kill_trial(rehearsal, stream, draw_duration(rehearsal, 200ms, 400ms)));
    burst_gaps.push_back(run_leader_kill_trial(
        rehearsal, burst, draw_duration(rehearsal, 0ms, kMaxKillDelayInBurst)));
  }
  const auto stream_gap = compute_percentiles(stream_gaps);
  const auto burst_gap = compute_percentiles(burst_gaps);
  auto result = rehearsal.finish_show();
  result.scenario_figures = {make_figure("gap_p50_ms", stream_gap.p50),
                             make_figure("gap_max_ms", stream_gap.max),
                             make_figure("burst_gap_p50_ms", burst_gap.p50),
                             make_figure("burst_gap_max_ms", burst_gap.max)};
  return result;
}

void run_primary_kill_trial(Rehearsal& rehearsal) {
  const auto surface = rehearsal.get_workload().draw_surface();
  rehearsal.start_load({.burst_count = 60, .burst_interval = kStreamInterval});
  rehearsal.sleep_for(draw_duration(rehearsal, 50ms, 150ms));
  const auto before = rehearsal.wait_until_healthy();
  const auto primary = before.surfaces.at(surface.value).on_air.value();
  rehearsal.kill_player(primary);
  rehearsal.wait_for_replies();
  rehearsal.get_cluster().start_node(primary);
  rehearsal.get_evidence().expect_takeover(
      fmt::format("a takeover from {}", rehearsal.get_rig().get_node_name(primary)), surface,
      before.show_frame.value() - 1, rehearsal.wait_until_healthy().show_frame.value());
}

RehearsalResult run_primary_kill(Rehearsal& rehearsal) {
  for (auto remaining = get_burst_count(rehearsal, 20); remaining > 0; --remaining) {
    run_primary_kill_trial(rehearsal);
  }
  auto result = rehearsal.finish_show();
  add_takeover_figures(result);
  return result;
}

constexpr auto kScenarios = std::to_array<Scenario>({
    {"single_cue", "Single cues, 10 ms apart", run_single_cue},
    {"burst_array", "Bursts 250 ms apart, each sent as one array", run_bursts<true>},
    {"burst_separate", "Bursts 250 ms apart, each sent as simultaneous requests",
     run_bursts<false>},
    {"burst_spread", "Consecutive bursts, each spread over one second", run_burst_spread},
    {"leader_kill", "SIGKILL to the leader, in a cue stream and in a burst", run_leader_kill, true,
     3},
    {"primary_kill", "SIGKILL to an on-air player in a cue stream", run_primary_kill, true},
    {.name = "standby_catch_up",
     .description = "An empty standby restarts after a long history",
     .run_script = run_standby_catch_up,
     .recovery = RecoverySetup{}},
    {.name = "standby_restart_all",
     .description = "All standbys restart at once",
     .run_script = run_standby_restart_all,
     .recovery = RecoverySetup{}},
    {.name = "heartbeat_flood",
     .description = "One player sends 6,000 heartbeats per second",
     .run_script = run_heartbeat_flood,
     .recovery = RecoverySetup{}},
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
                                               const InitOptions& cluster) {
  std::vector<Scenario> scenarios;
  if (names.empty()) {
    std::ranges::copy_if(kScenarios, std::back_inserter(scenarios),
                         [](const Scenario& scenario) { return !scenario.recovery; });
  }
  for (const auto& name : names) {
    const auto* scenario = std::ranges::find(kScenarios, name, &Scenario::name);
    if (scenario == kScenarios.end()) {
      return make_error("unknown scenario \"{}\"; `cuelock bench --help` lists them", name);
    }
    if (std::ranges::count(names, name) > 1) return make_error("scenario {} is repeated", name);
    scenarios.push_back(*scenario);
  }
  for (const auto& scenario : scenarios) {
    if (cluster.surface_count < scenario.min_surface_count) {
      return make_error("--surfaces is {}; scenario {} needs at least {}", cluster.surface_count,
                        scenario.name, scenario.min_surface_count);
    }
    if (cluster.voter_count < scenario.min_voter_count) {
      return make_error("--voters is {}; scenario {} needs at least {}", cluster.voter_count,
                        scenario.name, scenario.min_voter_count);
    }
  }
  return scenarios;
}

}  // namespace cuelock
