#include "timeline/sequence.h"

namespace cuelock {
namespace {

/// Replaces the steps from `first_offset` on with those of `operation` that are still to come.
void replace_steps(Sequence& sequence, std::int64_t first_offset,
                   const std::shared_ptr<const ResolvedOperation>& operation) {
  auto table = std::make_shared<StepTable>();
  for (const auto& step : std::span(sequence.table->steps).subspan(sequence.next_index)) {
    if (step->offset_frames < first_offset) table->steps.push_back(step);
  }
  for (const auto& step : operation->steps) {
    if (step.offset_frames > sequence.last_offset) table->steps.emplace_back(operation, &step);
  }
  sequence.table = std::move(table);
  sequence.next_index = 0;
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
      replace_steps(sequence, anchor->first_offset, operation);
    }
  } else if (anchor ? anchor->is_rolling() : !operation->steps.empty()) {
    sequences.push_back({source, operation->list, operation->cue_number, anchor.has_value(), origin,
                         std::make_shared<StepTable>()});
    replace_steps(sequences.back(), 0, operation);
  }
}

bool is_ended_by(const Sequence& sequence, const ResolvedOperation& operation) {
  using enum TransportVerb;
  const bool same_list = sequence.list == operation.list;
  if (operation.anchor) {
    const auto type = operation.anchor->type;
    return same_list && type != AnchorType::kUpdate &&
           (type != AnchorType::kStop || sequence.is_timecode);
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
