#include "media/media_cache.h"

#include <spdlog/spdlog.h>

#include "system/background_priority.h"
#include "system/clock.h"

namespace cuelock {

MediaCache::MediaCache(MediaLibrary& library, Callbacks callbacks,
                       const std::filesystem::path& media_directory, std::size_t capacity)
    : library_(library),
      callbacks_(std::move(callbacks)),
      slots_(capacity),
      table_indexes_(capacity, UINT32_MAX),
      regions_(media_directory / kRegionsDirectoryName) {
  repairer_.post_task([] { enter_background("media-urgent", BackgroundPriority::kLow); });
  // Zeroing the buffers takes their page faults now instead of during a cue.
  for (Slot& slot : slots_) {
    slot.bytes = std::make_unique<ChunkBuffer>();
    std::this_thread::yield();  // To running players with the same real-time priority.
  }
}

void MediaCache::begin_poll(LocalTime now) {
  previous_poll_time_ = std::exchange(now_, now);
  ++poll_number_;
  inline_load_count_ = 0;
}

std::optional<std::string_view> MediaCache::request_frame(MediaPosition position) {
  ChunkReader* const reader = library_.find_reader(position.version);
  if (reader == nullptr) {
    library_.request_version(position.version);
    return std::nullopt;
  }
  const Manifest& manifest = reader->get_manifest();
  if (position.asset.value >= manifest.assets.size() ||
      position.frame >= manifest.assets[position.asset.value].frame_count) {
    return std::nullopt;
  }
  const auto [chunk, offset] = manifest.locate_frame(position);
  Slot* const slot = find_or_allocate_slot(*reader, chunk, position.region);
  if (slot == nullptr) return std::nullopt;
  slot->last_poll = poll_number_;
  slot->request_time = now_;
  if (slot->state == State::kEmpty || (slot->state == State::kFailed && now_ >= slot->retry_time)) {
    start_load(*reader, chunk, *slot);
  }
  if (slot->state != State::kValid) return std::nullopt;
  return std::string_view(&(*slot->bytes)[offset], kMediaFrameBytes);
}

MediaCache::Slot* MediaCache::find_or_allocate_slot(const ChunkReader& reader, ChunkId chunk,
                                                    const Region& region) {
  const std::uint64_t table_index = reader.get_layout().get_table_index(chunk);
  for (std::size_t index = 0; index < table_indexes_.size(); ++index) {
    if (table_indexes_[index] == table_index && slots_[index].version == reader.get_version() &&
        slots_[index].region == region) {
      return &slots_[index];
    }
  }

  Slot* oldest = nullptr;
  for (Slot& slot : slots_) {
    const std::uint64_t limit = oldest == nullptr ? poll_number_ : oldest->last_poll;
    if (slot.last_poll < limit && slot.state != State::kLoading) oldest = &slot;
  }
  if (oldest == nullptr) return nullptr;
  oldest->version = reader.get_version();
  oldest->region = region;
  oldest->state = State::kEmpty;
  table_indexes_[oldest - slots_.data()] = table_index;
  return oldest;
}

void MediaCache::start_load(ChunkReader& reader, ChunkId chunk, Slot& slot) {
  if (slot.region.is_whole() && ++inline_load_count_ <= kMaxInlineLoadsPerPoll &&
      reader.try_read_chunk(chunk, *slot.bytes)) {
    slot.state = State::kValid;
    return;
  }
  slot.state = State::kLoading;
  slot.retry_time = now_ + kRetryInterval;
  ++queued_load_count_;
  loader_.post_task([this, &reader, chunk, &slot] { load_in_background(reader, chunk, slot); });
}

void MediaCache::load_in_background(ChunkReader& reader, ChunkId chunk, Slot& slot) {
  const auto read_slot = [&] {
    return slot.region.is_whole() ? reader.read_chunk(chunk, *slot.bytes)
                                  : regions_.read_region(reader, chunk, slot.region, *slot.bytes);
  };
  const LocalTime start = read_monotonic_clock();
  if (previous_poll_time_.load() - slot.request_time.load() > kRequestLifetime) {
    // Its frames have passed during a stall, and loading it would delay the current ones.
    slot.state = State::kEmpty;
    has_unannounced_chunk_ = true;
  } else if (const Result<> result = read_slot()) {
    slot.state = State::kValid;
    has_unannounced_chunk_ = true;
    callbacks_.report_latency(read_monotonic_clock() - start);
  } else {
    if (logged_assets_.emplace(reader.get_version(), chunk.asset).second) {
      spdlog::error("{}; later errors in this file are not logged", result.error().message);
    }
    if (queued_repair_count_ < kMaxQueuedRepairCount) {
      ++queued_repair_count_;
      repairer_.post_task(
          [this, &reader, chunk, &slot] { repair_in_background(reader, chunk, slot); });
    } else {
      slot.state = State::kFailed;
    }
  }
  if (--queued_load_count_ == 0 && std::exchange(has_unannounced_chunk_, false)) {
    callbacks_.on_loaded();
  }
}

void MediaCache::repair_in_background(ChunkReader& reader, ChunkId chunk, Slot& slot) {
  if (stopping_) return;
  callbacks_.repair_chunk(reader, chunk);
  const bool is_valid = reader.read_chunk(chunk, *slot.bytes).has_value();
  slot.state = is_valid ? State::kValid : State::kFailed;
  --queued_repair_count_;
  if (is_valid) callbacks_.on_loaded();
}

}  // namespace cuelock
