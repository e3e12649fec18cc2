#include "config/endpoint_resolver.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <thread>
#include <utility>

#include "config/endpoints.h"
#include "config/host_address.h"

namespace cuelock {
namespace {

/// For a detached thread, whose creator may not have created its TerminationSignal yet.
void block_all_signals() {
  sigset_t signals;
  ::sigfillset(&signals);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

bool can_resolve_majority(const ClusterConfig& config) {
  const EndpointResolver resolver(config);
  const auto resolved_count =
      std::ranges::count_if(config.rig.list_nodes(Role::kVoter), [&](NodeId voter) {
        return std::ranges::any_of(
            resolver.get_addresses(get_assigned_endpoint(config, config.hosts, voter)),
            is_resolved);
      });
  return std::cmp_greater(resolved_count, config.rig.voter_count / 2);
}

Result<sockaddr_in> resolve_with_timeout(const ClusterConfig& config, const std::string& host,
                                         std::uint16_t port, Duration timeout,
                                         const std::stop_token& stop) {
  if (is_numeric_host(host)) return resolve_address(host, port);
  struct Lookup {
    std::mutex mutex;
    std::condition_variable_any finished;
    std::optional<Result<sockaddr_in>> address;
  };
  const auto lookup = std::make_shared<Lookup>();
  std::thread([lookup, host, port] {
    block_all_signals();
    auto address = resolve_address(host, port);
    const std::scoped_lock lock(lookup->mutex);
    lookup->address = std::move(address);
    lookup->finished.notify_all();
  }).detach();
  std::unique_lock lock(lookup->mutex);
  const auto is_finished = [&] { return lookup->address.has_value(); };
  if (!lookup->finished.wait_for(lock, stop, timeout, is_finished) && !stop.stop_requested()) {
    lock.unlock();
    const bool is_only_slow_name = can_resolve_majority(config);
    lock.lock();
    if (!is_only_slow_name) lookup->finished.wait(lock, stop, is_finished);
  }
  return lookup->address.value_or(
      make_error("cannot resolve host {:?} within {} ms", host, timeout / 1ms));
}

Result<sockaddr_in> resolve_client_address(const ClusterConfig& config, const std::string& host,
                                           std::uint16_t port, Duration timeout,
                                           const std::stop_token& stop) {
  auto address = resolve_with_timeout(config, host, port, timeout, stop);
  if (!address || !is_loopback_alias(host, address->sin_addr)) return address;
  return EndpointResolver(config).wait_for_host(host).map(
      [&](in_addr selected) { return sockaddr_in{AF_INET, htons(port), selected}; });
}

}  // namespace

/// Shared with the threads, which are detached because getaddrinfo cannot be interrupted.
struct EndpointResolver::State {
  struct Host {
    std::atomic<in_addr_t> address = INADDR_ANY;
    bool is_final = false;
    std::size_t network = 0;
  };

  void run_lookups(const std::string& name) {
    constexpr Duration kRetryInterval = 1s;
    block_all_signals();
    while (true) {
      const auto lookup = resolve_address(name, 0);
      std::unique_lock lock(mutex);
      if (!lookup && !lookups.at(name) && observer) observer(name, tl::unexpected(lookup.error()));
      lookups.at(name) = lookup;
      update_addresses();
      changed.notify_all();
      if (hosts.at(name).is_final ||
          stopped.wait_for(lock, kRetryInterval, [&] { return is_stopping; }))
        return;
    }
  }

  [[nodiscard]] HostLookups list_lookups(std::size_t network) const {
    HostLookups selected = lookups;
    std::erase_if(selected,
                  [&](const auto& entry) { return hosts.at(entry.first).network != network; });
    return selected;
  }

