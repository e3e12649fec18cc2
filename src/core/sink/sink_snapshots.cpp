#include "sink/sink_snapshots.h"

#include "feed/feed_follower.h"
#include "wire/state_codec.h"

namespace cuelock {

std::optional<SnapshotBuilder::Image> load_sink_snapshot(NodeContext& context, SinkStore& store) {
  const auto state_bytes = store.take_snapshot_state();
  if (!state_bytes) return std::nullopt;
  const auto& log = store.get_stored_log();
  SnapshotBuilder::Image image;
  const bool is_valid = decode_state(*state_bytes, image) && log.contains(image.read_position) &&
                        log.get_last_index() - image.read_position.index >=
                            kRetainedIntervalCount * context.rig.snapshot_interval;
  context.record_event(is_valid ? "stored_snapshot_loaded" : "stored_snapshot_ignored");
  return is_valid ? std::optional(std::move(image)) : std::nullopt;
}

void SinkSnapshotWriter::poll(const SnapshotBuilder& builder, SinkStore& store) {
  if (!store.get_stored_log().contains(builder.get_read_position()) ||
      !store.check_snapshot_due(builder.get_read_position().index))
    return;
  auto image = std::make_shared<const SnapshotBuilder::Image>(builder.copy_image());
  std::swap(image, previous_image_);
  if (!image) return;
  store.start_snapshot_write(
      [image = std::move(image)] { return StoredSnapshot{.state_bytes = encode_state(*image)}; });
}

}  // namespace cuelock
