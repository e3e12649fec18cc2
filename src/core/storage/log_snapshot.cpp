#include "storage/log_snapshot.h"

#include "base/hash.h"
#include "wire/state_codec.h"

namespace cuelock {
namespace {

struct LogPrefix {
  /// The derived state depends on the node's role and on the rig.
  NodeId node;
  std::uint64_t rig_hash = 0;
  SegmentStart start;
  Log::Image log;
};

}  // namespace

std::optional<std::uint64_t> hash_log_entry(const Log& log, LogPosition position) {
  if (position.index == LogIndex() || !log.contains(position)) return std::nullopt;
  return hash_bytes(log.get_entry(position.index).payload.get_view());
}

PageStore::SnapshotEncoder make_snapshot_encoder(const NodeContext& context, const Log& log,
                                                 const SegmentStart& start,
                                                 PageStore::SnapshotEncoder encode_node_state) {
  const auto prefix = std::make_shared<const LogPrefix>(
      LogPrefix{context.id, hash_bytes(encode_state(context.rig)), start,
                log.copy_image(start.last_position.index)});
  return [prefix, encode_node_state = std::move(encode_node_state)] {
    auto snapshot = encode_node_state();
    snapshot.log_bytes = encode_state(*prefix);
    for (const auto& page : prefix->log.spilled.pages) snapshot.page_numbers.push_back(page.number);
    return snapshot;
  };
}

Result<bool> restore_log_prefix(const NodeContext& context, std::string_view log_bytes,
                                const SegmentReader& segments, StoredLog& stored) {
  LogPrefix prefix;
  if (!decode_state(log_bytes, prefix) || prefix.node != context.id ||
      prefix.rig_hash != hash_bytes(encode_state(context.rig)))
    return false;
  const auto summary = verify_segments(segments, prefix.start.tail.get_address().segment);
  if (!summary) return tl::unexpected(summary.error());
  if (summary->tail != prefix.start.tail) return false;
  stored.log.restore_image(std::move(prefix.log));
  stored.log.truncate_after(prefix.start.last_position.index);
  stored.segment_start = prefix.start;
  stored.tail = prefix.start.tail;
  stored.hard_state = prefix.start.hard_state;
  stored.writer = prefix.start.writer;
  stored.compacted_segment_count = summary->compacted_segment_count;
  return true;
}

}  // namespace cuelock
