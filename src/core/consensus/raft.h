#pragma once

#include <optional>
#include <variant>

#include "consensus/candidate.h"
#include "consensus/election_timer.h"
#include "consensus/leader.h"
#include "consensus/marker_verifier.h"
#include "consensus/round_trip_monitor.h"

namespace cuelock {

/// The Raft state machine of one voter: role changes, voting and following.
///
/// A step is: `receive_message` for each input, `poll`, appends to the store if this voter leads,
/// then `flush`. Disk writes are asynchronous. A vote is sent only once it is durable, and a
/// follower's replies distinguish received entries from durable ones.
class Raft {
 public:
  Raft(NodeContext& context, VoterStore& store);

  /// Ignores messages that are not Raft's.
  void receive_message(const Origin& origin, const Message& message);
  /// `may_campaign` is false while the log is known to lack released entries.
  void poll(bool may_campaign, const RecoveryPermission& permission);
  /// Starts the disk write and sends the messages. A leader passes `notice` to its followers.
  void flush(const LeaderNotice& notice);

  /// Becomes a follower if `term` is higher than this voter's.
  void observe_term(Term term);
  void step_down();
  /// A leader hands over to one of `voters` that has its log, and no slower disk or link.
  void offer_leadership(VoterSet voters);
  void observe_unreachable(NodeId node);
  void observe_clock_reply(const Origin& origin, const ClockReply& reply);
  /// Merges released entries that come from the sink. Requires that there is no leader.
  void adopt_released_slice(const LogSlice& slice);

  [[nodiscard]] bool is_leader() const { return std::holds_alternative<Leader>(role_); }
  [[nodiscard]] std::optional<NodeId> get_leader() const;
  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  /// The last values from the leader; meaningful only while there is one.
  [[nodiscard]] const LeaderNotice& get_notice() const { return notice_; }
  [[nodiscard]] VoterSet get_healthy_voters() const { return healthy_voters_; }
  /// The time within which a majority of the voters answers, as last measured by a leader.
  [[nodiscard]] Duration get_reply_timeout() const { return reply_timeout_; }
  [[nodiscard]] Duration get_election_timeout() const { return timer_.get_timeout(); }
  [[nodiscard]] std::int64_t get_needless_election_count() const {
    return needless_election_count_;
  }
  /// How far the sink may trust this voter's clock bound. The sink must start before distrusted
  /// voters can confirm each other.
  [[nodiscard]] RecoveryState get_clock_recovery_state() const {
    return store_.get_distrusted_position() && marker_verifier_.has_witness_majority()
               ? RecoveryState::kAdmitted
               : store_.get_recovery_state();
  }

 private:
  struct Follower {
    std::optional<NodeId> leader;
    std::int64_t last_sequence = 0;
    /// The log matches the leader's up to here.
    LogIndex received_index;
    LogIndex reported_durable_index;
    LogIndex readmit_index;
    std::optional<LogIndex> resend_after;
    /// Set while a request is unanswered: the latest `sent_at`.
    std::optional<LocalTime> request_sent_at;
    LocalTime first_request_sent_at = kDistantFuture;
    RetransmissionTimer probe_timer;
    /// Until then, this voter repeats that it has resigned.
    LocalTime resignation_end = kDistantPast;
    LocalTime next_resignation_time = kDistantPast;
    /// The candidate that gets this voter's reply when the vote is durable.
    std::optional<NodeId> waiting_candidate;
  };

  /// The leader whose silence started this voter's campaign.
  struct SilentLeader {
    NodeId id;
    LocalTime contact_time;
  };

  void handle_pre_vote(const Origin& origin, const VoteRequest& request);
  void yield_to_candidate(NodeId voter, LogPosition last_position);
  void handle_vote(const Origin& origin, const VoteRequest& request);
  void handle_append(const Origin& origin, const AppendRequest& request);
  void check_needless_election(const Origin& origin);
  void set_reply_timeout(Duration timeout);
  void merge_slice(const LogSlice& slice);
  void poll_election(bool may_campaign, const RecoveryPermission& permission);
  void poll_leader(Leader& leader);
  void hand_over(NodeId successor);
  void handle_handover(NodeId leader, const Handover& handover);
  void resign_leadership();
  void repeat_resignation(Follower& follower);
  void check_readmission(LogIndex readmit_index);
  void send_replies(Follower& follower);
  Follower& become_follower();

  NodeContext& context_;
  VoterStore& store_;
  ElectionTimer timer_;
  MarkerVerifier marker_verifier_{context_, store_};
  std::variant<Follower, Candidate, Leader> role_;
  LogIndex commit_index_;
  LeaderNotice notice_;
  VoterSet healthy_voters_;
  RoundTripMonitor sink_round_trips_;
  Duration reply_timeout_ = kMinReplyTimeout;
  std::optional<SilentLeader> silent_leader_;
  std::int64_t needless_election_count_ = 0;
  /// When a leader in another rack last resigned, or this one then lost packets too.
  LocalTime shared_loss_time_ = kDistantPast;
  /// The leader of this term has resigned, so its delayed requests restart no timeout.
  std::optional<Term> resigned_term_;
};

}  // namespace cuelock
