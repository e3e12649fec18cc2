#pragma once

#include <algorithm>
#include <array>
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

  void insert(SurfaceId surface) { words_.at(surface.value / kWordBits) |= get_mask(surface); }
  void erase(SurfaceId surface) { words_.at(surface.value / kWordBits) &= ~get_mask(surface); }
  [[nodiscard]] bool contains(SurfaceId surface) const {
    return (words_.at(surface.value / kWordBits) & get_mask(surface)) != 0;
  }
  [[nodiscard]] bool empty() const { return *this == SurfaceSet(); }

  /// Bit `i % 64` is set for each surface `i`, so sets with disjoint masks are disjoint.
  [[nodiscard]] std::uint64_t get_mask() const {
    return std::reduce(words_.begin(), words_.end(), std::uint64_t{0}, std::bit_or{});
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
