#include "voter/leader_placement.h"

namespace cuelock {
namespace {

/// A new leader first opens its round, and hears from every follower.
constexpr Duration kMinLeadershipDuration = 100ms;
/// A rack that has just lost the leadership may be flapping or losing packets.
constexpr Duration kRackProbationDuration = 5s;

}  // namespace

int LeaderPlacement::get_risk(NodeId voter) const {
  const auto& rig = context_.rig;
  const auto& round = context_.sink_round;
  if (round.members.size() < 2) return 0;
  if (rig.get_rack(voter) == rig.get_rack(round.arbiter)) return 2;
  return rig.get_rack(voter) == rig.get_rack(round.witness) ? 1 : 0;
}

VoterSet LeaderPlacement::find_successors(std::optional<NodeId> leader) {
  const auto own_risk = get_risk(context_.id);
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
    const auto risk = get_risk(voter);
    if (risk < lowest_risk) successors.reset();
    lowest_risk = std::min(lowest_risk, risk);
    successors[voter.value] = risk == lowest_risk && risk < own_risk;
  }
  return successors;
}

}  // namespace cuelock
