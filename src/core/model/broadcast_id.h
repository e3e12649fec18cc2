#pragma once

// The request ids of commands that arrive by broadcast. They let the leader recognise the copies
// of one datagram that several voters submit.

#include <fmt/format.h>

#include "base/hash.h"
#include "model/rig.h"

namespace cuelock {

/// For an MSC input of one voter. Its copies may belong to other consoles; ConsoleFilter finds
/// them.
inline constexpr std::string_view kBroadcastIdPrefix = "msc-broadcast-";
/// For `control.broadcast_addresses`. BroadcastFilter finds these copies.
inline constexpr std::string_view kSharedOscIdPrefix = "osc-shared-";
inline constexpr std::string_view kSharedMscIdPrefix = "msc-shared-";
inline constexpr std::string_view kSharedDmxIdPrefix = "dmx-shared-";

[[nodiscard]] inline bool is_shared_id(std::string_view request_id) {
  return request_id.starts_with(kSharedOscIdPrefix) || request_id.starts_with(kSharedMscIdPrefix);
}

struct BroadcastSource {
  /// Of the sender and the bytes. Empty if the request is not from a broadcast.
  std::string datagram_hash;
  std::string voter;
  bool operator==(const BroadcastSource&) const = default;
};

[[nodiscard]] inline std::string format_broadcast_prefix(
    std::string_view sender, std::string_view datagram, NodeId voter,
    std::string_view prefix = kBroadcastIdPrefix) {
  return fmt::format("{}{:x}.{}", prefix, hash_bytes(datagram, hash_bytes(sender)), voter.value);
}

[[nodiscard]] inline BroadcastSource parse_broadcast_id(
    std::string_view request_id, std::string_view prefix = kBroadcastIdPrefix) {
  if (!request_id.starts_with(prefix)) return {};
  request_id.remove_prefix(prefix.size());
  const auto source = request_id.substr(0, request_id.find('-'));
  const auto separator = source.find('.');
  if (separator == std::string_view::npos) return {};
  return {std::string(source.substr(0, separator)), std::string(source.substr(separator + 1))};
}

}  // namespace cuelock
