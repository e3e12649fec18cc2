#pragma once

#include <optional>

#include "base/timecode.h"

namespace cuelock {

/// The timecode of an ArtTimeCode packet of `stream_id`, or nothing for any other datagram. Fails
/// if such a packet has an invalid rate or time.
[[nodiscard]] Result<std::optional<Timecode>> decode_artnet_timecode(std::string_view datagram,
                                                                     int stream_id);

}  // namespace cuelock
