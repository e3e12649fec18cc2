#pragma once

#include "config/cluster_config.h"

namespace cuelock {

inline constexpr std::string_view kIdentityFileName = "identity";

/// The settings that cannot change in the life of a cluster.
[[nodiscard]] std::string format_identity(const ClusterConfig& config);

/// The logs count time in frames and refer to voters and surfaces by index, so other settings would
/// change their meaning. Fails if the data directory of `node` was written with other settings than
/// those of `config`, and otherwise records them. A missing or damaged file is replaced, and a
/// failed write is only logged, because a sink must start with any disk. A player has no such file.
/// An unreadable file is never replaced; for a voter, it throws std::runtime_error.
[[nodiscard]] Result<> claim_data_directory(const ClusterConfig& config, const NodeConfig& node);

}  // namespace cuelock
