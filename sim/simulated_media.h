#pragma once

#include <functional>
#include <vector>

#include "model/devices.h"
#include "model/rig.h"
#include "sim/random.h"
#include "sim/scheduler.h"

namespace cuelock::sim {

/// The content of a media frame: a few bytes that differ for every position.
[[nodiscard]] std::string_view get_media_bytes(MediaPosition position);

/// One player's media cache, which loads chunks with a delay, and its renderer.
class SimulatedMedia final : public MediaSource, public Renderer {
 public:
  SimulatedMedia(Scheduler& scheduler, Random& random, const Rig& rig,
                 std::function<void()> completion_handler);

  std::optional<std::string_view> request_frame(MediaPosition position) override;
  void select_version(MediaVersion version) override { version_ = version; }
  [[nodiscard]] MediaStatus get_status() const override {
    return {.version = version_, .phase = MediaPhase::kVerified};
  }
  /// Takes no simulated time; the record's content hash covers what was rendered.
  void render_frame(std::span<const std::string_view> layers) override;

  void clear_cache();
  /// For `duration`, a load takes from `min_delay` to `max_delay`. No load outlasts the fault.
  void delay_loads(Duration min_delay, Duration max_delay, Duration duration);
  [[nodiscard]] GlobalTime get_fault_end() const { return delay_end_; }

 private:
  [[nodiscard]] Duration draw_load_duration();

  Scheduler& scheduler_;
  Random& random_;
  const Rig& rig_;
  MediaVersion version_;
  std::function<void()> completion_handler_;
  /// When each chunk is in memory, indexed by asset, then chunk; kNever until it is requested.
  std::vector<std::vector<GlobalTime>> ready_times_;

  Duration min_delay_{};
  Duration max_delay_{};
  GlobalTime delay_end_;
};

}  // namespace cuelock::sim
