#include "osc/layer_feedback.h"

#include "system/clock.h"
#include "timeline/playback_forecast.h"

namespace cuelock {
namespace {

constexpr Duration kLayerRefreshInterval = 250ms;
constexpr Duration kMaxLayerAge = 2s;

std::int32_t round_to_percent(std::int64_t opacity) {
  return static_cast<std::int32_t>(((100 * opacity) + (kFullOpacity / 2)) / kFullOpacity);
}

}  // namespace

void LayerFeedback::add_values(SurfaceId surface, FeedbackValues& values) {
  refresh_state();
  if (read_monotonic_clock() > state_time_ + kMaxLayerAge) return;
  const Rig& rig = hub_.get_names().get_rig();
  const auto count_seconds = [&](std::int64_t frame_count) {
    const auto time = rig.frame_rate.get_frame_start(ShowFrame(frame_count)).time_since_epoch();
    return static_cast<std::int32_t>(std::chrono::round<std::chrono::seconds>(time).count());
  };
  const auto prefix = "/cuelock/surface/" + rig.surfaces.at(surface.value).name;
  values[prefix + "/master"] = round_to_percent(state_.get_master_level(surface.value));
  for (std::size_t index = 0; index < kLayerCount; ++index) {
    const Layer& layer = state_.layers.at((surface.value * kLayerCount) + index);
    const auto address = fmt::format("{}/layer/{}/", prefix, index);
    const bool has_name = !layer.empty() && layer.asset.value < rig.assets.size();
    values[address + "asset"] = has_name ? rig.assets[layer.asset.value].name : "";
    values[address + "level"] = round_to_percent(kFullOpacity - layer.attenuation);
    values[address + "position"] =
        layer.empty() ? 0 : count_seconds(get_position(layer, frame_).frame);
    values[address + "remaining"] =
        layer.loop ? -1 : count_seconds(get_remaining_frames(layer, frame_));
  }
}

void LayerFeedback::refresh_state() {
  const auto now = read_monotonic_clock();
  if (now < query_time_ + kLayerRefreshInterval || thread_.get_job_count() > 0) return;
  query_time_ = now;
  hub_.query_forecast([this, now](const auto& update) {
    const auto forecast = update->forecast;
    if (!forecast) return;
    thread_.post_computation([forecast] { return forecast->compute_state(); },
                             [this, now, frame = forecast->frame](PlaybackState state) {
                               state_ = std::move(state);
                               frame_ = frame;
                               state_time_ = now;
                             });
  });
}

}  // namespace cuelock
