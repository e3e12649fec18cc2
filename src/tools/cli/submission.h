#pragma once

// The parts shared by the commands that send requests.

#include <boost/json/object.hpp>
#include <functional>
#include <string>
#include <vector>

#include "cli/command.h"
#include "client/cluster_client.h"

namespace cuelock {

struct SubmissionArguments {
  std::filesystem::path directory;
  bool json = false;
  /// Request fields given on the command line.
  boost::json::object fields;
  /// With `json`, these are added to the printed reply.
  boost::json::object extra_output;
};

/// Adds an option whose value is stored as `fields[key]`.
template <typename Value>
CLI::Option* add_field_option(CLI::App& command, const std::string& name,
                              boost::json::object& fields, std::string_view key,
                              const std::string& description) {
  const auto set_field = [&fields, key](const Value& value) { fields[key] = value; };
  // CLI11 would convert an empty argument, such as an unset shell variable, to 0.
  return command.add_option_function<Value>(name, set_field, description)
      ->check([](const std::string& text) { return text.empty() ? "the value is empty" : ""; });
}

/// --cluster, --json, --request-id and --console.
void add_submission_options(CLI::App& command, SubmissionArguments& arguments);
/// --at-frame, --delay-frames and --max-delay-frames.
void add_timing_options(CLI::App& command, SubmissionArguments& arguments);

/// Prints the raised alarms of kShowWarningCodes to standard error.
void print_show_warnings(const ClusterClient& client);

/// Adds the surface groups of the loaded show, for which it may wait for a leader.
using GroupLoader = std::function<Result<>(NameIndex&)>;
/// The names lack the surface groups.
using RequestSource = std::function<Result<std::vector<Request>>(NameIndex, const GroupLoader&)>;

/// Sends one request or several cues, and prints one line per reply.
[[nodiscard]] Result<ExitStatus> submit_requests(const SubmissionArguments& arguments,
                                                 const RequestSource& make_requests);
/// Sends the request that `arguments.fields` describes.
[[nodiscard]] Result<ExitStatus> submit_fields(const SubmissionArguments& arguments);

}  // namespace cuelock
