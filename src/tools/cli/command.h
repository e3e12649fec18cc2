#pragma once

// The parts that all commands share. Each command is one file with this shape:
//
//   void add_example_command(CLI::App& program) {
//     auto arguments = std::make_shared<ExampleArguments>();
//     CLI::App& command = add_command(program, "example", "What it does",
//                                     [arguments] { return run_example(*arguments); });
//     add_cluster_option(command, arguments->directory);
//   }

#include <CLI/CLI.hpp>
#include <boost/json/value.hpp>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>

#include "base/result.h"

namespace cuelock {

enum class ExitStatus : std::uint8_t {
  kSuccess = 0,
  kFailure = 1,   ///< A refusal, a failed check or an exception.
  kBadInput = 2,  ///< Bad usage or input.
  kShutDown = 3,  ///< Of a node after `cuelock shutdown`. Its supervisor must not restart it.
};

[[nodiscard]] constexpr ExitStatus to_exit_status(bool succeeded) {
  return succeeded ? ExitStatus::kSuccess : ExitStatus::kFailure;
}

/// An Error is printed to standard error and gives kBadInput.
using CommandHandler = std::function<Result<ExitStatus>()>;

/// Adds a subcommand to `parent`. `handler` runs after the whole command line has been parsed.
CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      CommandHandler handler);

/// The positional argument DIR, without a default.
void add_required_directory_argument(CLI::App& command, std::filesystem::path& directory);
/// The required option --cluster DIR, which defaults to CUELOCK_CLUSTER.
void add_cluster_option(CLI::App& command, std::filesystem::path& directory);
/// The same option, which may also be given as a positional argument.
void add_directory_argument(CLI::App& command, std::filesystem::path& directory);
void add_json_flag(CLI::App& command, bool& json);

/// Applies to all subcommands. By default CLI11 reads "010" as 8, "" as 0, and an unsigned "-1" as
/// 2^64 - 1.
void require_decimal_integers(CLI::App& command);

/// Prints "cuelock: `message`" to standard error.
void print_error(std::string_view message);
/// Prints an error that is due to the cluster, not to the input, and returns kFailure.
ExitStatus report_failure(std::string_view message);
/// Prints `value` and a newline to standard output.
void print_json(const boost::json::value& value);

}  // namespace cuelock
