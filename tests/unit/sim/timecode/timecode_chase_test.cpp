// The timecode chase of docs/operating/cue-lists.md.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// `frame_count` frames after 01:00:00:00. One is two show frames.
Timecode make_position(std::int64_t frame_count) {
  return {TimecodeRate::k30, 108'000 + frame_count};
}

class TimecodeChaseTest : public ShowScenario {
 protected:
  /// The cues are spread evenly over `duration_frames`, from frame 30 on.
  void load_song(std::int64_t cue_count, std::int64_t duration_frames, std::int64_t drift_ppm = 0) {
    auto list = make_list(cue_count);
    list.timecode_source = "ltc";
    list.timecode_rate = TimecodeRate::k30;
    for (std::int64_t index = 0; index < cue_count; ++index) {
      list.cues[index].timecode_frame =
          make_position(30 + (index * duration_frames / cue_count)).frame_number;
    }
    load_list(list);
    source_.emplace(
        *cluster_, "ltc",
        std::vector<TimecodeSource::Reader>{{get_leader(), 2ms}, {list_followers().back(), 2ms}},
        drift_ppm);
  }

  /// Starts at a tick, and returns the show frame of 01:00:00:00.
  ShowFrame roll_from(std::int64_t frame_count) {
    advance_until([&, tick = last_tick_] { return last_tick_ > tick; }, 20ms);
    source_->roll_from(make_position(frame_count));
    return last_tick_ - (2 * frame_count);
  }

  /// Sends the leader the reports of a third reader.
  void report_three_frames(std::int64_t frame_count, ShowTime start) {
    for (int index = 0; index < 3; ++index) {
      const TimecodeReport report{{"ltc", 2, make_position(frame_count + index)},
                                  start + (index * 33ms)};
      cluster_->get_host(get_leader())
          .enqueue_message(cluster_->get_time(), list_followers().front(), Incarnation(1),
                           std::make_shared<Message>(report), Delivery::kUrgent);
    }
  }

  std::optional<TimecodeSource> source_;
};

TEST_F(TimecodeChaseTest, TwoHundredCuesInOneSecondAreExactAlthoughTheLeaderAndItsReaderAreKilled) {
  load_song(200, 30);
  const auto origin = roll_from(0);
  advance_time(1500ms);
  kill_nodes({get_leader()});
  advance_time(3s);
  const auto frames = compute_playback().cue_frames;
  ASSERT_EQ(frames.size(), 200);
  for (std::int64_t index = 0; index < 200; ++index)
    EXPECT_EQ(frames[index] - origin, 2 * (30 + (index * 30 / 200)));
  EXPECT_TRUE(get_show_status().lists[0].chasing);
  EXPECT_EQ(get_show_status().timecode_sources.at(0).rank, 1);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(TimecodeChaseTest, RestartedLeaderDoesNotStopTheChaseBeforeItCanHaveHeardTheSource) {
  load_song(60, 60);
  const auto origin = roll_from(0);
  advance_time(1500ms);
  kill_nodes(voters_);
  start_nodes(voters_);
  advance_time(3s);
  const auto frames = compute_playback().cue_frames;
  ASSERT_EQ(frames.size(), 60);
  for (std::int64_t index = 0; index < 60; ++index)
    EXPECT_EQ(frames[index] - origin, 2 * (30 + index));
}

TEST_F(TimecodeChaseTest, JumpGivesThePlayedStateWithoutFiringAndABackwardJumpRearms) {
  load_song(3, 180);
  auto origin = roll_from(120);
  advance_time(1500ms);
  EXPECT_EQ(compute_playback().positions[0], last_tick_ - origin - 60);
  EXPECT_EQ(compute_playback().positions[1], last_tick_ - origin - 180);
  origin = roll_from(60);
  advance_time(1500ms);
  const auto playback = compute_playback();
  EXPECT_THAT(playback.cue_numbers, ElementsAre("3", "2"));
  EXPECT_EQ(playback.positions[0], last_tick_ - origin - 60);
  EXPECT_EQ(playback.positions[2], kEmpty);
}

TEST_F(TimecodeChaseTest, TwoFramesAtAnotherPositionAreNoJump) {
  load_song(3, 180);
  const auto origin = roll_from(15);
  advance_time(1s);
  source_->roll_from(make_position(150));
  advance_time(66ms);
  source_->roll_from(make_position(47));
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_frames, ElementsAre(origin + 60, origin + 180));
}

TEST_F(TimecodeChaseTest, CueOnTheFirstFrameRunsLateWithItsClipInStep) {
  load_song(1, 0);
  const auto origin = roll_from(30);
  advance_time(1s);
  EXPECT_THAT(compute_playback().cue_frames, ElementsAre(testing::Gt(origin + 60)));
  EXPECT_EQ(compute_playback().positions[0], last_tick_ - origin - 60);
}

TEST_F(TimecodeChaseTest, DriftAndASmallStepTrimTheRemainingCuesButNoRunningClip) {
  load_song(10, 270, -5000);
  const auto origin = roll_from(20);
  advance_time(2s);
  source_->delay_next_frame(60ms);
  advance_time(7s);
  const auto playback = compute_playback();
  ASSERT_EQ(playback.cue_frames.size(), 10);
  EXPECT_NEAR(playback.cue_frames.back() - origin, (2 * 273) + 6, 1);
  EXPECT_EQ(playback.positions[0], last_tick_ - playback.cue_frames[0]);
}

TEST_F(TimecodeChaseTest, CuesContinueForTwoSecondsAfterALossAndClipsKeepPlaying) {
  load_song(4, 120);
  const auto origin = roll_from(0);
  advance_time(500ms);
  source_->cut_signal();
  advance_time(5s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "2"));
  EXPECT_EQ(compute_playback().positions[0], last_tick_ - origin - 60);
  EXPECT_FALSE(get_show_status().lists[0].chasing);
}

