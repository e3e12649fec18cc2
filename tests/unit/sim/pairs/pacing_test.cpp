// The leader paces a rig only while its cutoffs are often missed.

#include "sim/pairs/pair_scenario.h"

namespace cuelock::sim {
namespace {

/// With the fastest commit, the last cues of every frame then miss their cutoff.
constexpr Duration kCommitDelay = 18ms;

class PacingRecorder final : public Observer {
 public:
  void observe_message(NodeId /*sender*/, NodeId /*destination*/, const Message& message,
                       std::optional<GlobalTime> /*arrival*/) override {
    if (const auto* request = std::get_if<ReleaseRequest>(&message)) is_paced = request->is_paced;
  }
  void observe_event(NodeId /*node*/, std::string_view name) override { ++event_counts[name]; }

  bool is_paced = false;
  std::map<std::string_view, std::int64_t> event_counts;
};

class PacingTest : public PairScenario {
 protected:
  void start_rig(PairNetwork network) {
    start_pair(network, 4);
    cluster_->add_observer(recorder_);
  }

  void start_load_with_slow_commits(Duration duration, Duration delay = kCommitDelay) {
    const auto is_reply = [](const Message& message) {
      return std::holds_alternative<AppendReply>(message);
    };
    cluster_->get_network().add_fault(voters_, voters_, {.fixed_delay = delay, .filter = is_reply},
                                      duration);
    start_load(duration);
  }

  void start_pacing(Duration duration = 1s, Duration commit_delay = kCommitDelay) {
    start_load_with_slow_commits(duration, commit_delay);
    EXPECT_EQ(finish_load().unacknowledged_count, 0);
    ASSERT_TRUE(recorder_.is_paced);
  }

  PacingRecorder recorder_;
};

TEST_F(PacingTest, SlowCommitsMissFewCutoffs) {
  start_rig(PairNetwork::kSlow);
  start_load_with_slow_commits(2s);
  advance_time(1s);
  recorder_.event_counts.clear();
  EXPECT_EQ(finish_load().unacknowledged_count, 0);
  EXPECT_LE(recorder_.event_counts["cutoff_missed"], 5);
  EXPECT_EQ(displays_->take_figures().blank_count, 0);
}

TEST_F(PacingTest, PacingEndsUnderLoad) {
  start_rig(PairNetwork::kSlow);
  start_pacing();
  start_load(3s);
  std::ignore = finish_load();
  EXPECT_FALSE(recorder_.is_paced);
}

// The timing checker requires every cue of the second load to be on time.
TEST_F(PacingTest, PacingEndsWithinTheRecoveryTimeoutOnALan) {
  start_rig(PairNetwork::kLan);
  start_pacing(1s, 2 * kCommitDelay);
  advance_time(kRecoveryTimeout);
  EXPECT_FALSE(recorder_.is_paced);
  start_load(200ms);
  std::ignore = finish_load();
}

TEST_F(PacingTest, FailureOfOneSinkStartsNoPacing) {
  start_rig(PairNetwork::kSlow);
  for (const auto phase : list_phases()) {
    run_load_until_phase(phase, 200ms);
    kill_silently({get_arbiter()}, 200ms);
    std::ignore = finish_load();
    wait_until_settled();
  }
  EXPECT_EQ(recorder_.event_counts["pacing_started"], 0);
}

TEST_F(PacingTest, BudgetRefusesNoSingleCue) {
  start_rig(PairNetwork::kSlow);
  start_pacing();
  const auto& frame_rate = cluster_->get_rig().frame_rate;
  const auto now = cluster_->get_time();
  // Late in a frame, but early enough for a rig that is not paced.
  advance_time(frame_rate.get_frame_start(cluster_->get_show_frame(now) + 1) + 14ms -
               cluster_->get_show_time(now));
  auto cue = make_cue();
  cue.max_delay_frames = 0;
  EXPECT_THAT(send_request(std::move(cue)), is_on_time());
  EXPECT_TRUE(recorder_.is_paced);
}

TEST_F(PacingTest, FailureOfOneNodeLeavesNoBlankTick) {
  start_rig(PairNetwork::kSlow);
  std::size_t index = 0;
  for (const auto phase : list_phases()) {
    start_pacing(400ms);
    const auto node = std::array{get_arbiter(), cluster_->get_rig().get_partner_sink(get_arbiter()),
                                 get_on_air_player(kSurface0)}
                          .at(index++ % 3);
    run_load_until_phase(phase, 200ms);
    kill_silently({node}, 200ms);
    EXPECT_EQ(finish_load().unacknowledged_count, 0);
    wait_until_settled();
  }
  EXPECT_EQ(displays_->take_figures().blank_count, 0);
}

}  // namespace
}  // namespace cuelock::sim
