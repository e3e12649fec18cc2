#include "cli/commands.h"
#include "cli/submission.h"

namespace cuelock {
namespace {

using enum TransportVerb;

struct TransportArguments {
  SubmissionArguments submission;
  boost::json::object operation;
};

CLI::App& add_verb(CLI::App& parent, const std::string& name, TransportVerb verb,
                   const std::string& description) {
  auto arguments = std::make_shared<TransportArguments>();
  auto& operation = arguments->operation;
  operation["verb"] = get_verb_name(verb);
  CLI::App& command = add_command(parent, name, description, [arguments] {
    arguments->submission.fields["operations"].emplace_array().emplace_back(arguments->operation);
    return submit_fields(arguments->submission);
  });
  if (uses_list(verb)) {
    add_field_option<std::string>(command, "--list", operation, "list",
                                  "Cue list (default: the first that has the cue, or the first)");
  }
  if (uses_list(verb) && verb != kBack) {
    add_field_option<std::string>(command, "CUE", operation, "cue_number", "Cue number")
        ->required(verb != kGo && verb != kSetPlayhead);
  }
  if (verb == kSetPlayhead) {
    const auto add_move = [&](const std::string& flag, TransportVerb move,
                              const std::string& help) {
      const auto set_verb = [&operation, move] { operation["verb"] = get_verb_name(move); };
      return command.add_flag_callback(flag, set_verb, help)->excludes("CUE");
    };
    add_move("--next", kNextPlayhead, "Move to the next chain");
    add_move("--previous", kPreviousPlayhead, "Move to the previous chain")->excludes("--next");
  }
  if (verb == kPanic) {
    add_field_option<std::int64_t>(command, "--duration-frames", operation, "duration_frames",
                                   "Length of the fade to black (default: 0)");
  }
  if (verb == kStartPerformance) {
    add_field_option<std::string>(command, "NAME", operation, "name", "Name, for the report");
  }
  add_submission_options(command, arguments->submission);
  if (verb == kGo || verb == kStart) add_timing_options(command, arguments->submission);
  return command;
}

}  // namespace

void add_transport_commands(CLI::App& program) {
  add_verb(program, "go", kGo, "Fire the cue at the playhead, or the named one, and advance")
      .footer(R"(Examples:
  cuelock go
  cuelock go 12.5 --list main --delay-frames 60)");
  add_verb(program, "start", kStart, "Fire a cue and leave the playhead");
  add_verb(program, "goto", kGoto, "Restore the state before a cue, then fire it");
  add_verb(program, "back", kBack, "Go to the chain before the last one");
  add_verb(program, "playhead", kSetPlayhead, "Move the playhead to a cue or to the top");
  add_verb(program, "stop-cue", kStopCue, "Stop the layers and the chain of one cue");
  add_verb(program, "pause", kPause, "Freeze every clip, fade and wait");
  add_verb(program, "resume", kResume, "Continue after a pause");
  add_verb(program, "stop", kStop, "Empty every layer and end every chain");
  add_verb(program, "panic", kPanic, "Stop, cancel scheduled cues and disarm the chase")
      .footer("If the panic is not acknowledged within 100 ms, the outputs are muted.");

  CLI::App& chase = *program.add_subcommand("chase", "Switch the timecode chase on or off")
                         ->require_subcommand(1);
  add_verb(chase, "arm", kArmChase, "Let timecode fire cues");
  add_verb(chase, "disarm", kDisarmChase, "Ignore timecode");

  CLI::App& performance =
      *program.add_subcommand("performance", "Start or end a performance")->require_subcommand(1);
  add_verb(performance, "start", kStartPerformance,
           "Reset playheads, faders, pause and chase, and start a report");
  add_verb(performance, "end", kEndPerformance, "End the current performance");
}

}  // namespace cuelock
