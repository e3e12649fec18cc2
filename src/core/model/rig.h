#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/frame_rate.h"
#include "base/types.h"
#include "model/media.h"
#include "model/surface_set.h"

namespace cuelock {

inline constexpr std::size_t kLayerCount = 16;
/// The layer of a `level` action that sets the master of a surface.
inline constexpr std::size_t kMasterLayer = kLayerCount;
/// Per surface: the layers and the master.
inline constexpr std::size_t kFaderCount = kLayerCount + 1;
inline constexpr std::size_t kSlotCount = 2;
inline constexpr std::size_t kMaxVoterCount = 5;
inline constexpr std::size_t kMaxSinkCount = 64;
inline constexpr std::int64_t kMaxOutputDelayFrames = 120;

/// The ids of further sinks and of spares follow those of every possible player, so that adding a
/// surface renumbers nothing.
inline constexpr NodeId kSecondSinkId{kMaxVoterCount + 1 + (kMaxSurfaceCount * kSlotCount)};
inline constexpr NodeId kFirstSpareId = kSecondSinkId + (kMaxSinkCount - 1);

enum class Role : std::uint8_t { kVoter, kSink, kPlayer };

enum class SurfaceState : std::uint8_t {
  kPresent,
  /// It keeps its id and its names, so that logs and shows stay valid. Its players are idle.
  kRemoved,
  /// It is being added. Nothing may address it, because a voter or a sink may still lack its id.
  kPending,
};

struct Surface {
  std::string name;
  /// An optional surface leaves service by itself while it is dark.
  bool optional = false;
  /// The sink outputs each presented frame this many ticks later.
  std::int64_t output_delay_frames = 0;
  /// The sink pair that serves it.
  std::size_t pair = 0;
  SurfaceState state = SurfaceState::kPresent;
  /// It was appended after the cluster was created, so it is no part of the cluster's identity.
  bool is_added = false;
  /// Oldest first. They still denote this surface.
  std::vector<std::string> former_names;

  /// The name that never changes. It names the players' processes and files.
  [[nodiscard]] const std::string& get_original_name() const {
    return former_names.empty() ? name : former_names.front();
  }
  /// `name`, then `former_names`.
  [[nodiscard]] std::vector<std::string> list_names() const;
};

struct Asset {
  std::string name;
  std::int64_t frame_count = 0;
};

/// What every node knows about the cluster before it starts. Both logs store node ids: the voters,
/// the first sink, then two players per surface.
struct Rig {
  /// The least time for a release to travel from the sink to the players before they render.
  static constexpr Duration kReleaseGuard = 3ms;

  std::size_t voter_count = kMaxVoterCount;
  std::vector<Surface> surfaces;  ///< Indexed by SurfaceId.
  std::vector<Asset> assets;      ///< Indexed by AssetId, in manifest order.
  FrameRate frame_rate;
  std::int64_t lead_frames = 3;
  /// The version of `assets`, with which the show starts.
  MediaVersion media_version;

  /// The number of entries by which a snapshot advances, and the unit of every other window of the
  /// log. The simulator varies it.
  std::int64_t snapshot_interval = 64;
  /// How long before its presentation a frame is rendered; 0 denotes a whole tick. A shorter window
  /// leaves more of the lead to the cue path, which a 2-frame lead needs. It is off by default
  /// because a player then survives only a shorter stall (journal/two-frame-lead.md).
  Duration render_window{};
  /// 1, or even. Sinks 2p and 2p + 1 are the main and the backup of pair p.
  std::size_t sink_count = 1;
  /// The rack of each node of `list_nodes`, numbered from 0. Empty if they are unknown.
  std::vector<std::size_t> racks;
  /// Rises with each change of the surfaces or of the addresses in a running cluster.
  std::int64_t revision = 0;

