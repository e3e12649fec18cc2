#pragma once

#include <boost/json/object.hpp>

#include "model/playback_state.h"
#include "model/rig.h"

namespace cuelock {

/// The body of GET /v1/layers. `state` has every surface of `rig`, and is executed up to `frame`.
[[nodiscard]] boost::json::object encode_layers(const PlaybackState& state, ShowFrame frame,
                                                const Rig& rig);

}  // namespace cuelock
