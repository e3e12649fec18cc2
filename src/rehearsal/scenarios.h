#pragma once

#include <span>
#include <string_view>

#include "rehearsal/rehearsal.h"

namespace cuelock {

struct Scenario {
  /// A stable interface: runs of different versions are compared by name.
  std::string_view name;
  std::string_view description;
  RehearsalResult (*run_script)(Rehearsal&) = nullptr;
  bool injects_faults = false;
  std::size_t min_voter_count = 1;
  std::size_t min_surface_count = 1;
  /// A scenario that has it runs only when it is named.
  std::optional<RecoverySetup> recovery;
};

[[nodiscard]] std::span<const Scenario> list_scenarios();

/// The scenarios in `names`, or the default set if it is empty. Fails on an unknown or repeated
/// name, and if a scenario needs more voters or surfaces than `cluster` has.
[[nodiscard]] Result<std::vector<Scenario>> select_scenarios(const std::vector<std::string>& names,
                                                             const InitOptions& cluster);

}  // namespace cuelock
