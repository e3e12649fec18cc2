#include "verify/export.h"

#include <fmt/compile.h>

#include <boost/json/serialize.hpp>

#include "control/request_json.h"
#include "control/staged_media.h"
#include "verify/log_checks.h"

namespace cuelock {
namespace {

/// Indexed by Verdict.
constexpr auto kVerdictNames = std::to_array<std::string_view>(
    {"presented", "standby", "mismatch", "late", "no_lease", "stale_epoch"});

/// The configuration allows no character in a name that CSV would have to quote.
class FrameCsvWriter {
 public:
  FrameCsvWriter(const ClusterConfig& config, std::ostream& output)
      : config_(config), output_(output) {
    output << "tick,presented_at_ns,surface,node,epoch,show_frame,cue_sequence,content_hash,"
              "verdict,muted\n";
  }

  void write_tick(const ClosedTick& tick) {
    const Rig& rig = config_.rig;
    const auto prefix =
        fmt::format("{},{}", tick.tick.value, tick.presented_at.time_since_epoch().count());
    rows_.clear();
    SurfaceSet blank_surfaces = rig.get_all_surfaces();
    for (const auto& [player, incarnation, record, verdict] : tick.records) {
      if (player <= rig.get_sink() || player.value >= rig.get_node_count()) {
        ++unknown_player_record_count_;
        continue;
      }
      const SurfaceId surface = rig.get_surface(player);
      if (verdict == Verdict::kPresented) blank_surfaces.erase(surface);
      fmt::format_to(fmt::appender(rows_), FMT_COMPILE("{},{},{},{},{},{},{:016x},{},0\n"), prefix,
                     rig.surfaces[surface.value].name, config_.get_node(player).name,
                     record.epoch.value, record.show_frame.value, record.cue_sequence,
                     record.content_hash, kVerdictNames.at(static_cast<std::size_t>(verdict)));
    }
    for (const SurfaceId surface : blank_surfaces.to_vector()) {
      fmt::format_to(fmt::appender(rows_), "{},{},,,,,,blank,0\n", prefix,
                     rig.surfaces[surface.value].name);
    }
    output_ << std::string_view(rows_.data(), rows_.size());
  }

  [[nodiscard]] std::int64_t get_unknown_player_record_count() const {
    return unknown_player_record_count_;
  }

 private:
  const ClusterConfig& config_;
  std::ostream& output_;
  fmt::memory_buffer rows_;
  std::int64_t unknown_player_record_count_ = 0;
};

Result<boost::json::object> encode_executed_request(const verify::LoggedRequest& logged,
                                                    const Rig& rig) {
  const Request& request = logged.stamped.request;
  boost::json::object json{{"request_id", request.request_id},
                           {"log_index", logged.position.index.value},
                           {"assigned_frame", logged.stamped.assigned_frame.value}};
  if (const auto* media = std::get_if<MediaSwitch>(&request.command)) {
    json["actions"].emplace_array();
    json["media_version"] = format_media_version(media->version);
    return json;
  }
  // Fails if the manifest that names an asset was deleted.
  if (const auto valid = validate_request(request, rig); !valid) {
    return make_error("omitted {}: {}", describe_request(logged), valid.error().message);
  }
  json["actions"] = encode_actions(std::get<Cue>(request.command), rig);
  return json;
}

}  // namespace

Result<DamageList> export_cues(const ClusterConfig& config, std::ostream& output) {
  DamageList damage;
  LogIndex release_index;
  const auto handle_tick = [&](const RecordedTick& recorded, bool /*first_of_sink_run*/) {
    release_index = std::max(release_index, recorded.tick.release_index);
  };
  const auto logs = read_frame_logs(config, handle_tick, damage).and_then([&] {
    return read_cluster_logs(config, damage);
  });
  if (!logs) return tl::unexpected(logs.error());

  const NameIndex names = load_name_index(config);
  VerificationReport report;
  verify::LogInterpreter interpreter(verify::select_authoritative_log(*logs), report);
  interpreter.release_entries(std::max(release_index, verify::find_stored_release(*logs)));
  for (const auto& [index, logged] : interpreter.get_requests()) {
    if (!interpreter.is_executable(logged)) continue;
    if (const auto json = encode_executed_request(logged, names.get_rig())) {
      output << *json << '\n';
    } else {
      damage.push_back(json.error().message);
    }
  }
  for (const auto& [check, violations] : report.violations) {
    damage.insert(damage.end(), violations.examples.begin(), violations.examples.end());
  }
  return damage;
}

Result<DamageList> export_frames(const ClusterConfig& config, std::ostream& output) {
  DamageList damage;
  FrameCsvWriter writer(config, output);
  const auto handle_tick = [&](const RecordedTick& recorded, bool /*first_of_sink_run*/) {
    writer.write_tick(recorded.tick);
  };
  if (const auto result = read_frame_logs(config, handle_tick, damage); !result) {
    return tl::unexpected(result.error());
  }
  if (const auto record_count = writer.get_unknown_player_record_count(); record_count > 0) {
    damage.push_back(
        fmt::format("omitted {} records of players that are not in cluster.toml", record_count));
  }
  return damage;
}

}  // namespace cuelock
