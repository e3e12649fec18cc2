#include "daemon/daemon.h"

#include <malloc.h>
#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>

#include "config/rig_layout.h"
#include "daemon/event_loop.h"
#include "daemon/roles.h"
#include "maintenance/maintenance_client.h"
#include "maintenance/recent_log.h"
#include "runtime/identity_file.h"
#include "runtime/marker_file.h"
#include "runtime/scheduling.h"
#include "system/clock.h"
#include "system/volatile_directory.h"

namespace cuelock {
namespace {

constexpr std::size_t kLogQueueLength = 256;
constexpr Duration kIdlePollInterval = 20ms;
/// After this long, a node starts if one of its two names has resolved.
constexpr Duration kSecondLookupTimeout = 2s;

/// A blocked standard error loses log lines and never delays the protocol thread.
void start_logger(const ClusterConfig& config, const NodeConfig& endpoint) {
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  spdlog::init_thread_pool(kLogQueueLength, 1, [] { set_thread_priority(Priority::kLogWriter); });
  spdlog::set_default_logger(spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>(endpoint.name));
  try {
    spdlog::default_logger()->sinks().push_back(open_recent_log(config, endpoint));
    spdlog::flush_on(spdlog::level::info);
  } catch (const spdlog::spdlog_ex& error) {
    spdlog::warn("`cuelock logs` will lack the lines of this process: {}", error.what());
  }
}

void log_lookup(const std::string& host, const Result<in_addr>& address) {
  if (address) {
    spdlog::info("host {} has the address {}", host, format_address(*address));
  } else {
    spdlog::warn("{}; retrying every second", address.error().message);
  }
}

/// Maps the first part of the heap now, in huge pages where available. Page faults and TLB misses
/// would otherwise be a large share of the time that a node spends on a burst.
void prefault_heap() {
  constexpr std::size_t kHugePageBytes = 2U << 20U;
  constexpr std::size_t kPrefaultBytes = 4 * kHugePageBytes;
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread exists yet.
  ::mallopt(M_MMAP_THRESHOLD, 2 * kPrefaultBytes);
  ::mallopt(M_TRIM_THRESHOLD, 4 * kPrefaultBytes);
  const std::unique_ptr<void, decltype(&std::free)> block(
      std::aligned_alloc(kHugePageBytes, kPrefaultBytes), &std::free);
  for (const int advice : {MADV_HUGEPAGE, MADV_POPULATE_WRITE})
    ::madvise(block.get(), kPrefaultBytes, advice);
  // From now on a large buffer, such as a log segment, returns to the system when it is freed.
  ::mallopt(M_MMAP_THRESHOLD, kHugePageBytes);
  // NOLINTEND(concurrency-mt-unsafe)
}

void log_resource_usage(LocalTime start_time, Duration decode_cpu_time) {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  spdlog::info("decode_cpu_ns={} total_cpu_ns={} uptime_ns={} peak_rss_kb={}",
               decode_cpu_time.count(), get_cpu_time(usage).count(),
               (read_monotonic_clock() - start_time).count(), usage.ru_maxrss);
}

/// Keeps the event loop reading announcements and link probes.
class IdleNode final : public Node {
 public:
  explicit IdleNode(NodeContext& context) : context_(context) {}

  void receive_message(const Origin& /*origin*/, const Message& /*message*/) override {}
  void poll() override { context_.wake_at(context_.now + kIdlePollInterval); }

