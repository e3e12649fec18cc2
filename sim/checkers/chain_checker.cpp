#include "sim/checkers/chain_checker.h"

#include "sim/environment/observer.h"

namespace cuelock::sim {

void ChainChecker::observe_operation(const ResolvedOperation& operation) {
  using enum TransportVerb;
  const auto& anchor = operation.anchor;
  if (operation.verb == kPause || operation.verb == kPanic || operation.verb == kDisarmChase)
    awaited_steps_.clear();
  if (operation.verb == kStopCue ||
      (anchor && (anchor->type != AnchorType::kUpdate || !anchor->has_whole_chains)))
    awaited_steps_.erase(operation.list);
  if (anchor) add_steps(operation, *anchor);
}

void ChainChecker::add_steps(const ResolvedOperation& operation, const Anchor& anchor) {
  const bool is_update = anchor.type == AnchorType::kUpdate;
  auto& sequence = sequences_[operation.list];
  if (!is_update) sequence = {};
  // A trigger can run between the leader's choice of `first_offset` and the frame of the update.
  const auto has_passed = [&](const Step& step) {
    const auto offset = step.trigger.value().offset_frames;
    return is_update && (offset < anchor.first_offset || offset <= sequence.last_trigger_offset);
  };
  std::set<std::string_view> armed_numbers;
  std::erase_if(sequence.steps, [&](const Step* step) {
    if (has_passed(*step)) return false;
    armed_numbers.insert(step->cue_number);
    return true;
  });
  std::map<std::pair<std::string, std::int64_t>, const Step*> last_steps;
  for (const Step& step : operation.steps) {
    if (has_passed(step) && !armed_numbers.contains(step.cue_number)) {
      omitted_steps_.insert(&step);
      continue;
    }
    sequence.steps.insert(&step);
    const auto& [number, offset] = step.trigger.value();
    if (is_update && offset < anchor.first_offset) continue;
    if (const auto* last = std::exchange(last_steps[{number, offset}], &step))
      successors_[last] = &step;
  }
}

void ChainChecker::observe_step(const std::string& list, const Step& step) {
  if (omitted_steps_.contains(&step)) {
    throw Violation("cue {} of list {} ran, but its trigger had passed and it was not armed",
                    step.cue_number, list);
  }
  if (auto& sequence = sequences_[list]; sequence.steps.contains(&step)) {
    sequence.last_trigger_offset =
        std::max(sequence.last_trigger_offset, step.trigger.value().offset_frames);
  }
  auto& awaited = awaited_steps_[list];
  // Of two steps with one offset, either may run first.
  if (const auto next = successors_.find(&step);
      next != successors_.end() && next->second->offset_frames > step.offset_frames)
    awaited.emplace(next->second->offset_frames, next->second->cue_number);
  awaited.erase({step.offset_frames, step.cue_number});
  if (!awaited.empty() && awaited.begin()->first < step.offset_frames)
    throw Violation("a running chain of list {} lost cue {}", list, awaited.begin()->second);
}

}  // namespace cuelock::sim
