#include "wire/secure_channel.h"

#include <sodium.h>

#include <cstring>

#include "base/invariant.h"
#include "model/host_table.h"

namespace cuelock {

/// A datagram is this header, the body, optional zero padding, and a tag over all of them.
/// The first 24 bytes never repeat and serve as the nonce.
struct [[gnu::packed]] SecureChannel::Header {
  std::uint64_t sender_incarnation;

  std::uint64_t counter;
  std::uint16_t sender;
  std::uint16_t receiver;
  std::uint16_t fragment_index;
  std::uint16_t fragment_count;  ///< 0 in a handshake.
  std::uint64_t receiver_incarnation;
  std::uint16_t body_bytes;
};

namespace {

constexpr int kProtocolVersion = 5;
constexpr std::size_t kTagBytes = crypto_aead_xchacha20poly1305_ietf_ABYTES;

const std::uint8_t* as_bytes(std::string_view text) {
  return reinterpret_cast<const std::uint8_t*>(text.data());
}

/// XChaCha20-Poly1305 with `content` as associated data and nothing to encrypt.
std::array<std::uint8_t, kTagBytes> compute_tag(const SecureChannel::Key& key,
                                                std::string_view content) {
  std::array<std::uint8_t, kTagBytes> tag{};
  crypto_aead_xchacha20poly1305_ietf_encrypt(tag.data(), nullptr, nullptr, 0, as_bytes(content),
                                             content.size(), nullptr, as_bytes(content),
                                             key.data());
  return tag;
}

template <typename DerivedKey>
DerivedKey derive_key(const SecureChannel::Key& key, std::string_view scope) {
  CUELOCK_INVARIANT(sodium_init() >= 0);
  DerivedKey derived{};
  crypto_generichash(derived.data(), derived.size(), as_bytes(scope), scope.size(), key.data(),
                     key.size());
  return derived;
}

/// Nodes that would interpret ids or frames differently cannot authenticate each other.
std::string format_scope(const Rig& rig) {
  auto scope = fmt::format("cuelock {} {} {}", kProtocolVersion, rig.voter_count,
                           format_frame_rate(rig.frame_rate));
  for (const auto& surface : rig.surfaces) {
    if (!surface.is_added) scope += '\n' + surface.get_original_name();
  }
  return scope;
}

}  // namespace

SecureChannel::SecureChannel(const Key& cluster_key, const Rig& rig, NodeId id,
                             Incarnation incarnation)
    : key_(derive_key<Key>(cluster_key, format_scope(rig))), id_(id), incarnation_(incarnation) {
  const Peer peer{FragmentAssembler(derive_key<FragmentAssembler::Key>(key_, "fragments"))};
  for (const NodeId node : rig.list_nodes()) peers_.emplace(node, peer);
}

void SecureChannel::seal_message(NodeId receiver, std::string_view message, bool padded,
                                 std::string& output) {
  constexpr auto kMaxBodyBytes = kMaxDatagramBytes - sizeof(Header) - kTagBytes;
  constexpr auto kPartBytes = kMaxBodyBytes - sizeof(FragmentAssembler::Hash);
  const auto fragment_count = (message.size() + kPartBytes - 1) / kPartBytes;
  CUELOCK_INVARIANT(fragment_count > 0 && fragment_count <= UINT16_MAX);
  std::string fragment;
  for (std::size_t index = 0; index < fragment_count; ++index) {
    if (fragment_count > 1)
      fragment = peers_.at(receiver).assembler.make_fragment(
          fragment, message.substr(index * kPartBytes, kPartBytes));
    seal_datagram({.receiver = static_cast<std::uint16_t>(receiver.value),
                   .fragment_index = static_cast<std::uint16_t>(index),
                   .fragment_count = static_cast<std::uint16_t>(fragment_count),
                   .receiver_incarnation = peers_.at(receiver).incarnation.value},
                  fragment_count > 1 ? fragment : message, padded, output);
  }
}

std::string SecureChannel::seal_handshake(NodeId receiver, Incarnation receiver_incarnation) {
  std::string output;
  seal_datagram({.receiver = static_cast<std::uint16_t>(receiver.value),
                 .receiver_incarnation = receiver_incarnation.value},
                {}, false, output);
  return output;
}

void SecureChannel::seal_datagram(Header header, std::string_view body, bool padded,
                                  std::string& output) {
  header.sender = static_cast<std::uint16_t>(id_.value);
  header.sender_incarnation = incarnation_.value;
  header.counter = ++peers_.at(NodeId(header.receiver)).sent_count;
  header.body_bytes = static_cast<std::uint16_t>(body.size());
  const auto start = output.size();
  output.append(reinterpret_cast<const char*>(&header), sizeof header).append(body);
  if (padded) output.resize(start + kMaxDatagramBytes - kTagBytes);
  const auto tag = compute_tag(key_, std::string_view(output).substr(start));
  output.append(reinterpret_cast<const char*>(tag.data()), tag.size());
}

SecureChannel::OpenedDatagram SecureChannel::open_datagram(std::string_view datagram) {
  Header header{};
  if (datagram.size() < sizeof header + kTagBytes) return {};
  const auto content = datagram.substr(0, datagram.size() - kTagBytes);
  std::memcpy(&header, content.data(), sizeof header);
  if (header.receiver != id_.value || !peers_.contains(NodeId(header.sender))) return {};

  OpenedDatagram opened{Disposition::kConsumed, NodeId(header.sender),
                        Incarnation(header.sender_incarnation)};
  // Dropping a datagram changes no state, so it needs no authentication.
  if (is_duplicate(header)) return {Disposition::kDuplicate, opened.sender, opened.incarnation};
  const auto* tag = as_bytes(datagram.substr(content.size()));
  if (crypto_verify_16(compute_tag(key_, content).data(), tag) != 0) return {};
  if (header.receiver_incarnation != incarnation_.value) {
    if (header.fragment_count > 0) opened.disposition = Disposition::kNeedsHandshake;
    return opened;
  }
  auto& peer = peers_.at(NodeId(header.sender));
  if (get_host_generation(opened.incarnation) < peer.host_generation) return opened;
  const auto [window, is_new] = peer.windows.try_emplace(opened.incarnation);
  window->second.add_counter(header.counter);

  if (header.fragment_count == 0) {
    if (peer.incarnation != opened.incarnation) opened.disposition = Disposition::kPeerRestarted;
    peer.incarnation = opened.incarnation;
    return opened;
  }
  if (is_new) peer.incarnation = opened.incarnation;
  if (const auto message =
          reassemble_message(header, content.substr(sizeof header, header.body_bytes))) {
    opened.disposition = Disposition::kMessage;
    opened.message = *message;
  }
  return opened;
}

bool SecureChannel::is_duplicate(const Header& header) const {
  const auto& windows = peers_.at(NodeId(header.sender)).windows;
  const auto window = windows.find(Incarnation(header.sender_incarnation));
  return header.receiver_incarnation == incarnation_.value && window != windows.end() &&
         window->second.has_counter(header.counter);
}

std::optional<std::string_view> SecureChannel::reassemble_message(const Header& header,
                                                                  std::string_view body) {
  if (header.fragment_count == 1) return body;
  const FragmentAssembler::TransmissionId id(std::uint64_t{header.sender_incarnation},
                                             header.counter - header.fragment_index);
  reassembled_ =
      peers_.at(NodeId(header.sender))
          .assembler.add_fragment(id, header.fragment_index, header.fragment_count, body);
  return reassembled_;
}

bool SecureChannel::ReplayWindow::has_counter(std::uint64_t counter) const {
  const auto age = highest_counter - counter;
  return counter <= highest_counter && (age >= accepted.size() || accepted[age]);
}

void SecureChannel::ReplayWindow::add_counter(std::uint64_t counter) {
  if (counter > highest_counter) {
    accepted <<= counter - highest_counter;
    highest_counter = counter;
  }
  accepted.set(highest_counter - counter);
}

}  // namespace cuelock
