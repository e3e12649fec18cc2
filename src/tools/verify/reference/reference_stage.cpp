#include "verify/reference/reference_stage.h"

#include <functional>
#include <set>

namespace cuelock::verify {
namespace {

std::int64_t get_start_offset(const Step& step) {
  return step.trigger ? step.trigger->offset_frames : step.offset_frames;
}

}  // namespace

void ReferenceStage::visit_layers(const auto& visit_layer) {
  for (Layers& layers : surfaces_) std::ranges::for_each(layers, visit_layer);
  for (Layers& layers : outgoing_) std::ranges::for_each(layers, visit_layer);
  for (Sequence& sequence : sequences_) {
    if (sequence.followed) visit_layer(sequence.followed->layer);
  }
}

void ReferenceStage::execute_action(const Action& action, SurfaceId surface, ShowFrame frame,
                                    bool is_chased) {
  if (action.layer == kMasterLayer) {
    master_levels_.at(surface.value) = action.opacity;
    return;
  }
  ReferenceLayer& layer = surfaces_.at(surface.value).at(action.layer);
  ReferenceLayer& outgoing = outgoing_.at(surface.value).at(action.layer);
  if (action.replaces_clip()) outgoing.take_outgoing_clip(layer, frame, action.duration_frames);
  if (action.type == ActionType::kLevel) outgoing.execute_action(action, frame, media_);
  layer.execute_action(action, frame, media_);
  layer.mark_action(action, is_chased);
}

void ReferenceStage::stop_layers(ShowFrame frame, std::int64_t duration_frames) {
  Action stop{.type = ActionType::kStop, .duration_frames = duration_frames};
  for (SurfaceId surface; surface.value < surfaces_.size(); ++surface) {
    for (stop.layer = 0; stop.layer < kLayerCount; ++stop.layer)
      execute_action(stop, surface, frame, false);
  }
  for (Sequence& sequence : sequences_) {
    if (sequence.followed) sequence.followed->layer.remove_clip();
  }
}

void ReferenceStage::execute_actions(const std::vector<Action>& actions, ShowFrame frame,
                                     bool affects_follows, bool is_chased) {
  for (const Action& action : actions) {
    if (action.type == ActionType::kPlay && media_.get_frame_count(action.asset) == 0) continue;
    for (const SurfaceId surface : action.surfaces.to_vector())
      execute_action(action, surface, frame, is_chased);
    if (!affects_follows) continue;
    detach_ended_follows(frame);
    for (Sequence& sequence : sequences_) {
      auto& followed = sequence.followed;
      if (!followed || !followed->is_addressed(action.surfaces, action.layer)) continue;
      followed->layer.execute_action(action, frame, media_);
      followed->layer.mark_action(action, is_chased);
      if (action.type == ActionType::kPlay) followed->layer.remove_clip();
    }
    update_follows();
  }
}

void ReferenceStage::switch_media(const MediaSwitch& media, ShowFrame frame) {
  detach_ended_follows(frame);
  visit_layers([&](ReferenceLayer& layer) { layer.switch_media(media, frame); });
  media_ = media;
  update_follows();
}

void ReferenceStage::execute_operation(const ResolvedOperation& operation, LogIndex log_index,
                                       ShowFrame frame) {
  using enum TransportVerb;
  const auto& anchor = operation.anchor;
  if (anchor && anchor->type == AnchorType::kUpdate) {
    update_timecode_sequence(operation, *anchor, frame);
    return;
  }
  detach_ended_follows(frame);
  remove_triggered_steps(operation, frame);
  end_sequences(operation);
  const ShowFrame origin = anchor ? anchor->origin_frame : frame;
  for (const RestoredLayer& restored : operation.layers)
    restore_layer(restored, origin, anchor.has_value());
  if (operation.verb == kPause || operation.verb == kResume) {
    set_suspended(operation.verb == kPause, frame);
  } else if (operation.verb == kStop || operation.verb == kPanic) {
    stop_layers(frame, operation.duration_frames);
  } else if (operation.resets_controls) {
    set_suspended(false, frame);
    visit_layers([](ReferenceLayer& layer) { layer.reset_level(); });
    std::ranges::fill(master_levels_, kFullOpacity);
  }
  update_follows();
  if (anchor ? anchor->type == AnchorType::kStart : !operation.steps.empty()) {
    sequences_.push_back({log_index, &operation, origin, frame});
    for (const Step& step : operation.steps) sequences_.back().steps.push_back(&step);
  }
}

std::optional<DueStep> ReferenceStage::find_next_step() const {
  std::optional<DueStep> next;
  for (const Sequence& sequence : sequences_) {
    if (sequence.steps.empty() || !sequence.origin || sequence.suspension_frame) continue;
    const Step* step = sequence.steps.front();
    const auto frame = std::max(*sequence.origin + step->offset_frames, sequence.changed_frame);
    if (!next || std::tie(frame, sequence.log_index) < std::tie(next->frame, next->log_index)) {
      next = {frame, sequence.log_index, sequence.operation, step};
    }
  }
  return next;
}

std::vector<Action> ReferenceStage::execute_step(const DueStep& due) {
  const auto find_sequence = [&] {
    return std::ranges::find(sequences_, due.operation, &Sequence::operation);
  };
  std::vector<Action> actions = due.step->actions;
  if (const Sequence& sequence = *find_sequence(); !sequence.is_chain() && sequence.origin) {
    for (Action& action : actions) {
      if (action.type != ActionType::kPlay && action.type != ActionType::kSeek) continue;
      action.position_frames += due.frame - (*sequence.origin + due.step->offset_frames);
    }
  }
  execute_actions(actions, due.frame, true, due.step->trigger.has_value());

  const auto sequence = find_sequence();
  sequence->last_offset = std::max(sequence->last_offset, {get_start_offset(*due.step)});
  sequence->executed_steps.push_back(due.step);
  sequence->steps.pop_front();
  if (sequence->is_chain() && sequence->steps.empty()) {
    sequences_.erase(sequence);
  } else if (const auto& address = due.step->followed_layer) {
    FollowedLayer& followed = sequence->followed.emplace(*address);
    for (const Action& action : actions) {
      if (!followed.is_addressed(action.surfaces, action.layer)) continue;
      followed.layer.execute_action(action, due.frame, media_);
    }
    update_follows();
  }
  return actions;
}

void ReferenceStage::remove_triggered_steps(const ResolvedOperation& operation, ShowFrame frame) {
  const auto& anchor = operation.anchor;
  for (Sequence& sequence : sequences_) {
    const bool in_list = sequence.operation->list == operation.list;
    const auto is_triggered = [&](const Step* step) {
      return sequence.origin <= frame - get_start_offset(*step);
    };
    if (in_list && operation.verb == TransportVerb::kStopCue) {
      std::erase_if(sequence.steps, [&](const Step* step) {
        return step->trigger && step->trigger->cue_number == operation.cue_number &&
               is_triggered(step);
      });
    } else if (in_list && anchor && anchor->keeps_chains && !sequence.is_chain()) {
      std::erase_if(sequence.steps, std::not_fn(is_triggered));
      sequence.is_detached = true;
    } else if (sequence.is_detached && anchor && anchor->type == AnchorType::kStart) {
      std::erase_if(sequence.steps, [&](const Step* step) {
        return std::ranges::any_of(operation.steps, [&](const Step& added) {
          return added.cue_number == step->cue_number &&
                 (added.offset_frames == step->offset_frames || added.trigger == step->trigger);
        });
      });
    }
  }
}

void ReferenceStage::end_sequences(const ResolvedOperation& operation) {
  std::erase_if(sequences_, [&](const Sequence& sequence) {
    const bool in_list = sequence.operation->list == operation.list;
    if (operation.anchor) {
      const bool keeps_chain = operation.anchor->type == AnchorType::kStop ||
                               operation.anchor->resume_offset || sequence.operation->is_manual;
      return in_list && (!sequence.is_chain() || !keeps_chain);
    }
    switch (operation.verb) {
      case TransportVerb::kGoto:
      case TransportVerb::kBack:
        return sequence.is_chain() && in_list;
      case TransportVerb::kStopCue:
        return sequence.is_chain() && in_list &&
               sequence.operation->cue_number == operation.cue_number;
      case TransportVerb::kStop:
        return sequence.is_chain();
      case TransportVerb::kPause:
      case TransportVerb::kDisarmChase:
        return !sequence.is_chain();
      default:
        return operation.verb == TransportVerb::kPanic;
    }
  });
}

void ReferenceStage::restore_layer(const RestoredLayer& restored, ShowFrame origin,
                                   bool is_chased) {
  const auto is_kept = [&](const ReferenceLayer& layer) {
    return restored.is_conditional && (layer.empty() || layer.get_asset() != restored.state.asset);
  };
  for (const SurfaceId surface : restored.surfaces.to_vector()) {
    ReferenceLayer& layer = surfaces_.at(surface.value).at(restored.layer);
    if (is_kept(layer)) continue;
    layer.apply_restore(restored, origin, media_, is_chased);
    outgoing_.at(surface.value).at(restored.layer).remove_clip();
  }
  std::erase_if(sequences_, [&](const Sequence& sequence) {
    return sequence.followed &&
           sequence.followed->is_addressed(restored.surfaces, restored.layer) &&
           !is_kept(sequence.followed->layer) && !sequence.followed->layer.keeps_position(restored);
  });
}

void ReferenceStage::set_suspended(bool suspended, ShowFrame frame) {
  visit_layers([&](ReferenceLayer& layer) { layer.set_suspended(suspended, frame); });
  for (Sequence& sequence : sequences_) {
    const ShowFrame suspension_frame = sequence.suspension_frame.value_or(frame);
    if (suspended) {
      sequence.suspension_frame = suspension_frame;
      continue;
    }
    if (sequence.origin) sequence.origin = *sequence.origin + (frame - suspension_frame);
    sequence.suspension_frame.reset();
  }
}

void ReferenceStage::update_timecode_sequence(const ResolvedOperation& operation,
                                              const Anchor& anchor, ShowFrame frame) {
  for (Sequence& sequence : sequences_) {
    if (sequence.is_chain() || sequence.operation->list != operation.list) continue;
    sequence.origin = anchor.origin_frame;
    sequence.changed_frame = frame;
    const auto has_started = [&](const Step& step) {
      return step.trigger && (step.trigger->offset_frames < anchor.first_offset ||
                              step.trigger->offset_frames <= sequence.last_offset);
    };
    std::set<std::string> removed_numbers;
    std::erase_if(sequence.steps, [&](const Step* step) {
      if (anchor.has_whole_chains ? has_started(*step) : step->offset_frames < anchor.first_offset)
        return false;
      removed_numbers.insert(step->cue_number);
      return true;
    });
    std::erase_if(sequence.executed_steps,
                  [&](const Step* step) { return step->offset_frames <= sequence.last_offset; });
    auto known_steps = sequence.executed_steps;
    std::ranges::copy(sequence.steps, std::back_inserter(known_steps));
    std::erase_if(known_steps,
                  [&](const Step* step) { return step->offset_frames < anchor.first_offset; });
    for (const Step& step : operation.steps) {
      const auto is_same_cue = [&](const Step* known) {
        return known->offset_frames == step.offset_frames &&
               (known->cue_number == step.cue_number ||
                (get_start_offset(*known) == get_start_offset(step) &&
                 known->actions == step.actions));
      };
      if ((has_started(step) ? removed_numbers.contains(step.cue_number)
                             : get_start_offset(step) > sequence.last_offset) &&
          std::ranges::none_of(known_steps, is_same_cue))
        sequence.steps.push_back(&step);
    }
    std::ranges::stable_sort(sequence.steps, {}, &Step::offset_frames);
  }
}

void ReferenceStage::detach_ended_follows(ShowFrame frame) {
  for (Sequence& sequence : sequences_) {
    if (sequence.origin && *sequence.origin <= frame) sequence.followed.reset();
  }
}

void ReferenceStage::update_follows() {
  std::erase_if(sequences_, [](const Sequence& sequence) {
    return sequence.followed && sequence.followed->layer.empty();
  });
  for (Sequence& sequence : sequences_) {
    if (sequence.followed) sequence.origin = sequence.followed->layer.find_end_frame();
  }
}

}  // namespace cuelock::verify
