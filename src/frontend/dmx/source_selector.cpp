#include "dmx/source_selector.h"

#include <tuple>

namespace cuelock {
namespace {

/// Half of the time within which the leader recognises the copies of a change.
constexpr Duration kMaxLossDuration = 250ms;
/// E1.31, 6.7.2: a packet that is further behind belongs to a restarted source.
constexpr int kReorderWindow = 20;

}  // namespace

SourceSelector::Verdict SourceSelector::classify_packet(const DmxPacket& packet,
                                                        LocalTime arrival) {
  const bool is_live = arrival < last_arrival_ + timeout_;
  const bool is_same_source = packet.source_id == last_.source_id;
  if (packet.is_terminated) {
    if (is_same_source) last_arrival_ = kDistantPast;
    return Verdict::kIgnored;
  }
  bool has_gap = !is_live;
  if (is_live && !is_same_source) {
    if (std::tie(packet.priority, last_.source_id) < std::tie(last_.priority, packet.source_id))
      return Verdict::kIgnored;
  } else if (is_live && packet.sequence && last_.sequence) {
    const auto step = static_cast<std::int8_t>(*packet.sequence - *last_.sequence);
    if (step <= 0 && step > -kReorderWindow) return Verdict::kIgnored;
    has_gap = step != 1 && arrival - last_arrival_ > kMaxLossDuration;
  }
  last_ = packet;
  last_.channels = {};
  last_arrival_ = arrival;
  return has_gap ? Verdict::kAfterGap : Verdict::kContinuous;
}

}  // namespace cuelock
