#include "api/media_json.h"

#include <array>

#include "api/surface_json.h"

namespace cuelock {
namespace {

boost::json::value encode_version(MediaVersion version) {
  return version == MediaVersion() ? nullptr : boost::json::value(format_media_version(version));
}

MediaVersion decode_version(ObjectReader& reader, std::string_view key,
                            const boost::json::value& value) {
  const auto version = value.is_string() ? parse_media_version(value.get_string()) : std::nullopt;
  if (!version) reader.reject_value(key, value, "a string of 16 hexadecimal digits");
  return version.value_or(MediaVersion());
}

MediaVersion read_nullable_version(ObjectReader& reader, std::string_view key) {
  return reader.has_field(key) ? decode_version(reader, key, reader.read_value(key))
                               : MediaVersion();
}

MediaPhase read_phase(ObjectReader& reader) {
  using enum MediaPhase;
  const std::array names{get_phase_name(kVerifying), get_phase_name(kRepairing),
                         get_phase_name(kVerified), get_phase_name(kMissing)};
  return static_cast<MediaPhase>(reader.read_choice("phase", names));
}

boost::json::object encode_player_media(const PlayerMedia& media, const Rig& rig) {
  const MediaStatus& status = media.status;
  boost::json::array staged_versions;
  for (const auto version : status.staged_versions) {
    staged_versions.emplace_back(format_media_version(version));
  }
  return {{"name", rig.get_node_name(media.player)},
          {"media_version", encode_version(status.version)},
          {"phase", get_phase_name(status.phase)},
          {"progress", compute_progress(status)},
          {"verified_bytes", status.verified_bytes},
          {"total_bytes", status.total_bytes},
          {"remaining_ns", status.remaining_time.count()},
          {"damaged_chunk_count", status.damaged_chunk_count},
          {"repaired_chunk_count", status.repaired_chunk_count},
          {"staged_versions", staged_versions}};
}

Result<PlayerMedia> decode_player_media(const boost::json::value& json, const NameIndex& names) {
  ObjectReader reader(json);
  PlayerMedia media{decode_player(reader, "name", reader.read_value("name"), names),
                    {.version = read_nullable_version(reader, "media_version"),
                     .phase = read_phase(reader),
                     .verified_bytes = reader.read_integer("verified_bytes"),
                     .total_bytes = reader.read_integer("total_bytes"),
                     .repaired_chunk_count = reader.read_integer("repaired_chunk_count"),
                     .damaged_chunk_count = reader.read_integer("damaged_chunk_count"),
                     .remaining_time = Duration(reader.read_integer("remaining_ns"))}};
  for (const auto& version : reader.read_array("staged_versions")) {
    media.status.staged_versions.push_back(decode_version(reader, "staged_versions", version));
  }
  return reader.make_result(std::move(media));
}

}  // namespace

double compute_progress(const MediaStatus& status) {
  if (status.total_bytes == 0) return 0;
  return static_cast<double>(status.verified_bytes) / static_cast<double>(status.total_bytes);
}

boost::json::object encode_media_fields(const ClusterStatus& status, const Rig& rig) {
  boost::json::object json{
      {"media_version", encode_version(status.media_version)},
      {"previous_media_version", encode_version(status.previous_media_version)}};
  auto& players = json["players"].emplace_array();
  for (const auto& media : status.players) players.emplace_back(encode_player_media(media, rig));
  return json;
}

void read_media_fields(ObjectReader& reader, const NameIndex& names, ClusterStatus& status) {
  status.media_version = read_nullable_version(reader, "media_version");
  status.previous_media_version = read_nullable_version(reader, "previous_media_version");
  status.players = reader.read_objects<PlayerMedia>(
      "players", [&](const auto& json) { return decode_player_media(json, names); });
}

}  // namespace cuelock
