#include "runtime/spill_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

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

SpillFile::SpillFile(std::filesystem::path directory) : directory_(std::move(directory)) {
  worker_.post_task([] { set_thread_priority(Priority::kLogWriter); });
}

void SpillFile::evict_pages(LocalTime now) {
  eviction_time_ = now;
  std::erase_if(resident_, [&](const auto& item) {
    return item.second.evictable && item.second.expiry < now;
  });
}

PageStore::PageNumber SpillFile::store_page(std::string bytes) {
  evict_pages(read_monotonic_clock());
  const auto number = ranges_.size();
  const auto range = ranges_.emplace_back(FileRange{file_bytes_, bytes.size(), hash_bytes(bytes)});
  file_bytes_ += bytes.size();
  auto& page = resident_[number];
  page.bytes = SharedBytes(std::move(bytes));
  page.loaded = true;
  worker_.post_task([this, range, &page] { write_range(range, page); });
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

void SpillFile::write_range(const FileRange& range, ResidentPage& page) {
  try {
    if (!file_.is_open()) file_ = open_file(directory_, O_RDWR | O_TMPFILE, kPrivateFileMode);
    write_at(file_, range.offset, page.bytes.get_view());
    write_failed_ = false;
    page.evictable = true;
  } catch (const std::system_error& error) {
    if (!std::exchange(write_failed_, true))
      spdlog::warn("spill file: keeping the history in memory: {}", error.what());
  }
}

void SpillFile::load_range(const FileRange& range, ResidentPage& page) const {
  try {
    page.bytes = read_range(range);
    page.loaded = true;
  } catch (const std::runtime_error& error) {
    spdlog::error("{}", error.what());
  }
  page.evictable = true;
}

SharedBytes SpillFile::read_range(const FileRange& range) const {
  std::string bytes(range.byte_count, '\0');
  std::string cause = "wrong checksum";
  try {
    read_at(file_, range.offset, bytes);
    if (hash_bytes(bytes) == range.hash) return SharedBytes(std::move(bytes));
  } catch (const std::system_error& error) {
    cause = error.code().message();
  }
  throw std::runtime_error(fmt::format("cannot read offset {} of the spill file in {}: {}",
                                       range.offset, directory_.string(), cause));
}

}  // namespace cuelock
