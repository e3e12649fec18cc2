#pragma once

// The exports of a recorded show; docs/verification.md has their formats. Each writes what is
// readable, and returns a description of the rest.

#include <ostream>

#include "verify/cluster_files.h"

namespace cuelock {

/// JSON Lines of the cues and media switches that were released and not cancelled, in log order.
[[nodiscard]] Result<DamageList> export_cues(const ClusterConfig& config, std::ostream& output);

/// CSV with one row for each record and each blank.
[[nodiscard]] Result<DamageList> export_frames(const ClusterConfig& config, std::ostream& output);

}  // namespace cuelock
