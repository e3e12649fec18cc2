// A new era of the show clock ends the timecode sequences, and its first reading locates.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

/// The number of sinks, and the step of every wall clock during a power loss, in seconds.
using EraParameters = std::tuple<std::size_t, int>;

class ChaseEraTest : public ShowScenario, public testing::WithParamInterface<EraParameters> {
 protected:
  static constexpr std::int64_t kHourFrameCount = 108'000;

  void SetUp() override {
    start_cluster(make_rig(3, 2, std::get<0>(GetParam())));
    source_.emplace(*cluster_, "ltc", std::vector<TimecodeSource::Reader>{{get_leader()}});
  }

  /// One timecode frame is two show frames.
  static Timecode make_timecode(std::int64_t frame_count) {
    return {TimecodeRate::k30, kHourFrameCount + frame_count};
  }

  /// Cue n loops on layer n - 1.
  void load_triggers(const std::vector<std::int64_t>& triggers) {
    auto list = make_list(triggers.size());
    list.timecode_source = "ltc";
    list.timecode_rate = TimecodeRate::k30;
    for (std::size_t index = 0; index < triggers.size(); ++index) {
      list.cues[index].timecode_frame = make_timecode(triggers[index]).frame_number;
      list.cues[index].actions[0].loop = true;
    }
    load_list(list);
    triggers_ = triggers;
  }

  /// The source is at frame 45 afterwards.
  void start_song(const std::vector<std::int64_t>& triggers) {
    load_triggers(triggers);
    source_->roll_from(make_timecode(0));
    advance_time(1500ms);
  }

  void restart_after_power_loss() {
    const auto last_tick = last_tick_;
    cycle_power({}, std::get<1>(GetParam()) * 1s);
    advance_until([&] { return last_tick_ > last_tick; }, 2s);
    advance_time(400ms);
  }

  /// Each layer shows what it would if the song had played through to the source's position.
  void expect_layers_at_source() const {
    const auto position = source_->get_position().frame_number - kHourFrameCount;
    const auto positions = compute_playback().positions;
    for (std::size_t layer = 0; layer < triggers_.size(); ++layer) {
      if (position < triggers_[layer]) {
        EXPECT_EQ(positions[layer], kEmpty) << layer;
      } else {
        EXPECT_NE(positions[layer], kEmpty) << layer;
        EXPECT_LE(std::abs(positions[layer] - (2 * (position - triggers_[layer]))), 3) << layer;
      }
    }
  }

  /// Checks the layers now and after the song, and which cues have run.
  void expect_song(const std::vector<std::string>& cue_numbers) {
    expect_layers_at_source();
    advance_time(5s);
    expect_layers_at_source();
    EXPECT_EQ(compute_playback().cue_numbers, cue_numbers);
  }

  std::optional<TimecodeSource> source_;
  std::vector<std::int64_t> triggers_;
};

INSTANTIATE_TEST_SUITE_P(SinksAndStep, ChaseEraTest,
                         testing::Combine(testing::Values(1, 2), testing::Values(0, 10)));

TEST_P(ChaseEraTest, CuesOfTheSkippedFramesRunOnTime) {
  start_song({30, 90, 150});
  restart_after_power_loss();
  expect_song({"1", "2", "3"});
}

TEST_P(ChaseEraTest, SourceThatHaltedInTheOutageLocatesAndContinues) {
  start_song({30, 60, 90});
  source_->cut_signal();
  restart_after_power_loss();
  source_->stand_at(make_timecode(45), true);
  advance_time(200ms);
  expect_layers_at_source();
  advance_time(1600ms);
  source_->roll_from(make_timecode(45));
  advance_time(300ms);
  expect_song({"1", "2", "3"});
}

TEST_P(ChaseEraTest, SourceThatStandsAtThePositionOfTheLastAnchorLocates) {
  start_song({30, 60});
  const ReleasedLog log(*cluster_);
  const auto& anchors = log.interpreter.get_requests().rbegin()->second.get_operations();
  source_->cut_signal();
  restart_after_power_loss();
  source_->stand_at(anchors.front().anchor.value().position, true);
  advance_time(200ms);
  expect_layers_at_source();
}

TEST_P(ChaseEraTest, CueThatALoadAddsBeforeACueOfTheSkippedFramesRuns) {
  start_song({30, 150, 93});
  restart_after_power_loss();
  load_triggers({30, 150, 93, 90});
  expect_song({"1", "4", "3", "2"});
}

TEST_P(ChaseEraTest, ShortBackwardJumpDuringTheOutageRepeatsTheCue) {
  start_song({42});
  source_->roll_from(make_timecode(24));
  restart_after_power_loss();
  expect_song({"1", "1"});
}

TEST_P(ChaseEraTest, BackwardJumpBeforeTheFirstReadingAfterACrashRepeatsTheCue) {
  start_song({45});
  advance_time(2s);
  kill_nodes(nodes_);
  start_nodes(nodes_);
  advance_until([&] { return muted_; }, 1s);
  source_->roll_from(make_timecode(30));
  advance_time(400ms);
  expect_song({"1", "1"});
}

TEST_P(ChaseEraTest, SequenceDoesNotFreewheelInANewEra) {
  start_song({30, 150 + (30 * std::get<1>(GetParam()))});
  source_->cut_signal();
  restart_after_power_loss();
  advance_time(3s);
  const auto positions = compute_playback().positions;
  EXPECT_NE(positions[0], kEmpty);
  EXPECT_EQ(positions[1], kEmpty);
}

TEST_P(ChaseEraTest, RestartOfOneNodeEndsNoSequence) {
  start_song({30});
  for (const auto node : {sink_, list_followers().front()}) {
    cut_power({node});
    cluster_->get_host(node).step_wall_clock(std::get<1>(GetParam()) * 1s);
    start_nodes({node});
    advance_time(2s);
  }
  const ReleasedLog log(*cluster_);
  for (const auto& [index, logged] : log.interpreter.get_requests()) {
    for (const auto& operation : logged.get_operations())
      EXPECT_TRUE(operation.anchor.value().is_rolling()) << index.value;
  }
}

TEST_P(ChaseEraTest, CuesOfTheDayBeforeStay) {
  load_triggers({9 * kHourFrameCount, 19 * kHourFrameCount});
  source_->roll_from(make_timecode((23 * kHourFrameCount) - 30));
  advance_time(2s);
  restart_after_power_loss();
  EXPECT_NE(compute_playback().positions[1], kEmpty);
}

}  // namespace
}  // namespace cuelock::sim
