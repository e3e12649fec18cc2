#pragma once

#include <vector>

#include "base/round_trip_estimator.h"
#include "consensus/loss_detector.h"
#include "consensus/quorum.h"
#include "consensus/voter_store.h"

namespace cuelock {

/// The Raft leader role for one term: replication, commitment and readmission.
class Leader {
 public:
  /// Appends the term's first entry. `vote_tracker` is the one that won the election.
  Leader(NodeContext& context, VoterStore& store, const VoteTracker& vote_tracker);

  void receive_reply(const Origin& origin, const AppendReply& reply);
  /// `voter` is in a pre-vote, so it no longer answers heartbeats, but it may follow the next one.
  void observe_candidate(NodeId voter) { links_.at(voter.value).unanswered_since = kDistantFuture; }
  /// Updates this voter's own progress, and appends Readmit entries for recovering voters.
  void poll();
  /// Sends new entries, and a heartbeat if anything in it has changed or one is due. It sends
  /// nothing while no majority answers, so that followers that still hear it elect another leader.
  void send_requests(LogIndex commit_index, const LeaderNotice& notice, Duration peak_gap);

  /// The highest entry of this term that is durable on a quorum, or 0.
  [[nodiscard]] LogIndex find_commit_index() const;
  [[nodiscard]] bool has_live_quorum() const;
  [[nodiscard]] const LossDetector& get_losses() const { return losses_; }
  /// The time within which a majority answers, or 0 until that is measured.
  [[nodiscard]] Duration get_reply_timeout() const;
  [[nodiscard]] VoterSet get_healthy_voters(LogIndex commit_index) const;
  /// This voter's own Readmit entry, or 0.
  [[nodiscard]] LogIndex get_readmit_index() const;
  /// An up-to-date follower with a much faster disk, if this voter's disk is slow.
  [[nodiscard]] std::optional<NodeId> find_successor(LogIndex commit_index) const;
  /// An up-to-date follower with a fast link to the sink.
  [[nodiscard]] std::optional<NodeId> find_fast_follower(LogIndex commit_index,
                                                         VoterSet voters = ~VoterSet(),
                                                         bool needs_fast_link = true) const;

 private:
  /// What one incarnation of a voter has reported.
  struct Progress {
    Incarnation incarnation;
    RecoveryState recovery_state = RecoveryState::kEmpty;
    LogIndex received_index;
    LogIndex durable_index;
    LogIndex readmit_index;
    Duration sync_duration{};
    LocalTime reply_time = kDistantPast;
    /// For how long it has replied without receiving the entries that it lacks.
    Duration stall_duration{};
    bool has_fast_sink_link = false;

    [[nodiscard]] bool can_store_entries() const;
  };

  /// Entries in (`window_start`, `sent_index`] are in flight.
  struct Pipeline {
    LogIndex window_start;
    LogIndex sent_index;
    LocalTime rewind_time = kDistantPast;
  };

  struct Link {
    RoundTripEstimator round_trips;
    /// When the first request since the follower's last message was sent.
    LocalTime unanswered_since = kDistantFuture;
  };

  [[nodiscard]] bool is_majority_silent(Duration reply_timeout) const;

  template <typename Predicate>
  [[nodiscard]] bool has_quorum_where(QuorumRule rule, Predicate predicate) const;

  template <typename Predicate>
  [[nodiscard]] std::optional<NodeId> find_current_follower(LogIndex commit_index,
                                                            Predicate predicate) const;

  NodeContext& context_;
  VoterStore& store_;
  /// Its rule becomes kOrdinary once a majority is admitted.
  VoteTracker vote_tracker_;
  LogIndex first_index_;
  std::vector<Progress> progress_;
  std::vector<Pipeline> pipelines_;
  std::vector<Link> links_;
  LossDetector losses_{context_};
  std::int64_t sent_count_ = 0;
  LogIndex sent_commit_index_;
  bool sent_accepting_ = false;
  LocalTime next_heartbeat_time_ = kDistantPast;
};

}  // namespace cuelock
