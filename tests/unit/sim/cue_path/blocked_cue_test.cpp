// Faults that must not block their own remedy, or unrelated requests.

#include <gtest/gtest-spi.h>

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

class BlockedCueTest : public Scenario {
 protected:
  void SetUp() override { start_cluster(make_rig(3, 2)); }
};

TEST_F(BlockedCueTest, ScheduledCueForADisabledSurfaceBlocksNoOther) {
  cluster_->get_network().add_fault(nodes_, list_players(kSurface1), {.loss_percent = 100}, 5s);
  send_request(make_scheduled_cue(36'000));
  ASSERT_THAT(send_request(make_request(ServiceChange{kSurface1, false})), is_acknowledged());
  auto cue = make_cue(SurfaceSet{kSurface0});
  cue.delay_frames = 420;
  EXPECT_THAT(send_request(cue), is_on_time());
}

TEST_F(BlockedCueTest, CuesThatARescheduleRefusedDoNotFillTheSchedule) {
  kill_nodes(list_players(kSurface1));
  const auto make_large_cue = [&](SurfaceId surface) {
    auto request = make_request(Cue{std::vector(1000, Action{ActionType::kStop, {surface}})});
    request.delay_frames = 200'000;
    return request;
  };
  for (int index = 0; index < 11; ++index)
    cluster_->submit_request(get_leader(), make_large_cue(kSurface1));
  ASSERT_THAT(send_request(make_large_cue(kSurface1)), is_refused(RefusalReason::kSurfaceDark));
  for (int index = 0; index < 12; ++index)
    EXPECT_THAT(send_request(make_large_cue(kSurface0)), is_acknowledged());
}

TEST_F(BlockedCueTest, ActivationNeedsNoLinkBetweenTheLeaderAndTheSink) {
  cut_links({get_leader()}, {sink_}, 6s);
  advance_time(3s);
  ASSERT_THAT(send_request(make_cue()), is_acknowledged());
  const auto reply =
      send_request(make_request(make_simulated_switch(cluster_->get_rig(), MediaVersion(2))));
  EXPECT_THAT(reply, is_acknowledged());
}

TEST_F(BlockedCueTest, PanicPassesTheLimitOfUndecidedCues) {
  // The sink presents, but cannot release entries that it lacks.
  drop_messages(nodes_, {sink_}, is_message<FeedUpdate>, 1s);
  const auto leader = get_leader();
  const auto first_index = get_status(leader).last_index;
  for (int array = 0; array < 9; ++array) {
    for (int index = 0; index < 1000; ++index) {
      auto cue = make_cue(SurfaceSet{kSurface1});
      cue.delay_frames = 36'000;
      cluster_->submit_request(leader, cue);
    }
    advance_time(60ms);
  }
  const auto last_index = get_status(leader).last_index;
  ASSERT_THAT(last_index - first_index, testing::AllOf(testing::Ge(8192), testing::Lt(9000)));
  const auto& panic =
      cluster_->submit_request(leader, make_request(TransportCommand{{{TransportVerb::kPanic}}}));
  advance_time(200ms);
  EXPECT_GT(get_status(leader).last_index, last_index + 100);
  EXPECT_LE(wait_for_reply(panic).log_index, get_status(leader).last_index);
}

TEST_F(BlockedCueTest, LargeCuesDoNotAccumulateBeforeTheirRelease) {
  drop_messages(nodes_, {sink_}, is_message<FeedUpdate>, 200ms);
  const auto leader = get_leader();
  const auto first_index = get_status(leader).last_index;
  const Cue cue{std::vector(48, Action{.surfaces = {kSurface0}, .layer = 1, .loop = true})};
  for (int index = 0; index < 3999; ++index) cluster_->submit_request(leader, make_request(cue));
  const auto& last = cluster_->submit_request(leader, make_request(cue));
  advance_time(190ms);
  // At 48 surfaces, a step that handles 500 such cues can exceed the election timeout.
  EXPECT_LT(get_status(leader).last_index - first_index, 250);
  EXPECT_THAT(wait_for_reply(last), is_acknowledged());
}

TEST_F(BlockedCueTest, CueStopsTheDamagedClipThatMakesItsSurfaceDark) {
  const Action play{.surfaces = {kSurface1}, .loop = true};
  const Action stop{ActionType::kStop, {kSurface1}};
  for (const auto& command :
       {Command(Cue{{stop}}),
        Command(TransportCommand{{{.verb = TransportVerb::kActions, .actions = {stop}}}})}) {
    ASSERT_THAT(send_request(make_request(Cue{{play}})), is_acknowledged());
    for (const auto player : list_players(kSurface1)) {
      cluster_->get_host(player).get_media().clear_cache();
      cluster_->get_host(player).get_media().damage_chunks(3s);
    }
    advance_time(1500ms);
    ASSERT_TRUE(get_surface_status(kSurface1).dark);
    EXPECT_THAT(send_request(make_request(Cue{{stop, play}})),
                is_refused(RefusalReason::kSurfaceDark));
    const auto reply = send_request(make_request(command));
    ASSERT_THAT(reply, is_acknowledged());
    EXPECT_EQ(reply.skipped_surfaces, std::vector{kSurface1});
    advance_until([&] { return !get_surface_status(kSurface1).dark; }, 500ms);
    advance_time(3s);
  }
}

using KnownBugBlockedCueTest = BlockedCueTest;

TEST_F(KnownBugBlockedCueTest, CueStopsTheClipThatMakesItsSurfaceDark) {
  const Action play{.surfaces = {kSurface1}, .loop = true};
  ASSERT_THAT(send_request(make_request(Cue{{play}})), is_acknowledged());
  for (const auto player : list_players(kSurface1))
    cluster_->get_host(player).get_media().delay_loads(20s, 20s, 20s);
  advance_until([&] { return get_surface_status(kSurface1).dark; }, 15s);
  advance_time(100ms);
  const auto reply = send_request(make_request(Cue{{{ActionType::kStop, {kSurface1}}}}));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(reply, is_acknowledged())
                              << "journal/bugs/unreadable-clip-cannot-be-stopped.md",
                          "journal/bugs/unreadable-clip-cannot-be-stopped.md");
  for (const auto& command :
       {Command(ServiceChange{kSurface1, false}), Command(Cue{{{ActionType::kStop, {kSurface1}}}}),
        Command(ServiceChange{kSurface1, true})})
    EXPECT_THAT(send_request(make_request(command)), is_acknowledged());
  advance_until([&] { return !get_surface_status(kSurface1).dark; }, 1s);
}

}  // namespace
}  // namespace cuelock::sim
