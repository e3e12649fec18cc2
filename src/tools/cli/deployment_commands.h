#pragma once

#include "cli/command.h"
#include "deploy/collect_logs.h"

namespace cuelock {

/// Prints the result of `collect_logs`. A missing log of a current host is a failure.
[[nodiscard]] ExitStatus report_collection(const Result<std::vector<CollectedNode>>& nodes,
                                           const std::filesystem::path& output_directory);

}  // namespace cuelock
