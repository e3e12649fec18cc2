// Sinks that return, and failures of several nodes.

#include "sim/pairs/pair_scenario.h"

namespace cuelock::sim {
namespace {

class PairRecoveryTest : public PairScenario, public testing::WithParamInterface<PairNetwork> {
 protected:
  void SetUp() override { start_pair(GetParam()); }

  /// The arbiter and the witness in turn.
  [[nodiscard]] NodeId take_role() {
    return role_count_++ % 2 == 0 ? get_arbiter() : get_witness();
  }

  void expect_unaffected_show() {
    const auto load = finish_load();
    EXPECT_EQ(load.unacknowledged_count, 0);
    EXPECT_LE(load.max_latency / 1.0ms, kMaxPairCueLatency / 1.0ms);
    EXPECT_EQ(displays_->take_figures().blank_count, 0);
  }

  /// The history is verified at the end.
  void expect_resumed_show() {
    wait_until_redundant(kRecoveryTimeout);
    std::ignore = finish_load();
    wait_until_settled();
    advance_time(50ms);
    std::ignore = displays_->take_figures();
    start_load(100ms);
    expect_unaffected_show();
  }

 private:
  std::size_t role_count_ = 0;
};

TEST_P(PairRecoveryTest, NoSinkIsExcludedWithoutAFault) {
  for (const auto phase : list_phases()) {
    run_load_until_phase(phase, 300ms);
    const auto load = finish_load();
    EXPECT_EQ(load.unacknowledged_count, 0);
    const auto shown = displays_->take_figures();
    EXPECT_EQ(shown.blank_count, 0);
    EXPECT_THAT(shown.excluded_sinks, testing::IsEmpty());
  }
}

TEST_P(PairRecoveryTest, SinkReturnsWithAnOldOrEmptyDisk) {
  std::size_t count = 0;
  for (const auto phase : list_phases()) {
    const auto sink = take_role();
    const auto content = count % 4 < 2 ? get_disk(sink).read_log() : MemorySegments();
    run_load_until_phase(phase, 500ms);
    if (count++ % 8 < 4) cut_power({sink});
    kill_silently({sink}, 100ms);
    get_disk(sink).replace_content(content);
    advance_time(100ms);
    wait_until_redundant(1s);
    expect_unaffected_show();
    wait_until_settled();
  }
}

TEST_P(PairRecoveryTest, ShowContinuesWithoutTheVotersAndThenEitherSink) {
  for (const auto phase : list_phases()) {
    const auto sink = take_role();
    const auto survivor = exclude_nodes(sinks_, {sink}).front();
    const auto scheduled = send_request(make_scheduled_cue(30));
    ASSERT_THAT(scheduled, is_acknowledged());
    run_load_until_phase(phase, 0ms);
    kill_silently(voters_, 700ms);
    advance_time(200ms);
    kill_silently({sink}, 500ms);
    advance_time(50ms);
    kill_silently({get_status(survivor).surfaces.front().on_air.value()}, 450ms);
    advance_time(50ms);
    for (const auto verb : {SinkVerb::kMute, SinkVerb::kRestore}) {
      cluster_->submit_sink_command(survivor, {verb});
      advance_time(60ms);
      EXPECT_EQ(muted_, verb == SinkVerb::kMute);
    }
    advance_time(270ms);
    EXPECT_GT(last_tick_, scheduled.assigned_frame);
    advance_time(10ms);
    discard_load();
    wait_until_settled();
    EXPECT_EQ(displays_->take_figures().blank_count, 0);
  }
}

TEST_P(PairRecoveryTest, ShowResumesAfterTheLossOfBothRolesInARelease) {
  std::size_t count = 0;
  for (const auto phase : list_phases()) {
    run_load_until_phase(phase, 100ms);
    for (const auto sink : sinks_) {
      if (count++ % 3 == 0) cut_power({sink});
    }
    if (count % 5 == 0) cut_power(sinks_);
    kill_silently(sinks_, 200ms);
    advance_time(200ms);
    expect_resumed_show();
  }
}

TEST_P(PairRecoveryTest, ShowResumesAfterTheLossOfARoleAndTheQuorumInARelease) {
  std::size_t count = 0;
  for (const auto phase : list_phases()) {
    const auto sink = take_role();
    run_load_until_phase(phase, 0ms);
    if (count++ % 4 < 2) cut_power({sink});
    kill_silently({sink}, 200ms);
    kill_silently(voters_, 200ms);
    advance_time(200ms);
    discard_load();
    expect_resumed_show();
  }
}

TEST_P(PairRecoveryTest, LossOfTheClockSourceCausesNoStep) {
  for (const auto phase : list_phases()) {
    const auto source = get_arbiter();
    run_load_until_phase(phase, 400ms);
    cut_power({source});
    kill_silently({source}, 200ms);
    std::ignore = finish_load();
    wait_until_settled();
    const auto shown = displays_->take_figures();
    EXPECT_LE(shown.max_clock_step / 1us, shown.max_clock_error / 1us);
    EXPECT_LT(shown.max_clock_error / 1us, Rig::kReleaseGuard / 1us);
  }
}

TEST_P(PairRecoveryTest, RollingRestartLeavesNoBlankTick) {
  const auto phases = list_phases();
  for (std::size_t index = 0; index < std::max(nodes_.size(), phases.size()); ++index) {
    const auto node = nodes_[index % nodes_.size()];
    run_load_until_phase(phases[index % phases.size()], 200ms, {node});
    kill_silently({node}, 50ms);
    expect_unaffected_show();
    wait_until_redundant(kRecoveryTimeout);
  }
}

TEST_P(PairRecoveryTest, PowerLossOfTheRigLosesNoAcknowledgedCue) {
  for (const auto phase : list_phases()) {
    const auto first_attempt = cluster_->get_attempts().size();
    run_load_until_phase(phase, 0ms);
    cut_power(nodes_);
    advance_time(100ms);
    discard_load();
    auto acknowledged =
        std::vector(cluster_->get_attempts().begin() + static_cast<std::ptrdiff_t>(first_attempt),
                    cluster_->get_attempts().end());
    std::erase_if(acknowledged, [](const Attempt& attempt) {
      return !attempt.reply || attempt.reply->status != ReplyStatus::kAcknowledged;
    });
    start_nodes(nodes_);
    expect_resumed_show();
    for (const auto& attempt : acknowledged)
      EXPECT_EQ(send_request(attempt.request), attempt.reply);
  }
}

using PairDisplayTest = Scenario;

TEST_F(PairDisplayTest, ExcludedSinkIsNotShownWhenTheSurvivorMissesTicks) {
  start_cluster(make_rig(3, 1, 2));
  isolate_nodes({sinks_.front(), players_.front()});
  ASSERT_THAT(send_request(make_cue()), is_acknowledged());
  advance_time(200ms);
  ASSERT_EQ(blank_count_, 0);
  cluster_->get_host(sinks_.back()).pause_process(100ms);
  advance_time(200ms);
  EXPECT_GE(blank_count_, 4);
}

INSTANTIATE_TEST_SUITE_P(Pair, PairRecoveryTest,
                         testing::Values(PairNetwork::kLan, PairNetwork::kSlow),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace cuelock::sim
