#include "voter/leader_placement.h"

namespace cuelock {
namespace {

/// A new leader first opens its round, and hears from every follower. After a change of roles, the
/// next round may move the witness instead.
constexpr Duration kMinLeadershipDuration = 100ms;
/// A rack that has just lost the leadership may be flapping or losing packets.
constexpr Duration kRackProbationDuration = 5s;
/// So may a rack whose sink was silent within this time.
constexpr Duration kSilenceProbationDuration = 500ms;

}  // namespace

int LeaderPlacement::get_risk(NodeId voter) const {
  const auto& rig = context_.rig;
  const auto& round = context_.sink_round;
  if (round.members.size() < 2) return 0;
  if (rig.get_rack(voter) == rig.get_rack(round.arbiter)) return 2;
  return rig.get_rack(voter) == rig.get_rack(round.witness) ? 1 : 0;
}

VoterSet LeaderPlacement::find_successors(std::optional<NodeId> leader,
                                          const SinkObservation& verdict) {
  const auto& rig = context_.rig;
  for (std::size_t index = 0; index < rig.sink_count; ++index) {
    if (const auto sink = rig.get_sink(index); has_sink(rig, verdict.silent_sinks, sink))
      silence_times_[rig.get_rack(sink)] = context_.now;
  }
  std::erase_if(silence_times_, [&](const auto& entry) {
    return context_.now - entry.second > kSilenceProbationDuration;
  });
  const auto own_risk = get_risk(context_.id);
  if (std::exchange(risk_, own_risk) != own_risk)
    earliest_time_ = std::max(earliest_time_, context_.now + kMinLeadershipDuration);
  if (leader != context_.id) {
    const bool is_better = leader && get_risk(*leader) < own_risk;
    earliest_time_ = std::max(earliest_time_, context_.now + (is_better ? kRackProbationDuration
                                                                        : kMinLeadershipDuration));
    return {};
  }
  VoterSet successors;
  auto lowest_risk = own_risk;
  for (NodeId voter; context_.now >= earliest_time_ && voter.value < context_.rig.voter_count;
       ++voter) {
    if (silence_times_.contains(rig.get_rack(voter))) continue;
    const auto risk = get_risk(voter);
    if (risk < lowest_risk) successors.reset();
    lowest_risk = std::min(lowest_risk, risk);
    successors[voter.value] = risk == lowest_risk && risk < own_risk;
  }
  return successors;
}

}  // namespace cuelock
