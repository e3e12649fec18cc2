#include "api/layer_json.h"

#include <boost/json/array.hpp>

#include "timeline/layer.h"

namespace cuelock {
namespace {

boost::json::value encode_fraction(std::int64_t opacity) {
  // Boost.JSON prints the double 1 as 1E0.
  if (opacity % kFullOpacity == 0) return opacity / kFullOpacity;
  return static_cast<double>(opacity) / kFullOpacity;
}

boost::json::object encode_layer_state(const Layer& layer, std::size_t index, ShowFrame frame,
                                       const Rig& rig) {
  boost::json::object json{{"layer", index},
                           {"asset", nullptr},
                           {"position_frames", get_position(layer, frame).frame},
                           {"remaining_frames", nullptr},
                           {"opacity", encode_fraction(get_fade_opacity(layer, frame))},
                           {"level", encode_fraction(kFullOpacity - layer.attenuation)},
                           {"paused", layer.paused || layer.suspended}};
  if (layer.asset.value < rig.assets.size() && !rig.assets[layer.asset.value].name.empty())
    json["asset"] = rig.assets[layer.asset.value].name;
  if (!layer.loop) json["remaining_frames"] = get_remaining_frames(layer, frame);
  return json;
}

}  // namespace

boost::json::object encode_layers(const PlaybackState& state, ShowFrame frame, const Rig& rig) {
  boost::json::array surfaces;
  for (SurfaceId id; id.value < rig.surfaces.size(); ++id) {
    const Surface& surface = rig.surfaces[id.value];
    if (surface.state == SurfaceState::kRemoved) continue;
    boost::json::array layers;
    for (std::size_t index = 0; index < kLayerCount; ++index) {
      const Layer& layer = state.layers.at((id.value * kLayerCount) + index);
      if (!layer.empty()) layers.emplace_back(encode_layer_state(layer, index, frame, rig));
    }
    surfaces.push_back({{"name", surface.name},
                        {"master", encode_fraction(state.get_master_level(surfaces.size()))},
                        {"layers", std::move(layers)}});
  }
  return {{"show_frame", frame.value}, {"surfaces", std::move(surfaces)}};
}

}  // namespace cuelock
