#include "benchmark/scenarios/scenario_scripts.h"
#include "showfile/show_file.h"
#include "system/clock.h"
#include "system/files.h"

namespace cuelock {
namespace {

constexpr std::size_t kDefaultTrialCount = 3;
/// The cue stream of a trial lasts this long, which is above the target of 2 s per 30,000 cues.
constexpr Duration kMinStreamDuration = 1s;
constexpr Duration kStreamDurationPerCue = 70us;

/// Each cue plays a clip on two surfaces, and every fourth also fades a layer on all of them.
std::string make_cue_sheet(Benchmark& benchmark, std::size_t cue_count) {
  const Rig& rig = benchmark.get_rig();
  Workload& workload = benchmark.get_workload();
  const auto draw_surface_name = [&] { return rig.surfaces[workload.draw_surface().value].name; };
  std::string text = "Cue,Label,Action,Surfaces,Layer,Asset,Opacity,Fade time\n";
  for (std::size_t number = 1; number <= cue_count; ++number) {
    text += fmt::format("{0},Chorus look {0},play,{1} {2},{3},{4},,\n", number, draw_surface_name(),
                        draw_surface_name(), number % 4,
                        rig.assets[workload.draw_integer(0, std::ssize(rig.assets) - 1)].name);
    if (number % 4 == 0) text += ",,fade,all,1,,50%,1.5\n";
  }
  return text;
}

CommandUsage run_show_command(const std::filesystem::path& directory,
                              std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), "show");
  arguments.insert(arguments.end(), {"--cluster", directory});
  const auto usage = measure_command(directory, arguments);
  if (!usage.succeeded) {
    throw std::runtime_error(
        fmt::format("cuelock show {} failed; see logs/show.log", arguments[1]));
  }
  return usage;
}

/// The leader computes the state after all earlier cues, which is its most expensive command.
Duration go_to_last_cue(Benchmark& benchmark, std::size_t trial_index) {
  const TransportOperation operation{
      .verb = TransportVerb::kGoto,
      .cue_number = std::to_string(benchmark.get_options().show_cue_count)};
  const Request request{.request_id = fmt::format("goto-{}", trial_index),
                        .command = TransportCommand{{operation}}};
  std::ignore = benchmark.submit_cue(request);
  // This also declares the history incomplete, which it is without the requests of `show load`.
  const auto attempts = benchmark.remove_attempts([&](const ClientAttempt& attempt) {
    return attempt.request.request_id == request.request_id;
  });
  return std::ranges::max(attempts, {}, &ClientAttempt::replied_at).replied_at -
         attempts.front().intended_at;
}

}  // namespace

BenchmarkResult run_show_load(Benchmark& benchmark) {
  auto& cluster = benchmark.get_cluster();
  const BenchmarkOptions& options = benchmark.get_options();
  const auto cue_count = static_cast<std::int64_t>(options.show_cue_count);
  const auto& directory = benchmark.get_config().directory;
  const std::string sheet_path = directory / "cues.csv";
  const std::string show_path = directory / "imported.toml";
  const Duration cue_interval = Duration(1s) / options.cue_rate.value();
  const std::size_t stream_cue_count =
      (kMinStreamDuration + (kStreamDurationPerCue * cue_count)) / cue_interval;
  Duration import_time{};
  Duration load_time{};
  Duration total_time{};
  Duration goto_time{};
  std::int64_t peak_rss_kb = 0;
  for (std::size_t index = 0; index < benchmark.get_burst_count(kDefaultTrialCount); ++index) {
    write_file(sheet_path, make_cue_sheet(benchmark, options.show_cue_count));
    cluster.sleep_until(
        benchmark.start_load({.burst_count = stream_cue_count, .burst_interval = cue_interval})
            .start);
    const auto import =
        run_show_command(directory, {"import", sheet_path, "--output", show_path, "--force"});
    const auto load = run_show_command(directory, {"load", show_path});
    import_time = std::max(import_time, import.elapsed_time);
    load_time = std::max(load_time, load.elapsed_time);
    total_time = std::max(total_time, import.elapsed_time + load.elapsed_time);
    peak_rss_kb = std::max({peak_rss_kb, import.peak_rss_kb, load.peak_rss_kb});
    benchmark.wait_for_replies();
    goto_time = std::max(goto_time, go_to_last_cue(benchmark, index));
  }
  const std::string export_path = directory / "exported.toml";
  const auto export_time =
      run_show_command(directory, {"export", "--output", export_path}).elapsed_time;
  const auto& rig = benchmark.get_rig();
  const auto text = read_file(show_path).value();
  const auto show = parse_show_file(text, rig).value().show;
  if (text != format_show(show, rig) ||
      read_file(export_path).value() != format_show(show, rig, compute_revision(show, rig))) {
    benchmark.get_evidence().report_missing("an export that equals the loaded file");
  }
  const auto voter_rss_kb = read_mean_voter_rss_kb(cluster);
  auto result = benchmark.finish_show();
  result.scenario_figures = {make_figure("show_cues", cue_count),
                             make_figure("import_ms", import_time),
                             make_figure("load_ms", load_time),
                             make_figure("total_ms", total_time),
                             make_figure("goto_ms", goto_time),
                             make_figure("export_ms", export_time),
                             make_figure("command_rss_mb", peak_rss_kb / 1024),
                             make_figure("voter_rss_mb", voter_rss_kb / 1024)};
  return result;
}

}  // namespace cuelock
