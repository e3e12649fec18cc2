#include "maintenance/host_announcer.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include "config/endpoints.h"
#include "maintenance/host_datagram.h"
#include "system/background_priority.h"
#include "wire/secure_channel.h"

namespace cuelock {
namespace {

constexpr Duration kAnnounceInterval = 500ms;

}  // namespace

HostAnnouncer::HostAnnouncer(const LocalEndpoint& endpoint)
    : endpoint_(endpoint), hosts_(endpoint.config.hosts) {
  // Assignments outlive the removal of the last spare from cluster.toml.
  if (!endpoint.config.spares.empty() || endpoint.settings.role != Role::kPlayer) {
    thread_ = std::jthread([this] { run_announcer(); });
  }
}

void HostAnnouncer::set_hosts(const HostTable& hosts) {
  const std::scoped_lock lock(mutex_);
  hosts_ = hosts;
  changed_.notify();
}

HostTable HostAnnouncer::get_hosts() const {
  const std::scoped_lock lock(mutex_);
  return hosts_;
}

void HostAnnouncer::run_announcer() {
  enter_background("announcer", BackgroundPriority::kLow);
  while (!stop_.is_requested()) {
    changed_.consume_notifications();
    const HostTable hosts = get_hosts();
    try {
      send_assignments(hosts);
      store_hosts(hosts);
    } catch (const std::system_error& error) {
      spdlog::warn("host assignments: {}", error.what());
    }
    std::ignore = stop_.wait_for_events(changed_.get_descriptor(), POLLIN,
                                        hosts.get_revision() == 0 ? 1h : kAnnounceInterval);
  }
}

void HostAnnouncer::store_hosts(const HostTable& hosts) {
  if (std::exchange(stored_revision_, hosts.get_revision()) == hosts.get_revision()) return;
  update_replacements_file(endpoint_.config, hosts);
}

void HostAnnouncer::send_assignments(const HostTable& hosts) {
  if (!endpoint_.node) return;
  auto assignments = hosts.list_assignments();
  // A player announces only its own move, which suffices to reach a sink that no voter reaches.
  if (endpoint_.config.rig.get_role(*endpoint_.node) == Role::kPlayer) {
    std::erase_if(assignments, [&](const auto& other) { return other.node != endpoint_.node; });
  }
  if (assignments.empty()) return;
  if (!socket_) socket_.emplace(endpoint_.get_source_addresses(), kMaxDatagramBytes);
  const auto endpoints = list_endpoint_ids(endpoint_.config);
  for (const HostAssignment& assignment : assignments) {
    const std::string datagram = seal_host_datagram(endpoint_.config.cluster_key, assignment);
    for (const NodeId id : endpoints) {
      socket_->send_batch(get_deferred_addresses(endpoint_.resolver.get_addresses(id)), datagram);
    }
  }
}

}  // namespace cuelock
