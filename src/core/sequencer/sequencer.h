#pragma once

#include "clock/clock_follower.h"
#include "consensus/voter_store.h"
#include "cuelist/chase.h"
#include "sequencer/reorder_buffer.h"
#include "sequencer/sink_link.h"
#include "sequencer/stamping.h"

namespace cuelock {

/// The leader's side of the cue path for one term: stamp, release, acknowledge, reschedule.
///
/// The leader may move or refuse an entry only if the sink has not released it and never will. A
/// round establishes that: the sink's first report of a round is a promise to ignore lower rounds,
/// and this round releases nothing below the Reschedule that the leader appends in response. If
/// the sink does not know its release, every entry that may have been released keeps its frame.
class Sequencer {
 public:
  /// `release_index` is the highest release that this voter has heard of and has in its log.
  Sequencer(NodeContext& context, VoterStore& store, VoterStateMachine& state_machine,
            const ClockFollower& clock, const MediaTable& media_table,
            const SnapshotBuilder& snapshots, LogIndex release_index);

  /// Queues requests for the next batch. One is dropped if it is a duplicate or cannot be stamped
  /// now; the voter that received it repeats it until it is in the log.
  void submit_requests(ForwardedRequests requests);
  /// Requires that the log has `report.release`.
  void receive_report(NodeId sender, const ReleaseReport& report);
  void log_takeovers(const SinkStatus& status);
  void chase_timecode(const TimecodeTracker& tracker);
  /// `outage_starts` is Gateway::get_outage_starts.
  void poll(LogIndex commit_index, VoterSet healthy_voters,
            const std::vector<LocalTime>& outage_starts);

  [[nodiscard]] Term get_term() const { return request_.round.term; }
  [[nodiscard]] bool is_accepting() const;

 private:
  [[nodiscard]] bool is_round_open() const { return request_.sink_incarnation != Incarnation(); }
  [[nodiscard]] bool is_clock_current() const;
  [[nodiscard]] bool is_clock_behind_log() const;
  [[nodiscard]] StampInputs get_stamp_inputs() const;

  void observe_health(VoterSet healthy_voters);
  LogIndex append_operation(Operation operation);
  [[nodiscard]] bool is_batch_due(LogIndex commit_index);
  void stamp_batch();
  /// Returns the number of actions in the plain cues that it has decoded.
  std::size_t stamp_requests(const ForwardedRequests& requests, const StampInputs& inputs);
  void append_request(Request request, const ForwardedRequests& source, const StampInputs& inputs);
  void start_round();
  /// The highest index that the predecessors of a sink without a marker may have released.
  [[nodiscard]] LogIndex find_release_limit(const ReleaseReport& report) const;
  void append_reschedule(const ReleaseReport& report);
  void append_outcome(Outcome outcome);
  void update_optional_surfaces();
  void check_unreleased_requests();

  NodeContext& context_;
  VoterStore& store_;
  VoterStateMachine& state_machine_;
  const ClockFollower& clock_;
  const MediaTable& media_table_;
  const SnapshotBuilder& snapshots_;
  SinkLink link_;
  Chase chase_;
  ReorderBuffer reorder_buffer_{context_};
  /// The state of the current round, in the form in which the sink receives it.
  ReleaseRequest request_;
  LogIndex release_index_;
  /// No sink has been permitted to release a higher index.
  LogIndex offered_index_ = store_.get_log().get_last_index();
  /// `request_.limit` reflects the committed entries up to here.
  LogIndex scanned_index_;
  /// The last request that is decided without an Outcome. Its answer waits for its release.
  LogIndex untimed_index_;
  int miss_count_ = 0;

  std::int64_t report_sequence_ = 0;
  std::deque<ForwardedRequests> queued_requests_;
  std::size_t queued_count_ = 0;
  /// By voter process, the sequence number of its last panic that arrived past the queue's limit.
  std::map<Incarnation, std::int64_t> panic_sequences_;
  LocalTime first_queued_time_;
  LocalTime last_queued_time_;
  /// Of the last two batches: the last index, and the end of the wait for its release.
  std::array<std::pair<LogIndex, LocalTime>, 2> recent_batches_;
  LocalTime next_batch_time_ = kDistantPast;
  /// When the batches so far would end at the sustained rate.
  LocalTime sustained_time_ = kDistantPast;

  ShowTime sink_clock_era_;
  std::int64_t sink_generation_ = 0;
  SurfaceSet dark_surfaces_;
  /// By voter, the last time at which it was healthy, or the start of the term.
  std::vector<LocalTime> healthy_times_ = std::vector(context_.rig.voter_count, context_.now);
  /// The start of the last outage of a voter.
  std::optional<LocalTime> voter_failure_time_;
  std::vector<LocalTime> outage_starts_;
  LocalTime presenting_time_ = kDistantPast;
};

}  // namespace cuelock
