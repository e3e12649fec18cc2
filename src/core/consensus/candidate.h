#pragma once

#include "consensus/quorum.h"
#include "consensus/retransmission_timer.h"
#include "consensus/voter_store.h"

namespace cuelock {

/// Covers the wake-ups of two voters, which a short round trip does not predict.
inline constexpr Duration kMinReplyTimeout = 2ms;

/// What a candidate must know before it counts recovering voters.
struct RecoveryPermission {
  /// The highest term that the sink has seen. Set only while the sink is reachable.
  std::optional<Term> sink_term;
  /// The operator has forced recovery.
  bool forced = false;
  /// The sink has neither its marker nor a working disk, so it may hide released entries.
  bool is_sink_log_unknown = false;
};

/// One attempt to become leader. The pre-vote changes no state on any voter, and shows which quorum
/// rule can be met; the vote follows only if one can.
class Candidate {
 public:
  /// A request without a reply is repeated after `reply_timeout`.
  Candidate(NodeContext& context, VoterStore& store, Duration reply_timeout = kMinReplyTimeout,
            bool leader_exited = false);

  /// Raises the term and requests votes.
  void start_vote(QuorumRule rule);
  void receive_reply(const Origin& origin, const VoteReply& reply);
  /// Returns true when the election is won.
  [[nodiscard]] bool poll(const RecoveryPermission& permission);

  [[nodiscard]] bool is_voting() const { return voting_; }
  [[nodiscard]] const VoteTracker& get_vote_tracker() const { return vote_tracker_; }

 private:
  void add_vote(NodeId voter, Incarnation incarnation, RecoveryState recovery_state);
  [[nodiscard]] std::optional<QuorumRule> choose_rule(const RecoveryPermission& permission) const;

  NodeContext& context_;
  VoterStore& store_;
  Duration reply_timeout_;
  bool leader_exited_;
  bool voting_ = false;
  VoteTracker vote_tracker_;
  Term highest_term_;
  RetransmissionTimer retransmission_;
};

}  // namespace cuelock
