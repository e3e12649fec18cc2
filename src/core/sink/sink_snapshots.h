#pragma once

#include "sink/sink_store.h"
#include "timeline/snapshot_builder.h"

namespace cuelock {

struct SinkImage {
  SnapshotBuilder::Image playback;
  std::optional<std::uint64_t> last_entry_hash;

  CUELOCK_STATE_FIELDS(playback, last_entry_hash)
};

/// The playback state in the sink's stored snapshot, if that matches its stored log.
[[nodiscard]] std::optional<SnapshotBuilder::Image> load_sink_snapshot(NodeContext& context,
                                                                       SinkStore& store);

/// Stores the sink's playback state one interval after copying it. A restarted sink thus executes
/// at least as many recent cues as after a replay, and can report those that it has missed.
class SinkSnapshotWriter {
 public:
  void poll(const SnapshotBuilder& builder, SinkStore& store);

 private:
  std::shared_ptr<const SinkImage> previous_image_;
};

}  // namespace cuelock
