#include "dmx/source_selector.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace cuelock {
namespace {

/// E1.31, 6.7.2: a packet that is further behind belongs to a restarted source.
constexpr int kReorderWindow = 20;
/// A step above 1 is a loss, unless it is this regular.
constexpr int kMinEqualStepCount = 8;

}  // namespace

SourceSelector::Verdict SourceSelector::classify_packet(const DmxPacket& packet,
                                                        LocalTime arrival) {
  const bool is_live = arrival < last_arrival_ + timeout_;
  const bool is_same_source = packet.source_id == last_.source_id;
  if (packet.is_terminated) {
    if (is_same_source) last_arrival_ = kDistantPast;
    return Verdict::kIgnored;
  }
  // The other voters may have followed the new source all along.
  bool has_gap = !is_live || !is_same_source;
  if (is_live && !is_same_source) {
    if (std::tie(packet.priority, last_.source_id) < std::tie(last_.priority, packet.source_id))
      return Verdict::kIgnored;
  } else if (is_live && packet.sequence && last_.sequence) {
    // Art-Net skips 0.
    const bool has_wrapped = last_.sequence == UINT8_MAX && packet.sequence == 1;
    const int step = has_wrapped ? 1 : (*packet.sequence - *last_.sequence) & UINT8_MAX;
    if (step == 0 || step > UINT8_MAX + 1 - kReorderWindow) return Verdict::kIgnored;
    equal_step_count_ = std::exchange(last_step_, step) == step
                            ? std::min(equal_step_count_ + 1, kMinEqualStepCount)
                            : 1;
    has_gap = step != 1 && equal_step_count_ < kMinEqualStepCount;
  }
  last_ = packet;
  last_.channels = {};
  last_arrival_ = arrival;
  return has_gap ? Verdict::kAfterGap : Verdict::kContinuous;
}

}  // namespace cuelock
