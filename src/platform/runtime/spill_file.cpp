#include "runtime/spill_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "runtime/scheduling.h"
#include "system/clock.h"
#include "system/files.h"

namespace cuelock {
namespace {

/// A limit on time and not on size, so that readers at different positions cannot starve each
/// other. It exceeds the interval at which any node repeats a fetch.
constexpr Duration kPrefetchLifetime = 1s;
constexpr Duration kEvictionInterval = 20ms;

}  // namespace

SpillFile::SpillFile(std::filesystem::path directory) : files_(std::move(directory)) {
  snapshot_writer_.post_task([] { set_thread_priority(Priority::kNormal); });
  worker_.post_task([] { set_thread_priority(Priority::kLogWriter); });
}

void SpillFile::evict_pages(LocalTime now) {
  eviction_time_ = now;
  std::erase_if(resident_, [&](const auto& item) {
    return item.second.evictable && item.second.expiry < now;
  });
}

std::uint64_t SpillFile::allocate_range(std::uint64_t byte_count) {
  const auto range = free_ranges_.lower_bound(byte_count);
  if (range == free_ranges_.end()) return std::exchange(file_bytes_, file_bytes_ + byte_count);
  const auto [free_bytes, offset] = *range;
  free_ranges_.erase(range);
  if (free_bytes > byte_count) free_ranges_.emplace(free_bytes - byte_count, offset + byte_count);
  return offset;
}

PageStore::PageNumber SpillFile::store_page(std::string bytes) {
  evict_pages(read_monotonic_clock());
  const auto number = ranges_.size();
  const auto range = ranges_.emplace_back(
      PageRange{allocate_range(bytes.size()), bytes.size(), hash_bytes(bytes)});
  auto& page = resident_[number];
  page.bytes = SharedBytes(std::move(bytes));
  page.loaded = true;
  worker_.post_task([this, number, range, &page] { write_range(number, range, page); });
  return number;
}

bool SpillFile::prefetch_page(PageNumber number) {
  const auto now = read_monotonic_clock();
  if (now - eviction_time_ >= kEvictionInterval) evict_pages(now);
  const auto [item, is_new] = resident_.try_emplace(number);
  auto& page = item->second;
  // A failed load expires, and is then repeated.
  if (is_new || page.loaded) page.expiry = now + kPrefetchLifetime;
  if (is_new)
    worker_.post_task([this, range = ranges_.at(number), &page] { load_range(range, page); });
  return page.loaded;
}

SharedBytes SpillFile::read_page(PageNumber number) {
  const auto item = resident_.find(number);
  if (item != resident_.end() && item->second.loaded) return item->second.bytes;
  return read_range(ranges_.at(number));
}

void SpillFile::write_range(PageNumber number, const PageRange& range, ResidentPage& page) {
  try {
    if (!file_.is_open()) file_ = files_.open_spill_file(O_CREAT);
    write_at(file_, range.offset, page.bytes.get_view());
    written_ranges_.resize(number);
    written_ranges_.push_back(range);
    write_failed_ = false;
    page.evictable = true;
  } catch (const std::system_error& error) {
    if (!std::exchange(write_failed_, true))
      spdlog::warn("spill file: keeping the history in memory: {}", error.what());
  }
}

void SpillFile::load_range(const PageRange& range, ResidentPage& page) const {
  try {
    page.bytes = read_range(range);
    page.loaded = true;
  } catch (const std::runtime_error& error) {
    spdlog::error("{}", error.what());
  }
  page.evictable = true;
}

SharedBytes SpillFile::read_range(const PageRange& range) const {
  std::string bytes;
  files_.read_page(file_, range, bytes);
  return SharedBytes(std::move(bytes));
}

std::optional<StoredSnapshot> SpillFile::load_snapshot() {
  auto loaded = files_.load_snapshot(read_timeout_);
  if (!loaded) {
    discard_snapshot();
    return std::nullopt;
  }
  file_ = std::move(loaded->spill_file);
  auto& [owner, snapshot, page_ranges] = loaded->content;
  for (std::size_t index = 0; index < page_ranges.size(); ++index) {
    const auto number = snapshot.page_numbers[index];
    ranges_.resize(std::max(ranges_.size(), number + 1));
    ranges_[number] = page_ranges[index];
  }
  std::ranges::sort(page_ranges, {}, &PageRange::offset);
  for (const auto& range : page_ranges) {
    if (range.offset > file_bytes_) free_ranges_.emplace(range.offset - file_bytes_, file_bytes_);
    file_bytes_ = range.offset + range.byte_count;
  }
  written_ranges_ = ranges_;
  return std::move(snapshot);
}

void SpillFile::discard_snapshot() {
  ranges_.clear();
  free_ranges_.clear();
  file_bytes_ = 0;
  worker_.post_task([this] {
    written_ranges_.clear();
    file_ = {};
    files_.remove_files();
  });
}

void SpillFile::start_snapshot_write(SnapshotEncoder encode) {
  is_writing_snapshot_ = true;
  // The worker gets here after it has written every page to which the snapshot can refer.
  worker_.post_task([this, encode = std::move(encode)]() mutable {
    snapshot_writer_.post_task(
        [this, encode = std::move(encode), ranges = written_ranges_]() mutable {
          write_snapshot(encode, ranges);
          // Freeing the copied state takes the lock of the protocol thread's heap.
          set_thread_priority(Priority::kLogWriter);
          encode = nullptr;
          set_thread_priority(Priority::kNormal);
          is_writing_snapshot_ = false;
        });
  });
}

void SpillFile::write_snapshot(const SnapshotEncoder& encode,
                               const std::deque<PageRange>& written_ranges) const {
  SnapshotFile content{.snapshot = encode()};
  for (const auto number : content.snapshot.page_numbers) {
    // The failure of that write has been logged.
    if (number >= written_ranges.size() || written_ranges[number].byte_count == 0) return;
    content.page_ranges.push_back(written_ranges[number]);
  }
  files_.write_snapshot(std::move(content));
}

}  // namespace cuelock
