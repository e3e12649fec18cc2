#include "cuelist/chased_layers.h"

#include <ranges>

#include "timeline/layer.h"

namespace cuelock {
namespace {

/// The layers whose last `play` or `stop` is in one list.
struct LayerOwner {
  const Anchor* anchor = nullptr;
  /// Whether that action is before Anchor::resume_offset.
  bool precedes_resume = false;
  LayerSurfaces surfaces;
};

struct PassedCue {
  TimedCue timed;
  std::size_t owner_index = 0;
};

/// Moves the members of `unowned` that `cues` play on or stop to their owners.
void assign_owners(std::span<const PassedCue> cues, LayerSurfaces& unowned,
                   std::vector<LayerOwner>& owners, const MediaSwitch& media) {
  for (const auto& [timed, owner_index] : std::views::reverse(cues)) {
    for (const auto& action : timed.cue->actions) {
      const auto surfaces = unowned.at(action.layer) & action.surfaces;
      if (action.type > ActionType::kStop || is_missing_play(action, media) || surfaces.empty())
        continue;
      auto& owned = owners[owner_index].surfaces.at(action.layer);
      owned = owned | surfaces;
      unowned.at(action.layer) = unowned.at(action.layer) - surfaces;
      if (std::ranges::all_of(unowned, &SurfaceSet::empty)) return;
    }
  }
}

void freeze_layer(Layer& layer, ShowFrame frame, const MediaSwitch& media) {
  apply_action(layer, {.type = ActionType::kPause}, frame, media);
  apply_action(layer, {.type = ActionType::kFade, .opacity = get_opacity(layer, frame)}, frame,
               media);
}

/// Appends the part of `restored` that belongs to `owner`, if that list restores it.
void append_owned_layer(std::vector<RestoredLayer>& layers, RestoredLayer restored,
                        const LayerOwner& owner, ShowFrame origin, const MediaSwitch& media) {
  const auto& anchor = *owner.anchor;
  restored.surfaces = restored.surfaces & owner.surfaces.at(restored.layer);
  restored.is_conditional = owner.precedes_resume;
  if (!anchor.restores_layers() || restored.surfaces.empty() ||
      (restored.is_conditional && restored.state.empty()))
    return;
  if (restored.is_conditional && anchor.resume_offset) {
    const ShowFrame resume_frame(anchor.origin_frame - origin + *anchor.resume_offset);
    restored.keeps_manual_position = restored.state.anchor_frame < resume_frame;
    // A clip without a fade has frame 0, which can be after `resume_frame` of another source.
    restored.keeps_manual_fade = restored.state.fade_start_frame < resume_frame ||
                                 restored.state.fade_start_frame == ShowFrame();
  }
  if (anchor.type == AnchorType::kLocate)
    freeze_layer(restored.state, ShowFrame(anchor.origin_frame - origin + anchor.first_offset),
                 media);
  layers.push_back(restored);
}

}  // namespace

std::vector<RestoredLayer> compute_chased_layers(std::span<const ChasedList> lists,
                                                 ShowFrame origin, const MediaSwitch& media) {
  LayerSurfaces played;
  // These are emptied if no cue has reached them yet.
  LayerSurfaces reset;
  std::vector<LayerOwner> owners;
  std::vector<PassedCue> cues;
  for (const auto& [state, list_layers, anchor, passed_cues] : lists) {
    for (std::size_t layer = 0; anchor.restores_layers() && layer < kLayerCount; ++layer) {
      played[layer] = played[layer] | list_layers->at(layer);
      if (!anchor.resume_offset) reset[layer] = reset[layer] | list_layers->at(layer);
    }
    for (const auto& timed : passed_cues) {
      if (state->is_chain_stopped(timed, anchor)) continue;
      cues.push_back({{timed.cue, timed.offset_frames + (anchor.origin_frame - origin)},
                      owners.size() + (timed.offset_frames < anchor.resume_offset ? 1 : 0)});
    }
    owners.push_back({&anchor, false});
    owners.push_back({&anchor, true});
  }
  // A source that starts takes precedence over a stopped one, however recent the cues of that are.
  const bool has_start = std::ranges::any_of(
      lists, [](const ChasedList& list) { return list.anchor.type == AnchorType::kStart; });
  const auto get_order = [&](const PassedCue& passed) {
    return std::pair(has_start && owners[passed.owner_index].anchor->is_rolling(),
                     passed.timed.offset_frames);
  };
  if (lists.size() > 1) std::ranges::stable_sort(cues, {}, get_order);
  auto unowned = played;
  assign_owners(cues, unowned, owners, media);

  std::vector<TimedCue> schedule;
  for (const auto& [timed, owner_index] : cues) {
    if (owners[owner_index].anchor->restores_layers()) schedule.push_back(timed);
  }
  std::vector<RestoredLayer> layers;
  for (const auto& restored : compute_layers(schedule, played, media)) {
    for (const auto& owner : owners) append_owned_layer(layers, restored, owner, origin, media);
  }
  for (std::size_t layer = 0; layer < kLayerCount; ++layer) {
    if (const auto surfaces = unowned[layer] & reset[layer]; !surfaces.empty())
      layers.push_back({surfaces, layer});
  }
  return layers;
}

}  // namespace cuelock
