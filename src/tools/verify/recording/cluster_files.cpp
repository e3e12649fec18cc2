#include "verify/recording/cluster_files.h"

#include <fstream>

#include "runtime/frame_log_writer.h"
#include "runtime/segment_directory.h"
#include "storage/log_format.h"
#include "system/system_call.h"
#include "verify/checks/log_checks.h"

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

/// The logs of a running cluster are copied one after another, the sink's first. A later copy may
/// thus have entries that the earlier ones lack only because they did not exist yet.
void truncate_to_common_time(ClusterLogs& logs) {
  const LogIndex last =
      std::max(verify::find_majority_index(logs), verify::find_last_sink_index(logs));
  for (Log& log : logs.voters) log.truncate_after(std::min(last, log.get_last_index()));
}

/// Carries over between the parts of one run of the sink.
struct RunProgress {
  bool has_tick = false;
  ShowFrame last_tick;
  bool after_damage = false;
};

Result<> read_frame_log(const std::filesystem::path& path, const TickHandler& handle_tick,
                        RunProgress& run, DamageList& damage) {
  std::ifstream input(path, std::ios::binary);
  if (!input) return make_error("cannot read {}: {}", path.string(), describe_errno());
  FrameLogDecoder decoder(input);
  while (true) {
    auto result = decoder.read_tick();
    if (!result) {
      damage.push_back(fmt::format("{}: {}", path.string(), result.error().message));
      run.after_damage = true;
      continue;
    }
    std::optional<RecordedTick>& recorded = *result;
    if (!recorded) return {};
    if (std::exchange(run.after_damage, false) && run.has_tick) {
      recorded->dropped_count = std::max<std::int64_t>(recorded->tick.tick - run.last_tick - 1, 0);
    }
    handle_tick(*recorded, !std::exchange(run.has_tick, true));
    run.last_tick = recorded->tick.tick;
  }
}

}  // namespace

Result<ClusterLogs> read_cluster_logs(const ClusterConfig& config, DamageList& damage) {
  ClusterLogs logs;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kPlayer) continue;
    auto log = read_node_log(node, damage);
    if (!log) return tl::unexpected(log.error());
    (node.role == Role::kSink ? logs.sinks : logs.voters).push_back(std::move(*log));
  }
  if (config.profile == DirectoryProfile::kArchive) truncate_to_common_time(logs);
  return logs;
}

Result<> require_frame_logs(const ClusterConfig& config) {
  if (!list_frame_logs(config.get_node(config.rig.get_first_sink()).data_directory).empty())
    return {};
  return make_error(
      "{} has no recording; if the nodes ran on other machines, use the result of `cuelock "
      "collect`",
      config.directory.string());
}

Result<> read_frame_logs(const ClusterConfig& config, const TickHandler& handle_tick,
                         DamageList& damage) {
  const auto& directory = config.get_node(config.rig.get_first_sink()).data_directory;
  std::optional<FrameLogId> previous = read_last_rotated_part(directory);
  RunProgress run;
  for (const auto& path : list_frame_logs(directory)) {
    const FrameLogId id = parse_frame_log_path(path).value();
    if (id.part_number == 0) {
      run = {};
    } else if (const FrameLogId expected{id.run_number, id.part_number - 1}; previous != expected) {
      damage.push_back(fmt::format("{} is missing, and rotation did not remove it",
                                   get_frame_log_path(directory, expected).string()));
      run.after_damage = true;
    }
    previous = id;
    if (auto result = read_frame_log(path, handle_tick, run, damage); !result) return result;
  }
  return {};
}

}  // namespace cuelock
