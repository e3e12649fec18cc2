#pragma once

// The log's part of a stored snapshot: the result of replaying the segments before one. A segment
// boundary, unlike a record, survives compaction.

#include "model/node.h"
#include "storage/log_format.h"

namespace cuelock {

/// The hash of the entry at `position`, if `log` has one. A position alone does not identify a
/// history: terms repeat after every log of a cluster has been deleted or restored.
[[nodiscard]] std::optional<std::uint64_t> hash_log_entry(const Log& log, LogPosition position);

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
