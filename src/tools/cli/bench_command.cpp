#include <fmt/format.h>

#include "benchmark/harness/network_cut.h"
#include "benchmark/harness/run_benchmark.h"
#include "benchmark/results/phase_table.h"
#include "benchmark/scenarios/scenarios.h"
#include "cli/benchmark_options.h"
#include "cli/commands.h"
#include "config/cluster_file.h"
#include "daemon/tracer.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxConsoleCount = 64;
constexpr std::size_t kMaxBurstCount = 5000;
/// All requests of a burst fit one voter's connection limit.
constexpr std::size_t kMaxBurstSize = 4000;
/// The requests and the history of a scenario are in memory.
constexpr std::size_t kMaxCueCount = 1'000'000;
constexpr std::int64_t kMaxOfferedCueCount = 5'000'000;
constexpr std::int64_t kMaxCueRate = 1'000'000;
constexpr std::int64_t kMaxDurationSeconds = 6h / 1s;

struct BenchArguments {
  BenchmarkOptions benchmark;
  std::vector<std::string> scenario_names;
  bool json = false;
  std::filesystem::path trace_directory;
  const CLI::App* command = nullptr;
};

struct ScenarioOutcome {
  std::string_view name;
  /// "pass", "degraded", "fail", or "error" if the run was aborted and has no figures.
  std::string_view result;
  std::vector<Figure> figures;
  std::string phase_table;
};

void apply_rig_defaults(const RigDefaults& defaults, const CLI::App& command,
                        BenchmarkOptions& options) {
  if (command.count("--consoles") == 0) options.console_count = defaults.console_count;
  if (command.count("--burst-size") == 0) options.burst_size = defaults.burst_size;
  if (options.uses_running_rig()) return;
  auto& cluster = options.cluster;
  if (command.count("--surfaces") == 0) cluster.surface_count = defaults.surface_count;
}

BenchmarkOptions apply_scenario(const Scenario& scenario, const BenchArguments& arguments) {
  auto options = arguments.benchmark;
  if (scenario.rig_defaults)
    apply_rig_defaults(*scenario.rig_defaults, *arguments.command, options);
  if (!options.keep_directory.empty()) options.keep_directory /= scenario.name;
  options.recovery = scenario.recovery;
  options.cluster.network_count =
      std::max(options.cluster.network_count, scenario.min_network_count);
  options.duration_seconds = options.duration_seconds.value_or(scenario.duration_seconds);
  options.cue_rate = options.cue_rate.value_or(scenario.cue_rate);
  return options;
}

Result<> validate_scenario(const Scenario& scenario, const BenchmarkOptions& options) {
  if (std::filesystem::exists(options.keep_directory)) {
    return make_error("--keep: {} already exists", options.keep_directory.string());
  }
  const auto cue_count = options.cue_rate.value() * options.duration_seconds.value();
  if (scenario.cue_rate > 0 && cue_count > kMaxOfferedCueCount) {
    return make_error("--rate times --duration is {} in scenario {}; the limit is {}", cue_count,
                      scenario.name, kMaxOfferedCueCount);
  }
  return {};
}

Result<ScenarioOutcome> run_scenario(const Scenario& scenario, const BenchmarkOptions& options,
                                     const TerminationSignal& termination) {
  ProgressDisplay progress(stderr);
  progress.print_text(fmt::format("{}: {}", scenario.name, scenario.description));
  std::string phase_table;
  const auto run_script = [&](Benchmark& benchmark) {
    auto result = scenario.run_script(benchmark);
    if (options.traces_nodes) {
      const auto table =
          load_cluster_config(benchmark.get_options().keep_directory).and_then(read_phase_table);
      phase_table =
          fmt::format("Phases of {}\n{}\n", scenario.name, table ? *table : table.error().message);
    }
    return result;
  };
  try {
    const auto result = run_benchmark(options, termination, progress, run_script);
    if (!result) return tl::unexpected(result.error());
    const auto result_name = classify_result(*result, scenario.injects_faults);
    progress.print_text(fmt::format("\n{}\n", format_summary(*result, result_name)));
    return ScenarioOutcome{scenario.name, result_name, list_figures(*result), phase_table};
  } catch (const std::runtime_error& error) {
    progress.print_text(fmt::format("{} was aborted: {}\n", scenario.name, error.what()));
    return ScenarioOutcome{scenario.name, "error"};
  }
}

