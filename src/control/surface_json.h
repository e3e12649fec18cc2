#pragma once

#include <span>
#include <string>

#include "control/json_reader.h"
#include "control/name_index.h"

namespace cuelock {

[[nodiscard]] boost::json::array encode_surfaces(std::span<const SurfaceId> surfaces,
                                                 const Rig& rig);
/// Reads an array of surface names, or "all".
[[nodiscard]] SurfaceSet read_surfaces(ObjectReader& reader, std::string_view key,
                                       const NameIndex& names);
/// Surface names for a message. A long list is abbreviated.
[[nodiscard]] std::string format_surfaces(std::span<const SurfaceId> surfaces, const Rig& rig);

}  // namespace cuelock
