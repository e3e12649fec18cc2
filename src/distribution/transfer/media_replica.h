#pragma once

#include <semaphore>
#include <thread>

#include "transfer/push_protocol.h"

namespace cuelock {

/// One endpoint's part in `media push`. It installs what the operator sends, supplies its peers,
/// and fetches the versions that it has missed. All its threads have background priority.
class MediaReplica {
 public:
  /// Leaves half of the maintenance port's connections to other clients.
  static constexpr std::ptrdiff_t kMaxUploadCount = 4;

  MediaReplica(ClusterConfig config, NodeId endpoint, StreamOpener open_stream);
  ~MediaReplica() { stop_.request_stop(); }

  /// Serves one client, until an exception ends the connection. Thread-safe.
  void serve_client(SecureStream& stream, const StopSignal& stop);

 private:
  void send_versions(SecureStream& stream) const;
  /// For kReserve and kAccept.
  [[nodiscard]] std::uint64_t update_reservation(const PushMessage& request);
  void serve_download(SecureStream& stream, PushHeader request, const StopSignal& stop);
  [[nodiscard]] std::shared_ptr<const PieceStore> find_store(MediaVersion version);
  void install_for_operator(SecureStream& stream, const PushMessage& request,
                            const StopSignal& stop);

  void run_catch_up();
  /// Returns false if `peer` is unreachable, or a missing version has to wait for the lock.
  [[nodiscard]] bool catch_up_with(NodeId peer);
  [[nodiscard]] bool is_missing(MediaVersion version, bool is_latest) const;

  /// Without replacements: the media belongs to a host, whichever node runs there.
  const ClusterConfig config_;
  const NodeId endpoint_;
  /// Empty if the endpoint needs only manifests.
  const std::filesystem::path& media_directory_;
  const StreamOpener open_stream_;
  std::counting_semaphore<> upload_slots_{kMaxUploadCount};

  std::mutex mutex_;
  /// The number that this process has granted last, which kAccept requires.
  std::uint64_t reserved_sequence_ = 0;
  /// The version that the operator is installing.
  std::weak_ptr<const PieceStore> incoming_store_;

  StopSignal stop_;
  std::jthread thread_;
};

}  // namespace cuelock
