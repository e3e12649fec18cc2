#include "model/request.h"

#include "base/hash.h"
#include "base/overloaded.h"

namespace cuelock {
namespace {

struct BoundedField {
  std::string_view name;
  std::int64_t value;
  std::int64_t maximum;
};

Result<> validate_ranges(std::initializer_list<BoundedField> fields) {
  for (const auto& [name, value, maximum] : fields) {
    if (value < 0 || value > maximum) {
      return make_error("{} is {}; it must be from 0 to {}", name, value, maximum);
    }
  }
  return {};
}

Result<> validate_identifier(std::string_view name, std::string_view value, std::size_t min_bytes) {
  if (value.size() >= min_bytes && value.size() <= kMaxIdentifierBytes) return {};
  return make_error("{} has {} bytes; it must have {} to {}", name, value.size(), min_bytes,
                    kMaxIdentifierBytes);
}

Result<> validate_action(const Action& action, const Rig& rig, const SurfaceSet& all_surfaces) {
  if (action.surfaces.empty()) return make_error("surfaces is empty");
  if (!(action.surfaces - all_surfaces).empty()) {
    return make_error("surfaces has a surface that is not in the rig");
  }
  auto max_position = kMaxFrameCount;
  if (action.type == ActionType::kPlay) {
    if (action.asset.value >= rig.assets.size() ||
        rig.assets[action.asset.value].frame_count == 0) {
      return make_error("asset {} is not in the manifest", action.asset.value);
    }
    max_position = rig.assets[action.asset.value].frame_count - 1;
  }
  return validate_ranges({{"layer", static_cast<std::int64_t>(action.layer), kLayerCount - 1},
                          {"position_frames", action.position_frames, max_position},
                          {"opacity", action.opacity, kFullOpacity},
                          {"duration_frames", action.duration_frames, kMaxFrameCount}});
}

Result<> validate_command(const Cue& cue, const Rig& rig) {
  if (cue.actions.empty() || cue.actions.size() > kMaxActionCount) {
    return make_error("actions has {} elements; it must have 1 to {}", cue.actions.size(),
                      kMaxActionCount);
  }
  const auto all_surfaces = rig.get_all_surfaces();
  for (std::size_t index = 0; index < cue.actions.size(); ++index) {
    if (const auto result = validate_action(cue.actions[index], rig, all_surfaces); !result) {
      return make_error("actions[{}].{}", index, result.error().message);
    }
  }
  return {};
}

Result<> validate_command(const Cancel& cancel, const Rig& /*rig*/) {
  return validate_identifier("target_request_id", cancel.target_request_id, 1);
}

Result<> validate_command(const ServiceChange& change, const Rig& rig) {
  if (change.surface.value < rig.surfaces.size()) return {};
  return make_error("surface {} is not in the rig", change.surface.value);
}

Result<> validate_command(const MediaSwitch& media, const Rig& rig) {
  if (media.surfaces != rig.get_all_surfaces())
    return make_error("a media switch must address every surface");
  for (const auto frame_count : media.frame_counts) {
    if (auto result = validate_ranges({{"frame_count", frame_count, kMaxFrameCount}}); !result)
      return result;
  }
  return {};
}

}  // namespace

Result<> validate_request(const Request& request, const Rig& rig) {
  if (auto result = validate_identifier("request_id", request.request_id, 1); !result)
    return result;
  if (auto result = validate_identifier("console", request.console, 0); !result) return result;
  if (std::holds_alternative<MediaSwitch>(request.command) &&
      (request.at_frame || request.delay_frames)) {
    return make_error("a media switch takes neither at_frame nor delay_frames");
  }
  if (request.at_frame && request.delay_frames) {
    return make_error("at_frame and delay_frames are mutually exclusive");
  }
  if (auto result = validate_ranges(
          {{"at_frame", request.at_frame.value_or(ShowFrame()).value, kMaxFrameCount},
           {"delay_frames", request.delay_frames.value_or(0), kMaxFrameCount},
           {"max_delay_frames", request.max_delay_frames, kMaxFrameCount}});
      !result) {
    return result;
  }
  return std::visit([&](const auto& command) { return validate_command(command, rig); },
                    request.command);
}

std::uint64_t compute_fingerprint(const Request& request) {
  auto hash = hash_integers(request.command.index(), request.at_frame.value_or(ShowFrame(-1)).value,
                            request.delay_frames.value_or(-1), request.max_delay_frames);
  std::visit(Overloaded{
                 [&](const Cue& cue) {
                   for (const auto& action : cue.actions) {
                     hash = hash_integers(hash, action.type,
                                          hash_bytes(action.surfaces.get_bitmap()), action.layer,
                                          action.asset.value, action.loop, action.position_frames,
                                          action.opacity, action.duration_frames);
                   }
                 },
                 [&](const Cancel& cancel) { hash = hash_bytes(cancel.target_request_id, hash); },
                 [&](const MediaSwitch& media) { hash = hash_integers(hash, media.version.value); },
                 [&](const ServiceChange& change) {
                   hash = hash_integers(hash, change.surface.value, change.in_service);
                 },
             },
             request.command);
  return hash;
}

MediaSwitch make_media_switch(const Rig& rig, MediaVersion version,
                              const std::vector<Asset>& assets) {
  MediaSwitch media{version, {}, rig.get_all_surfaces()};
  for (const auto& asset : assets) media.frame_counts.push_back(asset.frame_count);
  return media;
}

SurfaceSet get_addressed_surfaces(const Request& request) {
  if (const auto* media = std::get_if<MediaSwitch>(&request.command)) return media->surfaces;
  SurfaceSet surfaces;
  if (const auto* cue = std::get_if<Cue>(&request.command)) {
    for (const auto& action : cue->actions) surfaces = surfaces | action.surfaces;
  }
  return surfaces;
}

}  // namespace cuelock
