#include "transfer/version_sender.h"

#include "config/endpoints.h"
#include "system/clock.h"

namespace cuelock {
namespace {

constexpr Duration kReconnectInterval = 200ms;
constexpr Duration kProgressInterval = 100ms;

}  // namespace

VersionSender::VersionSender(const ClusterConfig& config, const StreamOpener& open_stream,
                             const PieceStore& store, const std::vector<NodeId>& endpoints,
                             std::int64_t bytes_per_second)
    : config_(config),
      open_stream_(open_stream),
      store_(store),
      record_bytes_(encode_push_record(store.get_record())),
      bytes_per_second_(bytes_per_second),
      chain_(endpoints) {
  for (const NodeId endpoint : endpoints)
    threads_.emplace_back([this, endpoint] { run_host(endpoint); });
}

void VersionSender::run_host(NodeId endpoint) {
  do {
    try {
      SecureStream stream = open_stream_(endpoint, stop_);
      return serve_host(endpoint, stream);
    } catch (const std::runtime_error& error) {
      chain_.update_host(endpoint, PushState::kUnreachable, {}, error.what());
    }
  } while (!stop_.wait_for(kReconnectInterval));
}

void VersionSender::serve_host(NodeId endpoint, SecureStream& stream) {
  stream.set_timeout(kBulkTransferTimeout);
  send_push_message(stream,
                    {.verb = PushVerb::kInstall,
                     .bytes_per_second = static_cast<std::uint64_t>(bytes_per_second_)},
                    record_bytes_);
  while (true) {
    const auto [header, text] = receive_push_message(stream);
    const InstallProgress progress{header.required_bytes, header.remaining_bytes,
                                   header.fetched_bytes, header.step_count};
    if (header.verb == PushVerb::kFinish) {
      return chain_.update_host(endpoint, text.empty() ? PushState::kComplete : PushState::kFailed,
                                progress, text);
    }
    if (header.verb == PushVerb::kReadPieceList || header.verb == PushVerb::kReadPieces) {
      std::ignore = serve_pieces(stream, config_, &store_, header);
      continue;
    }
    const bool is_waiting = header.verb == PushVerb::kReportWaiting;
    chain_.update_host(endpoint, is_waiting ? PushState::kWaiting : PushState::kInstalling,
                       progress);
    if (header.verb == PushVerb::kSelectSource) {
      const auto source = chain_.select_source(endpoint, !text.empty());
      stream.send_message(source ? config_.get_process_name(*source) : "");
    }
  }
}

double VersionSender::get_fraction() const {
  double required_bytes = 0;
  double remaining_bytes = 0;
  for (const PushHost& host : chain_.wait_for_hosts(0s)) {
    if (host.state == PushState::kFailed) continue;
    required_bytes += static_cast<double>(host.progress.required_bytes);
    remaining_bytes += static_cast<double>(host.progress.remaining_bytes);
  }
  return required_bytes == 0 ? 1 : 1 - (remaining_bytes / required_bytes);
}

std::vector<PushHost> VersionSender::wait_for_hosts(const MediaProgressHandler& report_progress) {
  // The highest count of each host, so that one which keeps reconnecting makes no progress.
  std::map<NodeId, std::uint64_t> step_counts;
  LocalTime deadline = read_monotonic_clock() + kStallTimeout;
  std::vector<PushHost> hosts;
  do {
    hosts = chain_.wait_for_hosts(kProgressInterval);
    report_progress("Sending", get_fraction());
    for (const PushHost& host : hosts) {
      if (host.progress.step_count <= step_counts[host.endpoint]) continue;
      step_counts[host.endpoint] = host.progress.step_count;
      deadline = read_monotonic_clock() + kStallTimeout;
    }
  } while (!std::ranges::all_of(hosts, &PushHost::is_finished) &&
           read_monotonic_clock() < deadline);
  for (PushHost& host : hosts) {
    if (host.is_finished() || host.state == PushState::kUnreachable) continue;
    host.error = fmt::format("it is still {} after {} s without progress",
                             get_push_state_name(host.state), kStallTimeout / 1s);
    host.state = PushState::kFailed;
  }
  std::ranges::sort(hosts, {}, &PushHost::endpoint);
  return hosts;
}

}  // namespace cuelock
