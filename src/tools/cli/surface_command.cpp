#include <future>

#include "cli/commands.h"
#include "cli/submission.h"
#include "config/client_config.h"
#include "system/descriptor_limit.h"

namespace cuelock {
namespace {

/// A group takes one request per member, whose id is the given one followed by the member's name.
/// They are concurrent: none is acknowledged until all surfaces of a lost pair are disabled.
Result<ExitStatus> submit_service_changes(const SubmissionArguments& arguments) {
  const auto config = load_client_config(arguments.directory);
  if (!config) return tl::unexpected(config.error());
  NameIndex names(config->rig);
  const std::string name(arguments.fields.at("surface").as_string());
  if (names.find_surface(name)) return submit_fields(arguments);
  if (const auto result = ClusterClient(*config).add_surface_groups(names); !result) {
    return make_error("{:?} is not a surface, and the groups of the show cannot be read: {}", name,
                      result.error().message);
  }
  auto members = names.find_surfaces(name);
  if (const auto node = config->find_node(name); !members && node && config->rig.is_sink(*node))
    members = config->rig.get_pair_surfaces(config->rig.get_pair(*node));
  if (!members) return make_error("{:?} is not a surface, a group, a sink or \"all\"", name);
  raise_descriptor_limit();
  std::vector<std::future<Result<ExitStatus>>> results;
  for (const auto id : (*members & config->rig.get_surfaces(SurfaceState::kPresent)).to_vector()) {
    const std::string& member = config->rig.surfaces[id.value].name;
    SubmissionArguments single = arguments;
    single.fields["surface"] = member;
    single.extra_output["surface"] = member;
    if (auto* const request_id = single.fields.if_contains("request_id"))
      request_id->as_string().append("-" + member);
    results.push_back(std::async(std::launch::async, submit_fields, std::move(single)));
  }
  auto exit_status = ExitStatus::kSuccess;
  for (auto& future : results) {
    auto result = future.get();
    if (!result) return result;
    exit_status = std::max(exit_status, *result);
  }
  return exit_status;
}

void add_service_change(CLI::App& parent, const std::string& name, const std::string& description,
                        bool in_service) {
  auto arguments = std::make_shared<SubmissionArguments>();
  arguments->fields["in_service"] = in_service;
  CLI::App& command = add_command(parent, name, description,
                                  [arguments] { return submit_service_changes(*arguments); });
  add_field_option<std::string>(
      command, "NAME", arguments->fields, "surface",
      "A surface, a group of the show, \"all\", or a sink for those of its pair")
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
