#include "showfile/show_file.h"
#include "showfile/show_names.h"

namespace cuelock {

Show make_sample_show(const Rig& rig) {
  constexpr std::size_t kCueCount = 40;
  CueList list{.name = "main"};
  for (std::size_t index = 0; index < kCueCount; ++index) {
    const Action play{.surfaces = rig.get_all_surfaces(),
                      .asset = AssetId(index % rig.assets.size()),
                      .loop = true};
    list.cues.push_back({.number = std::to_string(index + 1),
                         .label = fmt::format("Scene {}", index + 1),
                         .actions = {play},
                         .surface_names = {SurfaceNames(kAllSurfacesName)}});
  }
  return {.name = "Sample show", .lists = {std::move(list)}};
}

}  // namespace cuelock
