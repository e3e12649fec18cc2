#include "sim/environment/simulated_media.h"

#include <numeric>

#include "base/invariant.h"
#include "model/media_table.h"

namespace cuelock::sim {
namespace {

constexpr std::size_t kMaxAssetCount = 16;
constexpr std::size_t kMaxAssetFrameCount = 1024;
constexpr std::size_t kTotalFrameCount = kMediaVersionCount * kMaxAssetCount * kMaxAssetFrameCount;
constexpr std::int64_t kChunkFrameCount = 16;
constexpr Duration kMinLoadDuration = 100us;
constexpr Duration kMaxLoadDuration = 1ms;

/// Unique for each version, asset and frame.
std::size_t get_frame_index(MediaPosition position) {
  const auto asset_index = (position.version.value * kMaxAssetCount) + position.asset.value;
  return (asset_index * kMaxAssetFrameCount) + position.frame;
}

}  // namespace

MediaSwitch make_simulated_switch(const Rig& rig, MediaVersion version) {
  auto media = make_media_switch(rig, version, rig.assets);
  if (version == MediaVersion(1)) media.frame_counts = {450, 0, 45, 7};
  if (version == MediaVersion(2)) media.frame_counts = {600, 300, 0, 1, 30};
  return media;
}

Rig merge_media_versions(Rig rig) {
  for (MediaVersion version(1); version.value < kMediaVersionCount; ++version) {
    const auto media = make_simulated_switch(rig, version);
    rig.assets.resize(std::max(rig.assets.size(), media.frame_counts.size()));
    for (AssetId id; id.value < rig.assets.size(); ++id) {
      auto& frame_count = rig.assets[id.value].frame_count;
      frame_count = std::max(frame_count, media.get_frame_count(id));
    }
  }
  return rig;
}

std::string_view get_media_bytes(MediaPosition position) {
  static const auto frames = [] {
    std::vector<std::uint32_t> words(kTotalFrameCount);
    std::iota(words.begin(), words.end(), 0);
    return words;
  }();
  const auto& word = frames.at(get_frame_index(position));
  return {reinterpret_cast<const char*>(&word), sizeof word};
}

SimulatedMedia::SimulatedMedia(Scheduler& scheduler, Random& random, const Rig& rig,
                               std::function<void()> completion_handler)
    : scheduler_(scheduler), random_(random), completion_handler_(std::move(completion_handler)) {
  for (MediaVersion version; version.value < kMediaVersionCount; ++version) {
    versions_.push_back(make_simulated_switch(rig, version));
  }
  clear_cache();
}

std::optional<std::string_view> SimulatedMedia::request_frame(MediaPosition position) {
  CUELOCK_INVARIANT(position.frame >= 0 &&
                    position.frame <
                        versions_.at(position.version.value).get_frame_count(position.asset));
  if (!has_version(position.version)) return std::nullopt;
  auto& ready_time = ready_times_[get_frame_index(position) / kChunkFrameCount];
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
  CUELOCK_INVARIANT(layers.size() <= 2 * kLayerCount);
}

void SimulatedMedia::clear_cache() {
  ready_times_.assign(kTotalFrameCount / kChunkFrameCount, kNever);
}

void SimulatedMedia::delay_loads(Duration min_delay, Duration max_delay, Duration duration) {
  min_delay_ = min_delay;
  max_delay_ = max_delay;
  delay_end_ = std::max(delay_end_, scheduler_.get_time() + duration);
}

void SimulatedMedia::damage_chunks(Duration duration) {
  delay_loads(duration, duration, duration);
  damage_end_ = scheduler_.get_time() + duration;
}

void SimulatedMedia::delay_staging(MediaVersion version, Duration duration) {
  delayed_version_ = version;
  staging_time_ = scheduler_.get_time() + duration;
}

bool SimulatedMedia::has_version(MediaVersion version) const {
  return version != delayed_version_ || scheduler_.get_time() >= staging_time_;
}

MediaStatus SimulatedMedia::get_status() const {
  MediaStatus status{version_,
                     has_version(version_) ? MediaPhase::kVerified : MediaPhase::kMissing};
  if (scheduler_.get_time() < damage_end_) status.phase = MediaPhase::kRepairing;
  for (const auto& media : versions_) {
    if (has_version(media.version)) status.staged_versions.push_back(media.version);
  }
  return status;
}

GlobalTime SimulatedMedia::get_fault_end() const {
  // A player reads its media status only once per report.
  return delayed_version_ ? std::max(delay_end_, staging_time_ + kMediaReportInterval) : delay_end_;
}

}  // namespace cuelock::sim
