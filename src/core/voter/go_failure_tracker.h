#pragma once

#include <deque>

#include "model/arrival.h"
#include "sequencer/voter_state_machine.h"

namespace cuelock {

/// Keeps the last GO that this voter has answered without a decision of the log, until the log
/// decides that request, has the GO that it copies, or has a later GO.
class GoFailureTracker {
 public:
  struct Failure {
    Decision decision;
    EncodedRequest request;
    LocalTime arrival;
    std::optional<ShowFrame> received_frame;
    /// VoterState::last_go_index when the GO was submitted.
    LogIndex previous_go_index;
    /// When the GO may really have arrived. An expired one has an earlier `arrival`.
    Arrival interval;
  };

  GoFailureTracker(const NodeContext& context, const VoterStateMachine& state_machine)
      : context_(context), state_machine_(state_machine) {}

  void record_failure(Failure failure);
  /// Gives a frame to a GO that arrived while this voter lacked the show time.
  void observe_frame(ShowFrame frame);
  /// The decisions up to `decision_index` are committed.
  void follow_state_machine(LogIndex decision_index);
  /// Null if there is no failure.
  [[nodiscard]] const Decision* get_decision() const {
    return is_raised_ ? &failures_.back().decision : nullptr;
  }

 private:
  /// Whether the last failure copies a GO up to `last_index` that no earlier one of its console
  /// does.
  [[nodiscard]] bool has_original(LogIndex last_index) const;
  [[nodiscard]] std::vector<LogIndex> list_originals(const Failure& failure) const;
  [[nodiscard]] bool is_resolved(const Failure& failure, LogIndex decision_index) const;

  const NodeContext& context_;
  const VoterStateMachine& state_machine_;
  /// The last few, resolved ones included.
  std::deque<Failure> failures_;
  bool is_raised_ = false;
  /// The argument of the last call of `has_original` for the last failure.
  LogIndex searched_index_;
};

}  // namespace cuelock
