#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

class SnapshotTest : public Scenario {
 protected:
  /// Leaves more history than a player retains, and a cue that is due 5 s after the first.
  void SetUp() override {
    auto rig = make_rig(3, 2);
    rig.snapshot_interval = 1;
    start_cluster(rig);
    EXPECT_THAT(send_request(make_scheduled_cue(300)), is_acknowledged());
    for (int count = 0; count < 50; ++count)
      EXPECT_THAT(send_request(make_cue()), is_acknowledged());
  }

  void drop_fetches(const NodeList& requesters, const NodeList& servers) {
    drop_messages(requesters, servers, is_message<FetchRequest>, 1s);
  }
};

TEST_F(SnapshotTest, StandbyReturnsFromItsPartnerAloneAndRunsAScheduledCue) {
  const auto primary = get_on_air_player(kSurface0);
  const auto standby = cluster_->get_rig().get_partner(primary);
  kill_nodes(voters_);
  kill_nodes({standby});
  drop_fetches({standby}, {sink_});
  start_nodes({standby});
  advance_time(250ms);
  kill_nodes({primary});
  advance_time(5s);
  EXPECT_EQ(blank_count_, 0);
  EXPECT_EQ(presented_record_.cue_sequence, 51);
}

TEST_F(SnapshotTest, BothPlayersReturnFromAVoter) {
  const auto players = list_players(kSurface0);
  kill_nodes(players);
  drop_fetches(players, {sink_});
  start_nodes(players);
  advance_time(250ms);
  EXPECT_TRUE(get_surface_status(kSurface0).standby.has_value());
}

TEST_F(SnapshotTest, EmptySinkResumesFromAPlayerWhenNoVoterRuns) {
  kill_nodes(voters_);
  kill_nodes({sink_});
  get_disk(sink_).replace_content({});
  start_nodes({sink_});
  advance_time(5s);
  EXPECT_EQ(blank_count_, 0);
  EXPECT_EQ(presented_record_.cue_sequence, 51);

  // One voter is enough for the sink to become a source for every surface again.
  start_nodes({voters_[0]});
  advance_time(250ms);
  kill_nodes({voters_[0]});
  kill_nodes(players_);
  start_nodes(players_);
  advance_time(250ms);
  EXPECT_TRUE(get_surface_status(kSurface0).standby.has_value());
}

}  // namespace
}  // namespace cuelock::sim
