#pragma once

#include <thread>

#include "staging/stage_media.h"
#include "transfer/push_chain.h"
#include "transfer/push_protocol.h"

namespace cuelock {

/// The operator's side of a transfer. It tells each host to install the version and where to fetch
/// it, and supplies the first host of the chain. It only makes outgoing connections.
class VersionSender {
 public:
  /// A push ends after this long without progress on any host.
  static constexpr Duration kStallTimeout = 30s;

  /// Starts at once. `store` may still be filling. `bytes_per_second` limits each host.
  VersionSender(const ClusterConfig& config, const StreamOpener& open_stream,
                const PieceStore& store, const std::vector<NodeId>& endpoints,
                std::int64_t bytes_per_second);
  ~VersionSender() { stop_.request_stop(); }

  /// Every host of the result is complete, failed or unreachable.
  [[nodiscard]] std::vector<PushHost> wait_for_hosts(const MediaProgressHandler& report_progress);
  /// The installed share of the bytes that the working hosts lacked.
  [[nodiscard]] double get_fraction() const;

 private:
  void run_host(NodeId endpoint);
  /// Returns when the host has finished.
  void serve_host(NodeId endpoint, SecureStream& stream);

  const ClusterConfig& config_;
  const StreamOpener& open_stream_;
  const PieceStore& store_;
  const std::string record_bytes_;
  const std::int64_t bytes_per_second_;
  PushChain chain_;
  StopSignal stop_;
  std::vector<std::jthread> threads_;
};

}  // namespace cuelock
