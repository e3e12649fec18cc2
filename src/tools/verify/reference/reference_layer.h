#pragma once

#include <optional>

#include "model/layer.h"
#include "model/request.h"
#include "model/resolution.h"

namespace cuelock::verify {

/// One layer of one surface, as docs/reference/playback.md defines it. `media` is the active
/// version.
class ReferenceLayer {
 public:
  void execute_action(const Action& action, ShowFrame frame, const MediaSwitch& media);
  void switch_media(const MediaSwitch& media, ShowFrame frame);
  /// The frames of `state` count from `origin`.
  void restore_state(const Layer& state, ShowFrame origin, const MediaSwitch& media);
  /// Marks the parts that `action` sets as set by timecode, or by hand.
  void mark_action(const Action& action, bool is_chased);
  /// `restore_state`, except for the manual parts that `restored` keeps.
  void apply_restore(const RestoredLayer& restored, ShowFrame origin, const MediaSwitch& media,
                     bool is_chased);
  void set_suspended(bool suspended, ShowFrame frame);
  /// For an outgoing clip, before `layer` loses its own with a fade of `duration_frames`.
  void take_outgoing_clip(const ReferenceLayer& layer, ShowFrame frame,
                          std::int64_t duration_frames);
  void remove_clip() { clip_ = {}; }
  void reset_level() { level_ = kFullOpacity; }

  [[nodiscard]] bool empty() const { return clip_.frame_count == 0; }
  [[nodiscard]] bool keeps_position(const RestoredLayer& restored) const {
    return restored.keeps_manual_position && !is_position_chased_;
  }
  [[nodiscard]] AssetId get_asset() const { return clip_.asset; }
  [[nodiscard]] const Region& get_region() const { return clip_.region; }
  /// Wrapped or clamped to the asset. Requires a layer that is not empty.
  [[nodiscard]] std::int64_t get_media_position(ShowFrame frame) const;
  /// Scaled by the level.
  [[nodiscard]] std::int64_t get_shown_opacity(ShowFrame frame) const;
  /// The first frame after the clip's last one; unset while the position is frozen.
  [[nodiscard]] std::optional<ShowFrame> find_end_frame() const;

 private:
  struct Clip {
    AssetId asset;
    std::int64_t frame_count = 0;
    bool loop = false;
    Region region;
    bool paused = false;
    bool suspended = false;
    /// The position at `position_frame`, before it is wrapped or clamped.
    std::int64_t position = 0;
    ShowFrame position_frame;
  };

  struct Fade {
    std::int64_t from = kFullOpacity;
    std::int64_t to = kFullOpacity;
    ShowFrame start_frame;
    std::int64_t duration_frames = 0;
    bool suspended = false;
  };

  [[nodiscard]] std::int64_t get_position(ShowFrame frame) const;
  [[nodiscard]] std::int64_t get_opacity(ShowFrame frame) const;
  void set_position(std::int64_t position, ShowFrame frame);

  Clip clip_;
  Fade fade_;
  std::int64_t level_ = kFullOpacity;
  bool is_position_chased_ = false;
  bool is_fade_chased_ = false;
};

}  // namespace cuelock::verify
