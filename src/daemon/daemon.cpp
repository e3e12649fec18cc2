#include "daemon/daemon.h"

#include <malloc.h>
#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>

#include "daemon/event_loop.h"
#include "daemon/player_host.h"
#include "daemon/sink_host.h"
#include "daemon/voter_host.h"
#include "runtime/identity_file.h"
#include "runtime/scheduling.h"
#include "system/address.h"
#include "system/clock.h"

namespace cuelock {
namespace {

constexpr std::size_t kLogQueueLength = 256;

/// A blocked standard error loses log lines and never delays the protocol thread.
void start_logger(const std::string& node_name) {
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  spdlog::init_thread_pool(kLogQueueLength, 1, [] { set_thread_priority(Priority::kLogWriter); });
  spdlog::set_default_logger(spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>(node_name));
}

/// Maps the first part of the heap now, in huge pages where available. Page faults and TLB misses
/// would otherwise be a large share of the time that a node spends on a burst.
void prefault_heap() {
  constexpr std::size_t kHugePageBytes = 2U << 20U;
  constexpr std::size_t kPrefaultBytes = 4 * kHugePageBytes;
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread exists yet.
  ::mallopt(M_MMAP_THRESHOLD, 2 * kPrefaultBytes);
  ::mallopt(M_TRIM_THRESHOLD, 4 * kPrefaultBytes);
  // NOLINTEND(concurrency-mt-unsafe)
  const std::unique_ptr<void, decltype(&std::free)> block(
      std::aligned_alloc(kHugePageBytes, kPrefaultBytes), &std::free);
  for (const int advice : {MADV_HUGEPAGE, MADV_POPULATE_WRITE})
    ::madvise(block.get(), kPrefaultBytes, advice);
}

void log_resource_usage(LocalTime start_time, Duration decode_cpu_time) {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  const Duration cpu_time =
      std::chrono::seconds(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
      std::chrono::microseconds(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
  spdlog::info("decode_cpu_ns={} total_cpu_ns={} uptime_ns={} peak_rss_kb={}",
               decode_cpu_time.count(), cpu_time.count(),
               (read_monotonic_clock() - start_time).count(), usage.ru_maxrss);
}

}  // namespace

Result<> run_node(const ClusterConfig& config, NodeId id) {
  std::vector<sockaddr_in> addresses;
  for (const auto& node : config.nodes) {
    const auto address = resolve_address(node.host, node.cluster_port);
    if (!address) return make_error("{}: {}", node.name, address.error().message);
    addresses.push_back(*address);
  }
  const auto& node = config.get_node(id);
  const auto start_time = read_monotonic_clock();
  const TerminationSignal termination;
  prefault_heap();
  start_logger(node.name);
  if (auto result = claim_data_directory(config, node); !result) return result;
  apply_node_scheduling(config, id);
  ::prctl(PR_SET_TIMERSLACK, 1);

  EventLoop loop(config, id, addresses, termination);
  spdlog::info("started on {}:{} as incarnation {:016x}", node.host, node.cluster_port,
               loop.get_context().incarnation.value);
  Duration decode_cpu_time{};
  if (node.role == Role::kVoter) {
    run_voter(config, node, loop);
  } else if (node.role == Role::kSink) {
    run_sink(config, node, loop);
  } else if (auto result = run_player(config, id, addresses, loop, decode_cpu_time); !result) {
    return result;
  }
  log_resource_usage(start_time, decode_cpu_time);
  return {};
}

}  // namespace cuelock
