#include <memory>

#include "cli/commands.h"
#include "verify/recording/recording.h"
#include "verify/report_format.h"

namespace cuelock {
namespace {

struct VerifyArguments {
  std::filesystem::path directory;
  VerifyOptions options;
  bool strict = false;
  bool json = false;
};

Result<ExitStatus> run_verify(const VerifyArguments& arguments) {
  const auto config = load_cluster_config(arguments.directory);
  if (!config) return tl::unexpected(config.error());
  const auto report = verify_recording(*config, arguments.options);
  if (!report) return tl::unexpected(report.error());
  if (arguments.json) {
    fmt::print("{}\n", format_report_json(*report, config->rig, arguments.strict));
  } else {
    fmt::print("{}", format_report_text(*report, arguments.strict));
  }
  return to_exit_status(report->has_passed(arguments.strict));
}

void add_file_option(CLI::App& command, const std::string& name,
                     std::optional<std::filesystem::path>& path, const std::string& description) {
  const auto store_path = [&path](const std::string& value) { path = value; };
  command.add_option_function<std::string>(name, store_path, description)->type_name("FILE");
}

}  // namespace

void add_verify_command(CLI::App& program) {
  auto arguments = std::make_shared<VerifyArguments>();
  CLI::App& command = add_command(program, "verify", "Check a recorded show against every promise",
                                  [arguments] { return run_verify(*arguments); });
  command.footer("Stop the cluster first. The exit status is 1 if a check fails.");
  add_directory_argument(command, arguments->directory);
  add_file_option(command, "--history", arguments->options.history_file,
                  "What clients sent and received (default: DIR/history.jsonl, if present)");
  add_file_option(command, "--stalls", arguments->options.stalls_file,
                  "Measured host stalls (default: DIR/stalls.jsonl, if present)");
  command.add_option("--performance", arguments->options.performance,
                     "Check only the performance with this number");
  command.add_flag("--strict", arguments->strict,
                   "Also fail on a blackout, and on any blank or late tick outside host stalls");
  add_json_flag(command, arguments->json);
}

}  // namespace cuelock
