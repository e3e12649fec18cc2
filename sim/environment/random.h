#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <iterator>

#include "base/time.h"

namespace cuelock::sim {

/// SplitMix64 with integer distributions. Those of <random> differ between standard libraries, so
/// a seed would not reproduce on another machine. For the same reason, never make two draws in
/// the arguments of one call.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) {}

  std::uint64_t draw_word() {
    auto word = state_ += 0x9e3779b97f4a7c15;
    word = (word ^ (word >> 30U)) * 0xbf58476d1ce4e5b9;
    word = (word ^ (word >> 27U)) * 0x94d049bb133111eb;
    return word ^ (word >> 31U);
  }

  /// Uniform in [0, `count`).
  std::size_t draw_index(std::size_t count) {
    return static_cast<std::size_t>((__uint128_t{draw_word()} * count) >> 64U);
  }

  /// Uniform in [`minimum`, `maximum`].
  std::int64_t draw_integer(std::int64_t minimum, std::int64_t maximum) {
    return minimum + static_cast<std::int64_t>(draw_index(maximum - minimum + 1));
  }

  bool draw_chance(std::int64_t percent) { return draw_integer(0, 99) < percent; }

  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_integer(minimum.count(), maximum.count()));
  }

  /// Every doubling from `minimum` (positive) to `maximum` is equally likely.
  Duration draw_log_uniform_duration(Duration minimum, Duration maximum) {
    const auto doubling_count = std::bit_width(static_cast<std::uint64_t>(maximum / minimum));
    const Duration lower(minimum.count() << draw_index(doubling_count));
    return draw_duration(lower, std::min(2 * lower, maximum));
  }

  /// Exponentially distributed: von Neumann's method, which needs no floating point.
  Duration draw_exponential_duration(Duration mean) {
    for (Duration whole{};; whole += mean) {
      const auto first = draw_word();
      bool is_odd_run = true;
      for (auto last = first, next = draw_word(); next < last; next = draw_word()) {
        last = next;
        is_odd_run = !is_odd_run;
      }
      if (is_odd_run)
        return whole +
               Duration(static_cast<std::int64_t>((__int128_t{first} * mean.count()) >> 64U));
    }
  }

  template <typename Range>
  auto draw_element(const Range& range) {
    return range[draw_index(std::size(range))];
  }

 private:
  std::uint64_t state_;
};

}  // namespace cuelock::sim
