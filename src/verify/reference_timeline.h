#pragma once

#include <array>
#include <optional>
#include <set>
#include <vector>

#include "verify/evidence.h"
#include "verify/log_interpreter.h"

namespace cuelock::verify {

/// What every good record of one frame must contain.
struct ExpectedFrame {
  ShowFrame frame;
  std::int64_t cue_sequence = 0;
  std::uint64_t history_hash = 0;
  std::vector<std::uint64_t> content_hashes;  ///< Indexed by SurfaceId.
};

/// A direct transcription of docs/playback.md. To go back, it replays the show from its start.
class ReferenceTimeline {
 public:
  /// The arguments must outlive the timeline.
  ReferenceTimeline(const Evidence& evidence, const LogInterpreter& interpreter);

  /// Takes the result of every call of LogInterpreter::release_entries.
  void apply_release(const ReleaseStep& step);
  /// The result is valid until the next call.
  const ExpectedFrame& compute_frame(ShowFrame frame);

 private:
  struct Layer {
    AssetId asset;
    bool loop = false;
    bool running = true;
    /// The position at `position_frame`, before it is wrapped or clamped.
    std::int64_t position = 0;
    ShowFrame position_frame;
    std::int64_t fade_from = kFullOpacity;
    std::int64_t fade_to = kFullOpacity;
    ShowFrame fade_start;
    std::int64_t fade_duration = 0;

    [[nodiscard]] std::int64_t get_position(ShowFrame frame) const;
    [[nodiscard]] std::int64_t get_opacity(ShowFrame frame) const;
  };
  using Layers = std::array<std::optional<Layer>, kLayerCount>;

  static void execute_action(const Action& action, ShowFrame frame, std::optional<Layer>& layer);
  void restart_show();
  void execute_request(const LoggedRequest& logged);
  void execute_cue(const Cue& cue, ShowFrame frame);
  void switch_media(const MediaSwitch& media, ShowFrame frame);
  /// The position of `layer`, wrapped or clamped to its asset in the active version.
  [[nodiscard]] std::int64_t get_media_position(const Layer& layer, ShowFrame frame) const;
  [[nodiscard]] std::uint64_t hash_content(const Layers& layers, ShowFrame frame) const;

  const Evidence& evidence_;
  const LogInterpreter& interpreter_;
  /// Released requests after `expected_.frame`, in execution order.
  std::set<std::pair<ShowFrame, LogIndex>> pending_;
  std::vector<Layers> surfaces_;
  MediaSwitch media_;
  ExpectedFrame expected_;
};

}  // namespace cuelock::verify
