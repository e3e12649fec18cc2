#pragma once

#include <array>
#include <optional>

#include "model/status.h"

namespace cuelock {

/// Which sets of voters can elect a leader and commit its first entries.
enum class QuorumRule : std::uint8_t {
  /// A majority of admitted voters.
  kOrdinary,
  /// A majority plus one of voters that are not empty. It shares two voters with every majority, so
  /// one of them may have a rolled-back disk.
  kCold,
  /// All voters, so the winner has the best log that still exists.
  kUnanimous,
  /// Any majority, on the operator's decision.
  kForced,
};

/// The recovery state of each voter that supports a decision, indexed by NodeId.
using GrantedVotes = std::array<std::optional<RecoveryState>, kMaxVoterCount>;

struct VoteTracker {
  QuorumRule rule = QuorumRule::kOrdinary;
  GrantedVotes granted_votes;
  /// The process that cast each vote, indexed by NodeId.
  std::array<Incarnation, kMaxVoterCount> incarnations;
};

/// An ordinary quorum satisfies every rule.
[[nodiscard]] bool has_quorum(QuorumRule rule, const GrantedVotes& granted_votes,
                              std::size_t voter_count);

/// Whether `voters`, not counting `node`, are a majority.
[[nodiscard]] bool has_majority_without(const Rig& rig, VoterSet voters, NodeId node);

/// The term in which to campaign. Under the last two rules the electors may have forgotten terms,
/// so it is in the next generation, at an offset of 30 random bits of `candidate`: they may have
/// forgotten an election in that generation too. A cold election adds 16 random bits within the
/// generation, because disks that are all restored from backups have forgotten terms as well.
[[nodiscard]] Term get_next_term(QuorumRule rule, Term highest_known, Incarnation candidate = {});

}  // namespace cuelock
