// Cluster's counterparts of `cuelock replace` and of the daemon's HostAnnouncer, and the fault
// kinds that use them. A replaced host stays on the network, and may run until it learns of its
// successor.

#include "sim/faults/fault_injector.h"

namespace cuelock::sim {
namespace {

constexpr Duration kAnnouncementInterval = 10ms;
/// Each round reaches few hosts, so that they learn of a replacement at very different times.
constexpr std::int64_t kAnnouncementPercent = 3;

}  // namespace

void Cluster::propose_replacement(NodeId node) {
  if (!std::exchange(is_announcing_, true)) announce_assignments();
  const auto leader = find_leader();
  if (!leader) return;
  const auto generation = get_host(node).get_generation() + 1;
  get_host(*leader).enqueue_proposal(
      {node, generation, fmt::format("spare-{}-{}", node.value, generation)});
  mark_links_faulty(node);
}

void Cluster::mark_links_faulty(NodeId node) {
  network_.add_two_way_fault({node}, nodes_, {}, 2 * kAnnouncementInterval);
}

void Cluster::announce_assignments() {
  scheduler_.schedule_task(kAnnouncementInterval, [this] { announce_assignments(); });
  for (const auto node : nodes_) {
    const Host& host = get_host(node);
    if (!host.is_running()) continue;
    for (const auto& assignment : host.get_hosts().list_assignments()) {
      if (assignment.generation > get_host(assignment.node).get_generation())
        start_spare(assignment);
      if (!rig_.is_player(node) || node == assignment.node) send_assignment(host, assignment);
    }
    for (const auto peer : nodes_) {
      if (!host.has_route_to(get_host(peer))) mark_links_faulty(peer);
    }
  }
}

void Cluster::send_assignment(const Host& sender, const HostAssignment& assignment) {
  if (get_time() < std::max(announcement_loss_end_, sender.get_pause_end())) return;
  for (const auto& receiver : hosts_) {
    if (random_.draw_chance(kAnnouncementPercent) &&
        !network_.is_down_since(sender.get_id(), receiver->get_id(), get_time())) {
      receiver->enqueue_assignment(assignment);
    }
  }
}

void Cluster::start_spare(const HostAssignment& assignment) {
  report_fault("start_spare", rig_.get_node_name(assignment.node));
  auto spare = std::make_unique<Host>(scheduler_, random_, rig_, assignment.node);
  spare->become_spare(assignment);
  hosts_.push_back(std::exchange(hosts_[rig_.get_node_index(assignment.node)], std::move(spare)));
  start_process(assignment.node);
}

std::vector<Host*> Cluster::list_hosts(NodeId node) const {
  std::vector<Host*> hosts;
  for (const auto& host : hosts_) {
    if (host->get_id() == node) hosts.push_back(host.get());
  }
  return hosts;
}

/// The operator replaces a host that has crashed, stalls or works. It returns afterwards.
void FaultInjector::replace_host(NodeId node, Duration duration) {
  Host& old_host = cluster_.get_host(node);
  if (rig_.get_role(node) == Role::kVoter) {
    // Until the replacement commits, an earlier rollback of the old disk still counts.
    if (!reserve_disk_loss(node, damaged_voters_.contains(node) && damaged_voters_[node])) return;
    proposed_generations_[node] = cluster_.list_hosts(node).front()->get_generation() + 1;
  }
  if (random_.draw_chance(40)) old_host.kill_process();
  if (random_.draw_chance(40)) old_host.pause_process(duration);
  if (random_.draw_chance(50)) cluster_.drop_announcements(4 * duration);
  schedule_step(0s, [this, node] { cluster_.propose_replacement(node); });
  for (const int multiple : {1, 2, 3}) {
    schedule_step(multiple * duration, [this, node, &old_host] {
      if (&old_host != &cluster_.get_host(node)) return old_host.start_process();
      cluster_.start_process(node);
      cluster_.propose_replacement(node);
    });
  }
}

/// Some hosts then reboot and forget the replacement, so that they follow the old sink again.
void FaultInjector::replace_sink(NodeId node, Duration duration) {
  replace_host(draw_sink(), duration);
  schedule_step(random_.draw_duration(0s, 2 * duration),
                [this, node, duration] { reboot_group(node, duration / 4); });
}

}  // namespace cuelock::sim
