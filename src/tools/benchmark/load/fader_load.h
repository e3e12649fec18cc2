#pragma once

#include <thread>
#include <vector>

#include "client/cluster_client.h"

namespace cuelock {

inline constexpr Duration kFaderMoveInterval = Duration(1s) / 44;

/// Moves one fader per voter, each a layer of all surfaces, from its construction to its
/// destruction. A fader stops only while its own voter does not answer.
class FaderLoad {
 public:
  /// `config` must outlive the load.
  explicit FaderLoad(const ClusterConfig& config);

  /// Ends the moves, and returns a cue's actions that set those faders to full.
  [[nodiscard]] std::vector<Action> stop_moves();

 private:
  void move_fader(const std::stop_token& stop, NodeId voter) const;

  const Rig& rig_;
  const ClusterClient client_;
  std::vector<std::jthread> threads_;
};

}  // namespace cuelock
