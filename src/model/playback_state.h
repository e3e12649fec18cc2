#pragma once

// The result of executing a prefix of the log. timeline/ computes it, and a snapshot carries it.

#include <boost/container/small_vector.hpp>
#include <memory>
#include <vector>

#include "model/frame_record.h"
#include "model/log.h"
#include "model/request.h"

namespace cuelock {

/// An Action on one surface, in the narrowest types that validate_request permits.
struct LayerAction {
  ActionType type = ActionType::kPlay;
  std::uint8_t layer = 0;
  bool loop = false;
  std::uint16_t surface = 0;
  std::uint32_t asset = 0;
  std::int32_t position_frames = 0;
  std::int32_t opacity = 0;
  std::int32_t duration_frames = 0;
};

/// A playing asset, as closed-form functions of the frame. It is empty if `frame_count` is 0.
struct Layer {
  AssetId asset;
  std::int64_t frame_count = 0;
  bool loop = false;
  bool paused = false;
  ShowFrame anchor_frame;
  std::int64_t anchor_position = 0;
  ShowFrame fade_start_frame;
  std::int32_t fade_duration_frames = 0;
  std::int32_t start_opacity = 0;
  std::int32_t end_opacity = 0;

  [[nodiscard]] bool empty() const { return frame_count == 0; }
};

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

/// A cue or, if `media` is set, a media switch.
struct ScheduledCue {
  CueKey key;
  Term term;
  boost::container::small_vector<LayerAction, 1> actions;
  std::shared_ptr<const MediaSwitch> media;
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
  MediaSwitch media;
  CueKey last_executed;
  CueHistory history;
};

/// Replaces the log up to `position` on a player or the sink. No later entry can contradict it.
struct Snapshot {
  LogPosition position;
  PlaybackState state;
  std::vector<ScheduledCue> scheduled_cues;
};

}  // namespace cuelock
