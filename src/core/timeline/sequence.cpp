#include "timeline/sequence.h"

#include <map>
#include <ranges>
#include <set>

namespace cuelock {
namespace {

/// By offset.
using StepIndex = std::multimap<std::int64_t, const Step*>;

/// Whether `steps` have the cue of `added` at its offset, possibly under an earlier number.
bool contains_cue(const StepIndex& steps, const Step& added) {
  const auto [first, last] = steps.equal_range(added.offset_frames);
  return std::any_of(first, last, [&](const auto& entry) {
    const Step& step = *entry.second;
    return step.cue_number == added.cue_number ||
           (get_chain_offset(step) == get_chain_offset(added) && step.actions == added.actions);
  });
}

/// Replaces the steps in the range of `update` with those of `operation` that are still to come.
void replace_steps(Sequence& sequence, const Anchor& update,
                   const std::shared_ptr<const ResolvedOperation>& operation) {
  auto table = std::make_shared<StepTable>();
  auto& steps = table->steps;
  // A step that ran stays in the table while a load could give its cue a trigger at its offset.
  for (const auto& step : std::span(sequence.table->steps).first(sequence.next_index)) {
    if (step->offset_frames > sequence.last_offset) steps.push_back(step);
  }
  const auto run_count = std::ssize(steps);
  // A trigger can run between the leader's choice of `first_offset` and the frame of the update.
  const auto has_started = [&](const Step& step) {
    const auto offset = get_chain_offset(step);
    return offset < update.first_offset || (step.trigger && offset <= sequence.last_offset);
  };
  std::set<std::string_view> removed_numbers;
  for (const auto& step : std::span(sequence.table->steps).subspan(sequence.next_index)) {
    if (update.has_whole_chains ? has_started(*step) : step->offset_frames < update.first_offset) {
      steps.push_back(step);
    } else {
      removed_numbers.insert(step->cue_number);
    }
  }
  const auto kept_count = std::ssize(steps);
  StepIndex kept_steps;
  for (const auto& step : steps) {
    if (step->offset_frames >= update.first_offset)
      kept_steps.emplace(step->offset_frames, step.get());
  }
  for (const auto& step : operation->steps) {
    // A chain that has started gains only a cue that was armed and would otherwise be lost.
    const bool is_waiting = step.trigger && has_started(step)
                                ? removed_numbers.contains(step.cue_number)
                                : get_chain_offset(step) > sequence.last_offset;
    if (is_waiting && !contains_cue(kept_steps, step)) steps.emplace_back(operation, &step);
  }
  std::ranges::inplace_merge(steps.begin() + run_count, steps.begin() + kept_count, steps.end(), {},
                             &Step::offset_frames);
  sequence.table = std::move(table);
  sequence.next_index = run_count;
}

void remove_waiting_steps(Sequence& sequence, const auto& predicate) {
  auto table = std::make_shared<StepTable>(*sequence.table);
  const auto removed = std::ranges::remove_if(table->steps | std::views::drop(sequence.next_index),
                                              [&](const auto& step) { return predicate(*step); });
  table->steps.erase(removed.begin(), removed.end());
  sequence.table = std::move(table);
}

/// A load that renames a list detaches its chains, and the start of the new list has them too.
void take_over_detached_steps(std::vector<Sequence>& sequences, const std::vector<Step>& steps) {
  for (auto& sequence : sequences) {
    if (sequence.is_timecode) continue;
    remove_waiting_steps(sequence, [&](const Step& step) {
      return step.trigger && std::ranges::any_of(steps, [&](const Step& added) {
               return (added.offset_frames == step.offset_frames ||
                       added.trigger == step.trigger) &&
                      added.cue_number == step.cue_number;
             });
    });
  }
}

}  // namespace

void add_steps(std::vector<Sequence>& sequences,
               const std::shared_ptr<const ResolvedOperation>& operation, LogPosition source,
               ShowFrame origin) {
  const auto& anchor = operation->anchor;
  if (anchor && anchor->type == AnchorType::kUpdate) {
    for (auto& sequence : sequences) {
      if (!sequence.is_timecode || sequence.list != operation->list) continue;
      sequence.origin = origin;
      replace_steps(sequence, *anchor, operation);
    }
  } else if (anchor ? anchor->is_rolling() : !operation->steps.empty()) {
    if (anchor) take_over_detached_steps(sequences, operation->steps);
    auto table = std::make_shared<StepTable>();
    for (const auto& step : operation->steps) table->steps.emplace_back(operation, &step);
    sequences.push_back({source, operation->list, operation->cue_number, anchor.has_value(), origin,
                         std::move(table)});
    sequences.back().is_manual = operation->is_manual;
  }
}

void stop_triggered_chain(Sequence& sequence, const ResolvedOperation& stop_cue, ShowFrame frame) {
  if (sequence.list != stop_cue.list || !sequence.origin) return;
  const auto offset = frame - *sequence.origin;
  remove_waiting_steps(sequence, [&](const Step& step) {
    return step.trigger && step.trigger->cue_number == stop_cue.cue_number &&
           step.trigger->offset_frames <= offset;
  });
}

void detach_triggered_chains(Sequence& sequence, const ResolvedOperation& operation,
                             ShowFrame frame) {
  if (!operation.anchor || !operation.anchor->keeps_chains || !sequence.is_timecode ||
      sequence.list != operation.list || !sequence.origin)
    return;
  const auto offset = frame - *sequence.origin;
  remove_waiting_steps(sequence, [&](const Step& step) { return get_chain_offset(step) > offset; });
  sequence.is_timecode = false;
}

bool is_ended_by(const Sequence& sequence, const ResolvedOperation& operation) {
  using enum TransportVerb;
  const bool same_list = sequence.list == operation.list;
  if (operation.anchor) {
    const auto& anchor = *operation.anchor;
    if (sequence.is_timecode) return same_list && anchor.type != AnchorType::kUpdate;
    return same_list && anchor.restores_layers() && !anchor.resume_offset && !sequence.is_manual;
  }
  switch (operation.verb) {
    case kGoto:
    case kBack:
      return same_list && !sequence.is_timecode;
    case kStopCue:
      return same_list && sequence.cue_number == operation.cue_number;
    case kPause:
    case kDisarmChase:
      return sequence.is_timecode;
    case kStop:
      return !sequence.is_timecode;
    default:
      return operation.verb == kPanic;
  }
}

bool is_finished(const Sequence& sequence) {
  return !sequence.is_timecode && (sequence.next_index == sequence.table->steps.size() ||
                                   (sequence.followed && sequence.followed->state.empty()));
}

std::optional<ShowFrame> get_next_frame(const Sequence& sequence) {
  const auto& steps = sequence.table->steps;
  if (!sequence.origin || sequence.suspended_at || sequence.next_index == steps.size())
    return std::nullopt;
  return *sequence.origin + steps[sequence.next_index]->offset_frames;
}

void resume_sequence(Sequence& sequence, ShowFrame frame) {
  if (sequence.origin && sequence.suspended_at)
    sequence.origin = *sequence.origin + (frame - *sequence.suspended_at);
  sequence.suspended_at.reset();
}

void follow_clip(Sequence& sequence, const Step& step, ShowFrame frame, const MediaSwitch& media) {
  if (!step.followed_layer) return;
  const auto address = *step.followed_layer;
  sequence.followed = FollowedClip{address};
  sequence.origin.reset();
  change_followed_clip(sequence, frame, [&](Layer& clip) {
    for (const auto& action : step.actions) {
      if (action.layer == address.layer && action.surfaces.contains(address.surface))
        apply_action(clip, action, frame, media);
    }
  });
}

}  // namespace cuelock
