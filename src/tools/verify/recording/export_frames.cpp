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
              "verdict,muted,sink\n";
  }

  void write_sink_tick(NodeId sink, const ClosedTick& tick) {
    const SurfaceSet surfaces = config_.rig.get_pair_surfaces(config_.rig.get_pair(sink));
    write_tick(tick, surfaces, tick.muted ? surfaces : SurfaceSet(),
               [&](SurfaceId /*surface*/) { return sink; });
  }

  void write_displayed_tick(const DisplayedTick& displayed) {
    write_tick(displayed.tick, config_.rig.get_all_surfaces(), displayed.muted_surfaces,
               [&](SurfaceId surface) { return displayed.sources[surface.value].value(); });
  }

  [[nodiscard]] std::int64_t get_unknown_player_record_count() const {
    return unknown_player_record_count_;
  }

 private:
  void write_tick(const ClosedTick& tick, SurfaceSet blank_surfaces,
                  const SurfaceSet& muted_surfaces, const auto& get_source) {
    const Rig& rig = config_.rig;
    const auto prefix =
        fmt::format("{},{}", tick.tick.value, tick.presented_at.time_since_epoch().count());
    rows_.clear();
    for (const auto& [player, incarnation, record, verdict] : tick.records) {
      if (!rig.is_player(player)) {
        ++unknown_player_record_count_;
        continue;
      }
      const SurfaceId surface = rig.get_surface(player);
      if (verdict == Verdict::kPresented) blank_surfaces.erase(surface);
      fmt::format_to(fmt::appender(rows_), FMT_COMPILE("{},{},{},{},{},{},{:016x},{},{:d},{}\n"),
                     prefix, rig.surfaces[surface.value].name, config_.get_node(player).name,
                     record.epoch.value, record.show_frame.value, record.cue_sequence,
                     record.content_hash, kVerdictNames.at(static_cast<std::size_t>(verdict)),
                     muted_surfaces.contains(surface), config_.get_node(get_source(surface)).name);
    }
    for (const SurfaceId surface : blank_surfaces.to_vector()) {
      fmt::format_to(fmt::appender(rows_), "{},{},,,,,,blank,{:d},\n", prefix,
                     rig.surfaces[surface.value].name, muted_surfaces.contains(surface));
    }
    output_ << std::string_view(rows_.data(), rows_.size());
  }

  const ClusterConfig& config_;
  std::ostream& output_;
  fmt::memory_buffer rows_;
  std::int64_t unknown_player_record_count_ = 0;
};

}  // namespace

Result<DamageList> export_frames(const ClusterConfig& config, std::ostream& output,
                                 const std::string& sink_name) {
  const auto sink = sink_name.empty() ? config.rig.get_first_sink() : config.find_node(sink_name);
  if (!sink || !config.rig.is_sink(*sink)) return make_error("no sink is named {:?}", sink_name);
  if (const auto result = require_frame_logs(config); !result)
    return tl::unexpected(result.error());
  DamageList damage;
  FrameCsvWriter writer(config, output);
  const auto write_block = [&](const FrameLogBlock& block) {
    if (!block.recorded.assertion) writer.write_sink_tick(*sink, block.recorded.tick);
  };
  const auto write_displayed = [&](const DisplayedTick& tick) {
    writer.write_displayed_tick(tick);
  };
  const auto result = sink_name.empty() && config.rig.has_sink_pairs()
                          ? read_displayed_ticks(config, write_displayed, damage)
                          : read_sink_blocks(config, *sink, write_block, damage);
  if (!result) return tl::unexpected(result.error());
  if (const auto record_count = writer.get_unknown_player_record_count(); record_count > 0) {
    damage.push_back(
        fmt::format("omitted {} records of players that are not in cluster.toml", record_count));
  }
  return damage;
}

Result<DamageList> export_ticks(const ClusterConfig& config, std::ostream& output) {
  if (const auto result = require_frame_logs(config); !result)
    return tl::unexpected(result.error());
  DamageList damage;
  output << "sink,type,tick,epoch_term,epoch_index,lateness_ns,release_index\n";
  for (const NodeId sink : config.rig.list_sinks()) {
    const std::string& name = config.get_node(sink).name;
    const auto write_block = [&](const FrameLogBlock& block) {
      if (const auto& assertion = block.recorded.assertion) {
        output << fmt::format("{},assertion,{},{},{},,\n", name, assertion->first_tick.value,
                              assertion->epoch.term.value, assertion->epoch.index.value);
        return;
      }
      const ClosedTick& tick = block.recorded.tick;
      output << fmt::format("{},{},{},{},{},{},{}\n", name,
                            tick.is_in_doubt ? "in_doubt" : "output", tick.tick.value,
                            tick.sink_epoch.term.value, tick.sink_epoch.index.value,
                            tick.lateness.count(), tick.release_index.value);
    };
    if (const auto result = read_sink_blocks(config, sink, write_block, damage); !result)
      return tl::unexpected(result.error());
  }
  return damage;
}

}  // namespace cuelock
