// Activations of a version that lacks the asset of a layer.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class PlayingLayerTest : public ShowScenario {
 protected:
  /// Version 2 lacks kShortAsset.
  Request make_switch(bool protects_layers = true) {
    auto request = make_request(make_simulated_switch(cluster_->get_rig(), MediaVersion(2)));
    request.protects_layers = protects_layers;
    return request;
  }
};

TEST_F(PlayingLayerTest, RefusesAnActivationUntilTheLayerFadesOut) {
  send_action({.layer = 3, .asset = kShortAsset, .loop = true});
  for (int cue_count = 0; cue_count < 100; ++cue_count) send_action({.asset = kLongAsset});
  const auto reply = send_request(make_switch());
  EXPECT_THAT(reply, is_refused(RefusalReason::kAssetInUse));
  EXPECT_EQ(reply.dependent_cue, "layer 3 of " + cluster_->get_rig().surfaces[0].name);
  send_action({.type = ActionType::kFade, .layer = 3, .duration_frames = 60});
  EXPECT_THAT(send_request(make_switch()), is_refused(RefusalReason::kAssetInUse));
  advance_time(1s);
  EXPECT_THAT(send_request(make_switch()), is_acknowledged());
}

TEST_F(PlayingLayerTest, RefusesAnActivationRightBehindAnUndecidedPlay) {
  advance_time(1s);
  cluster_->submit_request(get_leader(),
                           make_request(Cue{{{.surfaces = {kSurface1}, .asset = kShortAsset}}}));
  EXPECT_THAT(send_request(make_switch()), is_refused(RefusalReason::kAssetInUse));
}

TEST_F(PlayingLayerTest, NewLeaderKnowsTheLayers) {
  send_action({.asset = kShortAsset, .loop = true});
  cut_power(voters_);
  start_nodes(voters_);
  advance_time(3s);
  EXPECT_THAT(send_request(make_switch()), is_refused(RefusalReason::kAssetInUse));
}

TEST_F(PlayingLayerTest, ForcedActivationEmptiesTheLayer) {
  send_action({.asset = kShortAsset, .loop = true});
  EXPECT_THAT(send_request(make_switch(false)), is_acknowledged());
  advance_time(200ms);
  EXPECT_EQ(compute_playback().positions[0], kEmpty);
}

TEST_F(PlayingLayerTest, RefusesAnActivationThatWouldEndTheChainOfAnInvisibleClip) {
  auto list = make_list(2);
  list.cues[0].continuation = Continuation::kAutoFollow;
  list.cues[0].actions = {{.surfaces = {kSurface0}, .asset = kShortAsset},
                          {ActionType::kFade, {kSurface0}}};
  load_list(list);
  send_request(make_transport(TransportVerb::kGo));
  EXPECT_EQ(send_request(make_switch()).dependent_cue, "the chain of cue 1 of main");
  advance_time(1s);
  EXPECT_THAT(compute_playback().cue_numbers, testing::ElementsAre("1", "2"));
  EXPECT_THAT(send_request(make_switch()), is_acknowledged());
}

TEST_F(PlayingLayerTest, RefusesAnActivationThatWouldEmptyALayerBeforeItsFadeIn) {
  const Action fade_in{.type = ActionType::kFade, .surfaces = {kSurface0}, .opacity = kFullOpacity};
  auto list = make_list(1);
  list.cues[0].pre_wait_frames = 60;
  list.cues[0].actions = {fade_in};
  load_list(list);
  auto scheduled_cue = make_request(Cue{{fade_in}});
  scheduled_cue.delay_frames = 60;
  for (const auto& request : {make_transport(TransportVerb::kGo), scheduled_cue}) {
    send_request(make_request(Cue{{{.surfaces = {kSurface0}, .asset = kShortAsset, .loop = true},
                                   {ActionType::kFade, {kSurface0}}}}));
    send_request(request);
    ASSERT_THAT(send_request(make_switch()), is_refused(RefusalReason::kAssetInUse));
    advance_time(2s);
  }
}

TEST_F(PlayingLayerTest, RefusesAnActivationIfTheCancelBeforeItBecomesTooLate) {
  advance_time(1s);
  auto cue = make_request(Cue{{{.surfaces = {kSurface0}, .asset = kShortAsset, .loop = true}}});
  cue.delay_frames = 9;
  ASSERT_THAT(send_request(cue), is_on_time());
  drop_messages(voters_, {sink_}, is_message<ReleaseRequest>, 200ms);
  const auto& cancel = cluster_->submit_request(get_leader(), make_request(Cancel{cue.request_id}));
  advance_time(5ms);
  EXPECT_THAT(send_request(make_switch()), is_refused(RefusalReason::kAssetInUse));
  EXPECT_THAT(wait_for_reply(cancel), is_refused(RefusalReason::kCancelTooLate));
}

TEST_F(PlayingLayerTest, RefusesAnActivationIfTheStopBeforeItBecomesTooLate) {
  send_action({.asset = kShortAsset, .loop = true});
  advance_time(1s);
  auto stop = make_transport(TransportVerb::kStop);
  stop.max_delay_frames = 2;
  drop_messages(voters_, {sink_}, is_message<ReleaseRequest>, 200ms);
  const auto& attempt = cluster_->submit_request(get_leader(), stop);
  EXPECT_THAT(send_request(make_switch()), is_refused(RefusalReason::kAssetInUse));
  EXPECT_THAT(wait_for_reply(attempt), is_refused(RefusalReason::kTooLate));
}

/// Cue 2 plays a missing asset on layer 0 of surface 0, and cue 5 replaces that clip.
class GotoMissingAssetTest : public PlayingLayerTest {
 protected:
  void SetUp() override {
    PlayingLayerTest::SetUp();
    auto list = make_list(6);
    list.cues[1].actions[0] = {.surfaces = {kSurface0}, .asset = kShortAsset};
    list.cues[4].actions[0] = {.surfaces = {kSurface0}, .asset = kLongAsset};
    load_list(list);
    ASSERT_THAT(send_request(make_switch()), is_acknowledged());
  }
};

TEST_F(GotoMissingAssetTest, RefusesAStateThatNeedsTheAsset) {
  for (const auto* number : {"2", "3", "4"}) {
    EXPECT_THAT(send_transport(TransportVerb::kGoto, number),
                is_refused(RefusalReason::kUnknownAsset));
  }
  EXPECT_TRUE(get_show_status().refused_go);
  EXPECT_EQ(get_playhead(), 0);
  EXPECT_THAT(send_transport(TransportVerb::kGo, "4"), is_acknowledged());
  EXPECT_THAT(send_transport(TransportVerb::kBack), is_refused(RefusalReason::kUnknownAsset));
}

TEST_F(GotoMissingAssetTest, AcceptsAStateWithoutTheAsset) {
  for (const auto* number : {"1", "5", "6"})
    EXPECT_THAT(send_transport(TransportVerb::kGoto, number), is_acknowledged());
}

}  // namespace
}  // namespace cuelock::sim
