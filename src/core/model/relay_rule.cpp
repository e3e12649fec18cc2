#include "model/relay_rule.h"

namespace cuelock {

std::optional<NodeId> choose_relay(const Rig& rig, VoterSet voters, NodeId first, NodeId second,
                                   std::size_t attempt) {
  auto relays = rig.list_nodes(Role::kVoter);
  std::erase_if(relays, [&](NodeId voter) { return voter == first || !voters[voter.value]; });
  const auto shares_rack = [&](NodeId voter) {
    return rig.get_rack(voter) == rig.get_rack(first) ||
           rig.get_rack(voter) == rig.get_rack(second);
  };
  if (!std::ranges::all_of(relays, shares_rack)) std::erase_if(relays, shares_rack);
  if (relays.empty()) return std::nullopt;
  return relays[attempt % relays.size()];
}

}  // namespace cuelock
