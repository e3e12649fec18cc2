#pragma once

#include <span>
#include <string>

#include "api/json_reader.h"
#include "api/name_index.h"

namespace cuelock {

[[nodiscard]] boost::json::array encode_surfaces(std::span<const SurfaceId> surfaces,
                                                 const Rig& rig);
/// Reads an array of surface names.
[[nodiscard]] SurfaceSet read_surfaces(ObjectReader& reader, std::string_view key,
                                       const NameIndex& names);
/// Surface names for a message. A long list is abbreviated.
[[nodiscard]] std::string format_surfaces(std::span<const SurfaceId> surfaces, const Rig& rig);

[[nodiscard]] boost::json::array encode_players(std::span<const NodeId> players, const Rig& rig);
/// Decodes the player name `value`, which is the field `key` or one of its elements.
[[nodiscard]] NodeId decode_player(ObjectReader& reader, std::string_view key,
                                   const boost::json::value& value, const NameIndex& names);
/// Player names for a message. A long list is abbreviated.
[[nodiscard]] std::string format_players(std::span<const NodeId> players, const Rig& rig);

}  // namespace cuelock
