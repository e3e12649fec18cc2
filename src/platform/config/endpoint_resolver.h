#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "base/time.h"
#include "config/cluster_config.h"
#include "system/address.h"

namespace cuelock {

/// Resolves the hosts of all endpoints in the background, and repeats each failed lookup. Every
/// name has its own thread, so that a slow one delays no other. A resolved name is not looked up
/// again, so a name server cannot disturb a running show. Thread-safe.
class EndpointResolver {
 public:
  /// Gets each new address of a name, and the error of its first lookup.
  using Observer = std::function<void(const std::string& host, const Result<in_addr>&)>;

  /// The constructor waits at most this long for the first lookups, so that a starting node loses
  /// no message to a name that resolves at once.
  static constexpr Duration kFirstLookupTimeout = 50ms;

  explicit EndpointResolver(const ClusterConfig& config, Observer observer = {});
  EndpointResolver(const EndpointResolver&) = delete;
  EndpointResolver& operator=(const EndpointResolver&) = delete;
  /// Does not wait for running lookups.
  ~EndpointResolver();

  /// The cluster port of `endpoint` on each of its networks. These three take no lock.
  [[nodiscard]] HostAddresses get_addresses(NodeId endpoint) const;
  [[nodiscard]] sockaddr_in get_address(NodeId endpoint) const {
    return get_addresses(endpoint).front();
  }
  /// Increases after each change of an address.
  [[nodiscard]] std::int64_t get_revision() const;

  /// Waits until `host` has an address or its first lookup has failed.
  [[nodiscard]] Result<in_addr> wait_for_host(const std::string& host) const;
  /// Whether an address of `endpoint` belongs to this machine. It waits as above, and fails if a
  /// name that could be this machine's has not resolved.
  [[nodiscard]] Result<bool> is_local_endpoint(const NodeConfig& endpoint) const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

/// For clients: the addresses that an EndpointResolver on this machine gives `endpoint`, with
/// `port`. It is an error if none resolves. A lookup fails after `timeout`, unless most voters'
/// names are slow too, in which case no command could work.
[[nodiscard]] Result<HostAddresses> resolve_rig_host(const ClusterConfig& config,
                                                     const NodeConfig& endpoint, std::uint16_t port,
                                                     Duration timeout,
                                                     const std::stop_token& stop = {});

}  // namespace cuelock