  [[nodiscard]] std::size_t get_node_count() const {
    return voter_count + sink_count + (surfaces.size() * kSlotCount);
  }
  /// The position of `node` in `list_nodes`. It equals the id, except for a further sink.
  [[nodiscard]] std::size_t get_node_index(NodeId node) const {
    return node < kSecondSinkId ? node.value : get_node_count() - sink_count + get_sink_index(node);
  }
  [[nodiscard]] bool has_node(NodeId node) const {
    return is_voter(node) || is_sink(node) || is_player(node);
  }
  [[nodiscard]] bool is_voter(NodeId node) const { return node.value < voter_count; }
  [[nodiscard]] bool is_sink(NodeId node) const {
    return node == get_first_sink() || (node >= kSecondSinkId && get_sink_index(node) < sink_count);
  }
  /// False for an id that the rig lacks.
  [[nodiscard]] bool is_player(NodeId node) const {
    return node > get_first_sink() && node <= get_first_sink() + (surfaces.size() * kSlotCount);
  }
  /// The node named "sink", which every rig has.
  [[nodiscard]] NodeId get_first_sink() const { return NodeId(voter_count); }
  [[nodiscard]] NodeId get_sink(std::size_t index) const {
    return index == 0 ? get_first_sink() : kSecondSinkId + (index - 1);
  }
  [[nodiscard]] std::size_t get_sink_index(NodeId sink) const {
    return sink == get_first_sink() ? 0 : static_cast<std::size_t>(sink - kSecondSinkId) + 1;
  }
  [[nodiscard]] bool has_sink_pairs() const { return sink_count > 1; }
  /// A single sink counts as pair 0.
  [[nodiscard]] std::size_t get_pair_count() const { return (sink_count + 1) / 2; }
  [[nodiscard]] std::size_t get_pair(NodeId sink) const { return get_sink_index(sink) / 2; }
  /// The main, then the backup.
  [[nodiscard]] std::vector<NodeId> list_pair_sinks(std::size_t pair) const;
  /// Requires sink pairs.
  [[nodiscard]] NodeId get_partner_sink(NodeId sink) const {
    return get_sink(get_sink_index(sink) ^ 1U);
  }
  [[nodiscard]] SurfaceSet get_pair_surfaces(std::size_t pair) const;
  /// All nodes are in rack 0 if the racks are unknown.
  [[nodiscard]] std::size_t get_rack(NodeId node) const;
  /// The stored key of the mute in OutputRegisters, whose other keys are players.
  [[nodiscard]] NodeId get_mute_register() const { return get_first_sink(); }
  [[nodiscard]] NodeId get_player(SurfaceId surface, std::size_t slot) const {
    return get_first_sink() + 1 + (surface.value * kSlotCount) + slot;
  }
  [[nodiscard]] SurfaceId get_surface(NodeId player) const {
    return SurfaceId((player - get_first_sink() - 1) / kSlotCount);
  }
  [[nodiscard]] std::size_t get_slot(NodeId player) const {
    return (player - get_first_sink() - 1) % kSlotCount;
  }
  [[nodiscard]] NodeId get_partner(NodeId player) const {
    return get_player(get_surface(player), 1 - get_slot(player));
  }
  [[nodiscard]] Role get_role(NodeId node) const;
  /// Every list of nodes is in ascending order.
  [[nodiscard]] std::vector<NodeId> list_nodes() const;
  [[nodiscard]] std::vector<NodeId> list_nodes(Role role) const;
  [[nodiscard]] std::vector<NodeId> list_sinks() const;
  [[nodiscard]] std::vector<NodeId> list_other_sinks(NodeId node) const;
  /// The sinks to which the players of `surface` send their records.
  [[nodiscard]] std::vector<NodeId> list_sinks(SurfaceId surface) const {
    return list_pair_sinks(surfaces.at(surface.value).pair);
  }
  /// The nodes that store the cue log and serve HTTP.
  [[nodiscard]] std::vector<NodeId> list_voters_and_sinks() const;
  /// "voter-0", "sink", "sink-1", or the surface's name followed by "-a" or "-b".
  [[nodiscard]] std::string get_node_name(NodeId node) const;
  /// The same for each of Surface::list_names.
  [[nodiscard]] std::vector<std::string> list_node_names(NodeId node) const;
  [[nodiscard]] std::string get_original_node_name(NodeId node) const;
  /// Every id, in any state.
  [[nodiscard]] SurfaceSet get_all_surfaces() const;
  [[nodiscard]] SurfaceSet get_surfaces(SurfaceState state) const;
  /// Those with which the cluster was created.
  [[nodiscard]] SurfaceSet get_initial_surfaces() const;
  /// The meaning of "all" in a request.
  [[nodiscard]] SurfaceSet get_addressable_surfaces() const {
    return revision == 0 ? get_all_surfaces()
                         : get_all_surfaces() - get_surfaces(SurfaceState::kPending);
  }
  /// Whether `node` is a player of a surface that is not present.
  [[nodiscard]] bool is_absent(NodeId node) const {
    return is_player(node) && surfaces[get_surface(node).value].state != SurfaceState::kPresent;
  }
  /// Throws std::out_of_range if there are fewer than `count` ids. The node would otherwise overrun
  /// its tables and omit surfaces from "all".
  void require_surface_count(std::size_t count) const;
  /// This rig with the original name of each surface.
  [[nodiscard]] Rig revert_names() const;

  [[nodiscard]] Duration get_render_window() const;
  /// The last frame whose render start is at or before `time`.
  [[nodiscard]] ShowFrame get_render_frame(ShowTime time) const;
  /// Players render `frame` from this time until it is presented.
  [[nodiscard]] ShowTime get_render_start(ShowFrame frame) const;
  /// The sink releases an entry stamped `frame` only before this time.
  [[nodiscard]] ShowTime get_cutoff(ShowFrame frame) const;
  /// The first frame whose cutoff is after `time`.
  [[nodiscard]] ShowFrame get_first_open_frame(ShowTime time) const;
};

}  // namespace cuelock
