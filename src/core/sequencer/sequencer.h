#pragma once

#include "cuelist/chase.h"
#include "sequencer/release_coordinator.h"
#include "sequencer/reorder_buffer.h"
#include "sequencer/request_batcher.h"
#include "sequencer/takeover_queue.h"

namespace cuelock {

/// The leader's side of the cue path for one term. It stamps requests and timecode anchors.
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
  void receive_report(NodeId sender, const ReleaseReport& report) {
    coordinator_.receive_report(sender, report);
  }
  void log_takeovers(const SinkStatus& status);
  /// Returns the surfaces that a RigChange has admitted to service, once `status` presents them.
  void admit_joining_surfaces(const SinkStatus& status);
  void chase_timecode(const TimecodeTracker& tracker);
  /// `outage_starts` is Gateway::get_outage_starts.
  void poll(LogIndex commit_index, VoterSet healthy_voters,
            const std::vector<LocalTime>& outage_starts, const SinkEvidence& sink_evidence);

  [[nodiscard]] Term get_term() const { return coordinator_.get_term(); }
  [[nodiscard]] bool is_accepting() const { return coordinator_.is_accepting(); }
  /// Until the sink's first report, requests wait in the queue.
  [[nodiscard]] bool is_starting() const { return coordinator_.is_starting(); }
  [[nodiscard]] const TakeoverQueue& get_takeover_queue() const { return takeover_queue_; }

 private:
  [[nodiscard]] StampInputs get_stamp_inputs() const;
  void stamp_due_batch();
  void observe_health(VoterSet healthy_voters);
  /// Returns the number of actions in the plain cues that it has decoded.
  std::size_t stamp_requests(const ForwardedRequests& requests, const StampInputs& inputs);
  void append_request(Operation operation);

  NodeContext& context_;
  VoterStore& store_;
  VoterStateMachine& state_machine_;
  const ClockFollower& clock_;
  const MediaTable& media_table_;
  const SnapshotBuilder& snapshots_;
  ReleaseCoordinator coordinator_;
  RequestBatcher batcher_{context_, store_.get_log()};
  Chase chase_;
  ReorderBuffer reorder_buffer_{context_};
  TakeoverQueue takeover_queue_{
      context_, [this](Operation operation) { append_request(std::move(operation)); }};

  /// By voter, the last time at which it was healthy, or the start of the term.
  std::vector<LocalTime> healthy_times_ = std::vector(context_.rig.voter_count, context_.now);
  /// The start of the last outage of a voter.
  std::optional<LocalTime> voter_failure_time_;
  std::vector<LocalTime> outage_starts_;
};

}  // namespace cuelock
