// Refusals that depend on the cues that wait for their frames.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class WaitingCueTest : public ShowScenario {
 protected:
  static CueList make_chain(std::size_t cue_count) {
    auto list = make_list(cue_count);
    for (auto& cue : list.cues) {
      cue.continuation = Continuation::kAutoContinue;
      cue.post_wait_frames = 120;
    }
    return list;
  }
  Reply activate_version(std::uint64_t version) {
    return send_request(
        make_request(make_simulated_switch(cluster_->get_rig(), MediaVersion(version))));
  }
};

TEST_F(WaitingCueTest, EndedChainsDoNotFillTheSchedule) {
  using enum TransportVerb;
  load_list(make_chain(500));
  for (const auto verb : {kStop, kStopCue, kGoto}) {
    for (int count = 0; count < 20; ++count) {
      ASSERT_THAT(send_transport(kGo, "1"), is_acknowledged()) << count;
      ASSERT_THAT(send_transport(verb, verb == kStop ? "" : "1"), is_acknowledged()) << count;
    }
  }
}

TEST_F(WaitingCueTest, ActivationThatRemovesTheAssetOfAScheduledCueIsRefused) {
  ASSERT_THAT(activate_version(2), is_acknowledged());
  auto cue = make_request(Cue{{{.surfaces = {kSurface0}, .asset = kAddedAsset}}});
  cue.delay_frames = 120;
  ASSERT_THAT(send_request(cue), is_acknowledged());
  const auto reply = activate_version(0);
  EXPECT_THAT(reply, is_refused(RefusalReason::kAssetInUse));
  EXPECT_THAT(reply.dependent_cue, testing::HasSubstr(cue.request_id));
  ASSERT_THAT(send_request(make_request(Cancel{cue.request_id})), is_acknowledged());
  EXPECT_THAT(activate_version(0), is_acknowledged());
}

TEST_F(WaitingCueTest, ActivationThatRemovesTheAssetOfAChainIsRefused) {
  ASSERT_THAT(activate_version(2), is_acknowledged());
  auto list = make_chain(2);
  list.cues[1].actions[0].asset = kAddedAsset;
  load_list(list);
  ASSERT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
  EXPECT_EQ(activate_version(0).dependent_cue, "cue 2 of main");
  ASSERT_THAT(send_transport(TransportVerb::kStop), is_acknowledged());
  EXPECT_THAT(activate_version(0), is_acknowledged());
}

}  // namespace
}  // namespace cuelock::sim
