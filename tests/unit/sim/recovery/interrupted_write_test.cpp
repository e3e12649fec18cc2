// Successive processes of one voter end before their first write completes.

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

using InterruptedWriteTest = Scenario;

TEST_F(InterruptedWriteTest, IsNoRollback) {
  start_cluster(make_rig(3, 1));
  const auto followers = list_followers();
  const auto voter = followers[0];
  kill_nodes({followers[1]});
  get_disk(voter).delay_syncs(3s, 3s, 30s);
  // The clock's limit causes a write every second. The disk keeps some of the interrupted ones.
  for (int start_count = 0; start_count < 20; ++start_count) {
    advance_time(1500ms);
    kill_nodes({voter});
    start_nodes({voter});
    ASSERT_EQ(get_status(voter).recovery_state, RecoveryState::kAdmitted);
  }
  advance_time(3s + kRecoveryTimeout);
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
}

}  // namespace
}  // namespace cuelock::sim
