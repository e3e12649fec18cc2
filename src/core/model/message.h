#pragma once

// Every message may be lost, duplicated, delayed or reordered. Most carry state, not events, so
// that repeating the latest one repairs any loss. Where an old state must not replace a newer one,
// the message has a `sequence`, which its sender increments.

#include <compare>
#include <optional>
#include <variant>
#include <vector>

#include "model/frame_record.h"
#include "model/gateway_messages.h"
#include "model/log.h"
#include "model/member_messages.h"
#include "model/operation.h"
#include "model/output_registers.h"
#include "model/playback_state.h"
#include "model/reply.h"
#include "model/status.h"
#include "model/timecode_reading.h"

namespace cuelock {

/// What a node stores about the show clock for a restart of the whole rig.
struct ClockBound {
  /// The show time at which the clock last started without a running node to copy it from.
  ShowTime era;
  /// A show time that the clock has not reached.
  ShowTime limit;
  /// The host generation of the last sink that has kept the clock in `era`. For sink pairs, see
  /// SinkRound::clock_generation.
  std::int64_t sink_generation = 0;
  /// Show time 0 of `era` on the wall clock of the node's own host.
  std::optional<WallTime> wall_origin;
  /// The start of the last tick that a sink is known to have presented.
  ShowTime presented_time;
  /// That sink had released no more at `presented_time`. Empty if this is unknown.
  LogPosition presented_release;
  /// `era` began beyond the time that the previous one would have reached, not at its last tick.
  bool has_skipped = false;

  /// A replaced sink may start an era at any time, but that era precedes its successor's.
  [[nodiscard]] bool precedes(const ClockBound& other) const {
    return std::pair(sink_generation, era) < std::pair(other.sink_generation, other.era);
  }
  /// True if this era began after the last tick of `other`. That voids the limit of `other`, which
  /// kept advancing while no sink ran.
  [[nodiscard]] bool supersedes(const ClockBound& other) const {
    return !precedes(other) && era > other.era && era >= other.presented_time;
  }
  void copy_era(const ClockBound& other) {
    const auto previous = *this;
    *this = other;
    if (!other.supersedes(previous)) limit = previous.limit;
    wall_origin = era == previous.era ? previous.wall_origin : std::nullopt;
    if (!precedes(previous) && !previous.precedes(*this)) merge_presented_tick(previous);
  }
  void merge_presented_tick(const ClockBound& other) {
    if (other.presented_time <= presented_time) return;
    presented_time = other.presented_time;
    presented_release = other.presented_release;
  }
  /// Keeps the later era and the highest valid limit.
  void merge_bound(const ClockBound& other) {
    if (!supersedes(other)) limit = std::max(limit, other.limit);
    if (!other.precedes(*this)) copy_era(other);
  }
  /// Ignores the presented tick, which is stored with the next write and must not cause one per
  /// tick.
  bool operator==(const ClockBound& other) const {
    return era == other.era && limit == other.limit && sink_generation == other.sink_generation &&
           wall_origin == other.wall_origin;
  }
};

// Consensus: voter to voter.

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

// Release: leader and sink, directly or through another voter.

struct Round {
  Term term;
  std::int64_t counter = 0;
  auto operator<=>(const Round&) const = default;
};

/// Opens `round` and, once `sink_incarnation` is set, permits that incarnation of the sink to
/// release any index from `reschedule_index` to `limit`.
struct ReleaseRequest {
  NodeId leader;
  Round round;
  Incarnation sink_incarnation;
  LogIndex reschedule_index;
  /// The last committed timed entry.
  LogPosition limit;
  /// `last_index` of the last Outcome in the leader's log.
  LogIndex decided_index;
  SurfaceSet out_of_service;
  VoterSet healthy_voters;
  std::int64_t sequence = 0;
  /// A frame that the show has reached. 0 unless the log proves that the sink's clock went back.
  ShowFrame logged_frame;

  // The rest is for sink pairs, which use `sink_round` in place of `sink_incarnation`.
  std::size_t sink_index = 0;
  /// The last committed round, until the receiver reports that it has adopted it.
  std::optional<SinkRound> sink_round;
  /// The receiver is to do nothing more in this round.
  std::optional<LogPosition> sealed_round;
  /// Every member of their pair finds them dark.
  SurfaceSet dark_surfaces;

  /// The ids that the leader's requests may address. 0 until the rig has been changed.
  std::size_t required_surface_count = 0;

  bool operator==(const ReleaseRequest&) const = default;
};

/// What the sink has measured of its link to the players.
struct SinkLoad {
  /// The sink's cutoff is this much earlier than Rig::get_cutoff.
  Duration cutoff_advance{};
  /// Cues should get one more frame of lead, so that records carry their holds.
  bool is_congested = false;

