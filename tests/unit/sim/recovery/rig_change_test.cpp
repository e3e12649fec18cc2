// A RigChange takes a surface out of the rig and admits it again, whichever voter leads.

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

class RigChangeTest : public Scenario, public testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override {
    Rig rig = make_rig(5, 2, GetParam());
    rig.revision = 1;
    start_cluster(rig);
  }

  Request make_rig_change(SurfaceSet absent_surfaces, std::size_t surface_count = 2) {
    return make_request(RigChange{1, surface_count, absent_surfaces});
  }

  /// The leader dies `delay` after it has received `request`, which another voter then retries.
  void send_across_leader_failure(const Request& request, Duration delay) {
    const NodeId leader = get_leader();
    const NodeId follower = list_followers().front();
    cluster_->submit_request(leader, request);
    advance_time(delay);
    kill_nodes({leader});
    advance_time(200ms);
    EXPECT_THAT(send_request(request, follower), is_acknowledged());
    start_nodes({leader});
    advance_time(500ms);
  }

  [[nodiscard]] SurfaceSet get_out_of_service() const {
    return get_status(get_leader()).out_of_service;
  }
};

TEST_P(RigChangeTest, SurfaceLeavesAndReturnsAcrossLeaderFailures) {
  for (Duration delay{}; delay <= 3ms; delay += 500us) {
    send_across_leader_failure(make_rig_change({kSurface1}), delay);
    kill_nodes(list_players(kSurface1));
    const Reply skipping = send_request(make_cue());
    EXPECT_THAT(skipping, is_on_time());
    EXPECT_EQ(skipping.skipped_surfaces, std::vector{kSurface1});
    advance_time(300ms);

    send_across_leader_failure(make_rig_change({}), delay);
    EXPECT_EQ(get_out_of_service(), SurfaceSet{kSurface1}) << "it has no player yet";
    start_nodes(list_players(kSurface1));
    advance_until([&] { return get_out_of_service().empty(); }, 2s);
    const Reply complete = send_request(make_cue());
    EXPECT_THAT(complete, is_acknowledged());
    EXPECT_TRUE(complete.skipped_surfaces.empty());
  }
}

TEST_P(RigChangeTest, OperatorCannotEnableAnAbsentSurface) {
  EXPECT_THAT(send_request(make_rig_change({kSurface1})), is_acknowledged());
  EXPECT_THAT(send_request(make_request(ServiceChange{kSurface1, true})), is_acknowledged());
  advance_time(500ms);
  EXPECT_EQ(get_out_of_service(), SurfaceSet{kSurface1});
  EXPECT_THAT(send_request(make_rig_change({})), is_acknowledged());
  advance_until([&] { return get_out_of_service().empty(); }, 1s);
}

TEST_P(RigChangeTest, AdmissionKeepsADisabledSurfaceOutOfService) {
  EXPECT_THAT(send_request(make_request(ServiceChange{kSurface1, false})), is_acknowledged());
  EXPECT_THAT(send_request(make_rig_change({kSurface1})), is_acknowledged());
  EXPECT_THAT(send_request(make_rig_change({})), is_acknowledged());
  advance_time(500ms);
  EXPECT_EQ(get_out_of_service(), SurfaceSet{kSurface1});
}

TEST_P(RigChangeTest, NodesAcceptAnIdThatTheirRigLacks) {
  send_across_leader_failure(make_rig_change({SurfaceId(2)}, 3), 1ms);
  EXPECT_THAT(send_request(make_rig_change({}, 3)), is_acknowledged());
  advance_time(500ms);
  EXPECT_THAT(send_request(make_cue()), is_on_time());
  EXPECT_EQ(blank_count_, 0);
}

INSTANTIATE_TEST_SUITE_P(SinkCounts, RigChangeTest, testing::Values(1, 2));

}  // namespace
}  // namespace cuelock::sim
