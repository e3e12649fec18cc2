#pragma once

// When the steps of a sequence are due, and what starts, moves and ends it.

#include "timeline/layer.h"

namespace cuelock {

[[nodiscard]] inline std::int64_t get_chain_offset(const Step& step) {
  return step.trigger ? step.trigger->offset_frames : step.offset_frames;
}

/// Starts the sequence of `operation`, if it has one, or updates its list's timecode sequence.
void add_steps(std::vector<Sequence>& sequences,
               const std::shared_ptr<const ResolvedOperation>& operation, LogPosition source,
               ShowFrame origin);
/// Removes the rest of the chain that timecode has started, by `frame`, with the stopped cue.
void stop_triggered_chain(Sequence& sequence, const ResolvedOperation& stop_cue, ShowFrame frame);
/// If `operation` is a stop anchor with `keeps_chains`, turns the list's timecode sequence into a
/// chain of the steps that were triggered by `frame`.
void detach_triggered_chains(Sequence& sequence, const ResolvedOperation& operation,
                             ShowFrame frame);
[[nodiscard]] bool is_ended_by(const Sequence& sequence, const ResolvedOperation& operation);
/// A timecode sequence is never finished, because an anchor may add steps.
[[nodiscard]] bool is_finished(const Sequence& sequence);
/// The origin plus the next step's offset; unset if there is no such frame at present.
[[nodiscard]] std::optional<ShowFrame> get_next_frame(const Sequence& sequence);
void resume_sequence(Sequence& sequence, ShowFrame frame);

/// Makes `sequence` await the clip that `step` has just played, if the step has a followed layer.
void follow_clip(Sequence& sequence, const Step& step, ShowFrame frame, const MediaSwitch& media);

/// Applies `change` to the followed clip, unless it has already ended. Emptying the clip finishes
/// the sequence.
void change_followed_clip(Sequence& sequence, ShowFrame frame, const auto& change) {
  if (sequence.origin && *sequence.origin <= frame) sequence.followed.reset();
  if (!sequence.followed) return;
  change(sequence.followed->state);
  sequence.origin = get_end_frame(sequence.followed->state);
  if (sequence.origin) sequence.origin = std::max(*sequence.origin, frame);
}

}  // namespace cuelock
