#pragma once

// What the leader makes of a TransportCommand. It is logged with the request and is self-contained,
// so players, the sink and the verifier never need the show.

#include <optional>

#include "base/timecode.h"
#include "model/layer.h"
#include "model/transport.h"

namespace cuelock {

struct LayerAddress {
  SurfaceId surface;
  std::size_t layer = 0;
  bool operator==(const LayerAddress&) const = default;
};

/// The first cue of a chain that timecode starts, and the offset at which it does.
struct ChainTrigger {
  std::string cue_number;
  std::int64_t offset_frames = 0;
  bool operator==(const ChainTrigger&) const = default;
};

/// One cue of a sequence. It runs `offset_frames` after the sequence's origin.
struct Step {
  /// Empty for kActions and kStopCue.
  std::string cue_number;
  std::int64_t offset_frames = 0;
  std::vector<Action> actions;
  /// If set, the origin of the later steps is the end of the clip that this step plays there.
  std::optional<LayerAddress> followed_layer;
  /// Set in an anchor with `has_whole_chains`.
  std::optional<ChainTrigger> trigger;
  bool operator==(const Step&) const = default;
};

/// The state of one layer on `surfaces`. Its frames count from the origin.
struct RestoredLayer {
  SurfaceSet surfaces;
  std::size_t layer = 0;
  Layer state;
  /// Applies only where the layer already plays the asset of `state`.
  bool is_conditional = false;
  /// Leave that part of the layer as it is, unless it is chased.
  bool keeps_manual_position = false;
  bool keeps_manual_fade = false;
  bool operator==(const RestoredLayer&) const = default;
};

/// Cue numbers, so that a playhead survives a show load. Either is empty at that end of the list.
struct Playhead {
  std::string previous;
  std::string next;
  bool operator==(const Playhead&) const = default;
};

/// The values are stored in the log.
enum class AnchorType : std::uint8_t {
  kStart,   ///< Timecode has started or jumped: replaces the list's layers and sequences.
  kUpdate,  ///< Moves the origin of the timecode sequence, and replaces its steps from
            ///< `first_offset`.
  kStop,    ///< Ends the timecode sequence.
  kLocate,  ///< Timecode stands at a new position: restores still layers and ends the sequences.
};

inline constexpr std::int64_t kUnboundedOffset = INT64_MAX;

/// Ties a list's timecode to show frames. Offsets are show frames since 00:00:00:00.
struct Anchor {
  AnchorType type = AnchorType::kStart;
  /// The reading that caused this anchor, at the list's rate.
  Timecode position;
  /// The show frame of 00:00:00:00. It may be negative.
  ShowFrame origin_frame;
  /// The anchor carries the steps in [`first_offset`, `end_offset`). A later kUpdate carries more.
  std::int64_t first_offset = 0;
  std::int64_t end_offset = 0;
  /// The entry that loaded the show from which the steps were taken.
  LogIndex show_index;
  /// The range selects steps by their triggers, so an update leaves the running chains. A start
  /// also carries the rest of earlier chains. Unset before log format 4, and in the update that
  /// only removes steps before a forward jump.
  bool has_whole_chains = false;
  /// The version whose clip lengths the offsets of auto-follows use.
  MediaVersion media_version;
  /// Set if a start or locate only continues the chase after a pause or Stop. Clips that started
  /// before this offset are restored conditionally, and no layer is emptied for an earlier cue.
  std::optional<std::int64_t> resume_offset;
  /// Set in the stop of a list that a load has removed. The triggered steps continue as a chain.
  bool keeps_chains = false;
  /// The ClockBound::era in which the leader made it. A sequence does not continue in another.
  ShowTime era;

  [[nodiscard]] bool is_rolling() const { return type <= AnchorType::kUpdate; }
  [[nodiscard]] bool restores_layers() const {
    return type == AnchorType::kStart || type == AnchorType::kLocate;
  }
  bool operator==(const Anchor&) const = default;
};

struct ResolvedOperation {
  TransportVerb verb = TransportVerb::kGo;
  std::string list;
  std::string cue_number;
  /// The list's new playhead.
  std::optional<Playhead> playhead;
  /// Set for kAnchor. Otherwise the origin of `layers` and `steps` is the assigned frame.
  std::optional<Anchor> anchor;
  std::vector<RestoredLayer> layers;
  std::vector<Step> steps;
  std::string performance_name;
  /// Set for kStartPerformance since log format 4. It then also acts as kResume and kArmChase, and
  /// sets every level to full.
  bool resets_controls = false;
  /// Set since log format 4 if `steps` are a chain that timecode never starts. No anchor ends it.
  bool is_manual = false;
  /// TransportOperation::duration_frames.
  std::int64_t duration_frames = 0;
  bool operator==(const ResolvedOperation&) const = default;
};

struct Resolution {
  std::vector<ResolvedOperation> operations;
  /// The addressed surfaces.
  SurfaceSet surfaces;
  /// From the assigned frame to the last step of a chain, if nothing is paused or sought.
  std::int64_t duration_frames = 0;
  bool operator==(const Resolution&) const = default;
};

}  // namespace cuelock
