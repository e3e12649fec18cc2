#include "benchmark/harness/supervised_cluster.h"

#include <algorithm>

#include "benchmark/harness/running_rig.h"
#include "benchmark/interruption.h"
#include "runtime/scheduling.h"
#include "system/clock.h"

namespace cuelock {
namespace {

constexpr Duration kMinHealthTimeout = 30s;
constexpr Duration kHealthTimeoutPerSurface = 200ms;
/// A record is sent one tick early and stays in the status for one tick; the rest is margin.
constexpr int kRecordExpiryTicks = 6;
constexpr Duration kRigCheckInterval = 1s;
constexpr Duration kMaxRigHealthAge = 2s;

}  // namespace

SupervisedCluster::SupervisedCluster(ClusterConfig config, LocalClusterOptions options,
                                     bool is_running_rig, const TerminationSignal& termination,
                                     ProgressDisplay& progress,
                                     std::function<std::size_t()> count_acknowledgements)
    : LocalCluster(std::move(config), std::move(options)),
      is_running_rig_(is_running_rig),
      termination_(termination),
      progress_(progress),
      count_acknowledgements_(std::move(count_acknowledgements)) {}

SupervisedCluster::~SupervisedCluster() {
  if (is_running_rig_) return;
  stop_all_nodes();
  remove_markers();
}

void SupervisedCluster::sleep_until(LocalTime deadline) {
  while (read_slewed_clock() < deadline) {
    poll_cluster();
    if (termination_.wait_for(std::min(deadline - read_slewed_clock(), kPollInterval))) {
      throw BenchmarkInterrupted();
    }
  }
}

void SupervisedCluster::sleep_for(Duration duration) {
  sleep_until(read_slewed_clock() + duration);
}

ClusterStatus SupervisedCluster::wait_until_healthy() {
  const auto timeout =
      kMinHealthTimeout + (std::ssize(get_rig().surfaces) * kHealthTimeoutPerSurface);
  const auto deadline = read_slewed_clock() + timeout;
  HealthHistory history(get_rig(), is_running_rig_ ? kMaxRigHealthAge : Duration());
  auto status = check_health(history);
  for (; !status; status = check_health(history)) {
    if (read_slewed_clock() > deadline) {
      throw std::runtime_error(fmt::format("the cluster is not healthy after {} s: {}",
                                           timeout / 1s, status.error().message));
    }
    sleep_for(kPollInterval);
  }
  leader_ = status->leader.value();
  return *status;
}

ClusterStatus SupervisedCluster::fetch_sink_status() const {
  return unwrap_result(client_.fetch_sink_status());
}

MediaStatus SupervisedCluster::fetch_media_status(NodeId player) const {
  const auto players = fetch_sink_status().players;
  const auto found = std::ranges::find(players, player, &PlayerMedia::player);
  return found == players.end() ? MediaStatus() : found->status;
}

std::vector<NodeId> SupervisedCluster::fetch_standbys() {
  auto status = fetch_sink_status();
  if (count_standbys(status) < status.surfaces.size()) status = wait_until_healthy();
  std::vector<NodeId> standbys(status.surfaces.size());
  std::ranges::transform(status.surfaces, standbys.begin(),
                         [](const auto& surface) { return surface.standby.value(); });
  return standbys;
}

void SupervisedCluster::kill_node_at(NodeId node, LocalTime time) {
  set_thread_priority(Priority::kSink);
  sleep_until(time);
  kill_node(node);
  set_thread_priority(Priority::kNormal);
}

void SupervisedCluster::kill_player(NodeId player) {
  kill_node(player);
  sleep_for(kRecordExpiryTicks * get_rig().frame_rate.get_period());
}

void SupervisedCluster::clear_data_directory(NodeId node) const {
  const auto& data_directory = get_config().get_node(node).data_directory;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory)) {
    std::filesystem::remove_all(entry);
  }
}

std::vector<double> SupervisedCluster::list_sink_cpu_shares() const {
  std::vector<double> shares(sink_cpus_.size());
  std::ranges::transform(sink_cpus_, shares.begin(), &CpuMeter::get_cpu_share);
  return shares;
}

void SupervisedCluster::poll_cluster() {
  if (const auto exits = reap_exited_nodes(); !exits.empty()) {
    const auto& [node, description, exit_status] = exits.front();
    throw std::runtime_error(fmt::format("{} {}; see {}", get_rig().get_node_name(node),
                                         description, get_log_path(node).string()));
  }
  leader_cpu_.sample_process(get_pid(leader_));
  for (std::size_t index = 0; index < sink_cpus_.size(); ++index)
    sink_cpus_[index].sample_process(get_pid(get_rig().get_sink(index)));
  if (is_running_rig_) check_running_rig();
  if (progress_.is_status_due()) print_status();
}

void SupervisedCluster::check_running_rig() {
  if (read_slewed_clock() < next_rig_check_at_) return;
  if (const auto status = client_.fetch_status(); status && get_rig().is_voter(status->node))
    unwrap_result(check_no_show(*status));
  next_rig_check_at_ = read_slewed_clock() + kRigCheckInterval;
}

void SupervisedCluster::print_status() {
  const auto status = client_.fetch_sink_status();
  if (!status || !status->show_frame) return;
  progress_.print_status(fmt::format(
      "frame {}, leader {}, {}/{} standbys, {} acknowledgements", status->show_frame->value,
      status->leader ? get_rig().get_node_name(*status->leader) : "none", count_standbys(*status),
      status->surfaces.size(), count_acknowledgements_()));
}

Result<ClusterStatus> SupervisedCluster::check_health(HealthHistory& history) const {
  std::vector<ClusterStatus> statuses;
  for (const NodeId node : get_rig().list_voters_and_sinks()) {
    auto status = client_.fetch_status(node);
    if (!status) return tl::unexpected(status.error());
    statuses.push_back(*std::move(status));
  }
  return history.check_poll(std::move(statuses), read_slewed_clock());
}

}  // namespace cuelock
