#include "transfer/push_protocol.h"

namespace cuelock {
namespace {

/// After this long the receiver asks the operator whether to wait for the same source again.
constexpr Duration kPieceWaitTimeout = 250ms;

bool send_pieces(SecureStream& stream, const PieceStore* store, const PushHeader& request) {
  const AssetId asset(request.asset.value());
  const std::bitset<kMaxBatchPieceCount> mask(request.piece_mask.value());
  FileDescriptor file;
  std::string frame(1, '\1');
  for (std::size_t bit = 0; bit < mask.size(); ++bit) {
    if (!mask[bit]) continue;
    const std::size_t piece_index = request.first_piece + bit;
    if (store == nullptr || !store->wait_for_piece(asset, piece_index, kPieceWaitTimeout)) {
      stream.send_unsealed(std::string(1, '\0'));
      return false;
    }
    if (!file.is_open()) file = store->open_asset(asset);
    const Extent extent = get_piece_extent(store->get_record().manifest, asset, piece_index);
    frame.resize(1 + extent.size);
    // The receiver detects a short or damaged file, and changes its source.
    read_at(file, extent.get_offset(), std::span(frame).subspan(1));
    stream.send_unsealed(frame);
  }
  return true;
}

}  // namespace

void send_push_message(SecureStream& stream, const PushHeader& header, std::string_view text) {
  static_assert(std::has_unique_object_representations_v<PushHeader>);
  stream.send_message(
      std::string(reinterpret_cast<const char*>(&header), sizeof(header)).append(text));
}

PushMessage receive_push_message(SecureStream& stream) {
  PushMessage message{.text = stream.receive_message(sizeof(PushHeader) + kMaxPushRecordBytes)};
  if (message.text.copy(reinterpret_cast<char*>(&message.header), sizeof(PushHeader)) !=
      sizeof(PushHeader)) {
    throw std::runtime_error(fmt::format("a message has only {} bytes", message.text.size()));
  }
  message.text.erase(0, sizeof(PushHeader));
  return message;
}

std::vector<PushedVersion> fetch_pushed_versions(SecureStream& stream) {
  send_push_message(stream, {PushVerb::kListVersions});
  const std::string bytes = stream.receive_message(kMaxPushRecordBytes);
  std::vector<PushedVersion> versions(bytes.size() / sizeof(PushedVersion));
  bytes.copy(reinterpret_cast<char*>(versions.data()), versions.size() * sizeof(PushedVersion));
  return versions;
}

PushRecord fetch_push_record(SecureStream& stream, MediaVersion version) {
  send_push_message(stream, {PushVerb::kReadRecord, version.value});
  return unwrap_result(decode_push_record(stream.receive_message(kMaxPushRecordBytes)));
}

bool serve_pieces(SecureStream& stream, const ClusterConfig& config, const PieceStore* store,
                  const PushHeader& request) {
  if (store != nullptr && request.asset >= store->get_record().files.size())
    throw std::runtime_error(fmt::format("there is no asset {}", request.asset.value()));
  if (request.verb == PushVerb::kReadPieces) return send_pieces(stream, store, request);
  const AssetId asset(request.asset.value());
  if (store == nullptr || !store->wait_for_file(asset, kPieceWaitTimeout)) {
    stream.send_message({});
    return false;
  }
  const auto pieces = read_piece_list(config, store->get_record().files[asset.value]);
  if (!pieces) throw std::runtime_error("a piece list is missing or damaged");
  stream.send_message(view_content_ids(*pieces));
  return true;
}

bool RemoteSource::try_exchange(const std::function<bool(SecureStream&)>& exchange) {
  if (stream_ == nullptr) stream_ = &select_stream_(std::exchange(error_, {}));
  try {
    if (exchange(*stream_)) return true;
  } catch (const std::system_error& error) {
    error_ = error.what();
  }
  stream_ = nullptr;
  return false;
}

void RemoteSource::reject_stream(AssetId asset) {
  stream_ = nullptr;
  error_ = fmt::format("the received content of {:?} has a wrong SHA-256 digest",
                       store_.get_record().manifest.assets[asset.value].name);
}

void RemoteSource::fetch_piece_list(AssetId asset, const ListHandler& accept_list) {
  const std::uint64_t size = store_.get_record().manifest.assets[asset.value].size;
  const auto receive_list = [&](SecureStream& stream) {
    send_push_message(stream, {.verb = PushVerb::kReadPieceList,
                               .version = store_.get_version().value,
                               .asset = asset.value});
    buffer_ = stream.receive_message(count_pieces(size) * sizeof(ContentId));
    return !buffer_.empty();
  };
  while (true) {
    if (!try_exchange(receive_list)) continue;
    if (accept_list(buffer_)) return;
    reject_stream(asset);
  }
}

void RemoteSource::fetch_pieces(PieceBatch batch, const PieceHandler& accept_piece) {
  std::size_t bit = 0;
  bool is_requested = false;
  const auto receive_piece = [&](SecureStream& stream) {
    if (!is_requested) {
      send_push_message(stream, {.verb = PushVerb::kReadPieces,
                                 .version = store_.get_version().value,
                                 .asset = batch.asset.value,
                                 .first_piece = batch.first_piece,
                                 .piece_mask = batch.mask.to_ullong()});
    }
    std::array<char, 1> has_piece{};
    stream.receive_unsealed(has_piece);
    if (has_piece[0] == 0) return false;
    buffer_.resize(
        get_piece_extent(store_.get_record().manifest, batch.asset, batch.first_piece + bit).size);
    stream.receive_unsealed(buffer_);
    return true;
  };
  while (batch.mask.any()) {
    while (!batch.mask[bit]) ++bit;
    is_requested = try_exchange(receive_piece);
    if (!is_requested) continue;
    // Outside `try_exchange`, because an error of the local disk is not the source's.
    if (accept_piece(batch.first_piece + bit, buffer_)) {
      batch.mask.reset(bit);
    } else {
      reject_stream(batch.asset);
      is_requested = false;
    }
  }
}

void fetch_version(const ClusterConfig& config, NodeId endpoint, FileDescriptor lock,
                   SecureStream& peer, MediaVersion version, VersionInstaller::Options options) {
  PieceStore store(fetch_push_record(peer, version));
  bool is_selected = false;
  RemoteSource source(store, [&](const std::string& error) -> SecureStream& {
    if (!std::exchange(is_selected, true)) return peer;
    throw std::runtime_error(error.empty() ? "the peer no longer has the version" : error);
  });
  VersionInstaller(config, endpoint, std::move(lock), store, std::move(options))
      .install_version(source);
}

}  // namespace cuelock
