#pragma once

#include <compare>
#include <concepts>
#include <cstddef>
#include <cstdint>

namespace cuelock {

/// An integer that does not convert to or from integers with another `Tag`.
template <typename Tag, typename Integer>
struct Tagged {
  Integer value{};

  constexpr Tagged() = default;
  template <std::integral Other>
  constexpr explicit Tagged(Other initial) : value(static_cast<Integer>(initial)) {}

  friend constexpr auto operator<=>(Tagged, Tagged) = default;
  friend constexpr Tagged operator+(Tagged base, Integer step) { return Tagged(base.value + step); }
  friend constexpr Tagged operator-(Tagged base, Integer step) { return Tagged(base.value - step); }
  friend constexpr Integer operator-(Tagged left, Tagged right) { return left.value - right.value; }
  constexpr Tagged& operator++() {
    ++value;
    return *this;
  }
};

/// Frames since the show origin.
using ShowFrame = Tagged<struct ShowFrameTag, std::int64_t>;
/// The number of a lease on one surface. Slot 0 owns the odd epochs and slot 1 the even ones.
using Epoch = Tagged<struct EpochTag, std::int64_t>;
/// The first log entry has index 1; 0 denotes the empty log.
using LogIndex = Tagged<struct LogIndexTag, std::int64_t>;
/// A Raft term. The bits from kGenerationShift upwards are the generation.
using Term = Tagged<struct TermTag, std::int64_t>;
inline constexpr int kGenerationShift = 32;
/// Identifies one run of one process: its host generation and random bits. It is never 0.
using Incarnation = Tagged<struct IncarnationTag, std::uint64_t>;

using NodeId = Tagged<struct NodeIdTag, std::size_t>;
using SurfaceId = Tagged<struct SurfaceIdTag, std::size_t>;
using AssetId = Tagged<struct AssetIdTag, std::size_t>;

}  // namespace cuelock
