#pragma once

// The messages between voters that elect a leader and extend the log.

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "model/clock_messages.h"
#include "model/log.h"
#include "model/status.h"
#include "model/timecode_reading.h"

namespace cuelock {

struct VoteRequest {
  /// In a pre-vote, the candidate's current term.
  Term term;
  LogPosition last_position;
  bool pre_vote = false;
  /// The candidate has found the leader's port closed.
  bool leader_exited = false;
};

struct VoteReply {
  Term term;
  /// The incarnation that asked. A vote does not carry over to a restarted candidate.
  Incarnation candidate;
  bool pre_vote = false;
  bool granted = false;
  RecoveryState recovery_state = RecoveryState::kEmpty;
};

/// The sequencer's state, carried to the followers by Raft's heartbeats.
struct LeaderNotice {
  LogPosition release;
  bool accepting = false;
  /// Followers store it with the entries, so a majority knows an era before it is presented.
  ClockBound clock_bound;
  bool operator==(const LeaderNotice&) const = default;
};

struct AppendRequest {
  Term term;
  LogSlice slice;
  LogIndex commit_index;
  /// The Readmit entry of the receiver, if it has one in this term.
  LogIndex readmit_index;
  Incarnation readmit_incarnation;
  VoterSet healthy_voters;
  LeaderNotice notice;
  std::int64_t sequence = 0;
  LocalTime sent_at;
  /// The time within which a majority answers the leader, or 0 until that is measured.
  Duration reply_timeout{};
  /// The leader's ElectionTimer::get_peak_gap, which includes its own stalls.
  Duration peak_gap{};
};

struct AppendReply {
  Term term;
  /// The sender's log matches the leader's up to `received_index`, and is synced up to
  /// `durable_index`.
  LogIndex received_index;
  LogIndex durable_index;
  /// Set if a slice did not attach to the sender's log: the leader resends from after this index.
  std::optional<LogIndex> resend_after;
  RecoveryState recovery_state = RecoveryState::kEmpty;
  Duration sync_duration{};
  bool has_fast_sink_link = false;
  /// The `sent_at` of the latest request, if this is the first reply to it.
  std::optional<LocalTime> request_sent_at;
  /// It also answers the requests that were sent up to this much earlier.
  Duration request_span{};
};

/// Asks the receiver to start an election at once.
struct Handover {
  Term term;
  /// The leader's rack loses packets. Every voter gets this, and those in other racks campaign.
  bool is_resignation = false;
};

/// From a voter that may have run on another host since its log ended at `position`.
struct ReadmissionQuery {
  LogPosition position;
};

/// A voter whose own disk has no matching marker answers only if `is_readmitted`.
struct ReadmissionReport {
  Incarnation query_sender;
  /// The log has a Readmit entry after `position` for another process of the query's sender.
  bool is_readmitted = false;
  /// If false, this voter may have run on another host too.
  bool is_admitted = false;
};

/// The first request of a console's backlog, or the first to join it after a panic.
struct BacklogHead {
  /// Its id hash.
  std::uint64_t low_word = 0;
  std::uint64_t high_word = 0;
  ShowFrame received_frame;
  /// If set, the backlog also precedes every panic after this index: its head has waited too, or a
  /// panic has passed it at its own voter.
  std::optional<LogIndex> known_panic_index;
  bool operator==(const BacklogHead&) const = default;
};

/// Requests for the leader to stamp. There is no reply: the sender reads the outcomes in its log.
struct ForwardedRequests {
  ShowFrame received_frame;
  /// The arrival of those requests that set levels.
  ShowTime level_time;
  /// A request is a duplicate if the log has its id in this scope or a later one.
  std::int64_t scope = 0;
  /// The size of each EncodedRequest::bytes, and their concatenation.
  std::vector<std::size_t> sizes;
  std::string payloads;
  /// The sender numbers its attempts from 1. These are the last in this message, and the last
  /// before it that the sender's log lacks, or 0.
  std::int64_t last_sequence = 0;
  std::int64_t predecessor_sequence = 0;
  Incarnation sender;
  /// The end of the sender's log. A leader without it may lack earlier attempts.
  LogPosition log_position;
  /// The leader is to refuse the requests with kAmbiguousRetry.
  bool is_ambiguous = false;
  /// The requests waited in a stalled stream, and may have arrived this many frames earlier.
  std::int64_t uncertainty_frames = 0;
  /// Arrival::has_later_input. Without it, a TCP request has an exact time.
  bool has_later_input = false;
  /// Set if the requests are part of a backlog. They precede every panic that the log has after it.
  std::optional<BacklogHead> backlog_head;
};

/// The second copy of a message between a leader and a follower, through another voter.
struct RelayedMessage {
  using Content = std::variant<AppendRequest, AppendReply, ForwardedRequests>;

  NodeId sender;
  Incarnation sender_incarnation;
  NodeId receiver;
  Content content;
  /// The sender has had no direct message from the receiver for a heartbeat interval.
  bool is_receiver_unheard = false;
};

/// From a reader's voter to all others, so that a new leader is already locked.
struct TimecodeReport {
  TimecodeReading reading;
  ShowTime frame_start;
};

}  // namespace cuelock
