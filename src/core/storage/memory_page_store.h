#pragma once

#include <set>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "storage/snapshot_format.h"

namespace cuelock {

/// For the simulator and tests. The first prefetch of each page misses.
struct MemoryPageStore final : PageStore {
  std::size_t page_bytes;
  std::vector<SharedBytes> pages;
  std::set<PageNumber> prefetched;
  /// Reads of pages that were not prefetched.
  std::int64_t blocking_read_count = 0;
  /// Empty if there is none.
  std::string snapshot_file;
  /// The write in progress, which the owner completes or drops.
  SnapshotEncoder pending_snapshot;

  explicit MemoryPageStore(std::size_t min_page_bytes = 256) : page_bytes(min_page_bytes) {}

  [[nodiscard]] std::size_t get_page_bytes() const override { return page_bytes; }
  [[nodiscard]] PageNumber store_page(std::string bytes) override {
    pages.emplace_back(std::move(bytes));
    return pages.size() - 1;
  }
  bool prefetch_page(PageNumber number) override { return !prefetched.insert(number).second; }
  [[nodiscard]] SharedBytes read_page(PageNumber number) override {
    if (!prefetched.contains(number)) ++blocking_read_count;
    return pages.at(number);
  }

  [[nodiscard]] std::optional<StoredSnapshot> load_snapshot() override {
    auto file = decode_snapshot_file(snapshot_file, "");
    std::vector<SharedBytes> kept_pages;
    for (std::size_t index = 0; file && index < file->page_ranges.size(); ++index) {
      const auto number = file->snapshot.page_numbers[index];
      if (number >= pages.size() ||
          hash_bytes(pages[number].get_view()) != file->page_ranges[index].hash) {
        file = make_error("wrong checksum");
      } else {
        kept_pages.resize(std::max(kept_pages.size(), number + 1));
        kept_pages[number] = pages[number];
      }
    }
    pages = std::move(kept_pages);
    if (file) return std::move(file->snapshot);
    discard_snapshot();
    return std::nullopt;
  }
  void discard_snapshot() override {
    snapshot_file.clear();
    pages.clear();
  }
  void start_snapshot_write(SnapshotEncoder encode) override {
    pending_snapshot = std::move(encode);
  }
  [[nodiscard]] bool is_writing_snapshot() const override { return pending_snapshot != nullptr; }

  void complete_snapshot_write() {
    if (!pending_snapshot) return;
    SnapshotFile file{.snapshot = std::exchange(pending_snapshot, nullptr)()};
    for (const auto number : file.snapshot.page_numbers)
      file.page_ranges.push_back({.hash = hash_bytes(pages.at(number).get_view())});
    snapshot_file = encode_snapshot_file(file);
  }
};

}  // namespace cuelock
