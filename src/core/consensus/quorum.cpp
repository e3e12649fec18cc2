#include "consensus/quorum.h"

#include <algorithm>

namespace cuelock {

bool has_quorum(QuorumRule rule, const GrantedVotes& granted_votes, std::size_t voter_count) {
  const auto count_votes = [&](RecoveryState minimum) {
    return static_cast<std::size_t>(std::ranges::count_if(
        granted_votes, [&](auto recovery_state) { return recovery_state >= minimum; }));
  };
  const auto majority = (voter_count / 2) + 1;
  if (count_votes(RecoveryState::kAdmitted) >= majority) return true;
  switch (rule) {
    case QuorumRule::kOrdinary:
      break;
    case QuorumRule::kCold:
      return count_votes(RecoveryState::kUnverified) > majority;
    case QuorumRule::kUnanimous:
      return count_votes(RecoveryState::kEmpty) == voter_count;
    case QuorumRule::kForced:
      return count_votes(RecoveryState::kEmpty) >= majority;
  }
  return false;
}

bool has_majority_without(const Rig& rig, VoterSet voters, NodeId node) {
  if (rig.get_role(node) == Role::kVoter) voters.reset(node.value);
  return voters.count() > rig.voter_count / 2;
}

Term get_next_term(QuorumRule rule, Term highest_known, Incarnation candidate) {
  constexpr std::uint64_t kOffsetLimit = 1U << 30U;
  constexpr std::int64_t kColdOffsetLimit = 1 << 16;
  // The first election of a new cluster is a cold one.
  if (rule == QuorumRule::kOrdinary || (rule == QuorumRule::kCold && highest_known == Term()))
    return highest_known + 1;
  // The lowest bit of an incarnation is constant.
  const auto offset = static_cast<std::int64_t>((candidate.value >> 1U) % kOffsetLimit);
  if (rule == QuorumRule::kCold) return highest_known + 1 + (offset % kColdOffsetLimit);
  return Term(((highest_known.value >> kGenerationShift) + 1) << kGenerationShift) + offset;
}

}  // namespace cuelock
