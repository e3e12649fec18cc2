#pragma once

#include <set>
#include <vector>

#include "model/page_store.h"

namespace cuelock {

/// For the simulator and tests. The first prefetch of each page misses.
struct MemoryPageStore final : PageStore {
  std::size_t page_bytes;
  std::vector<SharedBytes> pages;
  std::set<PageNumber> prefetched;
  /// Reads of pages that were not prefetched.
  std::int64_t blocking_read_count = 0;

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
};

}  // namespace cuelock
