#include "benchmark/load/fader_load.h"

#include "runtime/scheduling.h"
#include "system/clock.h"
#include "system/stop_wait.h"

namespace cuelock {

FaderLoad::FaderLoad(const ClusterConfig& config) : rig_(config.rig), client_(config) {
  for (const NodeId voter : rig_.list_nodes(Role::kVoter))
    threads_.emplace_back([this, voter](const std::stop_token& stop) { move_fader(stop, voter); });
}

std::vector<Action> FaderLoad::stop_moves() {
  for (auto& thread : threads_) thread.request_stop();
  threads_.clear();
  std::vector<Action> actions;
  for (std::size_t layer = 0; layer < rig_.voter_count; ++layer) {
    actions.push_back({.type = ActionType::kLevel,
                       .surfaces = rig_.get_all_surfaces(),
                       .layer = layer,
                       .opacity = kFullOpacity});
  }
  return actions;
}

void FaderLoad::move_fader(const std::stop_token& stop, NodeId voter) const {
  constexpr int kLevelCount = 8;
  set_thread_priority(Priority::kLoadGenerator);
  auto next_time = read_slewed_clock();
  for (int count = 0; !wait_for_stop(stop, next_time - read_slewed_clock()); ++count) {
    const double level = static_cast<double>(1 + (count % kLevelCount)) / kLevelCount;
    // The next move replaces one that fails.
    std::ignore = client_.move_fader(voter, voter.value, level, stop);
    next_time = std::max(next_time + kFaderMoveInterval, read_slewed_clock());
  }
}

}  // namespace cuelock
