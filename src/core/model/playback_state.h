#pragma once

// The result of executing a prefix of the log. timeline/ computes it, and a snapshot carries it.

#include <memory>
#include <vector>

#include "model/frame_record.h"
#include "model/log.h"
#include "model/operation.h"

namespace cuelock {

/// Cues execute in the order of their keys.
struct CueKey {
  ShowFrame frame;
  LogIndex index;
  auto operator<=>(const CueKey&) const = default;
};

/// Identifies the cues and media switches executed so far, show-wide, and their frames.
struct CueHistory {
  std::int64_t cue_sequence = 0;
  std::uint64_t hash = 0;

  [[nodiscard]] bool matches(const FrameRecord& record) const {
    return record.cue_sequence == cue_sequence && record.history_hash == hash;
  }
};

/// A timed request. A player builds hundreds per burst, with cold caches, and keeps of a plain cue
/// only `projected_actions` (wire/projection.h). Otherwise `stamped` is set.
struct ScheduledCue {
  CueKey key;
  Term term;
  SharedBytes projected_actions;
  /// Its `assigned_frame` is superseded by `key`.
  std::shared_ptr<const StampedRequest> stamped;
};

/// A copy of the layer whose end a chain awaits. Every node has it, whichever surface it evaluates.
struct FollowedClip {
  LayerAddress address;
  Layer state;
};

/// Immutable, so that copying a sequence costs no more than copying a pointer.
struct StepTable {
  std::vector<std::shared_ptr<const Step>> steps;
};

/// The remaining steps of a chain, or of a list's timecode cues.
struct Sequence {
  LogPosition source;
  std::string list;
  std::string cue_number;
  bool is_timecode = false;
  /// Unset while the followed clip is paused.
  std::optional<ShowFrame> origin;
  std::shared_ptr<const StepTable> table;
  std::size_t next_index = 0;
  /// Of the steps that ran: the highest offset of a trigger or, without one, of the step.
  std::optional<std::int64_t> last_offset;
  std::optional<ShowFrame> suspended_at;
  std::optional<FollowedClip> followed;
  /// ResolvedOperation::is_manual.
  bool is_manual = false;
};

/// Consecutive surfaces: none on the sink, one on a player and all on a voter.
struct SurfaceRange {
  SurfaceId first;
  std::size_t count = 0;

  [[nodiscard]] bool contains(SurfaceId surface) const {
    return surface >= first && surface < first + count;
  }
  bool operator==(const SurfaceRange&) const = default;
};

struct PlaybackState {
  SurfaceRange surfaces;
  /// kLayerCount for each of `surfaces`.
  std::vector<Layer> layers;
  std::shared_ptr<const MediaSwitch> media;
  CueKey last_executed;
  CueHistory history;
  /// In the order in which they started.
  std::vector<Sequence> sequences;
  /// The last executed panic. No entry before it executes any more.
  LogIndex panic_index;
  /// For each of `layers`, the clip that is fading out of it. Empty until the first crossfade.
  std::vector<Layer> outgoing_layers;
  /// For each of `surfaces`, kFullOpacity minus its master level. Empty while all are at full.
  std::vector<std::int32_t> master_attenuations;

  /// `offset` counts from the first of `surfaces`.
  [[nodiscard]] std::int64_t get_master_level(std::size_t offset = 0) const {
    return kFullOpacity - (master_attenuations.empty() ? 0 : master_attenuations[offset]);
  }
  /// With one surface: its layers, followed by their outgoing clips.
  [[nodiscard]] std::size_t count_clips() const { return layers.size() + outgoing_layers.size(); }
  [[nodiscard]] const Layer& get_clip(std::size_t index) const {
    return index < layers.size() ? layers[index] : outgoing_layers[index - layers.size()];
  }
};

/// Replaces the log up to `position` on a player or the sink. No later entry can contradict it.
struct Snapshot {
  LogPosition position;
  PlaybackState state;
  std::vector<ScheduledCue> scheduled_cues;
};

}  // namespace cuelock
