#pragma once

// Executes one timed request, or one step of a sequence, as docs/reference/playback.md defines it.

#include <bitset>

#include "timeline/layer.h"

namespace cuelock {

/// The layers that an execution has changed, on any evaluated surface.
using LayerMask = std::bitset<kLayerCount>;

struct DueStep {
  CueKey key;
  std::size_t sequence_index = 0;
};

[[nodiscard]] std::uint64_t hash_list_cue(std::string_view list, std::string_view cue_number);

/// The step that runs first, if nothing else executes before it.
[[nodiscard]] std::optional<DueStep> find_next_step(const PlaybackState& state);
LayerMask execute_step(PlaybackState& state, const DueStep& due);
LayerMask execute_cue(PlaybackState& state, const ScheduledCue& cue);

/// Executes the steps that precede `limit`, and calls `observe(key, changed_layers)` after each.
void execute_steps_before(PlaybackState& state, CueKey limit, const auto& observe) {
  while (!state.sequences.empty()) {
    const auto due = find_next_step(state);
    if (!due || due->key >= limit) break;
    observe(due->key, execute_step(state, *due));
  }
}

}  // namespace cuelock
