#pragma once

#include <functional>

#include "config/cluster_config.h"

namespace cuelock {

inline constexpr std::uint16_t kBenchmarkMscPort = 6004;

struct GoClient {
  std::string protocol;
  /// The Request::console of its GOs.
  std::string console;
  /// Blocks until the reply, if the protocol has one. Throws if the connection fails.
  std::function<void(const std::string& cue_number)> send_go;
  bool has_replies = true;
};

/// The `control` table of cluster.toml that the clients of `voter` need.
[[nodiscard]] std::string format_control_table(const NodeConfig& voter);
/// HTTP, WebSocket, OSC over UDP and MSC over UDP.
[[nodiscard]] std::vector<GoClient> connect_go_clients(const NodeConfig& voter,
                                                       const std::string& token);
/// A function that moves the faders of all layers, with one OSC datagram each.
[[nodiscard]] std::function<void(float level)> connect_faders(const NodeConfig& voter);

}  // namespace cuelock
