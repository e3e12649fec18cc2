#include "cli/command.h"

#include <boost/json/serialize.hpp>
#include <cstdlib>
#include <iostream>

namespace cuelock {
namespace {

std::string remove_leading_zeros(std::string text) {
  while (text.size() > 1 && text.front() == '0') text.erase(0, 1);
  return text;
}

std::string check_not_negative(const std::string& text) {
  return text.starts_with('-') ? text + " is negative" : "";
}

std::string check_not_empty(const std::string& text) {
  return text.empty() ? "the value is empty; expected a number" : "";
}

/// CLI11's `envname` also applies to the subcommands that were not selected, which would overwrite
/// a `directory` that they share with the selected one.
void add_directory_option(CLI::App& command, const std::string& names,
                          std::filesystem::path& directory) {
  if (const char* const value = std::getenv("CUELOCK_CLUSTER")) directory = value;
  command.add_option(names, directory, "Cluster directory (default: $CUELOCK_CLUSTER)")
      ->type_name("DIR")
      ->required(directory.empty());
}

}  // namespace

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      CommandHandler handler) {
  return *parent.add_subcommand(name, description)->callback([handler = std::move(handler)] {
    const Result<ExitStatus> result = handler();
    if (!result) print_error(result.error().message);
    const ExitStatus status = result.value_or(ExitStatus::kBadInput);
    if (status != ExitStatus::kSuccess) throw CLI::RuntimeError(static_cast<int>(status));
  });
}

void add_required_directory_argument(CLI::App& command, std::filesystem::path& directory) {
  command.add_option("DIR", directory, "Cluster directory")->type_name("")->required();
}

void add_cluster_option(CLI::App& command, std::filesystem::path& directory) {
  add_directory_option(command, "--cluster", directory);
}

void add_directory_argument(CLI::App& command, std::filesystem::path& directory) {
  add_directory_option(command, "DIR,--cluster", directory);
}

void add_json_flag(CLI::App& command, bool& json) {
  command.add_flag("--json", json, "Print JSON");
}

void require_decimal_integers(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    if (type.starts_with("UINT")) option->check(check_not_negative);
    const bool is_integer = type.starts_with("UINT") || type.starts_with("INT");
    if (is_integer) option->transform(remove_leading_zeros);
    if (is_integer || type.starts_with("FLOAT")) option->check(check_not_empty);
  }
  for (CLI::App* subcommand : command.get_subcommands({})) require_decimal_integers(*subcommand);
}

void print_error(std::string_view message) {
  // Unlike fmt::print, this does not throw if the stream is closed.
  std::cerr << fmt::format("cuelock: {}\n", message);
}

ExitStatus report_failure(std::string_view message) {
  print_error(message);
  return ExitStatus::kFailure;
}

void print_json(const boost::json::value& value) {
  fmt::print("{}\n", serialize(value));
}

}  // namespace cuelock
