#include "verify/cluster_files.h"

#include <fstream>

#include "runtime/frame_log_writer.h"
#include "runtime/segment_directory.h"
#include "storage/log_format.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

Result<Log> read_node_log(const NodeConfig& node, DamageList& damage) {
  const SegmentDirectory segments(node.data_directory);
  auto stored = load_log(segments);
  // A running node that starts a segment between two reads looks damaged to that pass.
  if (stored && stored->damaged) stored = load_log(segments);
  if (!stored) return make_error("{}: {}", node.data_directory.string(), stored.error().message);
  if (stored->damaged) {
    const auto [number, offset] = stored->tail.get_address();
    damage.push_back(fmt::format("{}: the record at byte {} is damaged or missing",
                                 segments.get_path(number).string(), offset));
  }
  return std::move(stored->log);
}

Result<> read_frame_log(const std::filesystem::path& path, const TickHandler& handle_tick,
                        DamageList& damage) {
  std::ifstream input(path, std::ios::binary);
  if (!input) return make_error("cannot read {}: {}", path.string(), describe_errno());
  FrameLogDecoder decoder(input);
  std::optional<ShowFrame> last_tick;
  for (bool after_damage = false;;) {
    auto result = decoder.read_tick();
    if (!result) {
      damage.push_back(fmt::format("{}: {}", path.string(), result.error().message));
      after_damage = true;
      continue;
    }
    std::optional<RecordedTick>& recorded = *result;
    if (!recorded) return {};
    if (std::exchange(after_damage, false) && last_tick) {
      recorded->dropped_count = std::max<std::int64_t>(recorded->tick.tick - *last_tick - 1, 0);
    }
    handle_tick(*recorded, !last_tick);
    last_tick = recorded->tick.tick;
  }
}

}  // namespace

Result<ClusterLogs> read_cluster_logs(const ClusterConfig& config, DamageList& damage) {
  ClusterLogs logs;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kPlayer) continue;
    auto log = read_node_log(node, damage);
    if (!log) return tl::unexpected(log.error());
    (node.role == Role::kSink ? logs.sink : logs.voters.emplace_back()) = std::move(*log);
  }
  return logs;
}

Result<> read_frame_logs(const ClusterConfig& config, const TickHandler& handle_tick,
                         DamageList& damage) {
  for (const auto& path : list_frame_logs(config.get_node(config.rig.get_sink()).data_directory)) {
    if (auto result = read_frame_log(path, handle_tick, damage); !result) return result;
  }
  return {};
}

}  // namespace cuelock
