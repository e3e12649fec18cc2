#pragma once

#include "deploy/rig_file.h"

namespace cuelock {

struct RigDifference {
  /// "add", "remove", "return", "rename", "change", "move", "group" or "unsupported".
  std::string kind;
  /// A surface, a node, a group or a key.
  std::string name;
  std::string description;
  /// For "remove": the cues that address the surface, each as "LIST/NUMBER".
  std::vector<std::string> cues;
};

inline constexpr std::string_view kUnsupportedKind = "unsupported";

struct RigDiff {
  std::vector<RigDifference> differences;
  /// The running cluster with every supported difference. It has no pending surface, and still the
  /// running revision.
  ClusterConfig target;
  /// The surfaces of which a player gets another address.
  SurfaceSet moved_surfaces;

  [[nodiscard]] bool has_kind(std::string_view kind) const {
    return std::ranges::count(differences, kind, &RigDifference::kind) > 0;
  }
};

/// Compares all but the groups. A surface of `plan` is the running one that has or had its name.
/// Failing that, it renames a surface that `plan` lacks and whose players have the same addresses.
[[nodiscard]] RigDiff compare_layouts(const ClusterConfig& running, const RigPlan& plan);

/// Adds the differences of the groups, and the cues of each removed surface. `show` has the
/// surfaces of `diff.target`, and gets the groups of `plan`.
[[nodiscard]] Result<> compare_show(const RigPlan& plan, Show& show, RigDiff& diff);

/// Both of these for a running cluster.
[[nodiscard]] Result<RigDiff> compare_rig(const ClusterConfig& running, const RigPlan& plan);

}  // namespace cuelock
