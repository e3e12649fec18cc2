#pragma once

// When the cues of a list run, and the state that they leave, as pure functions.

#include <span>

#include "cuelist/loaded_show.h"

namespace cuelock {

/// The index of the first cue of the chain that has the cue at `index`, and that after its last.
[[nodiscard]] std::size_t find_chain_start(const CueList& list, std::size_t index);
[[nodiscard]] std::size_t find_chain_end(const CueList& list, std::size_t index);

struct Chain {
  std::vector<Step> steps;
  std::int64_t duration_frames = 0;
};

/// The steps of a GO on the cue at `index`.
[[nodiscard]] Chain make_chain(const CueList& list, std::size_t index, const MediaSwitch& media);

/// A cue at its nominal offset, at which every clip runs to its end undisturbed.
struct TimedCue {
  const ShowCue* cue = nullptr;
  std::int64_t offset_frames = 0;
  /// The cue with which its chain was fired, and when.
  const ShowCue* first_cue = nullptr;
  std::int64_t chain_offset = 0;
  /// The sum of ShowCue::get_cost over the earlier cues of the schedule.
  std::size_t preceding_cost = 0;
};

/// The first cue at or after `offset`.
[[nodiscard]] inline auto find_offset(std::span<const TimedCue> schedule, std::int64_t offset) {
  return std::ranges::lower_bound(schedule, offset, {}, &TimedCue::offset_frames);
}

/// `duration` in frames, rounded to the nearest.
[[nodiscard]] std::int64_t round_to_frames(Duration duration, FrameRate frame_rate);

/// Appends the chain from the cue at `index`, fired at `offset`.
void append_chain(std::vector<TimedCue>& schedule, const CueList& list, std::size_t index,
                  std::int64_t offset, const MediaSwitch& media);

/// The state of the `played` layers after the cues of `schedule`.
[[nodiscard]] std::vector<RestoredLayer> compute_layers(std::span<const TimedCue> schedule,
                                                        const LayerSurfaces& played,
                                                        const MediaSwitch& media);
/// The same for manual GOs up to the cue at `index`, whose GO is the origin.
[[nodiscard]] std::vector<RestoredLayer> compute_layers_before(const CueList& list,
                                                               std::size_t index,
                                                               const LayerSurfaces& played,
                                                               const MediaSwitch& media);

}  // namespace cuelock
