#pragma once

#include <array>
#include <bitset>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "model/rig.h"
#include "wire/fragment_assembler.h"

namespace cuelock {

/// The UDP payload of a 1,500-byte IPv4 packet.
inline constexpr std::size_t kMaxDatagramBytes = 1472;

/// Turns encoded messages into authenticated datagrams and back, for one process.
///
/// A datagram is accepted once, and only by the incarnation that it names, so a recording is
/// useless even after the receiver restarts. A sender that names the wrong incarnation is told the
/// right one in a handshake, which is a datagram without a message.
class SecureChannel {
 public:
  using Key = std::array<std::uint8_t, 32>;

  enum class Disposition : std::uint8_t {
    kMessage,
    kUnauthenticated,  ///< Forged, damaged, or from another cluster, rig or protocol version.
    kNeedsHandshake,   ///< Addressed to another incarnation: answer with `seal_handshake`.
    kPeerRestarted,    ///< The peer has a new incarnation and dropped what was sent to it.
    kConsumed,         ///< A fragment of an incomplete message, or from a replaced host.
    /// The other network's copy, or a replay. Its tag is not verified, so its sender is a claim.
    kDuplicate,
  };

  struct OpenedDatagram {
    Disposition disposition = Disposition::kUnauthenticated;
    NodeId sender;
    Incarnation incarnation;
    /// Valid until the next call, and as long as the datagram.
    std::string_view message;
  };

  SecureChannel(const Key& cluster_key, const Rig& rig, NodeId id, Incarnation incarnation);

  /// Appends the datagrams of `message` to `output`. All but the last have kMaxDatagramBytes, as
  /// segmentation offload requires; with `padded` the last has too.
  void seal_message(NodeId receiver, std::string_view message, bool padded, std::string& output);
  [[nodiscard]] std::string seal_handshake(NodeId receiver, Incarnation receiver_incarnation);
  [[nodiscard]] OpenedDatagram open_datagram(std::string_view datagram);
  /// Ignores the hosts of `peer` below this generation from now on.
  void set_host_generation(NodeId peer, std::int64_t generation) {
    peers_.at(peer).host_generation = generation;
  }

 private:
  struct Header;

  struct ReplayWindow {
    std::uint64_t highest_counter = 0;
    /// Bit i is set if counter `highest_counter - i` was accepted.
    std::bitset<1024> accepted;

    /// True also for a counter that is older than the window.
    [[nodiscard]] bool has_counter(std::uint64_t counter) const;
    void add_counter(std::uint64_t counter);
  };

  struct Peer {
    /// One per peer, so that the fragments of several peers do not add up to its limit.
    FragmentAssembler assembler;
    Incarnation incarnation;
    std::int64_t host_generation = 0;
    std::uint64_t sent_count = 0;
    /// Never pruned: forgetting an incarnation would admit replays of its datagrams.
    std::map<Incarnation, ReplayWindow> windows;
  };

  void seal_datagram(Header header, std::string_view body, bool padded, std::string& output);
  [[nodiscard]] bool is_duplicate(const Header& header) const;
  std::optional<std::string_view> reassemble_message(const Header& header, std::string_view body);

  Key key_;
  NodeId id_;
  Incarnation incarnation_;
  std::map<NodeId, Peer> peers_;
  std::optional<std::string> reassembled_;
};

}  // namespace cuelock
