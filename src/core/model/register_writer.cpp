#include "model/register_writer.h"

namespace cuelock {
namespace {

/// An older command may precede the writes that this node has learned of since.
constexpr Duration kMaxFreshAge = 50ms;
constexpr std::size_t kMaxStreamCount = 64;

}  // namespace

bool RegisterWriter::may_precede_mute(RegisterVersion version, Arrival arrival) const {
  return version.precedes(other_mute_version_) ||
         (arrival.uncertainty > Duration() &&
          std::ranges::any_of(stream_mute_versions_, [&](const auto& entry) {
            return entry.first != arrival.stream_id && version.precedes(entry.second);
          }));
}

std::vector<RegisterWrite> RegisterWriter::make_writes(SinkVerb verb, NodeId player,
                                                       Arrival arrival,
                                                       RegisterVersion current_version) {
  const bool is_mute_register = verb == SinkVerb::kMute || verb == SinkVerb::kRestore;
  const bool is_set = verb == SinkVerb::kMute || verb == SinkVerb::kDrain;
  RegisterWrite write{is_mute_register ? context_.rig.get_mute_register() : player, current_version,
                      is_set ? MuteState::kRequested : MuteState::kOff, context_.id,
                      is_mute_register ? arrival.uncertainty : Duration()};
  auto& version = write.version;
  const auto known = registers_.get_write(write.target);
  if (is_mute_register && known.writer != context_.id)
    other_mute_version_ = known.is_set() ? known.version : RegisterVersion();
  // A known write has already happened. If its version says otherwise, the clock cannot order the
  // two, and a new command must not lose until the clock has caught up.
  const bool is_fresh = context_.now - arrival.get_earliest() <= kMaxFreshAge;
  if (version == RegisterVersion() || (is_fresh && !known.version.precedes(version))) {
    version = known.version.add_duration(1ns);
  } else {
    const auto time = verb == SinkVerb::kMute ? arrival.latest : arrival.get_earliest();
    version = version.add_duration(time - context_.now);
  }
  // The commands of one backlog keep their order, unless that lifts a restore above a mute that
  // another node may have received later.
  if (arrival.latest >= last_arrival_ &&
      !(verb == SinkVerb::kRestore && may_precede_mute(version, arrival))) {
    if (version.era == last_version_.era)
      version.time = std::max(version.time, last_version_.time + 1ns);
    last_arrival_ = arrival.latest;
    last_version_ = version;
  }
  if (is_mute_register) stream_mute_versions_.erase(arrival.stream_id);
  if (verb == SinkVerb::kMute) {
    if (stream_mute_versions_.size() == kMaxStreamCount) {
      stream_mute_versions_.erase(std::ranges::min_element(
          stream_mute_versions_, {}, [](const auto& entry) { return entry.second; }));
    }
    stream_mute_versions_[arrival.stream_id] = version;
  }
  if (verb != SinkVerb::kDrain) return {write};
  return {write, {context_.rig.get_partner(player), version, MuteState::kOff, context_.id}};
}

}  // namespace cuelock
