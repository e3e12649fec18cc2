// A leader that reads the sink's last report long after the sink has ended.

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

using StalledLeaderTest = Scenario;

TEST_F(StalledLeaderTest, RestartWithoutARebootResumesAtTheLastFrame) {
  start_cluster(make_rig(1, 1));
  const auto release_index = get_status(sink_).release_index;
  cluster_->submit_request(voters_[0], make_scheduled_cue(30));
  advance_until([&] { return get_status(sink_).release_index > release_index; }, 1s);
  cluster_->get_host(voters_[0]).pause_process(4s);
  advance_time(100ms);
  kill_nodes({sink_});
  advance_time(4500ms);
  const auto tick = last_tick_;
  kill_nodes(nodes_);
  start_nodes(nodes_);
  advance_time(1s);
  EXPECT_GT(last_tick_, tick);
  EXPECT_LT(last_tick_ - tick, 60);
}

}  // namespace
}  // namespace cuelock::sim
