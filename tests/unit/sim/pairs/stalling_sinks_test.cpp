// A pair is without its second member only briefly, and survives the loss of the first meanwhile.

#include "sim/pairs/pair_scenario.h"

namespace cuelock::sim {
namespace {

class StallingSinksTest : public PairScenario, public testing::WithParamInterface<PairNetwork> {
 protected:
  [[nodiscard]] bool is_member(NodeId sink) const {
    return cluster_->get_sink_round().find_member(sink) != nullptr;
  }

  /// Stalls `sink` under load, and returns when it resumes, excluded.
  void stall_until_excluded(NodeId sink, Duration phase) {
    run_load_until_phase(phase, 400ms);
    cluster_->get_host(sink).pause_process(70ms);
    advance_time(70ms);
    ASSERT_FALSE(is_member(sink));
  }
};

TEST_P(StallingSinksTest, StalledSinkIsAdmittedWithinThreeFrames) {
  start_pair(GetParam());
  for (const auto phase : list_phases()) {
    const auto sink = get_witness();
    stall_until_excluded(sink, phase);
    advance_time(3 * cluster_->get_rig().frame_rate.get_period());
    EXPECT_TRUE(is_member(sink));
    EXPECT_EQ(finish_load().unacknowledged_count, 0);
    wait_until_settled();
  }
  EXPECT_EQ(displays_->take_figures().blank_count, 0);
}

TEST_P(StallingSinksTest, ExcludedSinkReplacesItsDeadPartner) {
  start_pair(GetParam(), 4);
  const auto& rig = cluster_->get_rig();
  std::size_t index = 0;
  for (const auto phase : list_phases()) {
    const auto sink = rig.get_sink(index++ % rig.sink_count);
    stall_until_excluded(sink, phase);
    kill_silently({rig.get_partner_sink(sink)}, 500ms);
    std::ignore = finish_load();
    EXPECT_TRUE(is_member(sink));
    EXPECT_FALSE(is_member(rig.get_partner_sink(sink)));
    wait_until_settled();
    EXPECT_LE(displays_->take_figures().blank_count,
              3 * std::ssize(rig.get_pair_surfaces(rig.get_pair(sink)).to_vector()));
  }
}

TEST_P(StallingSinksTest, CommonDelayOfAllAnswersExcludesNoSink) {
  start_pair(GetParam(), 4);
  for (const auto phase : list_phases()) {
    run_load_until_phase(phase, 100ms);
    // As in a burst, every answer is late at once.
    cluster_->get_network().add_fault(sinks_, list_followers(), {.fixed_delay = 12ms}, 50ms);
    std::ignore = finish_load();
  }
  EXPECT_EQ(displays_->take_figures().excluded_sinks, NodeList());
}

TEST_P(StallingSinksTest, SinkBehindASlowLinkIsExcluded) {
  start_pair(GetParam(), 4);
  const auto sink = get_witness();
  run_load_until_phase(0ms, 600ms);
  cluster_->get_network().add_two_way_fault({sink}, exclude_nodes(nodes_, {sink}),
                                            {.fixed_delay = 10ms}, 600ms);
  advance_time(300ms);
  EXPECT_FALSE(is_member(sink));
  EXPECT_LE(finish_load().max_latency, kMaxPairCueLatency);
}

TEST_P(StallingSinksTest, StallWithoutACueExcludesNoSink) {
  start_pair(GetParam());
  for (const auto sink : sinks_) {
    cluster_->get_host(sink).pause_process(60ms);
    advance_time(300ms);
  }
  const auto shown = displays_->take_figures();
  EXPECT_EQ(shown.excluded_sinks, NodeList());
  EXPECT_EQ(shown.blank_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Pair, StallingSinksTest,
                         testing::Values(PairNetwork::kLan, PairNetwork::kSlow),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace cuelock::sim
