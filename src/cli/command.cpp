#include "cli/command.h"

#include <iostream>

namespace cuelock {

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      CommandHandler handler) {
  return *parent.add_subcommand(name, description)->callback([handler = std::move(handler)] {
    const Result<ExitStatus> result = handler();
    if (!result) print_error(result.error().message);
    const ExitStatus status = result.value_or(ExitStatus::kBadInput);
    if (status != ExitStatus::kSuccess) throw CLI::RuntimeError(static_cast<int>(status));
  });
}

void add_directory_argument(CLI::App& command, std::filesystem::path& directory) {
  command.add_option("DIR", directory, "Cluster directory")->type_name("")->required();
}

void add_cluster_option(CLI::App& command, std::filesystem::path& directory) {
  command.add_option("--cluster", directory, "Cluster directory")
      ->type_name("DIR")
      ->envname("CUELOCK_CLUSTER")
      ->required();
}

void add_json_flag(CLI::App& command, bool& json) {
  command.add_flag("--json", json, "Print JSON");
}

void print_error(std::string_view message) {
  // Unlike fmt::print, this does not throw if the stream is closed.
  std::cerr << fmt::format("cuelock: {}\n", message);
}

}  // namespace cuelock
