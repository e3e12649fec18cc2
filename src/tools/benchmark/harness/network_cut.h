#pragma once

#include <cstdio>
#include <memory>

#include "config/cluster_config.h"

namespace cuelock {

/// Moves this process to a new network namespace that has only a loopback interface. Call it before
/// any thread starts. Throws std::runtime_error where namespaces or nft are unavailable.
void enter_private_network();

/// The packets that the cut nodes lose.
enum class CutDirection : std::uint8_t { kBoth, kIncoming, kOutgoing };

/// Drops the packets between some nodes and the others, with nftables. Clients still reach
/// all voters. Requires `enter_private_network`. At most one cut is active at a time.
class NetworkCut {
 public:
  /// Starts nft with the priority of the calling thread, so that `start_cut` need not wait for it.
  NetworkCut(const ClusterConfig& config, const std::vector<NodeId>& nodes,
             CutDirection direction = CutDirection::kBoth, int loss_percent = 100);
  /// Instead drops every packet of one of two networks, also those of clients.
  NetworkCut(const ClusterConfig& config, std::size_t network);

  /// Both return when the change is in effect, and throw std::runtime_error if nft fails.
  void start_cut();
  static void end_cut();

 private:
  std::string rules_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> nft_input_;
};

/// Drops `loss_percent` of the packets to and from each player of `surface`, until
/// NetworkCut::end_cut. Requires `enter_private_network`.
void start_packet_loss(const ClusterConfig& config, SurfaceId surface, int loss_percent);

}  // namespace cuelock
