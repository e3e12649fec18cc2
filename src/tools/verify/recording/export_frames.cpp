#include <fmt/compile.h>

#include "verify/recording/export.h"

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
      if (!rig.is_player(player)) {
        ++unknown_player_record_count_;
        continue;
      }
      const SurfaceId surface = rig.get_surface(player);
      if (verdict == Verdict::kPresented) blank_surfaces.erase(surface);
      fmt::format_to(fmt::appender(rows_), FMT_COMPILE("{},{},{},{},{},{},{:016x},{},{:d}\n"),
                     prefix, rig.surfaces[surface.value].name, config_.get_node(player).name,
                     record.epoch.value, record.show_frame.value, record.cue_sequence,
                     record.content_hash, kVerdictNames.at(static_cast<std::size_t>(verdict)),
                     tick.muted);
    }
    for (const SurfaceId surface : blank_surfaces.to_vector()) {
      fmt::format_to(fmt::appender(rows_), "{},{},,,,,,blank,{:d}\n", prefix,
                     rig.surfaces[surface.value].name, tick.muted);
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

}  // namespace

Result<DamageList> export_frames(const ClusterConfig& config, std::ostream& output) {
  if (const auto result = require_frame_logs(config); !result)
    return tl::unexpected(result.error());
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
