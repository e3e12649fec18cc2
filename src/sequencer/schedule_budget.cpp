#include "sequencer/schedule_budget.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxTotalCost = 20'000;
constexpr std::size_t kSurfacesPerCostUnit = 64;
/// Every node looks at every running chain for each cue that it executes.
constexpr std::size_t kChainCost = 64;

std::size_t compute_cost(const std::vector<Action>& actions) {
  std::size_t cost = 0;
  for (const auto& action : actions) {
    cost += (action.surfaces.to_vector().size() + kSurfacesPerCostUnit - 1) / kSurfacesPerCostUnit;
  }
  return cost;
}

std::int64_t get_duration_frames(const StampedRequest& stamped) {
  return stamped.resolution ? stamped.resolution->duration_frames : 0;
}

std::size_t compute_cost(const StampedRequest& stamped) {
  const auto& request = stamped.request;
  if (!request.at_frame && !request.delay_frames && get_duration_frames(stamped) == 0) return 0;
  if (const auto* cue = std::get_if<Cue>(&request.command)) return compute_cost(cue->actions);
  if (!stamped.resolution) return 0;
  std::size_t cost = 0;
  for (const auto& operation : stamped.resolution->operations) {
    cost += kChainCost;
    for (const auto& step : operation.steps) cost += 1 + step.actions.size();
  }
  return cost;
}

}  // namespace

bool ScheduleBudget::can_accept(const StampedRequest& stamped) const {
  auto total_cost = total_cost_ + compute_cost(stamped);
  for (const auto& [key, cost] : costs_) {
    if (key.frame > stamped.received_frame) break;
    total_cost -= cost;
  }
  return total_cost <= kMaxTotalCost;
}

void ScheduleBudget::add_request(LogIndex index, const StampedRequest& stamped) {
  while (!costs_.empty() && costs_.begin()->first.frame <= stamped.received_frame)
    remove_cue(costs_.begin()->first);
  const auto cost = compute_cost(stamped);
  if (cost > 0) costs_[{stamped.assigned_frame + get_duration_frames(stamped), index}] = cost;
  total_cost_ += cost;
}

void ScheduleBudget::apply_decision(LogIndex index, const StampedRequest& stamped) {
  remove_cue({stamped.target_frame, stamped.target_index});
  if (!has_verb(stamped.request, is_panic)) return;
  for (auto entry = costs_.begin(); entry != costs_.end();) {
    if (const auto key = (entry++)->first; key.index < index) remove_cue(key);
  }
}

void ScheduleBudget::remove_cue(CueKey key) {
  if (const auto node = costs_.extract(key)) total_cost_ -= node.mapped();
}

}  // namespace cuelock
