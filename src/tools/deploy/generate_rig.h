#pragma once

#include <functional>

#include "deploy/rig_file.h"

namespace cuelock {

/// Lists a host's systemd units, one per line.
inline constexpr std::string_view kUnitsFileName = "units";

using DirectoryCheck = std::function<Result<>(const std::filesystem::path&)>;

/// Writes one cluster directory per host, one for the operator, and the Ansible files that install
/// them, under `output_directory`.
///
/// With `key_directory`, a voter's directory of an existing cluster, the result has the identity
/// and the secrets of that cluster and no cue log, so it can be copied over the installed
/// directories. If that cluster is to be asked whether it can use them, `check_result` gets the
/// operator's directory, and its error discards the output.
[[nodiscard]] Result<RigPlan> generate_rig(const std::filesystem::path& rig_path,
                                           const std::filesystem::path& output_directory,
                                           const std::filesystem::path& key_directory = {},
                                           const DirectoryCheck& check_result = {});

}  // namespace cuelock
