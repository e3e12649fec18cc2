#include "sim/environment/simulated_disk.h"

#include <array>

#include "base/invariant.h"

namespace cuelock::sim {
namespace {

constexpr Duration kMinSyncDuration = 100us;
constexpr Duration kMaxSyncDuration = 2ms;
constexpr std::size_t kSectorBytes = 512;
/// A segment has 1, 2, 4 and so on up to 32 blocks.
constexpr std::size_t kSegmentSizeCount = 6;
constexpr std::size_t kPagesPerSegment = 32;
constexpr Duration kMaxCompactionDuration = 1s;

}  // namespace

SimulatedDisk::SimulatedDisk(Scheduler& scheduler, Random& random, std::string first_segment,
                             std::function<void()> completion_handler)
    : scheduler_(scheduler),
      random_(random),
      completion_handler_(std::move(completion_handler)),
      max_sync_duration_(random.draw_duration(kMinSyncDuration, kMaxSyncDuration)),
      segment_bytes_(kDiskBlockBytes << random.draw_index(kSegmentSizeCount)),
      page_store_(segment_bytes_ / kPagesPerSegment),
      snapshot_random_(max_sync_duration_.count()),
      synced_segments_(std::move(first_segment)) {
  load_synced_log();
}

MemorySegments SimulatedDisk::read_log() const {
  auto segments = synced_segments_;
  for (const auto& write : unsynced_writes_) segments.write_bytes(write.address, write.blocks);
  return segments;
}

Result<std::optional<Segment>> SimulatedDisk::read_next_segment(SegmentNumber minimum) const {
  if (scheduler_.get_time() < read_failure_end_ && minimum >= first_unreadable_segment_) {
    has_read_failed_ = true;
    return make_error("cannot read segment {}", minimum);
  }
  MemorySegments candidates;
  const auto synced = synced_segments_.files.lower_bound(minimum);
  if (synced != synced_segments_.files.end()) candidates.files.insert(*synced);
  for (const auto& write : unsynced_writes_) candidates.write_bytes(write.address, write.blocks);
  return candidates.read_next_segment(minimum);
}

void SimulatedDisk::write_marker(const std::optional<Marker>& marker) {
  marker_ = marker;
  if (!marker) member_marker_.clear();
  is_marker_outdated_ = is_marker_outdated_ && marker;
}

void SimulatedDisk::restore_outdated_marker(const Marker& marker, std::string member_marker) {
  member_marker_ = std::move(member_marker);
  marker_ = marker;
  is_marker_outdated_ = true;
}

void SimulatedDisk::start_write(LogWrite write) {
  if (has_read_failed_) return;
  CUELOCK_INVARIANT(write_state_ != WriteState::kInProgress);
  CUELOCK_INVARIANT(write.address.offset % kDiskBlockBytes == 0 &&
                    write.blocks.size() % kDiskBlockBytes == 0);
  CUELOCK_INVARIANT(write.address.segment >= next_segment_to_compact_);
  if (!unsynced_writes_.empty()) sync_writes();  // Those of a killed process.
  write_state_ = WriteState::kInProgress;
  unsynced_writes_.push_back(std::move(write));
  const bool is_slow = scheduler_.get_time() < delay_end_;
  const auto duration = is_slow ? random_.draw_duration(min_delay_, max_delay_)
                                : random_.draw_duration(kMinSyncDuration, max_sync_duration_);
  if (is_slow) slow_sync_end_ = scheduler_.get_time() + duration;
  scheduler_.schedule_task(duration, [this, exit_count = exit_count_] {
    if (exit_count == exit_count_) complete_write();
  });
}

void SimulatedDisk::complete_write() {
  if (is_failing()) {
    tear_unsynced_writes();
    write_state_ = WriteState::kFailed;
  } else {
    schedule_compactions(unsynced_writes_.back().address.segment);
    sync_writes();
    CUELOCK_INVARIANT(!synced_log_.damaged);
    write_state_ = WriteState::kSynced;
    // A snapshot takes until the next write of the log, and needs no timer of its own.
    page_store_.complete_snapshot_write();
  }
  completion_handler_();
}

void SimulatedDisk::sync_writes() {
  for (const auto& write : std::exchange(unsynced_writes_, {})) {
    synced_segments_.apply_write(write);
    if (write.address.pack_address() < synced_log_.tail.packed_address) synced_log_ = {};
  }
  CUELOCK_INVARIANT(replay_log_records(synced_segments_, synced_log_).has_value());
}

/// Each rename is atomic and has its own delay, so a crash leaves any subset of them done.
void SimulatedDisk::schedule_compactions(SegmentNumber end) {
  for (; next_segment_to_compact_ < end; ++next_segment_to_compact_) {
    scheduler_.schedule_task(
        random_.draw_log_uniform_duration(kMinSyncDuration, kMaxCompactionDuration),
        [this, number = next_segment_to_compact_, exit_count = exit_count_] {
          if (exit_count != exit_count_ || is_failing()) return;
          auto& file = synced_segments_.files.at(number);
          if (auto compacted = compact_segment(file)) file = std::move(*compacted);
          file.shrink_to_fit();
        });
  }
}

void SimulatedDisk::tear_unsynced_writes() {
  for (const auto& [address, bytes, orphans_segments] : std::exchange(unsynced_writes_, {})) {
    const auto kept_percent = random_.draw_element(std::array{0, 50, 100});
    for (std::size_t start = 0; start < bytes.size(); start += kSectorBytes) {
      if (!random_.draw_chance(kept_percent)) continue;
      synced_segments_.write_bytes({address.segment, address.offset + start},
                                   std::string_view(bytes).substr(start, kSectorBytes));
    }
  }
  load_synced_log();
}

void SimulatedDisk::load_synced_log() {
  synced_log_ = load_log(synced_segments_).value_or(StoredLog());
}

void SimulatedDisk::handle_process_exit() {
  slow_sync_end_ = std::min(slow_sync_end_, scheduler_.get_time());
  if (snapshot_random_.draw_chance(50)) page_store_.complete_snapshot_write();
  page_store_.pending_snapshot = nullptr;
  page_store_.prefetched.clear();
  page_store_.blocking_read_count = 0;
  if (write_state_ == WriteState::kInProgress) {
    auto& write = unsynced_writes_.back();
    if (std::exchange(write.orphans_later_segments, false) && random_.draw_chance(50)) {
      // The process ends after the sync, with only some of the later segments renamed.
      std::erase_if(synced_segments_.files, [&](const auto& file) {
        return file.first > write.address.segment && random_.draw_chance(50);
      });
      sync_writes();
    } else if (random_.draw_chance(50)) {
      unsynced_writes_.pop_back();
    }
  }
  next_segment_to_compact_ = 0;
  write_state_ = WriteState::kSynced;
  ++exit_count_;
  if (std::exchange(has_read_failed_, false))
    read_failure_end_ = std::max(read_failure_end_, scheduler_.get_time());
}

void SimulatedDisk::handle_power_loss() {
  write_marker(std::nullopt);
  tear_unsynced_writes();
  if (snapshot_random_.draw_chance(25)) damage_snapshot();
}

void SimulatedDisk::damage_snapshot() {
  auto& file = page_store_.snapshot_file;
  auto& pages = page_store_.pages;
  if (file.empty()) return;
  if (pages.empty() || snapshot_random_.draw_chance(50)) {
    file.resize(snapshot_random_.draw_index(file.size()));
  } else {
    pages[snapshot_random_.draw_index(pages.size())] = {};
  }
}

void SimulatedDisk::delay_syncs(Duration minimum, Duration maximum, Duration duration) {
  min_delay_ = minimum;
  max_delay_ = maximum;
  delay_end_ = scheduler_.get_time() + duration;
}

void SimulatedDisk::fail_writes(Duration duration) {
  failure_end_ = std::max(failure_end_, scheduler_.get_time() + duration);
}

void SimulatedDisk::fail_reads(SegmentNumber first, Duration duration) {
  first_unreadable_segment_ = first;
  read_failure_end_ = scheduler_.get_time() + duration;
}

void SimulatedDisk::clear_faults() {
  read_failure_end_ = std::min(read_failure_end_, scheduler_.get_time());
  delay_end_ = std::min(delay_end_, scheduler_.get_time());
  failure_end_ = std::min(failure_end_, scheduler_.get_time());
}

void SimulatedDisk::replace_content(MemorySegments content) {
  destroyed_logs_.push_back(synced_log_.log);
  unsynced_writes_.clear();
  synced_segments_ = std::move(content);
  load_synced_log();
}

}  // namespace cuelock::sim