  bool operator==(const SinkLoad&) const = default;
};

struct ReleaseReport {
  /// The sink ignores every round below this one.
  Round round;
  Incarnation sink_incarnation;
  ShowTime clock_era;
  bool presenting = false;
  LogPosition release;
  /// The results above the request's `decided_index`.
  Outcome outcome;
  SurfaceSet dark_surfaces;
  /// The sink has no marker, so an earlier one may have released more than `release`.
  bool is_release_unknown = false;
  std::int64_t sequence = 0;
  /// With `is_release_unknown`: the last tick known of an earlier sink, as in ClockBound.
  ShowTime presented_time;
  LogPosition presented_release;
  /// In the first report after a request: the `sequence` of the latest request of `round`.
  std::int64_t request_sequence = 0;
  SinkLoad load;
  /// ClockBound::sink_generation, which identifies the clock together with `clock_era`.
  std::int64_t clock_generation = 0;
  std::size_t sink_index = 0;
  /// Set by a sink of a pair.
  std::optional<MemberReport> member;

  bool operator==(const ReleaseReport&) const = default;
};

/// From a sink to every voter and every other sink, periodically and on change.
struct SinkStatus {
  LogPosition release;
  /// The highest term that the sink has seen.
  Term term;
  bool presenting = false;
  bool frame_log_failing = false;
  std::vector<SurfaceStatus> surfaces;
  ShowTime sent_at;
  MuteState mute = MuteState::kOff;
  std::optional<Duration> release_margin;
  /// OutputRegisters::digest. A voter with another one answers with a RegisterUpdate.
  std::uint64_t register_digest = 0;
  RecentMisses misses;
  bool cue_log_failing = false;
  /// Set by a sink of a pair: its adopted round, its id, and its first tick since the last gap.
  SinkRound round;
  Incarnation member_id;
  ShowFrame presenting_since;

  bool operator==(const SinkStatus&) const = default;
};

struct SurfaceOutput {
  SurfaceId surface;
  FrameRecord record;
};

/// From the sink to every voter, for display only. It omits the blank surfaces.
struct OutputReport {
  std::vector<SurfaceOutput> outputs;

