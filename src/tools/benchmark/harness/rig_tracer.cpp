#include "benchmark/harness/rig_tracer.h"

#include "daemon/trace_format.h"
#include "maintenance/maintenance_client.h"
#include "system/files.h"

namespace cuelock {

RigTracer::RigTracer(const ClusterConfig& config) {
  for (const NodeConfig& node : config.nodes) {
    traces_.push_back(std::async(std::launch::async, &MaintenanceClient::record_trace,
                                 MaintenanceClient::create_for_node(config, node.id),
                                 stop_.get_token()));
  }
}

void RigTracer::write_traces(const ClusterConfig& recording) {
  stop_.request_stop();
  for (auto trace = traces_.begin(); const NodeConfig& node : recording.nodes) {
    std::filesystem::create_directories(node.data_directory);
    write_file(node.data_directory / kTraceFileName, unwrap_result(trace++->get()));
  }
}

}  // namespace cuelock
