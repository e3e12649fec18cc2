#pragma once

#include <map>
#include <optional>
#include <vector>

#include "verify/evidence.h"
#include "verify/log_interpreter.h"
#include "verify/reference/reference_stage.h"

namespace cuelock::verify {

/// What every good record of one frame must contain.
struct ExpectedFrame {
  ShowFrame frame;
  std::int64_t cue_sequence = 0;
  std::uint64_t history_hash = 0;
  std::vector<std::uint64_t> content_hashes;  ///< Indexed by SurfaceId.
};

/// A step, an operation of a transport command, or another log entry, as it was executed.
struct Execution {
  ShowFrame frame;
  /// For a step: the entry that started its sequence.
  const LoggedRequest* logged = nullptr;
  std::optional<DueStep> due_step;
  /// Of a step, with the positions that a late timecode step advances.
  std::vector<Action> step_actions;
  const ResolvedOperation* operation = nullptr;
};

/// A direct transcription of docs/reference/playback.md. To go back, it replays the show from its
/// start.
class ReferenceTimeline {
 public:
  /// The arguments must outlive the timeline.
  ReferenceTimeline(const VerifierInput& evidence, const LogInterpreter& interpreter);

  /// Takes the result of every later call of LogInterpreter::release_entries.
  void apply_release(const ReleaseStep& step);
  /// The result is valid until the next call.
  const ExpectedFrame& compute_frame(ShowFrame frame);
  /// Executes the next Execution, unless its frame is after `last_frame`. It reads no media.
  std::optional<Execution> execute_next(ShowFrame last_frame);
  [[nodiscard]] const ReferenceStage& get_stage() const { return stage_; }

 private:
  void restart_show();
  /// Returns the operation, if the request has any.
  const ResolvedOperation* execute_request(const LoggedRequest& logged,
                                           std::size_t operation_index);
  [[nodiscard]] std::uint64_t hash_content(SurfaceId surface, ShowFrame frame) const;

  const VerifierInput& evidence_;
  const LogInterpreter& interpreter_;
  /// Released requests that have not been executed, in execution order, with the index of the next
  /// operation.
  std::map<std::pair<ShowFrame, LogIndex>, std::size_t> pending_;
  ReferenceStage stage_;
  ExpectedFrame expected_;
};

}  // namespace cuelock::verify
