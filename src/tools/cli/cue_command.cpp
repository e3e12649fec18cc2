#include <boost/json/value_from.hpp>

#include "cli/commands.h"
#include "cli/submission.h"
#include "client/cue_file.h"

namespace cuelock {
namespace {

constexpr const char* kExamples = R"(Examples:
  cuelock cue play asset-3 --surfaces surface-0,surface-1 --layer 0 --loop
  cuelock cue fade 0 --duration-frames 120 --surfaces all
  cuelock cue seek 300 --surfaces surface-0 --delay-frames 60
  cuelock cue stop --surfaces all --at-frame 216000 --request-id encore-end
  cuelock cue --file cues.json)";

struct CueArguments {
  SubmissionArguments submission;
  std::filesystem::path file;
  /// The fields of the one action given on the command line.
  boost::json::object action{{"layer", 0}};
};

Result<ExitStatus> run_cue(CueArguments arguments) {
  if (arguments.action.contains("type") != arguments.file.empty()) {
    return make_error("cue needs either an action or --file\n{}", kExamples);
  }
  if (arguments.file.empty()) {
    arguments.submission.fields["actions"].emplace_array().emplace_back(arguments.action);
    return submit_fields(arguments.submission);
  }
  return submit_requests(
      arguments.submission, [&](NameIndex names, const GroupLoader& add_surface_groups) {
        // Without a running cluster, the file is still checked.
        std::ignore = add_surface_groups(names);
        return read_cue_file(arguments.file == "-" ? "/dev/stdin" : arguments.file,
                             arguments.submission.fields, names);
      });
}

CLI::App& add_action(CLI::App& parent, boost::json::object& action, const std::string& type,
                     const std::string& description) {
  CLI::App& command = *parent.add_subcommand(type, description);
  command.callback([&action, type] { action["type"] = type; });
  command.fallthrough();
  command.footer(fmt::format("The options of `cuelock cue --help` also apply.\n\n{}", kExamples));
  const auto set_surfaces = [&action](const std::vector<std::string>& names) {
    action["surfaces"] = boost::json::value_from(names);
  };
  command
      .add_option_function<std::vector<std::string>>("--surfaces", set_surfaces,
                                                     "Comma-separated surfaces or groups, or all")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  add_field_option<std::int64_t>(command, "--layer", action, "layer", "0 to 15 (default: 0)");
  return command;
}

void add_actions(CLI::App& command, boost::json::object& action) {
  CLI::App& play = add_action(command, action, "play", "Replace a layer with an asset");
  add_field_option<std::string>(play, "ASSET", action, "asset", "Asset name")->required();
  add_field_option<std::int64_t>(play, "--position-frames", action, "position_frames",
                                 "First media frame (default: 0)");
  play.add_flag_callback("--loop", [&action] { action["loop"] = true; }, "Repeat the asset");

  add_field_option<std::int64_t>(play, "--duration-frames", action, "duration_frames",
                                 "Length of a crossfade from the current clip (default: 0)");

  CLI::App& stop = add_action(command, action, "stop", "Empty a layer");
  add_field_option<std::int64_t>(stop, "--duration-frames", action, "duration_frames",
                                 "Length of a fade-out (default: 0)");
  add_action(command, action, "pause", "Freeze a layer");
  add_action(command, action, "resume", "Continue a paused layer");

  CLI::App& seek = add_action(command, action, "seek", "Move a layer to a media frame");
  add_field_option<std::int64_t>(seek, "POSITION_FRAMES", action, "position_frames", "Media frame")
      ->required();

  CLI::App& fade = add_action(command, action, "fade", "Change the opacity of a layer");
  add_field_option<double>(fade, "OPACITY", action, "opacity", "Final opacity, 0 to 1")->required();
  add_field_option<std::int64_t>(fade, "--duration-frames", action, "duration_frames",
                                 "Length of the fade; 0 is immediate")
      ->required();

  CLI::App& level = add_action(command, action, "level", "Set the fader of a layer");
  add_field_option<double>(level, "LEVEL", action, "level", "0 to 1")->required();
  level
      .add_flag_callback(
          "--master", [&action] { action["layer"] = "master"; }, "Set the master of the surfaces")
      ->excludes("--layer");
}

}  // namespace

void add_cue_command(CLI::App& program) {
  auto arguments = std::make_shared<CueArguments>();
  CLI::App& command = add_command(program, "cue", "Send a cue and print its assigned frame",
                                  [arguments] { return run_cue(*arguments); });
  command.require_subcommand(0, 1)->footer(kExamples);
  add_submission_options(command, arguments->submission);
  add_timing_options(command, arguments->submission);
  command
      .add_option("--file", arguments->file,
                  "Send the cues in a JSON or JSON Lines file; - is standard input")
      ->type_name("FILE");
  add_actions(command, arguments->action);
}

}  // namespace cuelock
