#pragma once

#include <cstddef>
#include <string>

#include "base/shared_bytes.h"

namespace cuelock {

/// Immutable pages that the host moves out of memory in the background. They are derived from the
/// log and end with the process, so they need no durability.
class PageStore {
 public:
  using PageNumber = std::size_t;

  virtual ~PageStore() = default;

  /// The size from which a page is worth storing.
  [[nodiscard]] virtual std::size_t get_page_bytes() const = 0;
  /// Never blocks or fails: a page that cannot be written stays in memory.
  [[nodiscard]] virtual PageNumber store_page(std::string bytes) = 0;
  /// Returns whether `read_page` would return at once, and otherwise starts loading the page.
  virtual bool prefetch_page(PageNumber number) = 0;
  /// May wait for the disk. Throws std::runtime_error if the disk has lost the page.
  [[nodiscard]] virtual SharedBytes read_page(PageNumber number) = 0;
};

}  // namespace cuelock
