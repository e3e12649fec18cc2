#pragma once

#include "base/hash.h"
#include "model/page_store.h"

namespace cuelock {

/// Maps the keys of spilled request records to their numbers. Each bucket appends to one open page.
/// A full page moves to the PageStore and leaves a Bloom filter of 3 bytes per key, so the lookup
/// of an absent key almost never reads the disk.
class RequestIndex {
 public:
  struct Entry {
    /// 32 bits of the key, which are independent of its bucket.
    std::uint32_t tag = 0;
    std::uint32_t record_number = 0;
  };
  struct Bucket {
    std::vector<PageStore::PageNumber> page_numbers;
    /// The bytes of the latest entries.
    std::string open_page;
  };
  /// The filters are derived from it.
  using Image = std::vector<Bucket>;

  explicit RequestIndex(PageStore& store);

  void add_key(const WideHash& key, std::uint32_t record_number);
  /// The records that may have `key`, latest first.
  [[nodiscard]] std::vector<std::uint32_t> list_candidates(const WideHash& key) const;

  [[nodiscard]] const Image& get_image() const { return buckets_; }
  /// Reads every page.
  void restore_image(Image image);

 private:
  [[nodiscard]] std::size_t get_bucket_index(const WideHash& key) const {
    return key.back() % buckets_.size();
  }
  void add_filter(std::size_t bucket_index, std::string_view page);

  PageStore* store_;
  std::size_t entries_per_page_;
  Image buckets_;
  /// By bucket, then page. One allocation for each keeps growth from copying or fragmenting.
  std::vector<std::vector<std::vector<bool>>> filters_;
};

}  // namespace cuelock
