#include "cli/commands.h"
#include "cli/submission.h"

namespace cuelock {

void add_cancel_command(CLI::App& program) {
  auto arguments = std::make_shared<SubmissionArguments>();
  CLI::App& command = add_command(program, "cancel", "Remove a scheduled cue before its frame",
                                  [arguments] { return submit_fields(*arguments); });
  add_field_option<std::string>(command, "TARGET_REQUEST_ID", arguments->fields,
                                "target_request_id", "The request_id of the cue")
      ->required();
  add_submission_options(command, *arguments);
  command.footer(R"(Example:
  cuelock cue stop --surfaces all --delay-frames 3600 --request-id blackout
  cuelock cancel blackout)");
}

}  // namespace cuelock
