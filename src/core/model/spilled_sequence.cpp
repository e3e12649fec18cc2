#include "model/spilled_sequence.h"

#include <algorithm>

#include "base/invariant.h"

namespace cuelock {
namespace {

/// Precedes each element of a page.
using ElementLength = std::uint32_t;
/// More than one answer to a fetch, so that the page size does not limit the rate of a catch-up.
constexpr std::size_t kPrefetchBytes = 256U << 10U;

}  // namespace

void SpilledSequence::append_bytes(std::string_view header, std::string_view body) {
  const auto length = static_cast<ElementLength>(header.size() + body.size());
  open_page_.append(reinterpret_cast<const char*>(&length), sizeof length);
  open_page_.append(header).append(body);
  ++size_;
  if (open_page_.size() < store_->get_page_bytes()) return;
  // The copy has the exact size, and `open_page_` keeps its capacity.
  pages_.push_back({size_, store_->store_page(open_page_)});
  open_page_.clear();
}

SharedBytes SpilledSequence::read_bytes(std::int64_t offset) const {
  CUELOCK_INVARIANT(offset >= 0 && offset < size_);
  if (offset < cache_begin_ || offset >= cache_begin_ + std::ssize(cache_)) {
    const auto page = find_page(offset);
    cache_ = read_elements(page);
    cache_begin_ = get_first_offset(page);
  }
  return cache_[offset - cache_begin_];
}

std::int64_t SpilledSequence::prefetch_elements(std::int64_t offset) const {
  if (pages_.empty()) return size_;
  const auto page_count = static_cast<std::ptrdiff_t>(kPrefetchBytes / store_->get_page_bytes());
  const auto first = find_page(offset);
  const auto end = std::ranges::next(first, page_count, pages_.end());
  // As many pages again are read ahead, so that a sequential reader waits only once.
  const auto readahead_end = std::ranges::next(end, page_count, pages_.end());
  bool loaded = true;
  for (auto page = first; page != readahead_end; ++page) {
    if (!store_->prefetch_page(page->number) && page < end) loaded = false;
  }
  if (!loaded) return offset;
  return end == pages_.end() ? size_ : get_first_offset(end);
}

void SpilledSequence::truncate_elements(std::int64_t count) {
  if (count >= size_) return;
  const auto page = find_page(count);
  size_ = get_first_offset(page);
  const auto elements = count > size_ ? read_elements(page) : std::vector<SharedBytes>();
  pages_.erase(page, pages_.end());
  open_page_.clear();
  cache_.clear();
  for (auto element = elements.begin(); size_ < count; ++element)
    append_bytes({}, element->get_view());
}

void SpilledSequence::restore_image(Image image) {
  size_ = image.size;
  pages_ = std::move(image.pages);
  open_page_ = std::move(image.open_page);
  cache_.clear();
}

SpilledSequence::PageIterator SpilledSequence::find_page(std::int64_t offset) const {
  return std::ranges::upper_bound(pages_, offset, {}, &Page::end);
}

std::int64_t SpilledSequence::get_first_offset(PageIterator page) const {
  return page == pages_.begin() ? 0 : std::prev(page)->end;
}

std::vector<SharedBytes> SpilledSequence::read_elements(PageIterator page) const {
  auto bytes = page == pages_.end() ? SharedBytes(open_page_) : store_->read_page(page->number);
  std::vector<SharedBytes> elements;
  while (bytes.size() > 0) {
    const auto length = take_value<ElementLength>(bytes);
    elements.push_back(bytes.take_prefix(length));
  }
  return elements;
}

}  // namespace cuelock
