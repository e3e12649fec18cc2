#pragma once

#include <functional>

#include "clock/clock_follower.h"
#include "consensus/voter_store.h"
#include "sequencer/release_pacer.h"
#include "sequencer/round_planner.h"
#include "sequencer/sink_link.h"
#include "sequencer/stamping.h"

namespace cuelock {

/// The leader's exchange with the sink for one term: release, acknowledge, reschedule.
///
/// The leader may move or refuse an entry only if the sink has not released it and never will. A
/// round establishes that: the sink's first report of a round is a promise to ignore lower rounds,
/// and this round releases nothing below the Reschedule that the leader appends in response. If
/// the sink does not know its release, every entry that may have been released keeps its frame.
/// With sink pairs, that promise is a seal; see sequencer/round_planner.h.
class ReleaseCoordinator {
 public:
  /// `release_index` is the highest release that this voter has heard of and has in its log.
  ReleaseCoordinator(NodeContext& context, VoterStore& store, VoterStateMachine& state_machine,
                     const ClockFollower& clock, LogIndex release_index,
                     std::function<StampInputs()> get_stamp_inputs);

  /// Requires that the log has `report.release`.
  void receive_report(NodeId sender, const ReleaseReport& report);
  /// The request at `index` is decided without an Outcome. Its answer waits for its release.
  void add_untimed_request(LogIndex index) { untimed_index_ = index; }
  void poll(LogIndex commit_index, VoterSet healthy_voters, const SinkEvidence& evidence);

  [[nodiscard]] Term get_term() const { return request_.round.term; }
  [[nodiscard]] bool is_accepting() const;
  /// The term has just begun, and the sink's first report is still to be expected.
  [[nodiscard]] bool is_starting() const;
  [[nodiscard]] LogIndex get_release_index() const { return release_index_; }
  [[nodiscard]] const SurfaceSet& get_dark_surfaces() const { return dark_surfaces_; }
  [[nodiscard]] const SinkLoad& get_sink_load() const { return sink_load_; }
  [[nodiscard]] std::optional<Duration> get_release_budget() const { return pacer_.get_budget(); }

 private:
  [[nodiscard]] bool is_round_open() const { return request_.reschedule_index != LogIndex(); }
  [[nodiscard]] bool is_clock_current() const;
  [[nodiscard]] bool is_clock_behind_log() const;

  void receive_sole_report(const ReleaseReport& report);
  void receive_member_report(const ReleaseReport& report);
  void observe_release(LogIndex index);
  void send_requests(const SinkEvidence& evidence);

  [[nodiscard]] const SinkRound& get_last_sink_round() const;
  [[nodiscard]] RoundInputs get_round_inputs(const SinkEvidence& evidence) const;
  /// The earliest cutoff of a request whose release some answering member has not reported.
  [[nodiscard]] LocalTime find_next_cutoff(const RoundInputs& inputs) const;
  [[nodiscard]] bool is_round_change_due(const RoundInputs& inputs);
  void manage_sink_round(const SinkEvidence& evidence);
  [[nodiscard]] Reschedule make_pair_reschedule() const;
  /// The last entry that keeps its frame after the round of `inputs`.
  [[nodiscard]] LogPosition find_kept_position(const SealResult& seal,
                                               const RoundInputs& inputs) const;

  void start_round();
  void count_miss();
  /// The highest index that the predecessors of a sink without a marker may have released.
  [[nodiscard]] LogIndex find_release_limit(const ReleaseReport& report) const;
  void open_sole_round(const ReleaseReport& report);
  void append_reschedule(Reschedule reschedule);
  void append_outcome(Outcome outcome);
  void update_optional_surfaces();
  void check_unreleased_requests();

  NodeContext& context_;
  VoterStore& store_;
  VoterStateMachine& state_machine_;
  const ClockFollower& clock_;
  std::function<StampInputs()> get_stamp_inputs_;
  std::vector<SinkLink> links_;  ///< By sink index.
  SinkReportTable reports_{context_};
  ReleasePacer pacer_{context_};
  /// The state of the current round, in the form in which the sink receives it.
  ReleaseRequest request_;
  std::size_t required_surface_count_ =
      context_.rig.revision == 0 ? 0 : context_.rig.get_addressable_surfaces().to_vector().size();
  LogIndex release_index_;
  /// No sink has been permitted to release a higher index.
  LogIndex offered_index_ = store_.get_log().get_last_index();
  /// `request_.limit` reflects the committed entries up to here.
  LogIndex scanned_index_;
  LogIndex untimed_index_;
  int miss_count_ = 0;
  RoundChange round_change_ = RoundChange::kNone;
  LocalTime round_change_time_;

  std::int64_t report_sequence_ = 0;
  ShowTime sink_clock_era_;
  std::int64_t sink_generation_ = 0;
  SurfaceSet dark_surfaces_;
  LocalTime start_time_ = context_.now;
  SinkLoad sink_load_;
  LocalTime presenting_time_ = kDistantPast;
};

}  // namespace cuelock
