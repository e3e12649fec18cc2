// Timecode that passes 00:00:00:00, as docs/operating/timecode.md defines it.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

using testing::ElementsAre;

class MidnightTest : public ShowScenario {
 protected:
  /// Cue n has the nth trigger, and loops on layer n - 1.
  [[nodiscard]] CueList make_song(const std::vector<std::string>& triggers) const {
    auto list = make_list(triggers.size());
    list.timecode_source = "ltc";
    list.timecode_rate = list_rate_;
    for (std::size_t index = 0; index < triggers.size(); ++index) {
      list.cues[index].timecode_frame = parse_timecode(triggers[index], list_rate_)->frame_number;
      list.cues[index].actions[0].loop = true;
    }
    return list;
  }

  /// Starts at a tick, and returns it.
  ShowFrame roll_from(const std::string& label) {
    advance_until([&, tick = last_tick_] { return last_tick_ > tick; }, 20ms);
    source_->roll_from(parse_timecode(label, source_rate_).value());
    return last_tick_;
  }

  /// The numbers of the cues whose loops show half a second after a jump to `label`.
  std::vector<int> list_loops_at(const std::string& label) {
    roll_from(label);
    advance_time(500ms);
    const auto positions = compute_playback().positions;
    std::vector<int> numbers;
    for (int layer = 0; layer < std::ssize(positions); ++layer) {
      if (positions[layer] != kEmpty) numbers.push_back(layer + 1);
    }
    return numbers;
  }

  void SetUp() override {
    ShowScenario::SetUp();
    source_.emplace(*cluster_, "ltc",
                    std::vector<TimecodeSource::Reader>{{get_leader()}, {list_followers().back()}});
  }

  TimecodeRate list_rate_ = TimecodeRate::k25;
  TimecodeRate source_rate_ = TimecodeRate::k25;
  std::optional<TimecodeSource> source_;
};

/// The parameter is the rate of the list and that of the source. The body starts 100 ms before
/// midnight.
class MidnightRateTest : public MidnightTest,
                         public testing::WithParamInterface<std::pair<TimecodeRate, TimecodeRate>> {
 protected:
  void SetUp() override {
    MidnightTest::SetUp();
    std::tie(list_rate_, source_rate_) = GetParam();
    load_list(make_song({"23:59:59:00", "00:00:00:00", "00:00:01:00", "00:00:02:00"}));
    start_frame_ = roll_from("23:59:58:00");
    advance_time(1900ms);
  }

  void expect_cues_one_second_apart() {
    advance_time(2500ms);
    const auto playback = compute_playback();
    const auto first = playback.cue_frames.at(0);
    EXPECT_NEAR(first - start_frame_, 60, 1);
    EXPECT_THAT(playback.cue_frames, ElementsAre(first, first + 60, first + 120, first + 180));
    EXPECT_EQ(playback.positions[0], last_tick_ - first);
  }

  ShowFrame start_frame_;
};

INSTANTIATE_TEST_SUITE_P(Rates, MidnightRateTest,
                         testing::Values(std::pair(TimecodeRate::k24, TimecodeRate::k24),
                                         std::pair(TimecodeRate::k25, TimecodeRate::k25),
                                         std::pair(TimecodeRate::k2997Drop,
                                                   TimecodeRate::k2997Drop),
                                         std::pair(TimecodeRate::k30, TimecodeRate::k30),
                                         std::pair(TimecodeRate::k2997, TimecodeRate::k2997),
                                         std::pair(TimecodeRate::k2997, TimecodeRate::k30),
                                         std::pair(TimecodeRate::k25, TimecodeRate::k2997Drop)));

TEST_P(MidnightRateTest, CuesAndLoopsContinue) {
  expect_cues_one_second_apart();
}

TEST_P(MidnightRateTest, CuesAndLoopsContinueThroughFreewheel) {
  for (const auto rank : {0, 1}) source_->interrupt_reader(rank, 1600ms);
  expect_cues_one_second_apart();
}

TEST_P(MidnightRateTest, CuesAndLoopsContinueUnderANewLeader) {
  kill_nodes({get_leader()});
  expect_cues_one_second_apart();
}

TEST_P(MidnightRateTest, CuesAndLoopsContinueUnderVotersThatStartedAfterMidnight) {
  kill_nodes(voters_);
  advance_time(200ms);
  start_nodes(voters_);
  expect_cues_one_second_apart();
}

TEST_F(MidnightTest, PreRollBeforeMidnightShowsNothingAndTheFirstCueIsExact) {
  load_list(make_song({"00:00:00:00", "00:03:00:00"}));
  const auto start_frame = roll_from("23:59:59:00");
  advance_time(1500ms);
  EXPECT_THAT(compute_playback().cue_frames, ElementsAre(start_frame + 60));
  EXPECT_EQ(compute_playback().positions[1], kEmpty);
}