TEST_F(TimecodeChaseTest, StandingTimecodeShowsAStillFrameAndFiresNothing) {
  load_song(2, 60);
  for (const auto& [frame_count, as_full_frame] : {std::pair(55, true), {40, false}}) {
    source_->stand_at(make_position(frame_count), as_full_frame);
    advance_time(1s);
    EXPECT_EQ(compute_playback().positions[0], 2 * (frame_count - 30));
  }
  EXPECT_THAT(compute_playback().cue_numbers, IsEmpty());
}

TEST_F(TimecodeChaseTest, LabelsOfAnotherRateAreChasedWithAnAlarm) {
  load_song(1, 0);
  const auto start_frame = last_tick_;
  source_->roll_from(make_timecode({1}, TimecodeRate::k25).value());
  advance_time(2s);
  EXPECT_NEAR(compute_playback().cue_frames.at(0) - start_frame, 60, 1);
  EXPECT_TRUE(get_show_status().lists[0].rate_mismatch);
}

TEST_F(TimecodeChaseTest, DisarmAndPauseSuspendTheChase) {
  load_song(3, 90);
  roll_from(0);
  advance_time(400ms);
  for (const auto& [suspend, resume] :
       {std::pair(TransportVerb::kDisarmChase, TransportVerb::kArmChase),
        {TransportVerb::kPause, TransportVerb::kResume}}) {
    send_transport(suspend);
    advance_time(750ms);
    send_transport(resume);
  }
  advance_time(1s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("3"));
}

