#include "benchmark/results/rig_trace.h"

#include <algorithm>

#include "system/files.h"

namespace cuelock {

Result<RigTrace> RigTrace::read_traces(const ClusterConfig& config) {
  RigTrace traces;
  for (const auto& node : config.nodes) {
    const auto path = node.data_directory / kTraceFileName;
    const auto bytes = read_file(path);
    if (!bytes) return tl::unexpected(bytes.error());
    auto trace = decode_trace(*bytes);
    if (!trace) return make_error("{}: {}", path.string(), trace.error().message);
    traces.add_trace(node.id, *std::move(trace));
  }
  return traces;
}

void RigTrace::add_trace(NodeId node, Trace trace) {
  message_types_ = std::move(trace.message_types);
  for (const auto& record : trace.records)
    records_[{node, record.event, record.subject}].push_back(record);
}

std::span<const TraceRecord> RigTrace::get_records(NodeId node, TraceEvent event,
                                                   std::size_t subject) const {
  const auto found = records_.find({node, event, subject});
  if (found == records_.end()) return {};
  return found->second;
}

ShowTime RigTrace::find_time(std::span<const NodeId> nodes, TraceEvent event, LogIndex index,
                             NodeId subject) const {
  auto time = ShowTime::max();
  for (const auto node : nodes) {
    const auto records = get_records(node, event, subject.value);
    const auto found = std::ranges::lower_bound(records, index.value, {}, &TraceRecord::value);
    if (found != records.end()) time = std::min(time, found->time);
  }
  return time;
}

}  // namespace cuelock
