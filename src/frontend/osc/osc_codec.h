#pragma once

// OSC 1.0 packets. liblo converts single messages; bundles are unpacked here.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace cuelock {

inline constexpr std::size_t kMaxOscPacketBytes = 65'536;
inline constexpr std::size_t kMaxOscAddressBytes = 256;
inline constexpr std::size_t kMaxOscMessageCount = 1024;
inline constexpr int kMaxOscBundleDepth = 8;

/// Seconds since 1900, in 32.32 fixed point.
using OscTimeTag = std::uint64_t;
inline constexpr OscTimeTag kImmediateTimeTag = 1;

/// True and false are decoded as 1 and 0, a 64-bit integer as a double, and a type that is neither
/// a number nor text as std::monostate.
using OscArgument = std::variant<std::monostate, std::int32_t, float, double, std::string>;

struct OscMessage {
  std::string address;
  std::vector<OscArgument> arguments;
  /// That of the enclosing bundle.
  OscTimeTag time_tag = kImmediateTimeTag;
  bool operator==(const OscMessage&) const = default;
};

/// The messages of a packet in their order, with those of nested bundles.
[[nodiscard]] Result<std::vector<OscMessage>> decode_osc_packet(std::string_view packet);
/// Ignores the time tag.
[[nodiscard]] std::string encode_osc_message(const OscMessage& message);

[[nodiscard]] std::optional<double> get_number(const OscArgument& argument);
/// The time from `now` to `time_tag`, or zero if that is immediate or past.
[[nodiscard]] Duration get_time_tag_delay(OscTimeTag time_tag,
                                          std::chrono::system_clock::time_point now);

}  // namespace cuelock
