#include "sim/simulated_media.h"

#include <numeric>

#include "base/invariant.h"

namespace cuelock::sim {
namespace {

constexpr std::size_t kMaxAssetCount = 16;
constexpr std::size_t kMaxAssetFrameCount = 1024;
constexpr std::int64_t kChunkFrameCount = 16;
constexpr Duration kMinLoadDuration = 100us;
constexpr Duration kMaxLoadDuration = 1ms;

}  // namespace

std::string_view get_media_bytes(MediaPosition position) {
  static const auto frames = [] {
    std::vector<std::uint32_t> words(kMaxAssetCount * kMaxAssetFrameCount);
    std::iota(words.begin(), words.end(), 0);
    return words;
  }();
  const auto& word = frames.at((position.asset.value * kMaxAssetFrameCount) + position.frame);
  return {reinterpret_cast<const char*>(&word), sizeof word};
}

SimulatedMedia::SimulatedMedia(Scheduler& scheduler, Random& random, const Rig& rig,
                               std::function<void()> completion_handler)
    : scheduler_(scheduler),
      random_(random),
      rig_(rig),
      completion_handler_(std::move(completion_handler)) {
  clear_cache();
}

std::optional<std::string_view> SimulatedMedia::request_frame(MediaPosition position) {
  CUELOCK_INVARIANT(position.frame >= 0 &&
                    position.frame < rig_.assets.at(position.asset.value).frame_count);
  auto& ready_time = ready_times_[position.asset.value][position.frame / kChunkFrameCount];
  if (ready_time <= scheduler_.get_time()) return get_media_bytes(position);
  if (ready_time == kNever) {
    const auto duration = draw_load_duration();
    ready_time = scheduler_.get_time() + duration;
    scheduler_.schedule_task(duration, completion_handler_);
  }
  return std::nullopt;
}

Duration SimulatedMedia::draw_load_duration() {
  const auto duration = random_.draw_duration(kMinLoadDuration, kMaxLoadDuration);
  const auto remaining = delay_end_ - scheduler_.get_time();
  if (remaining <= duration) return duration;
  return std::min(remaining, random_.draw_duration(min_delay_, max_delay_));
}

void SimulatedMedia::render_frame(std::span<const std::string_view> layers) {
  CUELOCK_INVARIANT(layers.size() <= kLayerCount);
}

void SimulatedMedia::clear_cache() {
  ready_times_.clear();
  for (const auto& asset : rig_.assets) {
    ready_times_.emplace_back((asset.frame_count / kChunkFrameCount) + 1, kNever);
  }
}

void SimulatedMedia::delay_loads(Duration min_delay, Duration max_delay, Duration duration) {
  min_delay_ = min_delay;
  max_delay_ = max_delay;
  delay_end_ = std::max(delay_end_, scheduler_.get_time() + duration);
}

}  // namespace cuelock::sim
