#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <functional>
#include <initializer_list>
#include <numeric>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace cuelock {

inline constexpr std::size_t kMaxSurfaceCount = 512;

class SurfaceSet {
 public:
  SurfaceSet() = default;
  SurfaceSet(std::initializer_list<SurfaceId> surfaces) {
    for (const auto surface : surfaces) insert(surface);
  }

  /// Bit `i % 8` of byte `i / 8` is surface `i`. Bytes beyond kMaxSurfaceCount are ignored.
  [[nodiscard]] static SurfaceSet from_bitmap(std::string_view bitmap);
  /// A view of this set in the format of `from_bitmap`, without trailing zero bytes.
  [[nodiscard]] std::string_view get_bitmap() const;
  /// The members in ascending order.
  [[nodiscard]] std::vector<SurfaceId> to_vector() const;

  /// Calls `visit` with each member, in ascending order.
  void visit_members(const auto& visit) const {
    for (std::size_t index = 0; index < words_.size(); ++index) {
      for (auto word = words_[index]; word != 0; word &= word - 1)
        visit(SurfaceId((index * kWordBits) + std::countr_zero(word)));
    }
  }
  /// Requires a set that is not empty.
  [[nodiscard]] SurfaceId get_first() const;

  void insert(SurfaceId surface) { words_.at(surface.value / kWordBits) |= get_mask(surface); }
  void erase(SurfaceId surface) { words_.at(surface.value / kWordBits) &= ~get_mask(surface); }
  [[nodiscard]] bool contains(SurfaceId surface) const {
    return (words_.at(surface.value / kWordBits) & get_mask(surface)) != 0;
  }
  [[nodiscard]] bool empty() const {
    return std::reduce(words_.begin(), words_.end(), std::uint64_t{0}, std::bit_or{}) == 0;
  }

  /// The surfaces below `count`.
  [[nodiscard]] static SurfaceSet make_prefix(std::size_t count) {
    SurfaceSet result;
    std::fill_n(result.words_.begin(), count / kWordBits, UINT64_MAX);
    if (count % kWordBits != 0)
      result.words_.at(count / kWordBits) = get_mask(SurfaceId(count)) - 1;
    return result;
  }

  /// Union, intersection and difference.
  SurfaceSet operator|(const SurfaceSet& other) const {
    return combine_words(other, std::bit_or{});
  }
  SurfaceSet operator&(const SurfaceSet& other) const {
    return combine_words(other, std::bit_and{});
  }
  SurfaceSet operator-(const SurfaceSet& other) const {
    return combine_words(other, [](auto left, auto right) { return left & ~right; });
  }
  bool operator==(const SurfaceSet&) const = default;

 private:
  static constexpr std::size_t kWordBits = 64;
  static std::uint64_t get_mask(SurfaceId surface) { return 1ULL << (surface.value % kWordBits); }

  [[nodiscard]] SurfaceSet combine_words(const SurfaceSet& other, auto operation) const {
    SurfaceSet result;
    std::ranges::transform(words_, other.words_, result.words_.begin(), operation);
    return result;
  }

  std::array<std::uint64_t, kMaxSurfaceCount / kWordBits> words_{};
};

}  // namespace cuelock
