#include <boost/algorithm/string.hpp>
#include <charconv>
#include <memory>

#include "cli/commands.h"
#include "config/initialize_cluster.h"
#include "system/notifier.h"

namespace cuelock {
namespace {

struct InitArguments {
  std::filesystem::path directory;
  std::string surfaces = std::to_string(InitOptions().surface_count);
  std::string frame_rate = format_frame_rate(FrameRate());
  InitOptions options;
};

/// `text` is a count, or names separated by commas.
Result<> parse_surfaces(const std::string& text, InitOptions& options) {
  if (!boost::all(text, boost::is_digit())) {
    boost::split(options.surface_names, text, boost::is_any_of(","));
    for (std::string& name : options.surface_names) boost::trim(name);
    options.surface_count = options.surface_names.size();
  } else if (std::from_chars(text.data(), text.data() + text.size(), options.surface_count).ec !=
             std::errc()) {
    return make_error("--surfaces is {:?}; expected names, or a count from 1 to {}", text,
                      kMaxSurfaceCount);
  }
  return {};
}

Result<ExitStatus> run_init(InitArguments arguments) {
  if (const auto parsed = parse_surfaces(arguments.surfaces, arguments.options); !parsed) {
    return tl::unexpected(parsed.error());
  }
  const auto frame_rate = parse_frame_rate(arguments.frame_rate);
  if (!frame_rate) return make_error("--frame-rate: {}", frame_rate.error().message);
  arguments.options.frame_rate = *frame_rate;
  // A signal must not end the process before it has removed the incomplete directory.
  const TerminationSignal termination;
  arguments.options.is_interrupted = [&] { return termination.wait_for(0s); };
  const auto config = initialize_cluster(arguments.directory, arguments.options);
  if (!config) return tl::unexpected(config.error());
  const Rig& rig = config->rig;
  fmt::print("Created a cluster in {} (surfaces: {}, voters: {}, sinks: {}, assets: {}, {} fps).\n",
             config->directory.string(), rig.surfaces.size(), rig.voter_count, rig.sink_count,
             rig.assets.size(), format_frame_rate(rig.frame_rate));
  fmt::print("Start it with: cuelock up {}\n", arguments.directory.string());
  return ExitStatus::kSuccess;
}

}  // namespace

void add_init_command(CLI::App& program) {
  auto arguments = std::make_shared<InitArguments>();
  InitOptions& options = arguments->options;
  CLI::App& command = add_command(program, "init", "Create a cluster directory with sample media",
                                  [arguments] { return run_init(*arguments); });
  command.footer(
      "DIR must be missing or empty. Every node gets a loopback address; for several machines,\n"
      "use `cuelock rig generate`.\n\n"
      "Example: cuelock init rig --surfaces upstage,floor --voters 3 --frame-rate 59.94");
  add_required_directory_argument(command, arguments->directory);
  command
      .add_option("--surfaces", arguments->surfaces,
                  "A count or comma-separated names; each has two players")
      ->capture_default_str();
  command.add_option("--voters", options.voter_count, "Voters: 1, 3 or 5")->capture_default_str();
  command.add_option("--sinks", options.sink_count,
                     fmt::format("1, or an even number for pairs; default: a pair per {} surfaces",
                                 kMaxDefaultPairSurfaceCount));
  command.add_option("--racks", options.rack_count, "Racks among which the nodes are divided")
      ->capture_default_str();
  command
      .add_option("--frame-rate", arguments->frame_rate,
                  "Frames per second: 50, 59.94, 60000/1001, ...")
      ->capture_default_str();
  command.add_option("--spares", options.spare_count, "Idle processes for `cuelock replace`")
      ->capture_default_str();
  command.add_option("--networks", options.network_count, "Addresses of each node: 1 or 2")
      ->capture_default_str();
  command.add_option("--assets", options.asset_count, "Sample assets")->capture_default_str();
  command.add_option("--media-bytes", options.media_bytes,
                     "Total size of the assets; each has at least 600 frames of 4,096 bytes");
  command.add_option("--lead-frames", options.lead_frames,
                     "Frames from a cue's arrival to its start; default: at least 3 and 50 ms");
  command.add_option("--render-window-us", options.render_window_us,
                     "Microseconds from rendering a frame to presenting it; default: a whole tick");
  command.add_option("--decode-us", options.decode_us, "CPU microseconds per player and frame")
      ->capture_default_str();
}

}  // namespace cuelock
