#pragma once

// The request ids of commands that arrive by broadcast. They let the leader recognise the copies
// of one datagram that several voters submit.

#include <fmt/format.h>

#include "base/hash.h"
#include "model/rig.h"

namespace cuelock {

inline constexpr std::string_view kBroadcastIdPrefix = "msc-broadcast-";

struct BroadcastSource {
  /// Of the sender and the bytes. Empty if the request is not from a broadcast.
  std::string datagram_hash;
  std::string voter;
  bool operator==(const BroadcastSource&) const = default;
};

[[nodiscard]] inline std::string format_broadcast_prefix(std::string_view sender,
                                                         std::string_view datagram, NodeId voter) {
  return fmt::format("{}{:x}.{}", kBroadcastIdPrefix, hash_bytes(datagram, hash_bytes(sender)),
                     voter.value);
}

[[nodiscard]] inline BroadcastSource parse_broadcast_id(std::string_view request_id) {
  if (!request_id.starts_with(kBroadcastIdPrefix)) return {};
  request_id.remove_prefix(kBroadcastIdPrefix.size());
  const auto source = request_id.substr(0, request_id.find('-'));
  const auto separator = source.find('.');
  if (separator == std::string_view::npos) return {};
  return {std::string(source.substr(0, separator)), std::string(source.substr(separator + 1))};
}

}  // namespace cuelock
