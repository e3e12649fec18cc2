#pragma once

#include <map>

#include "config/cluster_config.h"
#include "daemon/trace_format.h"

namespace cuelock {

/// The traces of all nodes, indexed by event.
class RigTrace {
 public:
  /// Reads the trace in each node's data directory.
  [[nodiscard]] static Result<RigTrace> read_traces(const ClusterConfig& config);
  void add_trace(NodeId node, Trace trace);

  /// In the order of recording.
  [[nodiscard]] std::span<const TraceRecord> get_records(NodeId node, TraceEvent event,
                                                         std::size_t subject = 0) const;
  /// The first time at which `event` covered `index` on one of `nodes`, or ShowTime::max().
  [[nodiscard]] ShowTime find_time(std::span<const NodeId> nodes, TraceEvent event, LogIndex index,
                                   NodeId subject = {}) const;
  [[nodiscard]] const std::vector<std::string>& get_message_types() const { return message_types_; }

 private:
  std::map<std::tuple<NodeId, TraceEvent, std::size_t>, std::vector<TraceRecord>> records_;
  std::vector<std::string> message_types_;
};

}  // namespace cuelock
