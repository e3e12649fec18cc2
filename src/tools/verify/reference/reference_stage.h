#pragma once

#include <array>
#include <deque>
#include <vector>

#include "model/log.h"
#include "model/resolution.h"
#include "verify/reference/reference_layer.h"

namespace cuelock::verify {

/// The next step of a sequence.
struct DueStep {
  ShowFrame frame;
  /// The entry and the operation that started the sequence.
  LogIndex log_index;
  const ResolvedOperation* operation = nullptr;
  const Step* step = nullptr;
};

/// The layers of every surface and the running sequences, as docs/reference/playback.md defines
/// them. Frames must not decrease from call to call, and operations must outlive the stage.
class ReferenceStage {
 public:
  using Layers = std::array<ReferenceLayer, kLayerCount>;

  explicit ReferenceStage(const Rig& rig)
      : surfaces_(rig.surfaces.size()),
        outgoing_(surfaces_),
        master_levels_(surfaces_.size(), kFullOpacity),
        media_(get_initial_media(rig)) {}

  void execute_actions(const std::vector<Action>& actions, ShowFrame frame, bool affects_follows,
                       bool is_chased = false);
  void switch_media(const MediaSwitch& media, ShowFrame frame);
  void execute_operation(const ResolvedOperation& operation, LogIndex log_index, ShowFrame frame);
  /// The step that is first in execution order.
  [[nodiscard]] std::optional<DueStep> find_next_step() const;
  /// Takes the result of `find_next_step`, and returns the actions as they were executed.
  std::vector<Action> execute_step(const DueStep& due);

  [[nodiscard]] const std::vector<Layers>& get_surfaces() const { return surfaces_; }
  [[nodiscard]] const Layers& get_outgoing_clips(SurfaceId surface) const {
    return outgoing_.at(surface.value);
  }
  [[nodiscard]] std::int64_t get_master_level(SurfaceId surface) const {
    return master_levels_.at(surface.value);
  }
  [[nodiscard]] MediaVersion get_media_version() const { return media_.version; }

 private:
  /// A copy of a layer, because a cue without `affects_follows` changes only the original.
  struct FollowedLayer {
    LayerAddress address;
    ReferenceLayer layer;

    [[nodiscard]] bool is_addressed(const SurfaceSet& surfaces, std::size_t layer_index) const {
      return address.layer == layer_index && surfaces.contains(address.surface);
    }
  };

  struct Sequence {
    LogIndex log_index;
    const ResolvedOperation* operation = nullptr;
    std::optional<ShowFrame> origin;
    ShowFrame changed_frame;
    std::deque<const Step*> steps;
    std::optional<std::int64_t> last_offset;
    /// An update drops those that are not after `last_offset`.
    std::vector<const Step*> executed_steps;
    std::optional<ShowFrame> suspension_frame;
    std::optional<FollowedLayer> followed;
    /// By an anchor with `keeps_chains`.
    bool is_detached = false;

    [[nodiscard]] bool is_chain() const { return !operation->anchor || is_detached; }
  };

  void execute_action(const Action& action, SurfaceId surface, ShowFrame frame, bool is_chased);
  void stop_layers(ShowFrame frame, std::int64_t duration_frames);
  void end_sequences(const ResolvedOperation& operation);
  void remove_triggered_steps(const ResolvedOperation& operation, ShowFrame frame);
  void restore_layer(const RestoredLayer& restored, ShowFrame origin, bool is_chased);
  void set_suspended(bool suspended, ShowFrame frame);
  void update_timecode_sequence(const ResolvedOperation& operation, const Anchor& anchor,
                                ShowFrame frame);
  /// Call it before any change at `frame`, and `update_follows` afterwards.
  void detach_ended_follows(ShowFrame frame);
  void update_follows();
  /// Visits every layer, outgoing clip and followed copy.
  void visit_layers(const auto& visit_layer);

  std::vector<Layers> surfaces_;
  std::vector<Layers> outgoing_;
  std::vector<std::int64_t> master_levels_;
  MediaSwitch media_;
  std::vector<Sequence> sequences_;  ///< In the order of their starts.
};

}  // namespace cuelock::verify
