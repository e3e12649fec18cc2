#pragma once

// The arithmetic of docs/playback.md. `frame` is at or after the layer's last action.

#include "model/devices.h"
#include "model/playback_state.h"

namespace cuelock {

/// Cannot fail. Playing an asset that `media` lacks does nothing.
void apply_action(Layer& layer, const LayerAction& action, ShowFrame frame,
                  const MediaSwitch& media);
/// Continues from the current position in the new version of the asset, or empties the layer.
void switch_media(Layer& layer, ShowFrame frame, const MediaSwitch& media);

/// Requires a layer that is not empty.
[[nodiscard]] MediaPosition get_position(const Layer& layer, ShowFrame frame,
                                         MediaVersion version = {});
/// 0 for an empty layer.
[[nodiscard]] std::int32_t get_opacity(const Layer& layer, ShowFrame frame);

}  // namespace cuelock
