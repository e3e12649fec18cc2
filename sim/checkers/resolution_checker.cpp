#include "sim/checkers/resolution_checker.h"

#include "sim/environment/observer.h"

namespace cuelock::sim {
namespace {

std::optional<std::size_t> find_cue(const CueList& list, const std::string& number) {
  const auto cue = std::ranges::find(list.cues, number, &ShowCue::number);
  if (cue == list.cues.end()) return std::nullopt;
  return cue - list.cues.begin();
}

const CueList* find_list(const Show& show, const std::string& name, const std::string& number) {
  for (const CueList& list : show.lists) {
    if ((name.empty() || list.name == name) && (number.empty() || find_cue(list, number)))
      return &list;
  }
  return nullptr;
}

const CueList& select_list(const Show& show, const std::string& name, const std::string& number) {
  if (const CueList* list = find_list(show, name, number)) return *list;
  throw Violation("the show has no list {:?} with cue {:?}", name, number);
}

void check_steps(const std::vector<Step>& expected, const std::vector<Step>& actual) {
  const auto [expected_step, actual_step] = std::ranges::mismatch(expected, actual);
  if (expected_step == expected.end() && actual_step == actual.end()) return;
  const auto describe_step = [](auto step, const std::vector<Step>& steps) {
    return step == steps.end()
               ? "none"
               : fmt::format("cue {:?} at offset {}", step->cue_number, step->offset_frames);
  };
  throw Violation("step {} differs: it is {}; expected {}", actual_step - actual.begin(),
                  describe_step(actual_step, actual), describe_step(expected_step, expected));
}

auto list_layers(const std::vector<Action>& actions, ActionType type) {
  std::array<SurfaceSet, kLayerCount> layers;
  for (const Action& action : actions) {
    if (action.type == type) layers.at(action.layer) = layers.at(action.layer) | action.surfaces;
  }
  return layers;
}

void check_stopped_layers(const ShowCue& cue, const std::vector<Step>& steps) {
  const auto actions = steps.empty() ? std::vector<Action>() : steps.front().actions;
  if (list_layers(actions, ActionType::kStop) != list_layers(cue.actions, ActionType::kPlay)) {
    throw Violation("it stops other layers than those that cue {:?} plays on", cue.number);
  }
}

/// Where cycle 0 begins: at midnight, unless that is within the list or an hour of it.
std::int64_t get_first_cycle_offset(const CueList& list, const MediaSwitch& media,
                                    FrameRate frame_rate) {
  const auto steps = list_timecode_steps(list, media, frame_rate, kUnboundedOffset, 0);
  const auto rate = list.timecode_rate;
  const auto previous_end = steps.back().offset_frames -
                            get_trigger_offset({rate, get_day_frame_count(rate)}, frame_rate);
  auto first = kUnboundedOffset;
  for (const Step& step : steps) first = std::min(first, step.trigger.value().offset_frames);
  const auto margin =
      std::clamp<std::int64_t>((first - previous_end) / 2, 0, frame_rate.count_frames(1h));
  return std::min(std::max<std::int64_t>(previous_end + margin, 0), first - margin);
}

void check_addressed_surfaces(const Resolution& resolution) {
  SurfaceSet changed;
  for (const ResolvedOperation& resolved : resolution.operations) {
    for (const RestoredLayer& restored : resolved.layers) changed = changed | restored.surfaces;
    for (const Step& step : resolved.steps) {
      for (const Action& action : step.actions) changed = changed | action.surfaces;
    }
  }
  if (!(changed - resolution.surfaces).empty())
    throw Violation("it changes a surface that it does not address");
}

}  // namespace

void ResolutionChecker::check_log() {
  for (const auto& [index, logged] : interpreter_.get_requests()) {
    check_refusal(logged);
    if (!interpreter_.has_run(logged)) continue;
    const Command& command = logged.stamped.request.command;
    try {
      if (const auto* media = std::get_if<MediaSwitch>(&command)) media_ = *media;
      if (const auto* part = std::get_if<ShowPart>(&command)) add_show_part(*part, index);
      if (const auto* transport = std::get_if<TransportCommand>(&command))
        check_command(*transport, logged);
    } catch (const Violation& violation) {
      throw Violation("{} has a wrong resolution: {}", describe_request(logged), violation.what());
    }
  }
}

void ResolutionChecker::check_status(const ShowStatus& status) const {
  if (*status.show != get_show()) throw Violation("a voter's show differs from the loaded one");
  for (std::size_t index = 0; index < get_show().lists.size(); ++index) {
    const CueList& list = get_show().lists[index];
    if (status.lists.at(index).playhead_index == get_playhead(list)) continue;
    throw Violation("a voter has the playhead of list {:?} at index {}; expected {}", list.name,
                    status.lists[index].playhead_index, get_playhead(list));
  }
}

void ResolutionChecker::add_show_part(const ShowPart& part, LogIndex index) {
  if (part.part_index == 0) parts_.clear();
  parts_.push_back(&part);
  if (part.part_index + 1 != parts_.size() || part.load_id != parts_.front()->load_id) {
    throw Violation("part {} does not continue the current load", part.part_index);
  }
  if (!part.is_last) return;
  Show& show = shows_[index] = parts_.front()->fragment;
  for (const ShowPart* later_part : std::span(parts_).subspan(1)) {
    for (const CueList& list : later_part->fragment.lists) {
      if (list.name == show.lists.back().name) {
        std::ranges::copy(list.cues, std::back_inserter(show.lists.back().cues));
      } else {
        show.lists.push_back(list);
      }
    }
  }
  for (const CueList& list : show.lists) {
    if (playheads_[list.name] != Playhead()) set_playhead(list, get_playhead(list));
  }
}

void ResolutionChecker::check_command(const TransportCommand& command,
                                      const verify::LoggedRequest& logged) {
  const Resolution& resolution = *logged.stamped.resolution;
  if (command.operations.front().verb == TransportVerb::kAnchor) {
    check_anchors(logged);
    return;
  }
  check_addressed_surfaces(resolution);
  if (!std::ranges::equal(command.operations, resolution.operations, {}, &TransportOperation::verb,
                          &ResolvedOperation::verb)) {
    throw Violation("its verbs differ from those of the request");
  }
  for (std::size_t index = 0; index < command.operations.size(); ++index) {
    const TransportOperation& operation = command.operations[index];
    const ResolvedOperation& resolved = resolution.operations[index];
    if (operation.verb == TransportVerb::kStopCue && anchors_.contains(resolved.list))
      cue_stop_frames_[resolved.list][resolved.cue_number] = logged.stamped.assigned_frame;
    update_chase_state(operation.verb);
    if (uses_list(operation.verb)) {
      check_list_operation(operation, resolved);
    } else if (operation.verb == TransportVerb::kActions) {
      check_steps({{.actions = operation.actions}}, resolved.steps);
    } else {
      check_steps({}, resolved.steps);
      if (operation.verb == TransportVerb::kStartPerformance) playheads_.clear();
    }
  }
}

void ResolutionChecker::update_chase_state(TransportVerb verb) {
  using enum TransportVerb;
  for (auto& [name, anchor] : anchors_) {
    if (verb == kPause && anchor.is_rolling()) resumable_lists_.insert(name);
    if (verb == kPause || verb == kPanic || verb == kDisarmChase) anchor.type = AnchorType::kStop;
  }
  if (verb != kStop) return;
  for (const CueList& list : get_show().lists) resumable_lists_.insert(list.name);
}

void ResolutionChecker::check_refusal(const verify::LoggedRequest& logged) const {
  const auto* command = std::get_if<TransportCommand>(&logged.stamped.request.command);
  if (command == nullptr || command->operations.size() > 1) return;
  const auto& operation = command->operations.front();
  const CueList* list = find_list(get_show(), operation.list, operation.cue_number);
  // The playhead may have been moved by a GO that a later Reschedule refuses.
  const auto is_refused_later = [&](const auto& entry) {
    return entry.first < logged.position.index &&
           entry.second.refusal_index > logged.position.index;
  };
  if (list != nullptr && (logged.refusal_reason == RefusalReason::kUnknownCue ||
                          (logged.refusal_reason == RefusalReason::kEndOfList &&
                           get_playhead(*list) < list->cues.size() &&
                           std::ranges::none_of(interpreter_.get_requests(), is_refused_later)))) {
    throw Violation("{} was refused, but list {:?} has its cue", describe_request(logged),
                    list->name);
  }
}

void ResolutionChecker::check_list_operation(const TransportOperation& operation,
                                             const ResolvedOperation& resolved) {
  using enum TransportVerb;
  const TransportVerb verb = operation.verb;
  const CueList& list = select_list(get_show(), operation.list, operation.cue_number);
  if (resolved.list != list.name)
    throw Violation("its list is {:?}; expected {:?}", resolved.list, list.name);
  auto cue_index =
      find_cue(list, operation.cue_number).value_or(verb == kSetPlayhead ? 0 : get_playhead(list));
  bool fires = fires_cue(verb);
  if (verb == kBack || verb == kPreviousPlayhead) cue_index = find_previous_chain(list, cue_index);
  if (verb == kBack) {
    fires = cue_index > 0;
    cue_index = find_previous_chain(list, cue_index);
  }
  if (fires && cue_index == list.cues.size())
    throw Violation("the playhead is at the end of the list");
  check_restore(
      verb == kGoto || verb == kBack ? play_until_cue(list, cue_index, media_) : PlayedState(),
      resolved);
  if (verb == kStopCue) {
    check_stopped_layers(list.cues.at(cue_index), resolved.steps);
    return;
  }
  check_steps(fires ? list_chain_steps(list, cue_index, media_) : std::vector<Step>(),
              resolved.steps);
  if (fires && resolved.is_manual ==
                   list.cues[find_previous_chain(list, cue_index + 1)].timecode_frame.has_value())
    throw Violation("is_manual is {}", resolved.is_manual);
  if (verb != kStart)
    set_playhead(list,
                 fires || verb == kNextPlayhead ? scan_to_chain_end(list, cue_index) : cue_index);
}

void ResolutionChecker::check_anchors(const verify::LoggedRequest& logged) {
  std::map<std::string, AnchoredSteps> restored;
  const ResolvedOperation* first = nullptr;
  for (const ResolvedOperation& resolved : logged.get_operations()) {
    const Anchor& anchor = resolved.anchor.value();
    const Anchor previous = std::exchange(anchors_[resolved.list], anchor);
    if (first != nullptr || !anchor.restores_layers()) check_restore({}, resolved);
    if (anchor.type == AnchorType::kStop) continue;
    auto list = check_anchor_steps(resolved, previous.show_index != anchor.show_index);
    if (anchor.type == AnchorType::kUpdate) continue;
    if (resumable_lists_.erase(resolved.list) == 0 && anchor.resume_offset)
      throw Violation("list {:?} resumes without a pause or Stop", resolved.list);
    if (!anchor.resume_offset) cue_stop_frames_.erase(resolved.list);
    if (first == nullptr) first = &resolved;
    restored[resolved.list] = std::move(list);
  }
  if (first == nullptr) return;
  // `received_frame` may be the one before the frame in which the leader made the anchors.
  const auto play_until_frame = [&](ShowFrame frame) {
    return play_until_anchors(list_chases(restored, frame + rig_.lead_frames), media_);
  };
  if (play_until_frame(logged.stamped.received_frame).find_difference(first->layers, media_))
    check_restore(play_until_frame(logged.stamped.received_frame + 1), *first);
}

AnchoredSteps ResolutionChecker::check_anchor_steps(const ResolvedOperation& resolved,
                                                    bool follows_load) {
  const Anchor& anchor = resolved.anchor.value();
  const bool is_update = anchor.type == AnchorType::kUpdate;
  // Only an update, after a show load, can be in a cycle before the first.
  AnchoredSteps list{
      anchor,
      list_timecode_steps(select_list(get_show(), resolved.list, {}), media_, rig_.frame_rate,
                          is_update ? anchor.first_offset : kUnboundedOffset, anchor.end_offset),
      cue_stop_frames_[resolved.list]};
  auto steps = list.steps;
  std::erase_if(steps, [&](const Step& step) {
    const auto trigger_offset = step.trigger.value().offset_frames;
    return !anchor.is_rolling() || trigger_offset >= anchor.end_offset || list.is_stopped(step) ||
           (is_update && !follows_load ? trigger_offset : step.offset_frames) < anchor.first_offset;
  });
  check_steps(steps, resolved.steps);
  return list;
}

std::vector<AnchoredSteps> ResolutionChecker::list_chases(
    const std::map<std::string, AnchoredSteps>& restored, ShowFrame frame) const {
  std::set<std::string> located_sources;
  for (const auto& [name, list] : restored) {
    if (list.anchor.type == AnchorType::kLocate)
      located_sources.insert(select_list(get_show(), name, {}).timecode_source);
  }
  std::vector<AnchoredSteps> lists;
  for (const CueList& list : get_show().lists) {
    if (restored.contains(list.name)) {
      lists.push_back(restored.at(list.name));
    } else if (anchors_.contains(list.name)) {
      const Anchor& last = anchors_.at(list.name);
      if (!last.is_rolling() && !located_sources.contains(list.timecode_source)) continue;
      const Anchor anchor{
          .type = last.is_rolling() ? AnchorType::kUpdate : AnchorType::kStop,
          .origin_frame = last.origin_frame,
          .first_offset = last.is_rolling() ? frame - last.origin_frame + 1 : last.first_offset};
      // A load can put the position of a running sequence in the cycle before the first.
      const bool precedes_first_cycle =
          anchor.first_offset < get_first_cycle_offset(list, media_, rig_.frame_rate);
      lists.push_back({anchor, list_timecode_steps(
                                   list, media_, rig_.frame_rate,
                                   precedes_first_cycle ? anchor.first_offset : kUnboundedOffset,
                                   anchor.first_offset + 1)});
    }
  }
  return lists;
}

void ResolutionChecker::check_restore(const PlayedState& state,
                                      const ResolvedOperation& resolved) const {
  if (const auto difference = state.find_difference(resolved.layers, media_)) {
    throw Violation("compared with playing through, {}", *difference);
  }
}

void ResolutionChecker::set_playhead(const CueList& list, std::size_t cue_index) {
  playheads_[list.name] = {cue_index > 0 ? list.cues[cue_index - 1].number : "",
                           cue_index < list.cues.size() ? list.cues[cue_index].number : ""};
}

std::size_t ResolutionChecker::get_playhead(const CueList& list) const {
  const auto playhead = playheads_.find(list.name);
  if (playhead == playheads_.end()) return 0;
  const auto previous_index = find_cue(list, playhead->second.previous);
  return find_cue(list, playhead->second.next).value_or(previous_index ? *previous_index + 1 : 0);
}

}  // namespace cuelock::sim