TEST_F(TimecodeChaseTest, SequenceContinuesFor2048ActionsWithoutVoters) {
  load_song(3000, 60);
  roll_from(0);
  advance_time(900ms);
  kill_nodes(voters_);
  advance_time(2500ms);
  EXPECT_GE(presented_record_.cue_sequence, 2048);
  start_nodes(voters_);
  advance_time(1s);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(TimecodeChaseTest, RearmingSoonAfterAStartRepeatsNoCue) {
  load_song(1, 0);
  roll_from(28);
  advance_time(200ms);
  send_transport(TransportVerb::kDisarmChase);
  send_transport(TransportVerb::kArmChase);
  advance_time(1s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1"));
}

TEST_F(TimecodeChaseTest, DelayedReportsOfOneReaderDoNotUndoAStopThatAnotherHasConfirmed) {
  load_song(1, 0);
  roll_from(25);
  advance_time(300ms);
  source_->stand_at(make_position(0), true);
  const auto start = cluster_->get_show_time(cluster_->get_time()) - 133ms;
  advance_time(1s);
  report_three_frames(30, start);
  advance_time(150ms);
  EXPECT_EQ(compute_playback().positions[0], kEmpty);
}

TEST_F(TimecodeChaseTest, StepOf95MsAfterUntrimmedDriftRepeatsNoCue) {
  load_song(2, 120);
  roll_from(30);
  advance_time(500ms);
  source_->delay_next_frame(13ms);
  advance_time(1460ms);
  source_->delay_next_frame(95ms);
  advance_time(1s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "2"));
}

// TimingChecker requires every cue to be on time.
TEST_F(TimecodeChaseTest, AnchorDefersNoCueThatWaitsForItsBatch) {
  load_song(1, 0);
  for (int millisecond = 0; millisecond < 10'000; ++millisecond) {
    if (millisecond % 73 == 0) source_->roll_from(make_position(millisecond));
    cluster_->submit_request(voters_[0], make_cue());
    advance_time(1ms);
  }
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
}

TEST_F(TimecodeChaseTest, RearmingSoonAfterABackwardTrimRepeatsNoCue) {
  load_song(90, 90);
  roll_from(28);
  advance_time(1s);
  source_->delay_next_frame(90ms);
  advance_until(
      [&, index = get_status(get_leader()).last_index] {
        return get_status(get_leader()).last_index > index;
      },
      1s);
  for (const auto verb : {TransportVerb::kDisarmChase, TransportVerb::kArmChase})
    cluster_->submit_request(get_leader(), make_transport(verb));
  advance_time(3s);
  EXPECT_EQ(compute_playback().cue_numbers.size(), 90);
}

TEST_F(TimecodeChaseTest, ReaderThatReturnsFromADropoutDoesNotUndoATrim) {
  load_song(120, 120);
  const auto origin = roll_from(0);
  advance_time(7ms);
  source_->roll_from(make_position(0));
  advance_time(1500ms);
  source_->interrupt_reader(0, 1800ms);
  source_->delay_next_frame(20ms);
  advance_time(4s);
  const auto frames = compute_playback().cue_frames;
  ASSERT_EQ(frames.size(), 120);
  for (std::int64_t index = 60; index < 120; ++index)
    EXPECT_EQ(frames[index] - origin, (2 * (30 + index)) + 2) << index;
}

TEST_F(TimecodeChaseTest, ErrorOfMostOfAFrameIsTrimmed) {
  load_song(2, 180);
  const auto origin = roll_from(0);
  advance_time(1500ms);
  source_->delay_next_frame(13ms);
  advance_time(3s);
  EXPECT_THAT(compute_playback().cue_frames, ElementsAre(origin + 60, origin + 241));
}

TEST_F(TimecodeChaseTest, SourceHalfwayBetweenTwoFramesIsNotTrimmed) {
  load_song(2, 180);
  advance_until([&, tick = last_tick_] { return last_tick_ > tick; }, 20ms);
  const auto frame_rate = cluster_->get_rig().frame_rate;
  advance_time(frame_rate.get_frame_start(last_tick_) + (frame_rate.get_period() / 2) - 50us -
               cluster_->get_show_time(cluster_->get_time()));
  source_->roll_from(make_position(0));
  advance_time(500ms);
  const auto last_index = get_status(get_leader()).last_index;
  advance_time(10s);
  EXPECT_EQ(get_status(get_leader()).last_index, last_index);
}

TEST_F(TimecodeChaseTest, ReadingsFromBeforeASkipOfTheShowClockFireNoCue) {
  load_song(1, 0);
  const auto start = cluster_->get_show_time(cluster_->get_time());
  cut_power(nodes_);
  start_nodes(nodes_);
  advance_time(3s);
  report_three_frames(0, start);
  advance_time(500ms);
  EXPECT_EQ(get_show_status().timecode_sources.size(), 1);
  EXPECT_THAT(compute_playback().cue_numbers, IsEmpty());
}

/// A cue on each timecode frame.
class TimecodeRepetitionTest : public TimecodeChaseTest {
 protected:
  void SetUp() override {
    TimecodeChaseTest::SetUp();
    load_song(200, 200);
    roll_from(0);
    advance_time(1500ms);
  }

  void expect_ascending_cues() {
    advance_time(7s);
    std::vector<int> numbers;
    for (const auto& number : compute_playback().cue_numbers) numbers.push_back(std::stoi(number));
    EXPECT_EQ(std::ranges::adjacent_find(numbers, std::greater_equal()), numbers.end())
        << testing::PrintToString(numbers);
    EXPECT_THAT(numbers, testing::Contains(200));
  }
};

TEST_F(TimecodeRepetitionTest, ForwardJumpWhoseAnchorIsDeferredRepeatsNoCue) {
  source_->roll_from(source_->get_position().add_frames(6));
  cut_links({sink_}, voters_, 600ms);
  expect_ascending_cues();
}

TEST_F(TimecodeRepetitionTest, ForwardJumpDuringAnElectionRepeatsNoCue) {
  source_->roll_from(source_->get_position().add_frames(5));
  kill_nodes({get_leader()});
  expect_ascending_cues();
}

TEST_F(TimecodeRepetitionTest, EraThatOmitsAnOutageRepeatsNoCue) {
  kill_nodes(nodes_);
  advance_time(50ms);
  start_nodes(nodes_);
  for (const auto voter : voters_) cut_links({voter}, exclude_nodes(voters_, {voter}), 450ms);
  expect_ascending_cues();
}

TEST_F(TimecodeRepetitionTest, EraThatExceedsTheOutageRepeatsNoCue) {
  cycle_power(200ms);
  expect_ascending_cues();
  // The source passes 12 cues in the outage and the 200 ms until its first reading.
  EXPECT_GE(compute_playback().cue_numbers.size(), 200 - 12);
}

TEST_F(TimecodeRepetitionTest, AnchorThatIsUndecidedAtANewEraRepeatsNoCue) {
  const auto first_tick = last_tick_;
  source_->roll_from(make_position(0));
  cut_links({sink_}, voters_, 150ms);
  advance_time(140ms);
  const auto last_tick = last_tick_;
  cycle_power();
  advance_until([&] { return last_tick_ > last_tick; }, 5s);
  advance_time(8s);
  const auto playback = compute_playback();
  const auto first = std::ranges::lower_bound(playback.cue_frames, first_tick);
  EXPECT_THAT(std::vector(playback.cue_numbers.begin() + (first - playback.cue_frames.begin()),
                          playback.cue_numbers.end()),
              testing::Contains("10").Times(1));
}

}  // namespace
}  // namespace cuelock::sim
