#pragma once

// What docs/operating/cue-lists.md makes of a cue list. It shares no code with the leader's
// resolution.

#include <map>
#include <set>

#include "model/resolution.h"
#include "verify/reference/reference_layer.h"

namespace cuelock::sim {

/// The index after the last cue of the chain that runs from `cue_index`.
[[nodiscard]] std::size_t scan_to_chain_end(const CueList& list, std::size_t cue_index);
/// The first cue of the chain that has the cue before `cue_index`; 0 at the top.
[[nodiscard]] std::size_t find_previous_chain(const CueList& list, std::size_t cue_index);

/// The steps of the chain that runs from `cue_index`.
[[nodiscard]] std::vector<Step> list_chain_steps(const CueList& list, std::size_t cue_index,
                                                 const MediaSwitch& media);
/// In show frames, rounded to the nearest. `trigger` may be outside the first day.
[[nodiscard]] std::int64_t get_trigger_offset(Timecode trigger, FrameRate frame_rate);
/// The steps of every triggered chain, in execution order, in each daily cycle of the list that has
/// started by `end_offset`. They begin with cycle 0, or an earlier one that reaches `first_offset`.
[[nodiscard]] std::vector<Step> list_timecode_steps(const CueList& list, const MediaSwitch& media,
                                                    FrameRate frame_rate, std::int64_t first_offset,
                                                    std::int64_t end_offset);

/// The result of `list_timecode_steps`, and what places it on the show's frames.
struct AnchoredSteps {
  Anchor anchor;
  std::vector<Step> steps;
  /// By cue number, the last Stop cue.
  std::map<std::string, ShowFrame> cue_stop_frames;

  [[nodiscard]] bool is_stopped(const Step& step) const;
};

using LayerKey = std::pair<SurfaceId, std::size_t>;

/// The layers of a list, after its steps were played one by one.
struct PlayedState {
  std::map<LayerKey, verify::ReferenceLayer> layers;
  /// The frame from which the frames of restored layers count, and the first one that is shown.
  ShowFrame origin;
  ShowFrame first_frame;
  std::set<LayerKey> conditional_layers;
  /// The conditional layers whose position, and whose fade, a cue has changed since the pause.
  std::set<LayerKey> moved_layers;
  std::set<LayerKey> faded_layers;

  /// Describes the first layer that `restored_layers` omit, add or would show differently.
  [[nodiscard]] std::optional<std::string> find_difference(
      const std::vector<RestoredLayer>& restored_layers, const MediaSwitch& media) const;
};

[[nodiscard]] PlayedState play_until_cue(const CueList& list, std::size_t cue_index,
                                         const MediaSwitch& media);
/// Plays the `lists` that start or locate up to the positions of their anchors, and omits the
/// layers whose last `play` or `stop` is in one of the others.
[[nodiscard]] PlayedState play_until_anchors(const std::vector<AnchoredSteps>& lists,
                                             const MediaSwitch& media);

}  // namespace cuelock::sim