  void update_addresses() {
    for (auto& [name, host] : hosts) {
      const auto& lookup = lookups.at(name);
      if (host.is_final || !lookup || !*lookup) continue;
      std::optional selected = MachineAddress{(*lookup)->sin_addr};
      if (is_loopback_alias(name, selected->address))
        selected = select_machine_address(selected->address, list_lookups(host.network), control);
      // The loss of a route must not replace one provisional address with another.
      const bool is_usable = host.address != INADDR_ANY && !is_loopback_address({host.address});
      if (!selected || (is_usable && !selected->is_final)) continue;
      host.is_final = selected->is_final;
      if (host.address.exchange(selected->address.s_addr) == selected->address.s_addr) continue;
      ++revision;
      if (observer && !is_numeric_host(name)) observer(name, selected->address);
    }
  }

  ControlConfig control;
  /// The keys are constant.
  std::map<std::string, Host> hosts;
  /// The hosts and the cluster port of each endpoint.
  std::map<NodeId, std::pair<std::vector<const Host*>, std::uint16_t>> endpoints;
  std::atomic<std::int64_t> revision = 0;

  std::mutex mutex;
  std::condition_variable changed;
  std::condition_variable stopped;
  HostLookups lookups;
  Observer observer;
  bool is_stopping = false;
};

EndpointResolver::EndpointResolver(const ClusterConfig& config, Observer observer)
    : state_(std::make_shared<State>()) {
  state_->control = config.control;
  state_->observer = std::move(observer);
  for (const NodeConfig& endpoint : list_endpoints(config)) {
    auto& [hosts, port] = state_->endpoints[endpoint.id];
    port = endpoint.cluster_port;
    for (const std::string& name : endpoint.list_hosts()) {
      state_->hosts[name].network = hosts.size();
      hosts.push_back(&state_->hosts[name]);
      auto& lookup = state_->lookups[name];
      if (is_numeric_host(name)) lookup = resolve_address(name, 0);
    }
  }
  state_->update_addresses();
  for (const auto& [name, host] : state_->hosts) {
    if (!is_numeric_host(name)) std::thread(&State::run_lookups, state_, name).detach();
  }
  std::unique_lock lock(state_->mutex);
  state_->changed.wait_for(lock, kFirstLookupTimeout, [&] {
    return std::ranges::all_of(state_->lookups,
                               [](const auto& entry) { return entry.second.has_value(); });
  });
}

EndpointResolver::~EndpointResolver() {
  const std::scoped_lock lock(state_->mutex);
  state_->observer = {};
  state_->is_stopping = true;
  state_->stopped.notify_all();
}

HostAddresses EndpointResolver::get_addresses(NodeId endpoint) const {
  const auto& [hosts, port] = state_->endpoints.at(endpoint);
  HostAddresses addresses;
  for (const auto* host : hosts) addresses.push_back({AF_INET, htons(port), {host->address}});
  return addresses;
}

std::int64_t EndpointResolver::get_revision() const {
  return state_->revision;
}

Result<in_addr> EndpointResolver::wait_for_host(const std::string& host) const {
  std::unique_lock lock(state_->mutex);
  const auto& address = state_->hosts.at(host).address;
  for (; address == INADDR_ANY; state_->changed.wait(lock)) {
    if (const auto& lookup = state_->lookups.at(host); lookup && !*lookup)
      return tl::unexpected(lookup->error());
  }
  return in_addr{address};
}

Result<bool> EndpointResolver::is_local_endpoint(const NodeConfig& endpoint) const {
  Result<bool> result = false;
  for (const std::string& host : endpoint.list_hosts()) {
    const auto is_local = wait_for_host(host).map(is_local_address);
    if (is_local.value_or(false)) return true;
    if (!is_local) result = is_local;
  }
  return result;
}

Result<HostAddresses> resolve_rig_host(const ClusterConfig& config, const NodeConfig& endpoint,
                                       std::uint16_t port, Duration timeout,
                                       const std::stop_token& stop) {
  HostAddresses addresses;
  Error error;
  for (const std::string& host : endpoint.list_hosts()) {
    const auto address = resolve_client_address(config, host, port, timeout, stop);
    if (!address) error = address.error();
    addresses.push_back(address.value_or(sockaddr_in()));
  }
  if (std::ranges::any_of(addresses, is_resolved)) return addresses;
  return tl::unexpected(error);
}

}  // namespace cuelock
