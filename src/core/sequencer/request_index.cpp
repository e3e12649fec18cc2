#include "sequencer/request_index.h"

#include <algorithm>
#include <cstring>

namespace cuelock {
namespace {

/// The store's pages of 32 KiB give 256 buckets of 512 entries, so 1 MiB of open pages.
constexpr std::size_t kPageBytesPerBucket = 128;
constexpr std::size_t kPageBytesPerEntry = 64;
/// One absent key in 70,000 passes a filter.
constexpr std::size_t kFilterBitsPerKey = 24;
constexpr std::uint32_t kProbeCount = 12;

/// Calls `visit` with each bit of `tag` in a filter, until it returns false.
bool visit_filter_bits(std::uint32_t tag, std::uint64_t bit_count, const auto& visit) {
  constexpr std::uint64_t kMultiplier = 0xd1342543de82ef95;
  constexpr unsigned kHalfBitCount = 32;
  std::uint64_t state = tag;
  for (std::uint32_t probe = 0; probe < kProbeCount; ++probe) {
    state = (state + 1) * kMultiplier;
    if (!visit(((state >> kHalfBitCount) * bit_count) >> kHalfBitCount)) return false;
  }
  return true;
}

void visit_index_entries(std::string_view page, const auto& visit) {
  for (RequestIndex::Entry entry; page.size() >= sizeof entry; page.remove_prefix(sizeof entry)) {
    std::memcpy(&entry, page.data(), sizeof entry);
    visit(entry);
  }
}

}  // namespace

RequestIndex::RequestIndex(PageStore& store)
    : store_(&store),
      entries_per_page_(std::max<std::size_t>(1, store.get_page_bytes() / kPageBytesPerEntry)),
      buckets_(std::max<std::size_t>(1, store.get_page_bytes() / kPageBytesPerBucket)),
      filters_(buckets_.size()) {}

void RequestIndex::add_key(const WideHash& key, std::uint32_t record_number) {
  const Entry entry{static_cast<std::uint32_t>(key.front()), record_number};
  auto& [page_numbers, open_page] = buckets_[get_bucket_index(key)];
  open_page.reserve(entries_per_page_ * sizeof entry);
  open_page.append(reinterpret_cast<const char*>(&entry), sizeof entry);
  if (open_page.size() < entries_per_page_ * sizeof entry) return;
  add_filter(get_bucket_index(key), open_page);
  page_numbers.push_back(store_->store_page(open_page));
  open_page.clear();
}

std::vector<std::uint32_t> RequestIndex::list_candidates(const WideHash& key) const {
  const auto tag = static_cast<std::uint32_t>(key.front());
  std::vector<std::uint32_t> candidates;
  const auto add_match = [&](Entry entry) {
    if (entry.tag == tag) candidates.push_back(entry.record_number);
  };
  const auto& [page_numbers, open_page] = buckets_[get_bucket_index(key)];
  for (std::size_t page_index = 0; page_index < page_numbers.size(); ++page_index) {
    const auto& filter = filters_[get_bucket_index(key)][page_index];
    if (visit_filter_bits(tag, filter.size(), [&](std::size_t bit) { return filter[bit]; }))
      visit_index_entries(store_->read_page(page_numbers[page_index]).get_view(), add_match);
  }
  visit_index_entries(open_page, add_match);
  std::ranges::reverse(candidates);
  return candidates;
}

void RequestIndex::restore_image(Image image) {
  buckets_ = std::move(image);
  filters_.assign(buckets_.size(), {});
  for (std::size_t bucket_index = 0; bucket_index < buckets_.size(); ++bucket_index) {
    for (const auto number : buckets_[bucket_index].page_numbers)
      add_filter(bucket_index, store_->read_page(number).get_view());
  }
}

void RequestIndex::add_filter(std::size_t bucket_index, std::string_view page) {
  auto& filter = filters_[bucket_index].emplace_back(entries_per_page_ * kFilterBitsPerKey);
  visit_index_entries(page, [&](Entry entry) {
    visit_filter_bits(entry.tag, filter.size(), [&](std::size_t bit) {
      filter[bit] = true;
      return true;
    });
  });
}

}  // namespace cuelock