/// Boost.JSON would print 99.5 as 9.95E1. All names are identifiers, which need no escaping.
void print_outcomes_json(const std::vector<ScenarioOutcome>& outcomes, std::uint64_t seed) {
  std::vector<std::string> scenarios;
  for (const auto& [name, result, figures, phase_table] : outcomes) {
    auto members = fmt::format(R"("result":"{}")", result);
    for (const auto& [key, value] : figures) members += fmt::format(R"(,"{}":{})", key, value);
    scenarios.push_back(fmt::format(R"("{}":{{{}}})", name, members));
  }
  fmt::print("{{\"seed\":{},\"scenarios\":{{{}}}}}\n", seed, fmt::join(scenarios, ","));
}

Result<ExitStatus> print_recorded_phases(const std::filesystem::path& directory) {
  return load_cluster_config(directory).and_then(read_phase_table).map([](const auto& table) {
    fmt::print("{}", table);
    return ExitStatus::kSuccess;
  });
}

Result<ExitStatus> run_bench(BenchArguments arguments) {
  if (!arguments.trace_directory.empty()) return print_recorded_phases(arguments.trace_directory);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread exists yet.
  if (arguments.benchmark.traces_nodes) ::setenv(kTraceVariable, "1", 1);
  const auto cue_count =
      arguments.benchmark.burst_count.value_or(0) * arguments.benchmark.burst_size;
  if (cue_count > kMaxCueCount) {
    return make_error("--bursts times --burst-size is {}; the limit is {}", cue_count,
                      kMaxCueCount);
  }
  std::optional<ClusterConfig> rig_config;
  if (arguments.benchmark.uses_running_rig()) {
    auto config = load_rig_config(arguments.benchmark.rig_directory);
    if (!config) return tl::unexpected(config.error());
    arguments.benchmark.cluster.voter_count = config->rig.voter_count;
    arguments.benchmark.cluster.sink_count = config->rig.sink_count;
    arguments.benchmark.cluster.surface_count = config->rig.surfaces.size();
    rig_config = *std::move(config);
  }
  const auto scenarios = select_scenarios(arguments.scenario_names, arguments.benchmark);
  if (!scenarios) return tl::unexpected(scenarios.error());
  for (const auto& scenario : *scenarios) {
    const auto result = validate_scenario(scenario, apply_scenario(scenario, arguments));
    if (!result) return tl::unexpected(result.error());
  }
  if (const auto result = rig_config ? check_rig_is_idle(*rig_config) : Result<>(); !result) {
    return report_failure("no cue was sent: " + result.error().message);
  }
  if (std::ranges::any_of(*scenarios, &Scenario::cuts_network)) enter_private_network();
  const TerminationSignal termination;
  std::vector<ScenarioOutcome> outcomes;
  auto status = ExitStatus::kSuccess;
  for (const auto& scenario : *scenarios) {
    const auto outcome = run_scenario(scenario, apply_scenario(scenario, arguments), termination);
    if (!outcome) return tl::unexpected(outcome.error());
    if (outcome->result == "fail" || outcome->result == "error") status = ExitStatus::kFailure;
    outcomes.push_back(*outcome);
  }
  for (const auto& outcome : outcomes)
    fmt::print(arguments.json ? stderr : stdout, "{}", outcome.phase_table);
  if (arguments.json) {
    print_outcomes_json(outcomes, arguments.benchmark.seed);
  } else {
    for (const auto& [name, result, figures, phase_table] : outcomes) {
      fmt::print("{} result={}{}\n", name, result, format_figures(figures));
    }
  }
  return status;
}

