#include <fstream>

#include "cli/commands.h"
#include "cli/rehearsal_options.h"
#include "rehearsal/demo.h"
#include "runtime/scheduling.h"

namespace cuelock {
namespace {

constexpr int kMaxDurationSeconds = 4h / 1s;

struct DemoOptions {
  RehearsalOptions rehearsal{.strict = true};
  std::optional<std::size_t> surface_count;
  int duration_seconds = 60;
};

/// A container's CPU quota can be lower than its number of allowed cores.
std::size_t count_usable_cores() {
  const auto core_count = list_allowed_cores().size();
  std::size_t quota = 0;
  std::size_t period = 0;
  if (!(std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period)) return core_count;
  return std::clamp<std::size_t>(quota / period, 1, core_count);
}

Result<ExitStatus> run_demo(DemoOptions options) {
  const TerminationSignal termination;
  ProgressDisplay progress(stdout);
  const auto core_count = count_usable_cores();
  const auto arena_surface_count = options.rehearsal.cluster.surface_count;
  const auto surface_count = options.surface_count.value_or(choose_surface_count(core_count));
  if (!options.surface_count && surface_count < arena_surface_count) {
    progress.print_text(
        fmt::format("Using {} surfaces instead of {} on this host (usable cores: {}); --surfaces "
                    "overrides this.",
                    surface_count, arena_surface_count, core_count));
  }
  options.rehearsal.cluster.surface_count = surface_count;

  const auto result = run_rehearsal(options.rehearsal, termination, progress, [&](auto& rehearsal) {
    return run_demo_show(rehearsal, options.duration_seconds * 1s);
  });
  if (!result) return tl::unexpected(result.error());
  progress.print_text("\n" + format_summary(*result, result->has_passed() ? "passed" : "FAILED"));
  return result->has_passed() ? ExitStatus::kSuccess : ExitStatus::kFailure;
}

}  // namespace

void add_demo_command(CLI::App& program) {
  auto options = std::make_shared<DemoOptions>();
  CLI::App& command =
      add_command(program, "demo", "Run a short show with bursts and failures, and verify it",
                  [options] { return run_demo(*options); });
  command
      .add_option("--surfaces", options->surface_count,
                  "Number of surfaces (default: 48, or fewer on a host with under 8 cores)")
      ->check(CLI::Range(std::size_t{1}, kMaxSurfaceCount));
  command
      .add_option("--duration", options->duration_seconds,
                  "Length of the show in seconds; its faults take about 6 s in any case")
      ->capture_default_str()
      ->check(CLI::Range(1, kMaxDurationSeconds));
  add_rehearsal_options(command, options->rehearsal);
}

}  // namespace cuelock
