#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <vector>

#include "base/time.h"
#include "model/log.h"
#include "model/rig.h"

namespace cuelock {

/// Indexed by NodeId.
using VoterSet = std::bitset<kMaxVoterCount>;

/// How far a voter's disk can be trusted. A voter that is not admitted is `recovering`.
enum class Standing : std::uint8_t {
  kEmpty,       ///< The disk is known to have lost records.
  kUnverified,  ///< The disk looks valid, but no marker proves that it is current.
  kAdmitted,
};

struct SurfaceStatus {
  Epoch epoch;
  /// The tick on which `epoch` went on air; 0 while it has no holder.
  ShowFrame takeover_frame;
  /// The player presented on the last tick, and another that could have been.
  std::optional<NodeId> on_air;
  std::optional<NodeId> standby;
  bool dark = false;
  /// Both players sent good records with different content hashes on the last tick.
  bool content_differs = false;
  /// No player holds the committed cues, so none can be released on any surface.
  bool blocks_cues = false;

  /// Whether `player` is the one that is woken to hold and confirm cues for this surface.
  [[nodiscard]] bool is_responder(NodeId player) const { return on_air.value_or(player) == player; }
  bool operator==(const SurfaceStatus&) const = default;
};

struct PlayerMedia {
  NodeId player;
  MediaStatus status;
  bool operator==(const PlayerMedia&) const = default;
};

/// What one voter or the sink knows about the cluster.
struct ClusterStatus {
  /// A cue for all surfaces would be accepted.
  bool ready = false;
  /// Any one player or voter could fail without effect.
  bool redundant = false;
  /// The sink is reachable and closing ticks.
  bool presenting = false;
  /// The sink is dropping ticks from its frame log.
  bool frame_log_failing = false;
  std::optional<NodeId> leader;
  /// Admitted voters that answer the leader and have its log.
  VoterSet healthy_voters;
  /// Set on voters.
  std::optional<Standing> standing;
  Term term;
  LogIndex last_index;
  LogIndex release_index;
  /// Unset until the node has the show time.
  std::optional<ShowFrame> show_frame;
  Duration clock_error{};
  SurfaceSet out_of_service;
  std::vector<SurfaceStatus> surfaces;  ///< Indexed by SurfaceId; always complete.
  /// The active version and, on voters, the one before it (0: none).
  MediaVersion media_version;
  MediaVersion previous_media_version;
  /// The running players, in ascending order.
  std::vector<PlayerMedia> players;

  /// Sets `ready` and `redundant` from the other fields and whether the leader accepts cues.
  void derive_readiness(const Rig& rig, bool accepting);
};

}  // namespace cuelock