  /// The form of ClusterStatus::outputs.
  [[nodiscard]] std::vector<std::optional<FrameRecord>> index_by_surface(const Rig& rig) const {
    std::vector<std::optional<FrameRecord>> records(rig.surfaces.size());
    for (const auto& [surface, record] : outputs) records.at(surface.value) = record;
    return records;
  }
};

enum class SinkVerb : std::uint8_t {
  kMute,
  kRestore,
  kTakeOver,  ///< Puts `player` on air on the next tick.
  kDrain,     ///< Sets SurfaceStatus::drained to `player`.
  kUndrain,
};

/// After this delay of a panic's mute, an operator may have resumed the show.
inline constexpr Duration kMaxPanicMuteDelay = 100ms;

/// An operator's command that bypasses the log. A voter or sink repeats it until it is answered.
struct SinkCommand {
  SinkVerb verb = SinkVerb::kMute;
  NodeId player;
  std::vector<RegisterWrite> writes;
  std::int64_t sequence = 0;
  /// Set for the mute of a panic that is sent late. A sink that has released a later entry ignores
  /// the command, unless it knows that nothing has superseded the panic.
  std::optional<LogIndex> max_release_index;
  /// When that panic arrived; 0 if unknown. A copy that only arrives late is judged by it too.
  ShowFrame panic_frame;
};

[[nodiscard]] inline Reply make_command_reply(RefusalReason refusal) {
  return {refusal == RefusalReason::kNone ? ReplyStatus::kAcknowledged : ReplyStatus::kRefused,
          refusal};
}

struct SinkCommandReply {
  Incarnation sender;
  std::int64_t sequence = 0;
  RefusalReason refusal = RefusalReason::kNone;
  /// With sink pairs: the round that the sink has adopted, and its SinkMember::id.
  SinkRound round;
  Incarnation member_id;
};

/// From a voter, all its registers. From the sink, those that the receiver may lack.
struct RegisterUpdate {
  std::vector<RegisterWrite> writes;
  /// Set if `writes` are all the registers of a pair's sink: the round that it has adopted.
  std::optional<LogPosition> round;
  /// That sink is a member with every write that was acknowledged before it joined.
  bool is_merged = false;
  /// The receiver answers with all its registers.
  bool is_query = false;
};

// Feed: any node to any node.

/// What a player sends to the sink in answer to an update. Each record carries a report anyway.
enum class ReportRequest : std::uint8_t {
  kHold,  ///< A report once it holds the entries, at the latest at their hold deadline.
  kNone,
  kImmediate,
  /// As kHold, unless the sink has set `defers_holds`.
  kStandbyHold,
};

/// Entries, or with an empty slice an announcement of `target` and `release`.
struct FeedUpdate {
  LogSlice slice;
  /// A position in the sender's log. A receiver that is behind it fetches the difference.
  LogPosition target;
  LogPosition release;
  /// Another slice of the same batch follows.
  bool continued = false;
  /// Replaces `slice.entries` in updates to and from players; see wire/projection.h.
  SharedBytes projection;
  ReportRequest report_request = ReportRequest::kHold;
  /// Set by the sink, for an UpdateEcho.
  std::optional<ShowTime> sent_at;
  /// The sink has no time for reports before their hold deadline.
  bool defers_holds = false;
};

struct FetchRequest {
  /// Positions in the sender's log, its last one first. The reply starts after the first that the
  /// receiver has too.
  std::vector<LogPosition> positions;
  /// From a voter to the sink: the operator accepts the loss of entries that no node can supply.
  bool recovery_forced = false;
};

// Playback: player and sink.

/// The times of the sink's last update to a player, and of the player's next report.
struct UpdateEcho {
  ShowTime sent_at;
  ShowTime received_at;
  ShowTime answered_at;
};

struct PlayerReport {
  /// The player has the entries up to here, and the first media frame of the imminent cues.
  LogPosition held;
  LogPosition release;
  /// Every frame after this one will be rendered with `release`.
  ShowFrame rendered_frame;
  /// Rendered with `release`.
  std::optional<FrameRecord> record;
  std::optional<UpdateEcho> echo;
  /// NodeContext::round_trip.
  Duration round_trip{};
};

/// The sink's answer to a record with an invalid epoch.
struct FenceUpdate {
  Fence fence;
};

/// The sink has no good record for `frame` yet and asks for it again.
struct RecordRequest {
  ShowFrame frame;
};

/// From a player to the sink, and aggregated from the sink to the voters.
struct MediaReport {
  std::vector<PlayerMedia> players;
};

// Clock: any node to any node.

/// With sink pairs: the clock from which an estimate derives.
struct ClockSource {
  /// The round in which that sink was the arbiter.
  LogPosition rank;
  Incarnation incarnation;
};

struct ClockProbe {
  LocalTime sent_at;
  /// False from a sink whose clock is starting or has skipped.
  bool is_periodic = false;
};

struct ClockReply {
  /// The process whose clock `probe_sent_at` was read from.
  Incarnation prober;
  LocalTime probe_sent_at;
  /// If false, the next three are meaningless.
  bool locked = false;
  ShowTime received_at;
  ShowTime sent_at;
  Duration error{};
  ClockBound bound;
  /// From a voter: how far `bound` can be trusted, and whether the operator has forced recovery.
  RecoveryState recovery_state = RecoveryState::kEmpty;
  bool recovery_forced = false;
  /// The result of `extrapolate_era` for `bound`.
  std::optional<ShowTime> extrapolated_time;
  /// From a player without the time: the era and the last tick that its previous process knew of.
  /// From a sink without the time: the tick in its marker.
  std::optional<ClockBound> marked_bound;
  ClockSource source;
};

// Monitoring: to the voters and the sinks. The daemon sends and consumes these.

/// From a voter or a sink.
struct LinkReport {
  /// The sender, and the nodes whose reports it has received recently.
  std::vector<NodeId> heard_nodes;
};

/// What one node does not receive on one of two networks.
struct NetworkReport {
  std::size_t network = 0;
  /// Their datagrams arrive only on the other network.
  std::vector<NodeId> silent_peers;
  /// The datagrams of another peer do arrive.
  bool hears_other_peers = false;
};

/// Consecutive messages to one node. The host compresses and expands them; see
/// wire/message_bundle.h.
struct MessageBundle {
  std::vector<std::size_t> sizes;
  std::string compressed_bytes;
};

using Message =
    std::variant<VoteRequest, VoteReply, AppendRequest, AppendReply, Handover, ForwardedRequests,
                 ReleaseRequest, ReleaseReport, SinkStatus, FeedUpdate, FetchRequest, PlayerReport,
                 FenceUpdate, RecordRequest, ClockProbe, ClockReply, Snapshot, MediaReport,
                 TimecodeReport, OutputReport, SinkCommand, SinkCommandReply, RegisterUpdate,
                 RetryQuery, RetryReport, LevelCopy, LevelCopyReply, ReadmissionQuery,
                 ReadmissionReport, MemberUpdate, SinkProbe, SinkObservation, NetworkReport,
                 LinkReport, MessageBundle, RelayedMessage>;

}  // namespace cuelock
