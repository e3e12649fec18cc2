#include "consensus/candidate.h"

#include <algorithm>

namespace cuelock {

Candidate::Candidate(NodeContext& context, VoterStore& store, Duration reply_timeout,
                     bool leader_exited)
    : context_(context),
      store_(store),
      reply_timeout_(reply_timeout),
      leader_exited_(leader_exited),
      highest_term_(store.get_term()) {}

void Candidate::start_vote(QuorumRule rule) {
  if (rule == QuorumRule::kCold) context_.record_event("cold_election");
  if (rule == QuorumRule::kUnanimous) context_.record_event("unanimous_election");
  if (rule == QuorumRule::kForced) context_.record_event("forced_election");
  voting_ = true;
  vote_tracker_ = {.rule = rule};
  retransmission_.reset();
  store_.get_hard_state().term = get_next_term(rule, highest_term_, context_.incarnation);
  store_.get_hard_state().voted_for = context_.incarnation;
}

void Candidate::receive_reply(const Origin& origin, const VoteReply& reply) {
  if (reply.candidate != context_.incarnation || reply.pre_vote == voting_) return;
  highest_term_ = std::max(highest_term_, reply.term);
  if (reply.granted && (reply.pre_vote || reply.term == store_.get_term())) {
    add_vote(origin.node, origin.incarnation, reply.recovery_state);
  }
}

void Candidate::add_vote(NodeId voter, Incarnation incarnation, RecoveryState recovery_state) {
  vote_tracker_.granted_votes.at(voter.value) = recovery_state;
  vote_tracker_.incarnations.at(voter.value) = incarnation;
}

bool Candidate::poll(const RecoveryPermission& permission) {
  add_vote(context_.id, context_.incarnation, store_.get_recovery_state());
  if (voting_) {
    if (store_.is_vote_durable() &&
        has_quorum(vote_tracker_.rule, vote_tracker_.granted_votes, context_.rig.voter_count))
      return true;
  } else if (const auto rule = choose_rule(permission)) {
    highest_term_ = std::max(highest_term_, permission.sink_term.value_or(Term()));
    start_vote(*rule);
    // A forced recovery may have discarded the only record of a later term.
    if (permission.forced && *rule == QuorumRule::kCold)
      store_.get_hard_state().term =
          get_next_term(QuorumRule::kForced, highest_term_, context_.incarnation);
  }
  // A vote is sent only after a sync.
  const auto sync_duration = voting_ ? std::min(store_.get_sync_duration(), reply_timeout_) : 0ns;
  if (retransmission_.check_due(context_, reply_timeout_ + sync_duration)) {
    for (const auto voter : context_.rig.list_nodes(Role::kVoter)) {
      if (voter == context_.id || vote_tracker_.granted_votes.at(voter.value)) continue;
      context_.send_message(
          voter, VoteRequest{store_.get_term(), store_.get_log().get_last_position(), !voting_,
                             leader_exited_});
    }
  }
  return false;
}

std::optional<QuorumRule> Candidate::choose_rule(const RecoveryPermission& permission) const {
  const auto is_met = [&](QuorumRule rule) {
    return has_quorum(rule, vote_tracker_.granted_votes, context_.rig.voter_count);
  };
  if (is_met(QuorumRule::kOrdinary)) return QuorumRule::kOrdinary;
  if (!permission.sink_term) return std::nullopt;
  if (is_met(QuorumRule::kCold)) return QuorumRule::kCold;
  // Empty directories never form a new cluster.
  if (store_.get_log().get_last_index() == LogIndex() &&
      std::ranges::max(vote_tracker_.granted_votes) == RecoveryState::kEmpty) {
    return std::nullopt;
  }
  // If a majority has lost records, the sink may have the only copy of a committed entry.
  const auto empty_count =
      std::ranges::count(vote_tracker_.granted_votes, std::optional(RecoveryState::kEmpty));
  if (permission.is_sink_log_unknown && !permission.forced &&
      2 * static_cast<std::size_t>(empty_count) > context_.rig.voter_count)
    return std::nullopt;
  if (is_met(QuorumRule::kUnanimous)) return QuorumRule::kUnanimous;
  if (permission.forced && is_met(QuorumRule::kForced)) return QuorumRule::kForced;
  return std::nullopt;
}

}  // namespace cuelock
