#include "cli/benchmark_options.h"

namespace cuelock {

void add_benchmark_options(CLI::App& command, BenchmarkOptions& options) {
  const auto set_frame_rate = [&options](const std::string& text) {
    const auto frame_rate = parse_frame_rate(text);
    if (!frame_rate) throw CLI::ValidationError("--frame-rate", frame_rate.error().message);
    options.cluster.frame_rate = *frame_rate;
  };
  command.add_option_function<std::string>("--frame-rate", set_frame_rate,
                                           "Frames per second: 60 (default), 50, 60000/1001, ...");
  command.add_option("--sinks", options.cluster.sink_count, "As for `cuelock init`");
  command.add_option("--lead-frames", options.cluster.lead_frames, "As for `cuelock init`");
  command.add_option("--networks", options.cluster.network_count, "As for `cuelock init`");
  command.add_option("--decode-us", options.cluster.decode_us, "As for `cuelock init`");
  command.add_option("--render-window-us", options.cluster.render_window_us,
                     "As for `cuelock init`");
  command.add_option("--seed", options.seed, "Seed of the cues and faults (default: a new one)")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX).description(""));
  command.add_flag("--clock-offsets", options.clock_offsets,
                   "Offset each node's monotonic clock differently, with time namespaces");
  command
      .add_option("--keep", options.keep_directory,
                  "Run in this new directory and keep it, for `cuelock export` and `verify`")
      ->type_name("DIR");
}

}  // namespace cuelock
