#include "model/doubt_list.h"

#include <algorithm>

namespace cuelock {
namespace {

/// Immediate cues need one step per frame. Further entries share the last step.
constexpr std::size_t kMaxDoubtStepCount = 8;

}  // namespace

void DoubtList::add_entry(LogIndex index, ShowFrame frame) {
  while (!steps.empty() && steps.back().frame >= frame) steps.pop_back();
  if (steps.size() < kMaxDoubtStepCount) steps.push_back({index, frame});
  steps.back().last_index = index;
}

void DoubtList::remove_through(LogIndex index) {
  steps.erase(steps.begin(), std::ranges::upper_bound(steps, index, {}, &Step::last_index));
}

void DoubtList::remove_after(LogIndex index) {
  const auto step = std::ranges::lower_bound(steps, index, {}, &Step::last_index);
  if (step == steps.end()) return;
  step->last_index = index;
  steps.erase(step + 1, steps.end());
}

std::optional<ShowFrame> DoubtList::find_first_frame(LogIndex index) const {
  const auto step = std::ranges::upper_bound(steps, index, {}, &Step::last_index);
  return step != steps.end() ? std::optional(step->frame) : std::nullopt;
}

}  // namespace cuelock
