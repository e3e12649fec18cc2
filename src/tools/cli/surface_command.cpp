#include "cli/commands.h"
#include "cli/submission.h"

namespace cuelock {
namespace {

void add_service_change(CLI::App& parent, const std::string& name, const std::string& description,
                        bool in_service) {
  auto arguments = std::make_shared<SubmissionArguments>();
  arguments->fields["in_service"] = in_service;
  CLI::App& command =
      add_command(parent, name, description, [arguments] { return submit_fields(*arguments); });
  add_field_option<std::string>(command, "NAME", arguments->fields, "surface", "Surface name")
      ->required();
  add_submission_options(command, *arguments);
}

}  // namespace

void add_surface_command(CLI::App& program) {
  CLI::App& command =
      *program.add_subcommand("surface", "Take a surface out of service, or return it");
  command.require_subcommand(1)->footer(
      R"(Cues that address a dark surface are refused until it is out of service. It still follows
every cue while disabled, so it returns in the correct state.

Examples:
  cuelock surface disable surface-7
  cuelock surface enable surface-7)");
  add_service_change(command, "disable", "Let cues run without waiting for a surface", false);
  add_service_change(command, "enable", "Make cues wait for a surface again", true);
}

}  // namespace cuelock
