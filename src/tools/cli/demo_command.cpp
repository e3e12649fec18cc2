#include <fstream>

#include "api/staged_media.h"
#include "benchmark/harness/run_benchmark.h"
#include "benchmark/scenarios/demo.h"
#include "cli/benchmark_options.h"
#include "cli/commands.h"
#include "cli/up_command.h"
#include "runtime/scheduling.h"
#include "verify/recording/evidence_files.h"

namespace cuelock {
namespace {

constexpr int kMaxDemoSeconds = 4h / 1s;

struct DemoArguments {
  BenchmarkOptions benchmark{.strict = true};
  std::optional<std::size_t> surface_count;
  int duration_seconds = 60;
  bool stay = false;
};

/// A container's CPU quota can be lower than its number of allowed cores.
std::size_t count_usable_cores() {
  const auto core_count = list_allowed_cores().size();
  std::size_t quota = 0;
  std::size_t period = 0;
  if (!(std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period)) return core_count;
  return std::clamp<std::size_t>(quota / period, 1, core_count);
}

void restart_for_operator(LocalCluster& cluster, const TerminationSignal& termination) {
  const ClusterConfig& config = cluster.get_config();
  const auto history_path = config.directory / kHistoryFileName;
  auto history = unwrap_result(read_history_file(history_path, load_name_index(config)));
  history.complete = false;  // It will lack the operator's requests.
  write_history_file(history_path, history, config.rig);
  fmt::print("\nRestarting the cluster. It returns muted; press Resume in the console.\n");
  std::ignore = supervise_nodes(cluster, unwrap_result(config.list_local_nodes()), termination);
}

BenchmarkResult run_demo_script(Benchmark& benchmark, const DemoArguments& arguments,
                                const TerminationSignal& termination) {
  ProgressDisplay& progress = benchmark.get_progress();
  const ClusterConfig& config = benchmark.get_cluster().get_config();
  // The verifier accepts only the script's requests, so this link is a viewer's.
  progress.print_event("Console: " + format_console_url(config, config.viewer_token));
  progress.print_event("       Its token is in " + (config.directory / "viewer.token").string());
  auto result = run_demo_show(benchmark, arguments.duration_seconds * 1s);
  progress.print_text("\n" + format_summary(result, result.has_passed() ? "passed" : "FAILED"));
  if (arguments.stay && result.has_passed())
    restart_for_operator(benchmark.get_cluster(), termination);
  return result;
}

Result<ExitStatus> run_demo(DemoArguments arguments) {
  const TerminationSignal termination;
  ProgressDisplay progress(stdout);
  const auto core_count = count_usable_cores();
  const auto arena_surface_count = arguments.benchmark.cluster.surface_count;
  const auto surface_count = arguments.surface_count.value_or(choose_surface_count(core_count));
  if (!arguments.surface_count && surface_count < arena_surface_count) {
    progress.print_text(
        fmt::format("Using {} surfaces instead of {} on this host (usable cores: {}); --surfaces "
                    "overrides this.",
                    surface_count, arena_surface_count, core_count));
  }
  arguments.benchmark.cluster.surface_count = surface_count;

  const auto result = run_benchmark(
      arguments.benchmark, termination, progress,
      [&](auto& benchmark) { return run_demo_script(benchmark, arguments, termination); });
  if (!result) return tl::unexpected(result.error());
  return to_exit_status(result->has_passed());
}

}  // namespace

void add_demo_command(CLI::App& program) {
  auto arguments = std::make_shared<DemoArguments>();
  CLI::App& command =
      add_command(program, "demo", "Run a short show with bursts and failures, and verify it",
                  [arguments] { return run_demo(*arguments); });
  command
      .add_option("--surfaces", arguments->surface_count,
                  "Number of surfaces (default: 48, or fewer on a host with under 8 cores)")
      ->check(CLI::Range(std::size_t{1}, kMaxSurfaceCount));
  command
      .add_option("--duration", arguments->duration_seconds,
                  "Length of the show in seconds; its faults take about 6 s in any case")
      ->capture_default_str()
      ->check(CLI::Range(1, kMaxDemoSeconds));
  command.add_flag("--stay", arguments->stay,
                   "After the report, restart the cluster for the operator console until Ctrl-C");
  add_benchmark_options(command, arguments->benchmark);
}

}  // namespace cuelock
