#include "verify/recording/cluster_files.h"

#include "config/collection_file.h"
#include "runtime/segment_directory.h"
#include "storage/log_format.h"
#include "verify/checks/log_checks.h"

namespace cuelock {
namespace {

Result<StoredLog> read_node_log(const NodeConfig& node, DamageList& damage) {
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
  return stored;
}

/// `log` with the buffers of `reference` for equal payloads. Otherwise each of the many copies of a
/// long log would take its full size in memory.
Log share_payloads(const Log& log, const Log& reference) {
  Log shared(log.get_base());
  for (LogIndex index = log.get_base().index + 1; index <= log.get_last_index(); ++index) {
    LogEntry entry = log.get_entry(index);
    if (index > reference.get_base().index && index <= reference.get_last_index()) {
      if (auto payload = reference.get_entry(index).payload; payload == entry.payload)
        entry.payload = std::move(payload);
    }
    shared.append_entry(std::move(entry));
  }
  return shared;
}

/// The logs of a running cluster are copied one after another, the sink's first. A later copy may
/// thus have entries that the earlier ones lack only because they did not exist yet.
void truncate_to_common_time(ClusterLogs& logs) {
  const LogIndex last =
      std::max(verify::find_majority_index(logs), verify::find_last_sink_index(logs));
  for (Log& log : logs.voters) log.truncate_after(std::min(last, log.get_last_index()));
}

struct MergerInput {
  MergerInput(const ClusterConfig& config, NodeId id, DamageList& damage, ShowFrame first_tick)
      : sink(id), reader(config.get_node(id).data_directory, damage, first_tick) {}

  /// Adds blocks up to the first tick after `tick`. Later assertions concern only later ticks.
  Result<> read_past(std::optional<ShowFrame> tick, DisplayMerger& merger) {
    while (last_tick <= tick) {
      auto block = reader.read_block();
      if (!block) return tl::unexpected(block.error());
      if (!*block) return {};
      auto& [recorded, is_first_of_run] = block->value();
      if (recorded.assertion) {
        merger.add_assertion(sink, *recorded.assertion);
      } else {
        last_tick = recorded.tick.tick;
        merger.add_tick({sink, std::move(recorded.tick), recorded.dropped_count, is_first_of_run});
      }
    }
    return {};
  }

  NodeId sink;
  FrameLogReader reader;
  std::optional<ShowFrame> last_tick;
};

}  // namespace

Result<ClusterLogs> read_cluster_logs(const ClusterConfig& config, DamageList& damage) {
  ClusterLogs logs;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kPlayer) continue;
    auto stored = read_node_log(node, damage);
    if (!stored) return tl::unexpected(stored.error());
    std::ranges::copy(stored->clock_bounds, std::back_inserter(logs.clock_bounds));
    if (!logs.voters.empty()) stored->log = share_payloads(stored->log, logs.voters.back());
    (node.role == Role::kSink ? logs.sinks : logs.voters).push_back(std::move(stored->log));
  }
  if (config.profile == DirectoryProfile::kArchive) truncate_to_common_time(logs);
  return logs;
}

std::vector<std::filesystem::path> list_all_frame_logs(const ClusterConfig& config) {
  std::vector<std::filesystem::path> paths;
  for (const NodeId sink : config.rig.list_sinks()) {
    for (const auto& directory : list_recording_directories(config.get_node(sink).data_directory))
      std::ranges::move(list_frame_logs(directory), std::back_inserter(paths));
  }
  return paths;
}

bool has_rotated_frame_logs(const ClusterConfig& config, NodeId sink) {
  const auto directories = list_recording_directories(config.get_node(sink).data_directory);
  return read_last_rotated_part(directories.front()).has_value();
}

SurfaceSet find_unrecorded_surfaces(const ClusterConfig& config) {
  if (config.profile != DirectoryProfile::kArchive) return {};
  SurfaceSet surfaces = config.rig.get_all_surfaces();
  for (const NodeId sink : config.rig.list_sinks()) {
    const auto& directory = config.get_node(sink).data_directory;
    if (exists(directory / kLogDirectoryName) || exists(directory / kFramesDirectoryName))
      surfaces = surfaces - config.rig.get_pair_surfaces(config.rig.get_pair(sink));
  }
  return surfaces;
}

Result<> require_frame_logs(const ClusterConfig& config) {
  if (!list_all_frame_logs(config).empty()) return {};
  return make_error(
      "{} has no recording; if the nodes ran on other machines, use the result of `cuelock "
      "collect`",
      config.directory.string());
}

Result<> read_sink_blocks(const ClusterConfig& config, NodeId sink,
                          const std::function<void(const FrameLogBlock&)>& handle_block,
                          DamageList& damage, TickRange range) {
  FrameLogReader reader(config.get_node(sink).data_directory, damage, range.first);
  while (true) {
    const auto block = reader.read_block();
    if (!block) return tl::unexpected(block.error());
    if (!*block) return {};
    handle_block(block->value());
    if (block->value().recorded.tick.tick >= range.end) return {};
  }
}

Result<> read_displayed_ticks(const ClusterConfig& config,
                              const std::function<void(const DisplayedTick&)>& handle_tick,
                              DamageList& damage, TickRange range) {
  const auto collection = read_collection_file(config.directory);
  if (!collection) return tl::unexpected(collection.error());
  const auto copy_frame = collection->start_frame;
  DisplayMerger merger(config.rig);
  std::deque<MergerInput> inputs;
  ShowFrame first_complete_tick(INT64_MIN);
  for (const NodeId sink : config.rig.list_sinks()) {
    MergerInput& input = inputs.emplace_back(config, sink, damage, range.first);
    if (const auto result = input.read_past(std::nullopt, merger); !result) return result;
    if (input.last_tick &&
        (input.reader.has_skipped_parts() || has_rotated_frame_logs(config, sink)))
      first_complete_tick = std::max(first_complete_tick, *input.last_tick);
  }
  while (auto displayed = merger.take_tick()) {
    const ShowFrame tick = displayed->tick.tick;
    if (tick == first_complete_tick) displayed->follows_outage = true;
    if (tick >= first_complete_tick) {
      handle_tick(*displayed);
      if (tick >= range.end) return {};
    }
    for (MergerInput& input : inputs) {
      if (const auto result = input.read_past(tick, merger); !result) return result;
      // `collect` copies one sink after another. This one was still presenting when its copy ended.
      if (input.last_tick == tick && copy_frame && tick + 1 >= *copy_frame) return {};
    }
  }
  return {};
}

Result<> read_frame_logs(const ClusterConfig& config, const TickHandler& handle_tick,
                         DamageList& damage, TickRange range) {
  const auto handle_displayed = [&](const DisplayedTick& displayed) {
    handle_tick({displayed.tick, displayed.dropped_count}, displayed.follows_outage);
  };
  const auto handle_block = [&](const FrameLogBlock& block) {
    if (!block.recorded.assertion) handle_tick(block.recorded, block.is_first_of_run);
  };
  return config.rig.has_sink_pairs()
             ? read_displayed_ticks(config, handle_displayed, damage, range)
             : read_sink_blocks(config, config.rig.get_first_sink(), handle_block, damage, range);
}

}  // namespace cuelock
