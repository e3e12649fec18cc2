#include "runtime/local_cluster.h"

#include "runtime/marker_file.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <future>

#include "base/invariant.h"
#include "config/endpoints.h"
#include "runtime/child_process.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// The time between SIGTERM and SIGKILL.
constexpr Duration kTerminationTimeout = 10s;

std::string describe_exit(int wait_status) {
  return WIFSIGNALED(wait_status) ? fmt::format("was killed by signal {}", WTERMSIG(wait_status))
                                  : fmt::format("exited with status {}", WEXITSTATUS(wait_status));
}

}  // namespace

LocalCluster::LocalCluster(ClusterConfig config, LocalClusterOptions options)
    : config_(std::move(config)),
      options_(std::move(options)),
      endpoints_(list_endpoint_ids(config_)),
      pids_(config_.get_endpoint_count()) {}

LocalCluster::~LocalCluster() {
  try {
    stop_all_nodes();
  } catch (const std::exception& error) {
    // The end of the spawner thread kills the remaining children.
    spdlog::error("cannot stop the nodes in order: {}", error.what());
  }
}

void LocalCluster::start_nodes(std::span<const NodeId> nodes) {
  for (const bool is_sink : {false, true}) {
    for (const NodeId node : nodes) {
      if (config_.rig.is_sink(node) == is_sink) start_node(node);
    }
  }
}

void LocalCluster::start_all_nodes() {
  start_nodes(endpoints_);
}

void LocalCluster::start_node(NodeId node) {
  const SpawnOptions spawn_options{
      .arguments = {options_.executable, "node", config_.directory, config_.get_node(node).name},
      .output_path = get_log_path(node),
      .clock_offset = options_.clock_offsets.empty()
                          ? Duration()
                          : options_.clock_offsets.at(config_.get_endpoint_index(node))};
  std::filesystem::create_directories(spawn_options.output_path.parent_path());
  // This thread alone owns the task, and so any exception in its result.
  std::packaged_task<pid_t()> task([&spawn_options] { return spawn_process(spawn_options); });
  auto pid = task.get_future();
  const auto done = std::make_shared<std::promise<void>>();
  const auto completion = done->get_future();

  const std::scoped_lock lock(mutex_);
  CUELOCK_INVARIANT(!pids_.at(config_.get_endpoint_index(node)));
  spawner_.post_task([&task, done] {
    task();
    done->set_value();
  });
  completion.wait();
  pids_.at(config_.get_endpoint_index(node)) = pid.get();
}

void LocalCluster::signal_node(NodeId node, int signal) {
  const std::scoped_lock lock(mutex_);
  if (const auto pid = pids_.at(config_.get_endpoint_index(node))) ::kill(*pid, signal);
}

void LocalCluster::kill_node(NodeId node) {
  signal_node(node, SIGKILL);
  reap_node(node, Duration::zero());
}

void LocalCluster::restart_node(NodeId node) {
  kill_node(node);
  start_node(node);
}

void LocalCluster::stop_all_nodes() {
  stop_nodes(config_.rig.list_sinks());
  stop_nodes(endpoints_);
}

void LocalCluster::stop_nodes(std::span<const NodeId> nodes) {
  for (const NodeId node : nodes) {
    signal_node(node, SIGTERM);
    signal_node(node, SIGCONT);
  }
  const LocalTime deadline = read_monotonic_clock() + kTerminationTimeout;
  for (const NodeId node : nodes) reap_node(node, deadline - read_monotonic_clock());
}

void LocalCluster::reap_node(NodeId node, Duration timeout) {
  // The pid is forgotten before it is reaped, so that no thread signals a reused pid.
  std::unique_lock lock(mutex_);
  const auto pid = std::exchange(pids_.at(config_.get_endpoint_index(node)), std::nullopt);
  lock.unlock();
  if (pid) reap_process(*pid, timeout);
}

std::vector<NodeExit> LocalCluster::reap_exited_nodes() {
  const std::scoped_lock lock(mutex_);
  std::vector<NodeExit> exits;
  for (const NodeId node : endpoints_) {
    auto& pid = pids_.at(config_.get_endpoint_index(node));
    int wait_status = 0;
    if (!pid || ::waitpid(*pid, &wait_status, WNOHANG) == 0) continue;
    pid.reset();
    exits.push_back({node, describe_exit(wait_status), WEXITSTATUS(wait_status)});
  }
  return exits;
}

std::optional<pid_t> LocalCluster::get_pid(NodeId node) const {
  const std::scoped_lock lock(mutex_);
  return pids_.at(config_.get_endpoint_index(node));
}

std::filesystem::path LocalCluster::get_log_path(NodeId node) const {
  return config_.directory / "logs" / (config_.get_node(node).name + ".log");
}

void LocalCluster::remove_marker(NodeId node) const {
  const NodeConfig& settings = config_.get_node(node);
  std::filesystem::remove(settings.role == Role::kPlayer ? get_player_marker_path(config_, settings)
                                                         : settings.marker_path);
}

void LocalCluster::remove_markers() const {
  for (const NodeConfig& node : config_.nodes) remove_marker(node.id);
  std::filesystem::remove(config_.get_budget_path());
}

}  // namespace cuelock
