#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

namespace cuelock {

/// XXH3-64. It detects accidents, not forgery.
[[nodiscard]] std::uint64_t hash_bytes(std::string_view bytes, std::uint64_t seed = 0);

using WideHash = std::array<std::uint64_t, 2>;
/// XXH3-128, for keys that must not collide.
[[nodiscard]] WideHash hash_bytes_wide(std::string_view bytes);

/// XXH3-64 of `words` as consecutive little-endian 64-bit integers.
[[nodiscard]] std::uint64_t hash_words(std::span<const std::uint64_t> words);

template <typename... Integers>
[[nodiscard]] std::uint64_t hash_integers(Integers... integers) {
  return hash_words(std::array{static_cast<std::uint64_t>(integers)...});
}

}  // namespace cuelock
