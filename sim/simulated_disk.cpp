#include "sim/simulated_disk.h"

#include <array>

#include "base/invariant.h"

namespace cuelock::sim {
namespace {

constexpr Duration kMinSyncDuration = 100us;
constexpr Duration kMaxSyncDuration = 2ms;
constexpr std::size_t kSectorBytes = 512;

void write_bytes(std::string& file, std::uint64_t offset, std::string_view bytes) {
  if (file.size() < offset) file.resize(offset);
  file.replace(offset, bytes.size(), bytes);
}

}  // namespace

SimulatedDisk::SimulatedDisk(Scheduler& scheduler, Random& random, std::string content,
                             std::function<void()> completion_handler)
    : scheduler_(scheduler),
      random_(random),
      completion_handler_(std::move(completion_handler)),
      max_sync_duration_(random.draw_duration(kMinSyncDuration, kMaxSyncDuration)),
      synced_bytes_(std::move(content)) {
  parse_synced_bytes();
}

std::string SimulatedDisk::read_log() {
  auto file = synced_bytes_;
  for (const auto& [offset, bytes] : unsynced_writes_) write_bytes(file, offset, bytes);
  return file;
}

void SimulatedDisk::start_write(std::uint64_t offset, std::string blocks) {
  CUELOCK_INVARIANT(write_state_ == WriteState::kSynced);
  CUELOCK_INVARIANT(offset % kDiskBlockBytes == 0 && blocks.size() % kDiskBlockBytes == 0);
  if (!unsynced_writes_.empty()) sync_writes();  // Those of a killed process.
  write_state_ = WriteState::kInProgress;
  unsynced_writes_.push_back({offset, std::move(blocks)});
  const auto duration = scheduler_.get_time() < delay_end_
                            ? random_.draw_duration(min_delay_, max_delay_)
                            : random_.draw_duration(kMinSyncDuration, max_sync_duration_);
  scheduler_.schedule_task(duration, [this, exit_count = exit_count_] {
    if (exit_count == exit_count_) complete_write();
  });
}

void SimulatedDisk::complete_write() {
  if (is_failing()) {
    tear_unsynced_writes();
    write_state_ = WriteState::kFailed;
  } else {
    sync_writes();
    write_state_ = WriteState::kSynced;
  }
  completion_handler_();
}

void SimulatedDisk::sync_writes() {
  for (const auto& [offset, bytes] : std::exchange(unsynced_writes_, {})) {
    write_bytes(synced_bytes_, offset, bytes);
    if (offset < synced_log_.tail.offset) synced_log_ = {};
  }
  CUELOCK_INVARIANT(replay_log_records(synced_bytes_, synced_log_).has_value());
}

void SimulatedDisk::tear_unsynced_writes() {
  for (const auto& [offset, bytes] : std::exchange(unsynced_writes_, {})) {
    const auto kept_percent = random_.draw_element(std::array{0, 50, 100});
    for (std::size_t start = 0; start < bytes.size(); start += kSectorBytes) {
      if (!random_.draw_chance(kept_percent)) continue;
      write_bytes(synced_bytes_, offset + start,
                  std::string_view(bytes).substr(start, kSectorBytes));
    }
  }
  parse_synced_bytes();
}

void SimulatedDisk::parse_synced_bytes() {
  synced_log_ = parse_log_file(synced_bytes_).value_or(StoredLog());
}

void SimulatedDisk::handle_process_exit() {
  if (write_state_ == WriteState::kInProgress && random_.draw_chance(50)) {
    unsynced_writes_.pop_back();
  }
  write_state_ = WriteState::kSynced;
  ++exit_count_;
}

void SimulatedDisk::handle_power_loss() {
  marker_.reset();
  tear_unsynced_writes();
}

void SimulatedDisk::delay_syncs(Duration minimum, Duration maximum, Duration duration) {
  min_delay_ = minimum;
  max_delay_ = maximum;
  delay_end_ = scheduler_.get_time() + duration;
}

void SimulatedDisk::fail_writes(Duration duration) {
  failure_end_ = std::max(failure_end_, scheduler_.get_time() + duration);
}

void SimulatedDisk::clear_faults() {
  delay_end_ = std::min(delay_end_, scheduler_.get_time());
  failure_end_ = std::min(failure_end_, scheduler_.get_time());
}

void SimulatedDisk::replace_content(std::string content) {
  destroyed_logs_.push_back(synced_log_.log);
  unsynced_writes_.clear();
  synced_bytes_ = std::move(content);
  parse_synced_bytes();
}

}  // namespace cuelock::sim
