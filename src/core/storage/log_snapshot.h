#pragma once

// The log's part of a stored snapshot: the result of replaying the segments before one. A segment
// boundary, unlike a record, survives compaction.

#include "model/node.h"
#include "storage/log_format.h"

namespace cuelock {

/// Copies what it needs of `log`, which must contain `start.last_position`. The result adds that to
/// the snapshot from `encode_node_state`.
[[nodiscard]] PageStore::SnapshotEncoder make_snapshot_encoder(
    const NodeContext& context, const Log& log, const SegmentStart& start,
    PageStore::SnapshotEncoder encode_node_state);

/// Advances the empty log `stored` as far as `log_bytes` reaches. Returns false, and changes
/// nothing, unless this node wrote them for the current rig and the records in `segments`. Verifies
/// the hash of each such record, so that damage is found as in a replay. Fails if `segments` does.
[[nodiscard]] Result<bool> restore_log_prefix(const NodeContext& context,
                                              std::string_view log_bytes,
                                              const SegmentReader& segments, StoredLog& stored);

}  // namespace cuelock
