#include "runtime/scheduling.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace cuelock {
namespace {

struct ThreadSettings {
  std::vector<int> cores;
  sched_param parameters{};
};

class SchedulingTest : public testing::Test {
 protected:
  [[nodiscard]] ThreadSettings apply_in_new_thread(NodeId node) const {
    ThreadSettings settings;
    std::thread([&] {
      apply_node_scheduling(config, node);
      settings.cores = list_allowed_cores();
      ::sched_getparam(0, &settings.parameters);
    }).join();
    return settings;
  }

  ClusterConfig config{.rig = {.voter_count = 1, .surfaces = {{"wall"}}}};
  NodeId voter{0};
  NodeId primary = config.rig.get_player(SurfaceId(0), 0);
  NodeId standby = config.rig.get_player(SurfaceId(0), 1);
};

TEST_F(SchedulingTest, SplitsCoresOnlyForPlayersAndOnlyIfConfigured) {
  const std::vector<int> all_cores = list_allowed_cores();
  if (all_cores.size() < 2) GTEST_SKIP() << "needs 2 cores";
  EXPECT_EQ(apply_in_new_thread(primary).cores, all_cores);

  config.split_player_cores = true;
  EXPECT_EQ(apply_in_new_thread(voter).cores, all_cores);
  std::vector<int> cores = apply_in_new_thread(primary).cores;
  const auto disk_core = find_disk_core(config);
  EXPECT_EQ(disk_core.has_value(), all_cores.size() >= 8);
  EXPECT_EQ(cores.size(), (all_cores.size() - (disk_core ? 1 : 0)) / 2);
  for (const int core : apply_in_new_thread(standby).cores) cores.push_back(core);
  if (disk_core) cores.push_back(*disk_core);
  EXPECT_EQ(cores, all_cores);
}

TEST_F(SchedulingTest, RanksTheSinkAboveVotersAbovePlayers) {
  const auto get_priority = [&](NodeId node) {
    return apply_in_new_thread(node).parameters.sched_priority;
  };
  if (get_priority(config.rig.get_first_sink()) == 0) GTEST_SKIP() << "SCHED_FIFO is not permitted";
  EXPECT_GT(get_priority(config.rig.get_first_sink()), get_priority(voter));
  EXPECT_GT(get_priority(voter), get_priority(primary));
}

}  // namespace
}  // namespace cuelock
