#include <fmt/format.h>

#include <algorithm>

#include "deploy/preflight.h"

namespace cuelock {
namespace {

const ConsoleGroup* find_input_group(std::span<const ConsoleGroup> groups,
                                     const MscInputConfig& input) {
  const auto group = std::ranges::find_if(groups, [&](const ConsoleGroup& candidate) {
    return std::ranges::count(candidate.consoles, input.console) > 0;
  });
  return group == groups.end() ? nullptr : &*group;
}

bool share_broadcast(const InputEndpoint& first, const InputEndpoint& second) {
  return first.broadcast_address && first.broadcast_address == second.broadcast_address &&
         first.port == second.port;
}

/// The result has no subject.
std::optional<PreflightFinding> evaluate_input_pair(std::span<const ConsoleGroup> groups,
                                                    const MscInputConfig& first,
                                                    const MscInputConfig& second) {
  const ConsoleGroup* const first_group = find_input_group(groups, first);
  const ConsoleGroup* const second_group = find_input_group(groups, second);
  const bool are_declared =
      first_group != nullptr && second_group != nullptr && first.console != second.console;
  PreflightFinding finding{
      .check = PreflightCheck::kInputs,
      .fix = "Give each input its own `console`, and put both in one console group of the show."};
  // Both obey all-call, so their device ids do not matter.
  if (share_broadcast(first.endpoint, second.endpoint)) {
    if (are_declared && first_group == second_group) return std::nullopt;
    finding.problem = "receive the same broadcast, so a GO may fire twice";
    return finding;
  }
  // The settings do not distinguish a MIDI splitter from two independent desks; the groups do.
  const bool share_id =
      first.device_id == second.device_id || (first.group_id && first.group_id == second.group_id);
  if (!share_id || are_declared) return std::nullopt;
  finding.problem = "have the same device_id or group_id, so a GO that reaches both fires twice";
  finding.fix += " For independent desks, use different ids or a group for each.";
  // Such an input names each sender by its address, and the show may group those.
  if (first.console.empty() || second.console.empty()) finding.severity = Severity::kWarning;
  return finding;
}

}  // namespace

std::vector<PreflightFinding> evaluate_msc_inputs(std::span<const MscInputConfig> inputs,
                                                  std::span<const ConsoleGroup> groups) {
  std::vector<PreflightFinding> findings;
  for (std::size_t second = 0; second < inputs.size(); ++second) {
    for (std::size_t first = 0; first < second; ++first) {
      auto finding = evaluate_input_pair(groups, inputs[first], inputs[second]);
      if (!finding) continue;
      finding->subject = "cluster";
      finding->problem =
          fmt::format("control.msc[{}] (console {:?}) and control.msc[{}] (console {:?}) {}", first,
                      inputs[first].console, second, inputs[second].console, finding->problem);
      findings.push_back(*std::move(finding));
    }
  }
  return findings;
}

}  // namespace cuelock
