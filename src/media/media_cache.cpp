#include "media/media_cache.h"

#include <spdlog/spdlog.h>

#include "base/invariant.h"

namespace cuelock {

MediaCache::MediaCache(std::unique_ptr<ChunkReader> reader, std::function<void()> on_loaded,
                       std::size_t capacity)
    : reader_(std::move(reader)),
      on_loaded_(std::move(on_loaded)),
      slots_(capacity),
      table_indexes_(capacity, UINT32_MAX) {
  // Zeroing the buffers takes their page faults now instead of during a cue.
  for (Slot& slot : slots_) {
    slot.bytes = std::make_unique<ChunkBuffer>();
    std::this_thread::yield();  // To running players with the same real-time priority.
  }
}

void MediaCache::begin_poll(LocalTime now) {
  now_ = now;
  ++poll_number_;
  inline_load_count_ = 0;
}

std::optional<std::string_view> MediaCache::request_frame(MediaPosition position) {
  CUELOCK_INVARIANT(position.frame >= 0 &&
                    position.frame < reader_->get_asset(position.asset).frame_count);
  const ChunkId chunk{position.asset, position.frame / kFramesPerChunk};
  Slot* const slot = find_or_allocate_slot(chunk);
  if (slot == nullptr) return std::nullopt;
  slot->last_poll = poll_number_;
  if (slot->state == State::kEmpty || (slot->state == State::kFailed && now_ >= slot->retry_time)) {
    start_load(chunk, *slot);
  }
  if (slot->state != State::kValid) return std::nullopt;
  const std::size_t offset = position.frame % kFramesPerChunk * kMediaFrameBytes;
  return std::string_view(&(*slot->bytes)[offset], kMediaFrameBytes);
}

MediaCache::Slot* MediaCache::find_or_allocate_slot(ChunkId chunk) {
  const std::uint64_t table_index = reader_->get_table_index(chunk);
  const auto match = std::ranges::find(table_indexes_, table_index);
  if (match != table_indexes_.end()) return &slots_[match - table_indexes_.begin()];

  Slot* oldest = nullptr;
  for (Slot& slot : slots_) {
    const std::uint64_t limit = oldest == nullptr ? poll_number_ : oldest->last_poll;
    if (slot.last_poll < limit && slot.state != State::kLoading) oldest = &slot;
  }
  if (oldest == nullptr) return nullptr;
  oldest->state = State::kEmpty;
  table_indexes_[oldest - slots_.data()] = table_index;
  return oldest;
}

void MediaCache::start_load(ChunkId chunk, Slot& slot) {
  if (++inline_load_count_ <= kMaxInlineLoadsPerPoll &&
      reader_->try_read_chunk(chunk, *slot.bytes)) {
    slot.state = State::kValid;
    return;
  }
  slot.state = State::kLoading;
  slot.retry_time = now_ + kRetryInterval;
  ++queued_load_count_;
  loader_.post_task([this, chunk, &slot] { load_in_background(chunk, slot); });
}

void MediaCache::load_in_background(ChunkId chunk, Slot& slot) {
  const Result<> result = reader_->read_chunk(chunk, *slot.bytes);
  slot.state = result ? State::kValid : State::kFailed;
  if (result) {
    has_unannounced_chunk_ = true;
  } else if (logged_assets_.insert(chunk.asset).second) {
    spdlog::error("{}; later errors in this file are not logged", result.error().message);
  }
  if (--queued_load_count_ == 0 && std::exchange(has_unannounced_chunk_, false)) on_loaded_();
}

}  // namespace cuelock
