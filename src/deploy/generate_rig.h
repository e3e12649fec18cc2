#pragma once

#include "deploy/rig_file.h"

namespace cuelock {

/// Lists a host's systemd units, one per line.
inline constexpr std::string_view kUnitsFileName = "units";

/// Writes one cluster directory per host, and one for the operator, under `output_directory`.
///
/// With `key_directory`, a voter's directory of an existing cluster, the result has the identity
/// and the secrets of that cluster and no cue log, so it can be copied over the installed
/// directories.
[[nodiscard]] Result<RigPlan> generate_rig(const std::filesystem::path& rig_path,
                                           const std::filesystem::path& output_directory,
                                           const std::filesystem::path& key_directory = {});

}  // namespace cuelock
