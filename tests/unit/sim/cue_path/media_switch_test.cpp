#include "model/media_table.h"
#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

constexpr MediaVersion kStartVersion{0};
constexpr MediaVersion kNewVersion{2};
/// A report passes from a player through the sink to the voters.
constexpr Duration kReportDelay = 3 * kMediaReportInterval;

class MediaSwitchTest : public Scenario {
 protected:
  Request make_switch(MediaVersion version) {
    return make_request(make_simulated_switch(cluster_->get_rig(), version));
  }

  Request make_play(AssetId asset, std::int64_t position_frames = 0) {
    return make_request(Cue{{{.surfaces = cluster_->get_rig().get_all_surfaces(),
                              .asset = asset,
                              .loop = true,
                              .position_frames = position_frames}}});
  }

  void delay_staging(NodeId player, Duration duration) {
    cluster_->get_host(player).get_media().delay_staging(kNewVersion, duration);
  }
};

// The verifier also compares every record's content with that of the version for its frame.
TEST_F(MediaSwitchTest, SwitchesEverySurfaceOnTheAssignedFrame) {
  start_cluster(make_rig(3, 4));
  ASSERT_THAT(send_request(make_cue()), is_on_time());
  advance_time(200ms);
  const auto before = presented_record_;
  const auto reply = send_request(make_switch(kNewVersion));
  ASSERT_THAT(reply, is_on_time());

  advance_until([&] { return last_tick_ == reply.assigned_frame - 1; }, 1s);
  EXPECT_EQ(presented_record_.history_hash, before.history_hash);
  advance_until([&] { return last_tick_ == reply.assigned_frame; }, 1s);
  EXPECT_NE(presented_record_.history_hash, before.history_hash);
  EXPECT_EQ(presented_record_.cue_sequence, before.cue_sequence);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(MediaSwitchTest, RetriesKeepTheirRepliesAcrossActivationAndRollback) {
  start_cluster();
  const auto early_cue = make_play(kAddedAsset);
  EXPECT_THAT(send_request(early_cue), is_refused(RefusalReason::kUnknownAsset));
  ASSERT_THAT(send_request(make_switch(kNewVersion)), is_acknowledged());
  const auto cue = make_play(kAddedAsset);
  const auto reply = send_request(cue, list_followers().front());
  EXPECT_THAT(reply, is_on_time());
  EXPECT_THAT(send_request(early_cue), is_refused(RefusalReason::kUnknownAsset));

  advance_time(200ms);
  ASSERT_THAT(send_request(make_switch(kStartVersion)), is_acknowledged());
  EXPECT_EQ(send_request(cue), reply);
  EXPECT_THAT(send_request(make_play(AssetId(1), 250)), is_refused(RefusalReason::kUnknownAsset));
}

TEST_F(MediaSwitchTest, RefusalNamesThePlayersWithoutTheVersion) {
  start_cluster();
  const NodeList expected{list_players(kSurface0)[1], list_players(kSurface1)[0]};
  for (const auto player : expected) delay_staging(player, 2 * kReportDelay);
  advance_time(kReportDelay);
  const auto reply = send_request(make_switch(kNewVersion));
  EXPECT_THAT(reply, is_refused(RefusalReason::kMediaMissing));
  EXPECT_EQ(reply.failed_players, expected);

  advance_time(2 * kReportDelay);
  EXPECT_THAT(send_request(make_switch(kNewVersion)), is_on_time());
}

TEST_F(MediaSwitchTest, WaitsForTheReportsOfPlayersThatHaveJustStarted) {
  start_cluster();
  kill_nodes(list_players(kSurface0));
  advance_time(4 * kReportDelay);
  start_nodes(list_players(kSurface0));
  advance_until([&] { return !get_surface_status(kSurface0).dark; }, 1s);
  advance_time(50ms);
  EXPECT_THAT(send_request(make_switch(kNewVersion)), is_acknowledged());
}

TEST_F(MediaSwitchTest, PlayerWithoutTheActiveVersionNeverGoesOnAir) {
  start_cluster();
  const auto primary = get_on_air_player(kSurface0);
  const auto standby = cluster_->get_rig().get_partner(primary);
  kill_nodes({standby});
  delay_staging(standby, 4s);
  ASSERT_THAT(send_request(make_switch(kNewVersion)), is_acknowledged());
  advance_time(200ms);
  kill_nodes({primary});
  const auto epoch = get_surface_status(kSurface0).epoch;
  start_nodes({standby});
  advance_time(3s);
  EXPECT_EQ(get_surface_status(kSurface0).epoch, epoch);
  EXPECT_TRUE(get_surface_status(kSurface0).dark);

  advance_time(2s);
  EXPECT_EQ(get_on_air_player(kSurface0), standby);
}

TEST_F(MediaSwitchTest, RestartedPlayerGetsTheVersionFromASnapshot) {
  auto rig = make_rig(3, 2);
  rig.snapshot_interval = 2;
  start_cluster(rig);
  const auto primary = get_on_air_player(kSurface0);
  const auto standby = rig.get_partner(primary);
  kill_nodes({standby});
  ASSERT_THAT(send_request(make_switch(kNewVersion)), is_acknowledged());
  for (int cue_index = 0; cue_index < 100; ++cue_index) {
    ASSERT_THAT(send_request(make_play(kAddedAsset)), is_acknowledged());
    advance_time(100ms);
  }
  const auto count_snapshots = [&] {
    auto event_counts = simulation_->get_coverage().event_counts;
    return event_counts["snapshot_installed"];
  };
  const auto snapshot_count = count_snapshots();
  // The sink would answer a fetch with the whole log.
  drop_messages({standby}, {sink_}, is_message<FetchRequest>, kCatchUpTimeout);
  start_nodes({standby});
  advance_time(kCatchUpTimeout);
  EXPECT_GT(count_snapshots(), snapshot_count);

  kill_nodes({primary});
  advance_time(200ms);
  EXPECT_EQ(get_on_air_player(kSurface0), standby);
  EXPECT_EQ(blank_count_, 0);
}

}  // namespace
}  // namespace cuelock::sim
