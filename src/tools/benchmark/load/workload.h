#pragma once

#include <cstdint>
#include <random>
#include <vector>

#include "base/time.h"
#include "model/request.h"

namespace cuelock {

/// The number of cue `index` of the sample show, whose list is repeated without end.
[[nodiscard]] inline std::string get_sample_cue_number(std::size_t index) {
  constexpr std::size_t kSampleCueCount = 40;
  return std::to_string((index % kSampleCueCount) + 1);
}

/// Draws indexes below `count`. The index of rank r has a probability proportional to 1/r, and the
/// ranks are a random permutation, so that each seed loads different indexes.
class ZipfSampler {
 public:
  ZipfSampler(std::size_t count, std::mt19937_64& generator);
  [[nodiscard]] std::size_t draw_index(std::mt19937_64& generator);

 private:
  std::vector<std::size_t> index_by_rank_;
  std::discrete_distribution<std::size_t> rank_distribution_;
};

/// Generates valid immediate cues with unique request ids, as a function of `seed`. Surfaces,
/// layers and assets are Zipf-distributed, and every fourth cue addresses all surfaces.
class Workload {
 public:
  Workload(Rig rig, std::uint64_t seed, std::string id_prefix = {});

  [[nodiscard]] Request generate_cue();
  /// An immediate cue with `actions` and the next request id.
  [[nodiscard]] Request make_cue(std::vector<Action> actions);
  /// A GO for the sample show's list. An empty `cue_number` fires the cue at the playhead.
  [[nodiscard]] Request make_go(std::string cue_number = {});
  /// Uniform in [`minimum`, `maximum`]. Scenarios also draw their faults with it.
  [[nodiscard]] std::int64_t draw_integer(std::int64_t minimum, std::int64_t maximum);
  [[nodiscard]] Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_integer(minimum.count(), maximum.count()));
  }
  [[nodiscard]] SurfaceId draw_surface();
  /// No later cue addresses `surface`. The rig must have another one.
  void exclude_surface(SurfaceId surface) { surfaces_.erase(surface); }

 private:
  [[nodiscard]] SurfaceSet draw_surfaces();
  [[nodiscard]] Action draw_action(const SurfaceSet& surfaces);

  Rig rig_;
  SurfaceSet surfaces_ = rig_.get_all_surfaces();
  std::string id_prefix_;
  /// A media version keeps the indexes of removed assets.
  std::vector<AssetId> playable_assets_;
  std::mt19937_64 generator_;
  ZipfSampler surface_sampler_;
  ZipfSampler layer_sampler_;
  ZipfSampler asset_sampler_;
  std::discrete_distribution<int> type_distribution_;
  std::size_t cue_count_ = 0;
};

}  // namespace cuelock
