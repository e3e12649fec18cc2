#pragma once

// The layers that anchors restore. Lists may share layers, so they are computed together.

#include "cuelist/transport_state.h"

namespace cuelock {

/// A list whose timecode position is known.
struct ChasedList {
  const ListState* state = nullptr;
  const LayerSurfaces* played = nullptr;
  /// A start or locate only if it is in the new entry.
  Anchor anchor;
  /// The cues before the position.
  std::span<const TimedCue> passed_cues;
};

/// The state of the layers of the lists that start or locate, as if those were played through
/// together, in frames from `origin`. Omits a layer if its last `play` or `stop` is another list's.
[[nodiscard]] std::vector<RestoredLayer> compute_chased_layers(std::span<const ChasedList> lists,
                                                               ShowFrame origin,
                                                               const MediaSwitch& media);

}  // namespace cuelock
