#include "benchmark/harness/health_history.h"

#include <gtest/gtest.h>

#include "benchmark/test_rig.h"

namespace cuelock {
namespace {

/// Three voters and one sink pair.
class HealthHistoryTest : public testing::Test {
 protected:
  using Defect = void (*)(ClusterStatus&);

  static Rig make_pair_rig() {
    auto rig = make_test_rig(2);
    rig.voter_count = 3;
    rig.sink_count = 2;
    return rig;
  }

  /// The nodes at `indexes` report `defect`.
  bool check_poll(Duration time, std::initializer_list<std::size_t> indexes, Defect defect) {
    ClusterStatus healthy{.ready = true, .leader = NodeId(0)};
    for (const auto voter : rig_.list_nodes(Role::kVoter)) healthy.healthy_voters.set(voter.value);
    healthy.surfaces.assign(2, {.on_air = NodeId(5), .standby = NodeId(6)});
    for (const auto sink : rig_.list_sinks())
      healthy.sinks.push_back({sink, true, true, true, rig_.get_all_surfaces()});
    std::vector statuses(5, healthy);
    for (const auto index : indexes) defect(statuses[index]);
    return history_.check_poll(statuses, LocalTime(time)).has_value();
  }

  static void exclude_sink(ClusterStatus& status) { status.sinks[1].member = false; }
  static void remove_standby(ClusterStatus& status) { status.surfaces[1].standby.reset(); }
  static void remove_voter(ClusterStatus& status) { status.healthy_voters.reset(2); }

  Rig rig_ = make_pair_rig();
  HealthHistory history_{rig_, 2s};
};

TEST_F(HealthHistoryTest, OtherNodesDoNotReportForANode) {
  for (const auto defect : {exclude_sink, remove_standby, remove_voter})
    EXPECT_FALSE(check_poll(0s, {1}, defect));
  EXPECT_TRUE(check_poll(50ms, {}, exclude_sink));
}

TEST_F(HealthHistoryTest, NodesMayReportInDifferentPolls) {
  EXPECT_FALSE(check_poll(0s, {0, 2}, exclude_sink));
  EXPECT_TRUE(check_poll(2s, {1, 3}, exclude_sink));
}

TEST_F(HealthHistoryTest, ReportExpires) {
  EXPECT_FALSE(check_poll(0s, {0}, exclude_sink));
  EXPECT_FALSE(check_poll(2001ms, {1}, exclude_sink));
}

TEST_F(HealthHistoryTest, ReturnedStatusIsHealthy) {
  EXPECT_FALSE(check_poll(0s, {0}, remove_standby));
  EXPECT_FALSE(check_poll(50ms, {4}, remove_standby));
}

}  // namespace
}  // namespace cuelock
