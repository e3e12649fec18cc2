#include "model/request.h"

#include "base/hash.h"
#include "base/overloaded.h"
#include "model/validation.h"

namespace cuelock {
namespace {

/// The show clock counts from `cuelock init`, and a Duration overflows after 292 years.
constexpr Duration kMaxShowTime = 100 * 365 * 24h;

Result<> validate_command(const Cue& cue, const Rig& rig) {
  if (cue.actions.empty())
    return make_error("actions has 0 elements; it must have 1 to {}", kMaxActionCount);
  return validate_actions(cue.actions, rig);
}

Result<> validate_command(const Cancel& cancel, const Rig& /*rig*/) {
  return validate_lengths({{"target_request_id", cancel.target_request_id, 1}});
}

Result<> validate_operation(const TransportOperation& operation, const Rig& rig) {
  using enum TransportVerb;
  const auto verb = operation.verb;
  if (verb >= kAnchor) return make_error("only the leader creates an anchor");
  const bool needs_cue = verb == kStart || verb == kGoto || verb == kStopCue;
  if (needs_cue && operation.cue_number.empty())
    return make_error("{} needs a cue number", get_verb_name(verb));
  if (operation.actions.empty() == (verb == kActions))
    return make_error("{} has {} actions", get_verb_name(verb), operation.actions.size());
  return validate_lengths({{"list", operation.list},
                           {"cue number", operation.cue_number, 0, kMaxCueNumberBytes},
                           {"performance name", operation.performance_name}})
      .and_then([&] {
        return validate_ranges({{"duration_frames", operation.duration_frames, kMaxPanicFrames}});
      })
      .and_then([&] { return validate_actions(operation.actions, rig); });
}

Result<> validate_command(const TransportCommand& command, const Rig& rig) {
  const auto& operations = command.operations;
  if (operations.empty() || operations.size() > kMaxTransportOperationCount) {
    return make_error("operations has {} elements; it must have 1 to {}", operations.size(),
                      kMaxTransportOperationCount);
  }
  std::size_t action_count = 0;
  for (const auto& operation : operations) {
    if (auto result = validate_operation(operation, rig); !result) return result;
    if (changes_performance(operation.verb) && operations.size() > 1)
      return make_error("{} must be the only operation", get_verb_name(operation.verb));
    action_count += operation.actions.size();
  }
  return validate_ranges(
      {{"the number of actions", static_cast<std::int64_t>(action_count), kMaxActionCount}});
}

Result<> validate_command(const ShowPart& part, const Rig& rig) {
  return validate_show(part.fragment, rig);
}

Result<> validate_command(const ServiceChange& change, const Rig& rig) {
  if (change.surface.value >= rig.surfaces.size())
    return make_error("surface {} is not in the rig", change.surface.value);
  const Surface& surface = rig.surfaces[change.surface.value];
  if (surface.state == SurfaceState::kPresent) return {};
  return make_error("{} is not in the rig; add it with `cuelock rig apply`", surface.name);
}

Result<> validate_command(const RigChange& change, const Rig& rig) {
  return validate_ranges(
             {{"rig_revision", change.revision, INT32_MAX},
              {"required_surface_count", static_cast<std::int64_t>(change.required_surface_count),
               std::ssize(rig.surfaces)},
              {"surface_count", static_cast<std::int64_t>(change.surface_count), kMaxSurfaceCount}})
      .and_then([&] {
        return validate_lengths({{"description", change.description, 0, kMaxRigDescriptionBytes}});
      });
}

Result<> validate_command(const MediaSwitch& media, const Rig& rig) {
  if (media.surfaces != rig.get_addressable_surfaces())
    return make_error("a media switch must address every surface");
  for (const auto frame_count : media.frame_counts) {
    if (auto result = validate_ranges({{"frame_count", frame_count, kMaxFrameCount}}); !result)
      return result;
  }
  return {};
}

Action& get_action(Request& request, std::size_t index) {
  if (auto* cue = std::get_if<Cue>(&request.command)) return cue->actions.at(index);
  auto& operations = std::get<TransportCommand>(request.command).operations;
  for (std::size_t operation_index = 0;; ++operation_index) {
    auto& actions = operations.at(operation_index).actions;
    if (index < actions.size()) return actions[index];
    index -= actions.size();
  }
}

}  // namespace

Result<> validate_request(const Request& request, const Rig& rig) {
  if (auto result =
          validate_lengths({{"request_id", request.request_id, 1}, {"console", request.console}});
      !result)
    return result;
  if ((request.at_frame || request.delay_frames) && has_verb(request, is_immediate_only)) {
    return make_error("only go, start and actions take at_frame or delay_frames");
  }
  if (std::holds_alternative<MediaSwitch>(request.command) &&
      (request.at_frame || request.delay_frames)) {
    return make_error("a media switch takes neither at_frame nor delay_frames");
  }
  if (auto result = validate_lengths(
          {{"expected_cue_number", request.expected_cue_number, 0, kMaxCueNumberBytes}});
      !result)
    return result;
  if (request.at_frame && request.delay_frames) {
    return make_error("at_frame and delay_frames are mutually exclusive");
  }
  if (auto result =
          validate_ranges({{"at_frame", request.at_frame.value_or(ShowFrame()).value,
                            rig.frame_rate.count_frames(kMaxShowTime)},
                           {"delay_frames", request.delay_frames.value_or(0), kMaxFrameCount},
                           {"max_delay_frames", request.max_delay_frames, kMaxFrameCount},
                           {"expected_show_index",
                            request.expected_show_index.value_or(LogIndex()).value, INT64_MAX},
                           {"expected_playhead_index", request.expected_playhead_index.value_or(0),
                            kMaxShowActionCount}});
      !result) {
    return result;
  }
  return std::visit([&](const auto& command) { return validate_command(command, rig); },
                    request.command);
}

bool expand_groups(Request& request, const std::vector<SurfaceGroup>& groups) {
  for (const auto& reference : request.group_references) {
    auto surfaces = reference.other_surfaces;
    for (const auto& name : reference.group_names) {
      const auto group = std::ranges::find(groups, name, &SurfaceGroup::name);
      if (group == groups.end()) return false;
      surfaces = surfaces | group->surfaces;
    }
    get_action(request, reference.action_index).surfaces = surfaces;
  }
  return true;
}

std::uint64_t compute_fingerprint(const Request& request) {
  if (request.group_references.empty()) return compute_expanded_fingerprint(request);
  auto unexpanded = request;
  std::uint64_t hash = 0;
  for (const auto& [action_index, group_names, other_surfaces] : request.group_references) {
    get_action(unexpanded, action_index).surfaces = other_surfaces;
    for (const auto& name : group_names) hash = hash_integers(hash, action_index, hash_bytes(name));
  }
  return hash_integers(hash, compute_expanded_fingerprint(unexpanded));
}

std::uint64_t compute_expanded_fingerprint(const Request& request) {
  auto hash = hash_integers(request.command.index(), request.at_frame.value_or(ShowFrame(-1)).value,
                            request.delay_frames.value_or(-1), request.max_delay_frames);
  if (!request.expected_cue_number.empty()) hash = hash_bytes(request.expected_cue_number, hash);
  if (request.expected_show_index || request.expected_playhead_index) {
    hash = hash_integers(hash, request.expected_show_index.value_or(LogIndex(-1)).value,
                         request.expected_playhead_index.value_or(-1));
  }
  std::visit(
      Overloaded{
          [&](const Cue& cue) { hash = hash_actions(cue.actions, hash); },
          [&](const TransportCommand& command) {
            for (const auto& [verb, list, cue_number, actions, performance_name, duration_frames] :
                 command.operations) {
              hash = hash_integers(hash_actions(actions, hash), verb, hash_bytes(list),
                                   hash_bytes(cue_number), hash_bytes(performance_name));
              if (duration_frames != 0) hash = hash_integers(hash, duration_frames);
            }
          },
          [&](const ShowPart& part) { hash = hash_integers(hash, part.load_id, part.part_index); },
          [&](const Cancel& cancel) { hash = hash_bytes(cancel.target_request_id, hash); },
          [&](const MediaSwitch& media) { hash = hash_integers(hash, media.version.value); },
          [&](const RigChange& change) {
            hash =
                hash_integers(hash_bytes(change.absent_surfaces.get_bitmap(), hash),
                              change.revision, change.surface_count, change.required_surface_count);
          },
          [&](const ServiceChange& change) {
            hash = hash_integers(hash, change.surface.value, change.in_service);
          },
      },
      request.command);
  return hash;
}

MediaSwitch make_media_switch(const Rig& rig, MediaVersion version,
                              const std::vector<Asset>& assets) {
  MediaSwitch media{version, {}, rig.get_addressable_surfaces()};
  for (const auto& asset : assets) media.frame_counts.push_back(asset.frame_count);
  return media;
}

bool has_verb(const Request& request, bool (*predicate)(TransportVerb)) {
  const auto* command = std::get_if<TransportCommand>(&request.command);
  return command != nullptr &&
         std::ranges::any_of(command->operations, predicate, &TransportOperation::verb);
}

bool starts_playback(const Request& request) {
  if (request.at_frame || request.delay_frames) return false;
  if (const auto* cue = std::get_if<Cue>(&request.command))
    return std::ranges::count(cue->actions, ActionType::kPlay, &Action::type) > 0;
  return has_verb(request, [](TransportVerb verb) {
    return fires_cue(verb) || verb == TransportVerb::kArmChase ||
           verb == TransportVerb::kStartPerformance;
  });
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
