#include "benchmark/load/workload.h"

#include <algorithm>
#include <array>
#include <numeric>

namespace cuelock {
namespace {

constexpr std::size_t kAllSurfacesCuePeriod = 4;
constexpr std::int64_t kMaxActionsPerCue = 3;
constexpr std::int64_t kMaxSurfacesPerAction = 4;
constexpr std::int64_t kMaxFadeFrames = 180;
/// Indexed by ActionType: play, stop, pause, resume, seek, fade.
constexpr std::array kActionTypeWeights{40, 10, 5, 10, 10, 25};

std::vector<AssetId> list_playable_assets(const Rig& rig) {
  std::vector<AssetId> assets;
  for (AssetId asset; asset.value < rig.assets.size(); ++asset) {
    if (rig.assets[asset.value].frame_count > 0) assets.push_back(asset);
  }
  return assets;
}

}  // namespace

ZipfSampler::ZipfSampler(std::size_t count, std::mt19937_64& generator) : index_by_rank_(count) {
  std::iota(index_by_rank_.begin(), index_by_rank_.end(), 0);
  std::ranges::shuffle(index_by_rank_, generator);
  std::vector<double> weights;
  for (std::size_t rank = 1; rank <= count; ++rank) {
    weights.push_back(1.0 / static_cast<double>(rank));
  }
  rank_distribution_ = {weights.begin(), weights.end()};
}

std::size_t ZipfSampler::draw_index(std::mt19937_64& generator) {
  return index_by_rank_.at(rank_distribution_(generator));
}

Workload::Workload(Rig rig, std::uint64_t seed, std::string id_prefix)
    : rig_(std::move(rig)),
      id_prefix_(std::move(id_prefix)),
      playable_assets_(list_playable_assets(rig_)),
      generator_(seed),
      surface_sampler_(rig_.surfaces.size(), generator_),
      layer_sampler_(kLayerCount, generator_),
      asset_sampler_(playable_assets_.size(), generator_),
      type_distribution_(kActionTypeWeights.begin(), kActionTypeWeights.end()) {}

Request Workload::generate_cue() {
  const bool addresses_all = cue_count_ % kAllSurfacesCuePeriod == 0;
  std::vector actions{draw_action(addresses_all ? surfaces_ : draw_surfaces())};
  const auto action_count = draw_integer(1, kMaxActionsPerCue);
  while (std::ssize(actions) < action_count) actions.push_back(draw_action(draw_surfaces()));
  return make_cue(std::move(actions));
}

Request Workload::make_cue(std::vector<Action> actions) {
  return {.request_id = fmt::format("{}cue-{}", id_prefix_, cue_count_++),
          .command = Cue{std::move(actions)}};
}

Request Workload::make_go(std::string cue_number) {
  auto request = make_cue({});
  request.command = TransportCommand{{{.list = "main", .cue_number = std::move(cue_number)}}};
  return request;
}

SurfaceId Workload::draw_surface() {
  for (;;) {
    const SurfaceId surface(surface_sampler_.draw_index(generator_));
    if (surfaces_.contains(surface)) return surface;
  }
}

std::int64_t Workload::draw_integer(std::int64_t minimum, std::int64_t maximum) {
  return std::uniform_int_distribution(minimum, maximum)(generator_);
}

SurfaceSet Workload::draw_surfaces() {
  SurfaceSet surfaces;
  for (auto remaining = draw_integer(1, kMaxSurfacesPerAction); remaining > 0; --remaining) {
    surfaces.insert(draw_surface());
  }
  return surfaces;
}

Action Workload::draw_action(const SurfaceSet& surfaces) {
  Action action{.type = static_cast<ActionType>(type_distribution_(generator_)),
                .surfaces = surfaces,
                .layer = layer_sampler_.draw_index(generator_)};
  const AssetId asset = playable_assets_[asset_sampler_.draw_index(generator_)];
  if (action.type == ActionType::kPlay) {
    action.asset = asset;
    action.loop = draw_integer(0, 1) == 1;
  }
  if (action.type == ActionType::kPlay || action.type == ActionType::kSeek) {
    action.position_frames = draw_integer(0, rig_.assets[asset.value].frame_count - 1);
  }
  if (action.type == ActionType::kFade) {
    action.opacity = draw_integer(0, kFullOpacity);
    action.duration_frames = draw_integer(0, kMaxFadeFrames);
  }
  return action;
}

}  // namespace cuelock
