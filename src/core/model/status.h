#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <vector>

#include "base/time.h"
#include "model/frame_record.h"
#include "model/log.h"
#include "model/rig.h"
#include "model/show_status.h"

namespace cuelock {

/// Indexed by NodeId.
using VoterSet = std::bitset<kMaxVoterCount>;

/// How far a voter's disk can be trusted. A voter that is not admitted is `recovering`.
enum class RecoveryState : std::uint8_t {
  kEmpty,       ///< The disk is known to have lost records.
  kUnverified,  ///< The disk looks valid, but no marker proves that it is current.
  kAdmitted,
};

/// The values are stored in the sink's log and marker.
enum class MuteState : std::uint8_t {
  kOff,
  kRequested,     ///< By an operator, or by a panic that was not acknowledged in time.
  kAfterRestart,  ///< The whole rig has restarted.
  kOrderUnknown,  ///< A restore or a cue may have followed the mute or the panic.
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
  /// It is dark only because no player holds the committed cues.
  bool blocks_cues = false;
  /// A player that is presented only while its partner has no good record.
  std::optional<NodeId> drained;

  /// Whether `player` is the one that is woken to hold and confirm cues for this surface.
  [[nodiscard]] bool is_responder(NodeId player) const { return on_air.value_or(player) == player; }
  bool operator==(const SurfaceStatus&) const = default;
};

/// A released cue that `surfaces` did not show on its frame.
struct CueMiss {
  ShowFrame frame;
  LogIndex log_index;
  /// A step of a sequence has the other two instead.
  std::string request_id;
  std::string list;
  std::string cue_number;
  SurfaceSet surfaces;
  bool operator==(const CueMiss&) const = default;
};

/// Empty once no cue has been missed for a minute.
struct RecentMisses {
  std::int64_t count = 0;
  /// The last few, oldest first.
  std::vector<CueMiss> cues;
  /// The same for the cues that a sink may have shown just before it lost its marker and disk.
  std::int64_t unverified_count = 0;
  std::vector<CueMiss> unverified_cues;
  bool operator==(const RecentMisses&) const = default;
};

struct PlayerMedia {
  NodeId player;
  MediaStatus status;
  bool operator==(const PlayerMedia&) const = default;
};

/// One sink of a rig with sink pairs.
struct SinkHealth {
  NodeId sink;
  bool reachable = false;
  /// The current round names it, so releases wait for its holds.
  bool member = false;
  bool presenting = false;
  /// Those that it presented on its last tick.
  SurfaceSet presented_surfaces;
  bool frame_log_failing = false;
  bool cue_log_failing = false;

  [[nodiscard]] bool is_working() const { return reachable && member && presenting; }
  bool operator==(const SinkHealth&) const = default;
};

/// The datagrams of one message type since the start of a node.
struct DatagramCount {
  std::string_view message_type;
  std::int64_t received_count = 0;
  std::int64_t sent_count = 0;
};

struct DirectedLink {
  NodeId sender;
  NodeId receiver;
  auto operator<=>(const DirectedLink&) const = default;
};

struct NetworkStatus {
  /// The datagrams that this node has received on the network, including second copies.
  std::int64_t received_count = 0;
  /// The nodes that cannot send on it, or cannot receive, in ascending order.
  std::vector<NodeId> down_nodes;
};

/// What one voter or sink knows about the cluster.
struct ClusterStatus {
  /// A cue for all surfaces would be accepted.
  bool ready = false;
  /// Any one player, voter or sink of a pair could fail without effect.
  bool redundant = false;
  /// The sink is reachable and closing ticks.
  bool presenting = false;
  /// The sink is dropping ticks from its frame log.
  bool frame_log_failing = false;
  /// The sink cannot store its copy of the cue log.
  bool cue_log_failing = false;
  /// Set on the sink while it hears the leader but receives none of the offered entries.
  bool feed_stalled = false;
  std::optional<NodeId> leader;
  /// Admitted voters that answer the leader and have its log.
  VoterSet healthy_voters;
  /// Set on voters.
  std::optional<RecoveryState> recovery_state;
  std::optional<Duration> election_timeout;
  /// The elections that this process has won against a leader that was only late.
  std::int64_t needless_election_count = 0;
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
  MuteState mute = MuteState::kOff;
  /// The record at each surface's output, after its output delay and before the mute; unset if it
  /// is blank. Empty while the sink is not presenting. On a voter it is up to 100 ms old.
  std::vector<std::optional<FrameRecord>> outputs;
  /// How long before its cutoff the sink made the last release that had a cue.
  std::optional<Duration> release_margin;
  RecentMisses misses;
  /// Set on voters.
  std::optional<ShowStatus> show;
  /// Set by the daemon, for the metrics only.
  std::vector<DatagramCount> datagram_counts;
  /// Both are empty for a single sink. The other fields describe what the displays show.
  std::vector<SinkHealth> sinks;
  std::optional<NodeId> arbiter;
  /// Set by the daemon: one element, or two if any host has a second address.
  std::vector<NetworkStatus> networks;
  /// Set by the daemon: among the healthy voters and the sinks, on every network.
  std::vector<DirectedLink> failed_links;

  /// Whether `sink`, of a pair, works and presented `required` on its last tick.
  [[nodiscard]] bool is_presenting(NodeId sink, const SurfaceSet& required = {}) const;
  /// Each sink of a pair presents all of its surfaces that are in service. True for a single sink.
  [[nodiscard]] bool has_redundant_sinks(const Rig& rig) const;
  /// A sink that has not restarted since a surface returned has it in service.
  [[nodiscard]] bool is_removed(SurfaceId surface, const Rig& rig) const;
  /// Sets `ready` and `redundant` from the other fields and whether the leader accepts cues.
  void derive_readiness(const Rig& rig, bool accepting);
};

}  // namespace cuelock
