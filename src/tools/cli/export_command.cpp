#include <iostream>
#include <memory>

#include "cli/commands.h"
#include "verify/recording/export.h"

namespace cuelock {
namespace {

using ExportFunction = std::function<Result<DamageList>(const ClusterConfig&, std::ostream&)>;

Result<ExitStatus> run_export(const std::filesystem::path& directory,
                              const ExportFunction& write_export) {
  const auto config = load_cluster_config(directory);
  if (!config) return tl::unexpected(config.error());
  const auto errors = write_export(*config, std::cout);
  if (!errors) return tl::unexpected(errors.error());
  for (const std::string& message : *errors) print_error(message);
  return to_exit_status(errors->empty());
}

CLI::App& add_export_subcommand(CLI::App& parent, const std::string& name,
                                const std::string& description,
                                const ExportFunction& write_export) {
  auto directory = std::make_shared<std::filesystem::path>();
  CLI::App& command = add_command(parent, name, description, [directory, write_export] {
    return run_export(*directory, write_export);
  });
  add_directory_argument(command, *directory);
  return command;
}

}  // namespace

void add_export_command(CLI::App& program) {
  CLI::App& command =
      *program.add_subcommand("export", "Print the cues, frames or ticks of a recorded show");
  command.require_subcommand(1);
  command.footer("If a file is damaged, it prints what is readable and exits with status 1.");
  auto transport = std::make_shared<bool>();
  CLI::App& cues = add_export_subcommand(
      command, "cues", "Print the cues that were released and not cancelled, as JSON Lines",
      [transport](const ClusterConfig& config, std::ostream& output) {
        return export_cues(config, output,
                           *transport ? CueExport::kCuesAndTransport : CueExport::kCues);
      });
  cues.add_flag("--transport", *transport,
                "Add transport commands and timecode anchors, and print in execution order");
  auto sink_name = std::make_shared<std::string>();
  CLI::App& frames = add_export_subcommand(
      command, "frames", "Print the frame records and blank ticks of the displays, as CSV",
      [sink_name](const ClusterConfig& config, std::ostream& output) {
        return export_frames(config, output, *sink_name);
      });
  frames.add_option("--sink", *sink_name, "Print this sink's own log instead")->type_name("NAME");
  add_export_subcommand(command, "ticks",
                        "Print the epoch and the lateness of each sink's ticks, as CSV",
                        export_ticks);
}

}  // namespace cuelock
