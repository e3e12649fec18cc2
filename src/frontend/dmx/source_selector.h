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
    /// It follows the previous packet, so the other voters see the same change.
    kContinuous,
    /// It may combine changes on which other voters have acted one by one.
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
  /// Between the last two sequence numbers. Some senders have one counter for all universes.
  int last_step_ = 1;
  int equal_step_count_ = 0;
};

}  // namespace cuelock
