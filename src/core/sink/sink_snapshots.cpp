#include "sink/sink_snapshots.h"

#include <algorithm>
#include <ranges>

#include "feed/feed_follower.h"
#include "storage/log_snapshot.h"
#include "wire/state_codec.h"

namespace cuelock {
namespace {

/// True while a cue that has not executed is only a player's projection, which a replay replaces.
bool has_projected_cue(const SnapshotBuilder::Image& image) {
  const auto has_projection = [](const auto& cues) {
    return std::ranges::any_of(cues, [](const ScheduledCue& cue) { return !cue.stamped; });
  };
  return has_projection(image.unsettled.get_requests()) ||
         std::ranges::any_of(image.schedule.get_scheduled_cues() | std::views::values,
                             has_projection);
}

}  // namespace

std::optional<SnapshotBuilder::Image> load_sink_snapshot(NodeContext& context, SinkStore& store) {
  const auto state_bytes = store.take_snapshot_state();
  if (!state_bytes) return std::nullopt;
  const auto& log = store.get_stored_log();
  SinkImage image;
  const auto& position = image.playback.read_position;
  const bool is_valid = decode_state(*state_bytes, image) && log.contains(position) &&
                        hash_log_entry(log, position) == image.last_entry_hash &&
                        log.get_last_index() - position.index >=
                            kRetainedIntervalCount * context.rig.snapshot_interval;
  context.record_event(is_valid ? "stored_snapshot_loaded" : "stored_snapshot_ignored");
  return is_valid ? std::optional(std::move(image.playback)) : std::nullopt;
}

void SinkSnapshotWriter::poll(const SnapshotBuilder& builder, SinkStore& store) {
  if (!store.get_stored_log().contains(builder.get_read_position()) ||
      !store.check_snapshot_due(builder.get_read_position().index))
    return;
  auto image = std::make_shared<const SinkImage>(
      builder.copy_image(), hash_log_entry(store.get_stored_log(), builder.get_read_position()));
  if (has_projected_cue(image->playback)) return;
  std::swap(image, previous_image_);
  if (!image) return;
  store.start_snapshot_write(
      [image = std::move(image)] { return StoredSnapshot{.state_bytes = encode_state(*image)}; });
}

}  // namespace cuelock
