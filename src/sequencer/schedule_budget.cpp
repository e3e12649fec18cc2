#include "sequencer/schedule_budget.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxTotalCost = 20'000;
constexpr std::size_t kSurfacesPerCostUnit = 64;

std::size_t compute_cost(const Request& request) {
  const auto* cue = std::get_if<Cue>(&request.command);
  if (cue == nullptr || (!request.at_frame && !request.delay_frames)) return 0;
  std::size_t cost = 0;
  for (const auto& action : cue->actions) {
    cost += (action.surfaces.to_vector().size() + kSurfacesPerCostUnit - 1) / kSurfacesPerCostUnit;
  }
  return cost;
}

}  // namespace

bool ScheduleBudget::can_accept(const Request& request, ShowFrame frame) const {
  auto total_cost = total_cost_ + compute_cost(request);
  for (const auto& [key, cost] : costs_) {
    if (key.frame > frame) break;
    total_cost -= cost;
  }
  return total_cost <= kMaxTotalCost;
}

void ScheduleBudget::add_request(LogIndex index, const StampedRequest& stamped) {
  const auto cost = compute_cost(stamped.request);
  if (cost > 0) costs_[{stamped.assigned_frame, index}] = cost;
  total_cost_ += cost;
}

void ScheduleBudget::remove_cue(CueKey key) {
  if (const auto node = costs_.extract(key)) total_cost_ -= node.mapped();
}

void ScheduleBudget::expire_through(ShowFrame frame) {
  while (!costs_.empty() && costs_.begin()->first.frame <= frame) remove_cue(costs_.begin()->first);
}

}  // namespace cuelock
