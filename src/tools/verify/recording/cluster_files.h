#pragma once

// Reads the cue logs and the frame logs of a cluster directory.

#include <functional>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "verify/display_merger.h"
#include "verify/evidence.h"
#include "verify/recording/frame_log_reader.h"

namespace cuelock {

/// The ticks that a caller needs. It also gets some earlier ones, and the first later one.
struct TickRange {
  ShowFrame first;
  ShowFrame end{INT64_MAX};
};

/// A damaged log contributes the entries before the damage.
[[nodiscard]] Result<ClusterLogs> read_cluster_logs(const ClusterConfig& config,
                                                    DamageList& damage);

/// Of every sink and its former hosts.
[[nodiscard]] std::vector<std::filesystem::path> list_all_frame_logs(const ClusterConfig& config);
/// Whether rotation has removed the oldest frame logs of `sink`.
[[nodiscard]] bool has_rotated_frame_logs(const ClusterConfig& config, NodeId sink);
/// The surfaces of the pairs from which `collect` got no file.
[[nodiscard]] SurfaceSet find_unrecorded_surfaces(const ClusterConfig& config);
/// Fails in a directory that has no frame log, such as the operator's.
[[nodiscard]] Result<> require_frame_logs(const ClusterConfig& config);

[[nodiscard]] Result<> read_sink_blocks(
    const ClusterConfig& config, NodeId sink,
    const std::function<void(const FrameLogBlock&)>& handle_block, DamageList& damage,
    TickRange range = {});

/// For a rig with sink pairs. It omits the ticks that any sink's log lacks because of rotation or
/// because it was copied earlier.
[[nodiscard]] Result<> read_displayed_ticks(
    const ClusterConfig& config, const std::function<void(const DisplayedTick&)>& handle_tick,
    DamageList& damage, TickRange range = {});

using TickHandler = std::function<void(const RecordedTick& recorded, bool first_of_sink_run)>;

/// Passes the ticks of the only sink, or the displayed ones, to `handle_tick`.
[[nodiscard]] Result<> read_frame_logs(const ClusterConfig& config, const TickHandler& handle_tick,
                                       DamageList& damage, TickRange range = {});

}  // namespace cuelock
