#pragma once

#include <utility>
#include <vector>

#include "model/page_store.h"

namespace cuelock {

/// A sequence of elements in a PageStore. Each is a fixed-size header and any number of bytes.
/// Copies share their pages.
class SpilledSequence {
 public:
  struct Page {
    /// The offset after its last element.
    std::int64_t end = 0;
    PageStore::PageNumber number = 0;
  };
  /// The content, for a stored snapshot.
  struct Image {
    std::int64_t size = 0;
    std::vector<Page> pages;
    std::string open_page;
  };

  /// A sequence without a store must stay empty.
  SpilledSequence() = default;
  explicit SpilledSequence(PageStore& store) : store_(&store) {}

  [[nodiscard]] std::int64_t size() const { return size_; }

  template <typename Header>
    requires std::has_unique_object_representations_v<Header>
  void append_element(const Header& header, std::string_view body) {
    append_bytes({reinterpret_cast<const char*>(&header), sizeof header}, body);
  }
  /// May wait for the disk; see PageStore::read_page.
  template <typename Header>
  [[nodiscard]] std::pair<Header, SharedBytes> read_element(std::int64_t offset) const {
    auto bytes = read_bytes(offset);
    const auto header = take_value<Header>(bytes);
    return {header, std::move(bytes)};
  }
  /// Starts loading the pages from the element at `offset` on. Returns the end of the range that
  /// can be read at once: `offset`, `size()`, or the end of at least 256 KiB of pages.
  [[nodiscard]] std::int64_t prefetch_elements(std::int64_t offset) const;
  /// Keeps the first `count` elements.
  void truncate_elements(std::int64_t count);

  [[nodiscard]] Image copy_image() const { return {size_, pages_, open_page_}; }
  void restore_image(Image image);

 private:
  using PageIterator = std::vector<Page>::const_iterator;

  template <typename Value>
  [[nodiscard]] static Value take_value(SharedBytes& bytes) {
    Value value{};
    bytes.take_prefix(sizeof value).get_view().copy(reinterpret_cast<char*>(&value), sizeof value);
    return value;
  }
  void append_bytes(std::string_view header, std::string_view body);
  [[nodiscard]] SharedBytes read_bytes(std::int64_t offset) const;
  /// The end iterator denotes `open_page_`.
  [[nodiscard]] PageIterator find_page(std::int64_t offset) const;
  [[nodiscard]] std::int64_t get_first_offset(PageIterator page) const;
  [[nodiscard]] std::vector<SharedBytes> read_elements(PageIterator page) const;

  PageStore* store_ = nullptr;
  std::int64_t size_ = 0;
  std::vector<Page> pages_;
  std::string open_page_;
  /// The page that was read last.
  mutable std::int64_t cache_begin_ = 0;
  mutable std::vector<SharedBytes> cache_;
};

}  // namespace cuelock
