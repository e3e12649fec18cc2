#include "model/doubt_list.h"

#include <algorithm>

namespace cuelock {
namespace {

/// Immediate cues need one step per frame. Further entries share the last step.
constexpr std::size_t kMaxDoubtStepCount = 8;

}  // namespace

void DoubtList::add_entry(LogIndex index, ShowFrame frame) {
  auto first_index = index;
  for (; !steps.empty() && steps.back().frame >= frame; steps.pop_back())
    first_index = steps.back().first_index;
  if (steps.size() < kMaxDoubtStepCount) steps.push_back({first_index, index, frame});
  steps.back().last_index = index;
}

void DoubtList::remove_through(LogIndex index) {
  steps.erase(steps.begin(), std::ranges::upper_bound(steps, index, {}, &Step::last_index));
}

void DoubtList::remove_after(LogIndex index) {
  steps.erase(std::ranges::upper_bound(steps, index, {}, &Step::first_index), steps.end());
  if (!steps.empty()) steps.back().last_index = std::min(steps.back().last_index, index);
}

std::optional<ShowFrame> DoubtList::find_first_frame(LogIndex index) const {
  const auto step = std::ranges::upper_bound(steps, index, {}, &Step::last_index);
  return step != steps.end() ? std::optional(step->frame) : std::nullopt;
}

}  // namespace cuelock