std::string describe_scenarios() {
  std::string text = "Scenarios:\n";
  for (const auto& scenario : list_scenarios()) {
    text += fmt::format("{}{} {:<21}{}\n", scenario.is_default ? ' ' : '*',
                        scenario.only_sends_cues ? '+' : ' ', scenario.name, scenario.description);
  }
  return text +
         "\n* Runs only when named.\n+ Also runs with --cluster.\n"
         "Progress goes to standard error and the figures to standard output.";
}

void add_count_option(CLI::App& command, const std::string& name, std::size_t& count,
                      const std::string& description, std::size_t maximum) {
  command.add_option(name, count, description)
      ->capture_default_str()
      ->check(CLI::Range(std::size_t{1}, maximum));
}

}  // namespace

void add_bench_command(CLI::App& program) {
  auto arguments = std::make_shared<BenchArguments>();
  CLI::App& command =
      add_command(program, "bench", "Measure and verify benchmark scenarios on real processes",
                  [arguments] { return run_bench(*arguments); });
  arguments->command = &command;
  auto& benchmark = arguments->benchmark;
  command
      .add_option("SCENARIO", arguments->scenario_names,
                  "Scenarios to run (default: all without *)")
      ->type_name("");
  add_count_option(command, "--surfaces", benchmark.cluster.surface_count, "Number of surfaces",
                   kMaxSurfaceCount);
  add_count_option(command, "--voters", benchmark.cluster.voter_count,
                   "Number of voters: 1, 3 or 5", kMaxVoterCount);
  add_count_option(command, "--consoles", benchmark.console_count, "Number of consoles",
                   kMaxConsoleCount);
  add_count_option(command, "--burst-size", benchmark.burst_size, "Cues per burst", kMaxBurstSize);
  command
      .add_option("--bursts", benchmark.burst_count,
                  "Number of bursts, single cues, trials or phases (default: per scenario)")
      ->check(CLI::Range(std::size_t{1}, kMaxBurstCount));
  add_count_option(command, "--show-cues", benchmark.show_cue_count,
                   "Length of the sheet in show_load", kMaxCueCount);
  add_count_option(command, "--history-cues", benchmark.history_cue_count,
                   "Length of the history in standby_catch_up and history_restart", kMaxCueCount);
  command
      .add_option("--media-bytes", benchmark.media_bytes,
                  "Media size in full_show, media_recovery, media_refill and large_manifest")
      ->check(CLI::Range(std::uint64_t{1}, kMaxMediaBytes));
  command
      .add_option("--media-in", benchmark.media_parent,
                  "Keep the media below this directory, for example on another disk")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory.description(""));
  command
      .add_option("--duration", benchmark.duration_seconds,
                  "Seconds of a scenario with a rate, of full_show, or of a phase of console_flood")
      ->check(CLI::Range(std::int64_t{1}, kMaxDurationSeconds));
  command.add_option("--rate", benchmark.cue_rate, "Cues per second, in a scenario with a rate")
      ->check(CLI::Range(std::int64_t{1}, kMaxCueRate));
  command.add_flag("--phases", benchmark.traces_nodes,
                   "Trace the nodes and print where the time of a cue goes");
  command
      .add_option("--phases-from", arguments->trace_directory,
                  "Only print that table, from the traces and the recording in this directory")
      ->type_name("DIR");
  add_benchmark_options(command, benchmark);
  // CUELOCK_CLUSTER must not turn a local benchmark into load on a rig.
  CLI::Option* rig_option =
      command
          .add_option("--cluster", benchmark.rig_directory,
                      "Play random clips on this running, idle rig, and verify its recording")
          ->type_name("DIR")
          ->check(CLI::ExistingDirectory.description(""));
  for (const char* name :
       {"--surfaces", "--voters", "--sinks", "--networks", "--frame-rate", "--lead-frames",
        "--decode-us", "--render-window-us", "--clock-offsets", "--media-bytes", "--media-in"}) {
    rig_option->excludes(name);
  }
  add_json_flag(command, arguments->json);
  command.footer(describe_scenarios());
}

}  // namespace cuelock
