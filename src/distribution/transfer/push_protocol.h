#pragma once

// The protocol of `media push`, on the maintenance port; docs/internals/media-transfer.md has it.
// Every function throws std::runtime_error on a failure of the stream.

#include "staging/version_installer.h"
#include "transfer/secure_stream.h"

namespace cuelock {

enum class PushVerb : std::uint8_t {
  // To a host.
  kListVersions,  ///< The reply is an array of PushedVersion.
  kReadRecord,
  /// The reply has the highest `sequence` before the request, which is granted if it is higher.
  kReserve,
  /// Stores the record if its sequence is still the reserved one. The reply is as for kReserve.
  kAccept,
  /// The host installs the record's version, and sends requests until kFinish.
  kInstall,

  // To a host, or to the operator after kInstall.
  kReadPieceList,  ///< The reply is empty if the list has not arrived yet.
  /// The reply is not sealed, because SHA-256 covers it. Each piece follows a byte 1. A byte 0 ends
  /// the reply early, at a piece that has not arrived yet.
  kReadPieces,

  // To the operator.
  kReportWaiting,  ///< Another process of the machine has the lock. These two have no reply.
  kReportProgress,
  /// The text is the error of the last source, if any. The reply is the name of an endpoint, or
  /// empty for the operator.
  kSelectSource,
  kFinish,  ///< The text is empty, or an error.
};

/// The first bytes of each request. A verb ignores the fields that it does not need.
struct PushHeader {
  using Integer = boost::endian::little_uint64_t;

  PushVerb verb = PushVerb::kListVersions;
  Integer version{};
  Integer sequence{};
  Integer bytes_per_second{};
  // A PieceBatch.
  Integer asset{};
  Integer first_piece{};
  Integer piece_mask{};
  // An InstallProgress.
  Integer required_bytes{};
  Integer remaining_bytes{};
  Integer fetched_bytes{};
  Integer step_count{};
};

struct PushMessage {
  PushHeader header;
  /// A push record or an error.
  std::string text;
};

struct PushedVersion {
  PushHeader::Integer sequence{};
  PushHeader::Integer version{};
  /// 1 if the host has the files.
  std::uint8_t is_installed = 0;
};

/// Connects to the maintenance port of an endpoint, ready for a PushMessage.
using StreamOpener = std::function<SecureStream(NodeId endpoint, const StopSignal&)>;

void send_push_message(SecureStream& stream, const PushHeader& header, std::string_view text = {});
[[nodiscard]] PushMessage receive_push_message(SecureStream& stream);

/// In the order of their sequence numbers.
[[nodiscard]] std::vector<PushedVersion> fetch_pushed_versions(SecureStream& stream);
[[nodiscard]] PushRecord fetch_push_record(SecureStream& stream, MediaVersion version);

/// Answers kReadPieceList and kReadPieces. `store` is null if the version is not here yet. Returns
/// false if something that was requested has not arrived.
bool serve_pieces(SecureStream& stream, const ClusterConfig& config, const PieceStore* store,
                  const PushHeader& request);

/// Fetches from one stream at a time, and asks for another whenever that cannot deliver.
class RemoteSource final : public PieceSource {
 public:
  /// `error` is empty at first, and if the last stream merely lacked a piece. It may throw.
  using StreamSelector = std::function<SecureStream&(const std::string& error)>;

  RemoteSource(const PieceStore& store, StreamSelector select_stream)
      : store_(store), select_stream_(std::move(select_stream)) {}

  void fetch_piece_list(AssetId asset, const ListHandler& accept_list) override;
  void fetch_pieces(PieceBatch batch, const PieceHandler& accept_piece) override;

 private:
  /// Returns the result of `exchange`, or false if it throws. False also deselects the stream.
  bool try_exchange(const std::function<bool(SecureStream&)>& exchange);
  void reject_stream(AssetId asset);

  const PieceStore& store_;
  const StreamSelector select_stream_;
  SecureStream* stream_ = nullptr;
  std::string error_;
  std::string buffer_;
};

/// Installs `version` in the media directory of `endpoint`, from a peer that has all of it.
void fetch_version(const ClusterConfig& config, NodeId endpoint, FileDescriptor lock,
                   SecureStream& peer, MediaVersion version, VersionInstaller::Options options);

}  // namespace cuelock
