#pragma once

#include <filesystem>
#include <span>

#include "base/types.h"

namespace cuelock {

/// How many of the first `paths`, the frame logs of one sink in order, say nothing about the ticks
/// from `first_tick` on. The rest has an unmuted tick before `first_tick`, because only the start
/// of a mute shows its cause.
[[nodiscard]] std::size_t count_earlier_frame_logs(std::span<const std::filesystem::path> paths,
                                                   ShowFrame first_tick);

}  // namespace cuelock
