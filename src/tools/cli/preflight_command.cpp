#include <fmt/format.h>

#include <ranges>

#include "cli/commands.h"
#include "deploy/preflight.h"
#include "maintenance/maintenance_client.h"

namespace cuelock {
namespace {

struct PreflightArguments {
  std::filesystem::path directory;
  bool load = false;
  bool drill = false;
  bool json = false;
};

using Findings = std::vector<PreflightFinding>;
/// The checks that have run.
using CheckResults = std::map<PreflightCheck, Findings>;

std::string_view get_check_name(PreflightCheck check) {
  return kPreflightCheckNames.at(static_cast<std::size_t>(check));
}

bool has_passed(const Findings& findings) {
  return std::ranges::count(findings, Severity::kFailure, &PreflightFinding::severity) == 0;
}

std::string_view get_verdict(const Findings& findings) {
  if (findings.empty()) return "passed";
  return has_passed(findings) ? "warning" : "failed";
}

void print_checks_json(const CheckResults& checks, bool passed) {
  boost::json::array array;
  for (const auto& [check, findings] : checks) {
    boost::json::array encoded;
    for (const auto& [same_check, subject, problem, fix, severity] : findings) {
      encoded.push_back(
          boost::json::object{{"severity", severity == Severity::kFailure ? "failure" : "warning"},
                              {"subject", subject},
                              {"problem", problem},
                              {"fix", fix}});
    }
    array.push_back(boost::json::object{
        {"name", get_check_name(check)}, {"status", get_verdict(findings)}, {"findings", encoded}});
  }
  print_json(boost::json::object{{"passed", passed}, {"checks", array}});
}

void print_checks_text(const CheckResults& checks, bool passed) {
  for (const auto& [check, findings] : checks) {
    fmt::print("{:11} {}\n", get_check_name(check), get_verdict(findings));
    std::map<std::string, std::map<std::string, std::vector<std::string>>> subjects_by_fix;
    for (const auto& finding : findings) {
      subjects_by_fix[finding.fix][finding.problem].push_back(finding.subject);
    }
    for (const auto& [fix, subjects_by_problem] : subjects_by_fix) {
      for (const auto& [problem, subjects] : subjects_by_problem) {
        fmt::print("  {}: {}\n", fmt::join(subjects, ", "), problem);
      }
      fmt::print("    Fix: {}\n", fix);
    }
  }
  fmt::print("Preflight {}.\n", passed ? "passed" : "FAILED");
}

Result<ExitStatus> run_preflight(const PreflightArguments& arguments) {
  const auto config = load_current_config(arguments.directory);
  if (!config) return tl::unexpected(config.error());
  const RigObservation observation = observe_rig(*config);
  CheckResults checks;
  for (int index = 0; index < static_cast<int>(PreflightCheck::kLoad); ++index)
    checks[static_cast<PreflightCheck>(index)] = {};
  for (const PreflightFinding& finding : evaluate_rig(*config, observation)) {
    checks.at(finding.check).push_back(finding);
  }
  checks.at(PreflightCheck::kTls) = check_tls(*config, observation);
  if (arguments.load) checks[PreflightCheck::kLoad] = run_load_test(*config);
  if (arguments.drill) checks[PreflightCheck::kDrill] = run_drill(*config);
  const bool passed = std::ranges::all_of(checks | std::views::values, has_passed);
  (arguments.json ? print_checks_json : print_checks_text)(checks, passed);
  return to_exit_status(passed);
}

}  // namespace

void add_preflight_command(CLI::App& program) {
  auto arguments = std::make_shared<PreflightArguments>();
  CLI::App& command =
      add_command(program, "preflight", "Check every host of a running cluster before a show",
                  [arguments] { return run_preflight(*arguments); });
  add_cluster_option(command, arguments->directory);
  command.add_flag("--load", arguments->load,
                   "Also load the network as the heaviest show would, for 2 s");
  command.add_flag("--drill", arguments->drill,
                   "Also take over every surface and return it, and restart each sink of a pair");
  add_json_flag(command, arguments->json);
}

}  // namespace cuelock
