#pragma once

#include "base/time.h"
#include "dmx/dmx_codec.h"

namespace cuelock {

/// Follows one source of a universe: that with the highest priority and, among equals, the lowest
/// id. So all voters follow the same one.
class SourceSelector {
 public:
  enum class Verdict : std::uint8_t {
    kIgnored,
    /// Any change in the packet is recent, so the other voters see it at about the same time.
    kContinuous,
    /// A change in the packet may be old, and other voters may have acted on it long ago.
    kAfterGap,
  };

  /// Another source takes over after a silence of `timeout`.
  explicit SourceSelector(Duration timeout) : timeout_(timeout) {}

  [[nodiscard]] Verdict classify_packet(const DmxPacket& packet, LocalTime arrival);

 private:
  Duration timeout_;
  /// The last accepted packet, without its channels.
  DmxPacket last_;
  LocalTime last_arrival_ = kDistantPast;
};

}  // namespace cuelock