 private:
  NodeContext& context_;
};

/// Returns false on a termination signal.
bool wait_for_addresses(const EndpointResolver& resolver, NodeId endpoint,
                        const TerminationSignal& termination) {
  const LocalTime deadline = read_monotonic_clock() + kSecondLookupTimeout;
  while (!std::ranges::all_of(resolver.get_addresses(endpoint), is_resolved)) {
    if (read_monotonic_clock() > deadline &&
        std::ranges::any_of(resolver.get_addresses(endpoint), is_resolved)) {
      spdlog::warn("starting with one network; restart this node once its other name resolves");
      break;
    }
    if (termination.wait_for(kIdlePollInterval)) return false;
  }
  return true;
}

/// Sockets bind any address, so that one interface may be down. With neither address, the node has
/// been started on the wrong machine, or too early.
void check_local_address(HostAddresses addresses) {
  std::erase_if(addresses, std::not_fn(is_resolved));
  if (std::ranges::any_of(addresses, is_local_address, &sockaddr_in::sin_addr)) return;
  throw std::system_error(EADDRNOTAVAIL, std::generic_category(),
                          "cannot bind " + format_address(addresses.front()));
}

Result<> run_role(const LocalEndpoint& endpoint, EventLoop& loop, bool& needs_stored_log) {
  const ClusterConfig& config = endpoint.config;
  if (!endpoint.node) {
    spdlog::info("this host is idle until `cuelock {}` assigns a node to it",
                 config.rig.is_absent(endpoint.settings.id) ? "rig apply" : "replace");
    IdleNode idle(loop.get_context());
    loop.run_steps(idle, [&] { idle.poll(); });
    return {};
  }
  NodeConfig node = config.get_node(*endpoint.node);
  // Every server binds these addresses, without a lookup of its own.
  HostAddresses addresses = endpoint.addresses;
  std::erase_if(addresses, std::not_fn(is_resolved));
  node.host = format_address(addresses.front().sin_addr);
  node.second_host = addresses.size() > 1 ? format_address(addresses.back().sin_addr) : "";
  const auto start_time = read_monotonic_clock();
  if (auto result = claim_data_directory(config, node); !result) return result;
  // Version 0.1.0 kept the markers of every user there.
  if (!node.marker_path.empty()) migrate_marker(kSharedMemoryDirectory, node.marker_path);
  apply_node_scheduling(config, node.id);
  ::prctl(PR_SET_TIMERSLACK, 1);
  spdlog::info("started on {}:{} as incarnation {:016x} of {}", fmt::join(node.list_hosts(), ","),
               node.cluster_port, loop.get_context().incarnation.value, node.name);
  Duration decode_cpu_time{};
  if (node.role == Role::kVoter) {
    run_voter(config, node, loop);
  } else if (node.role == Role::kSink) {
    run_sink(config, node, loop, needs_stored_log);
  } else if (auto result = run_player(config, node.id, endpoint.resolver, loop, decode_cpu_time);
             !result) {
    return result;
  }
  log_resource_usage(start_time, decode_cpu_time);
  return {};
}

Result<StopReason> run_assigned_nodes(ClusterConfig& config, const NodeConfig& endpoint,
                                      const TerminationSignal& termination) {
  const EndpointResolver resolver(config, log_lookup);
  if (!wait_for_addresses(resolver, endpoint.id, termination)) return StopReason::kSignal;
  const auto cores = list_allowed_cores();
  bool needs_stored_log = false;
  while (!termination.wait_for(0s)) {
    const ClusterConfig current = config;
    auto node = find_assigned_node(current, current.hosts, endpoint.id);
    if (node && is_on_unknown_spare(current, *node)) {
      spdlog::warn(
          "{} runs on {}, which this cluster.toml lacks; install the current directory here",
          endpoint.name, current.hosts.get_assignment(*node).spare);
      node.reset();
    }
    const LocalEndpoint local{current, endpoint, resolver, node};
    check_local_address(local.addresses);
    EventLoop loop(local, termination);
    if (const auto result = run_role(local, loop, needs_stored_log); !result)
      return tl::unexpected(result.error());
    set_thread_priority(Priority::kNormal);
    set_thread_cores(cores);
    if (const auto request = loop.get_maintenance().get_stop_request()) {
      const bool restarts = request == MaintenanceVerb::kRestart;
      spdlog::info("stopping for `cuelock {}`", restarts ? "restart" : "shutdown");
      return restarts ? StopReason::kRestartRequest : StopReason::kShutdownRequest;
    }
    apply_host_table(config, loop.get_context().hosts);
  }
  return StopReason::kSignal;
}

/// Installs the layout of the first voter that has more surfaces than `config`.
Result<> update_layout(const ClusterConfig& config) {
  for (const NodeId voter : config.rig.list_nodes(Role::kVoter)) {
    const auto state = MaintenanceClient::create_for_node(config, voter).get_layout();
    if (!state) continue;
    const auto changed = preview_layout(config, state->installed_layout);
    if (changed && changed->rig.surfaces.size() > config.rig.surfaces.size())
      return install_layout(config.directory, state->installed_layout);
  }
  return make_error("no running voter has a layout with more surfaces");
}

/// With a cluster.toml from before `rig apply` added a surface, Rig::require_surface_count or an
/// earlier lookup of an added id throws.
Result<StopReason> run_with_current_layout(ClusterConfig& config, const NodeConfig& endpoint,
                                           const TerminationSignal& termination) {
  const auto cores = list_allowed_cores();
  try {
    return run_assigned_nodes(config, endpoint, termination);
  } catch (const std::out_of_range& error) {
    set_thread_priority(Priority::kNormal);
    set_thread_cores(cores);
    if (const auto result = update_layout(config); !result) {
      spdlog::warn("cluster.toml was not updated: {}", result.error().message);
      throw;
    }
    spdlog::warn("cluster.toml lacked a surface; restarting with the layout of a voter");
    return StopReason::kRestartRequest;
  }
}

}  // namespace

Result<StopReason> run_endpoint(ClusterConfig config, const NodeConfig& endpoint) {
  if (config.profile != DirectoryProfile::kComplete &&
      (config.profile != DirectoryProfile::kPlayer || endpoint.http_port != 0)) {
    return make_error("{} lacks the secrets of {}; use the directory of its host",
                      config.directory.string(), endpoint.name);
  }
  const TerminationSignal termination;
  prefault_heap();
  start_logger(config, endpoint);
  // The caller prints the error too, but `cuelock logs` has only the logger's lines.
  try {
    auto reason = run_with_current_layout(config, endpoint, termination);
    if (!reason) spdlog::error("exiting: {}", reason.error().message);
    return reason;
  } catch (const std::exception& error) {
    spdlog::error("exiting: {}", error.what());
    throw;
  }
}

}  // namespace cuelock
