#pragma once

#include <functional>
#include <vector>

#include "model/devices.h"
#include "model/request.h"
#include "sim/environment/random.h"
#include "sim/environment/scheduler.h"

namespace cuelock::sim {

/// The versions are numbered from 0, which is the initial one.
inline constexpr std::size_t kMediaVersionCount = 3;
/// Only version 2 has this asset.
inline constexpr AssetId kAddedAsset{4};

/// Versions 1 and 2 shorten, lengthen, remove and add assets. Every version has asset 0.
[[nodiscard]] MediaSwitch make_simulated_switch(const Rig& rig, MediaVersion version);
/// `rig` with the assets of all versions, each with its greatest frame_count.
[[nodiscard]] Rig merge_media_versions(Rig rig);

/// The content of a media frame: a few bytes that differ for every position and version.
[[nodiscard]] std::string_view get_media_bytes(MediaPosition position);

/// One player's media cache, which loads chunks with a delay, and its renderer.
class SimulatedMedia final : public MediaSource, public Renderer {
 public:
  SimulatedMedia(Scheduler& scheduler, Random& random, const Rig& rig,
                 std::function<void()> completion_handler);

  std::optional<std::string_view> request_frame(MediaPosition position) override;
  void select_version(MediaVersion version) override { version_ = version; }
  [[nodiscard]] MediaStatus get_status() const override;
  /// Takes no simulated time; the record's content hash covers what was rendered.
  void render_frame(std::span<const std::string_view> layers) override;

  void clear_cache();
  /// For `duration`, a load takes from `min_delay` to `max_delay`. No load outlasts the fault.
  void delay_loads(Duration min_delay, Duration max_delay, Duration duration);
  /// For `duration`, no load ends, and the status reports damaged chunks.
  void damage_chunks(Duration duration);
  /// The player lacks `version` for `duration`. It replaces the previous call.
  void delay_staging(MediaVersion version, Duration duration);
  [[nodiscard]] GlobalTime get_fault_end() const;

 private:
  [[nodiscard]] Duration draw_load_duration();
  [[nodiscard]] bool has_version(MediaVersion version) const;

  Scheduler& scheduler_;
  Random& random_;
  std::vector<MediaSwitch> versions_;
  MediaVersion version_;
  std::function<void()> completion_handler_;
  /// When each chunk is in memory; kNever until it is requested.
  std::vector<GlobalTime> ready_times_;

  Duration min_delay_{};
  Duration max_delay_{};
  GlobalTime delay_end_;
  GlobalTime damage_end_;
  std::optional<MediaVersion> delayed_version_;
  GlobalTime staging_time_;
};

}  // namespace cuelock::sim