TEST_F(MidnightTest, StartFromAStopOnTheLastFrameOfTheDayFiresItsCue) {
  load_list(make_song({"23:59:59:24", "00:00:00:01"}));
  source_->stand_at(parse_timecode("23:59:59:24", source_rate_).value(), true);
  advance_time(500ms);
  EXPECT_THAT(list_loops_at("00:00:00:00"), ElementsAre(1, 2));
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "2"));
}

TEST_F(MidnightTest, JumpAndLocateAfterMidnightShowTheCuesBeforeIt) {
  load_list(make_song({"00:00:05:00", "23:59:58:00"}));
  const auto start_frame = roll_from("00:00:01:00");
  advance_time(500ms);
  EXPECT_EQ(compute_playback().positions[1], last_tick_ - start_frame + 180);
  source_->stand_at(parse_timecode("00:00:04:00", source_rate_).value(), true);
  advance_time(500ms);
  EXPECT_EQ(compute_playback().positions[1], 360);
  EXPECT_THAT(list_loops_at("23:59:59:00"), ElementsAre(2));
  EXPECT_THAT(list_loops_at("23:59:00:00"), ElementsAre());
}

TEST_F(MidnightTest, OrderOfTheListDecidesWhetherDistantTriggersSpanMidnight) {
  load_list(make_song({"20:00:00:00", "01:00:00:00", "02:00:00:00"}));
  EXPECT_THAT(list_loops_at("01:30:00:00"), ElementsAre(1, 2));
  EXPECT_THAT(list_loops_at("20:30:00:00"), ElementsAre(1));
  load_list(make_song({"01:00:00:00", "02:00:00:00", "20:00:00:00"}));
  EXPECT_THAT(list_loops_at("01:30:00:00"), ElementsAre(1));
  EXPECT_THAT(list_loops_at("20:30:00:00"), ElementsAre(1, 2, 3));
}

TEST_F(MidnightTest, LoopOfAnEveningCueSurvivesAPauseOverMidnight) {
  load_list(make_song({"19:00:00:00"}));
  EXPECT_THAT(list_loops_at("23:59:59:00"), ElementsAre(1));
  send_transport(TransportVerb::kPause);
  advance_time(1s);
  send_transport(TransportVerb::kResume);
  advance_time(500ms);
  EXPECT_TRUE(get_show_status().lists[0].chasing);
  EXPECT_NE(compute_playback().positions[0], kEmpty);
  EXPECT_THAT(list_loops_at("08:00:00:00"), ElementsAre());
}

TEST_F(MidnightTest, ListThatFillsTheDayRunsAgainBesideTheChainOfTheDayBefore) {
  auto list = make_song({"00:00:01:00", "12:00:00:00", "23:59:59:00", "00:00:00:00"});
  list.cues[2].continuation = Continuation::kAutoContinue;
  list.cues[2].post_wait_frames = 180;
  list.cues[3].timecode_frame.reset();
  load_list(list);
  const auto start_frame = roll_from("23:59:58:00");
  advance_time(4500ms);
  const auto playback = compute_playback();
  EXPECT_THAT(playback.cue_numbers, ElementsAre("3", "1", "4"));
  EXPECT_THAT(playback.cue_frames,
              ElementsAre(start_frame + 60, start_frame + 180, start_frame + 240));
  EXPECT_NE(playback.positions[1], kEmpty);
}

TEST_F(MidnightTest, CueRunsAgainOnEachDay) {
  load_list(make_song({"12:00:00:10"}));
  // A forward jump of less than an hour keeps the day, as rolling does.
  for (int minutes = 12 * 60; minutes <= 60 * 60; minutes += 45) {
    EXPECT_THAT(list_loops_at(fmt::format("{}:{}:00:00", minutes / 60 % 24, minutes % 60)),
                ElementsAre(1));
  }
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "1", "1"));
}

TEST_F(MidnightTest, ShowLoadThatMovesTheFirstTriggerAcrossMidnightLosesNoCue) {
  load_list(make_song({"00:00:03:00"}));
  const auto start_frame = roll_from("23:59:58:00");
  advance_time(500ms);
  load_list(make_song({"23:59:59:00", "00:00:01:00"}));
  advance_time(1s);
  load_list(make_song({"00:00:02:00", "00:00:30:00"}));
  advance_time(3s);
  EXPECT_THAT(compute_playback().cue_frames, ElementsAre(start_frame + 60, start_frame + 240));
  EXPECT_THAT(list_loops_at("00:00:10:00"), ElementsAre(1));
}

}  // namespace
}  // namespace cuelock::sim
