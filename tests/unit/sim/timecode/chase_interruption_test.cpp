// The timecode chase beside other lists, transport commands, show loads and media switches.

#include <numeric>

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

using enum TransportVerb;
using testing::ElementsAre;

constexpr std::size_t kDenseCueCount = 200;
/// The cues of the dense song in the 200 ms from a power loss to the first reading.
constexpr int kRestartCueCount = 6;

/// One timecode frame is two show frames.
Timecode make_song_position(std::int64_t frame_count) {
  return {TimecodeRate::k30, 108'000 + frame_count};
}

class ChaseInterruptionTest : public ShowScenario {
 protected:
  /// Cue n plays on layer n - 1. An unset element of `triggers` gives a cue without timecode.
  static CueList make_song(const std::vector<std::optional<std::int64_t>>& triggers,
                           const std::string& name = "main") {
    auto list = make_list(triggers.size());
    list.name = name;
    list.timecode_source = "ltc";
    list.timecode_rate = TimecodeRate::k30;
    for (std::size_t index = 0; index < triggers.size(); ++index) {
      if (const auto trigger = triggers[index])
        list.cues[index].timecode_frame = make_song_position(*trigger).frame_number;
    }
    return list;
  }

  /// Cue 1 runs at show frame 60, and continues to cue 2.
  static CueList make_triggered_chain(std::int64_t post_wait_frames) {
    auto list = make_song({30, std::nullopt});
    list.cues[0].continuation = Continuation::kAutoContinue;
    list.cues[0].post_wait_frames = post_wait_frames;
    return list;
  }

  void load_lists(const std::vector<CueList>& lists) {
    for (const auto& part : split_show({.lists = lists}, make_request({}).request_id, "editor"))
      ASSERT_THAT(send_request(part), is_acknowledged());
  }

  /// A cue on each timecode frame.
  void load_dense_song() {
    std::vector<std::optional<std::int64_t>> triggers(kDenseCueCount);
    std::iota(triggers.begin(), triggers.end(), 30);
    load_list(make_song(triggers));
  }

  /// Starts at a tick, and sets `origin_` to the show frame of 01:00:00:00.
  void roll_from(std::int64_t frame_count, Duration duration) {
    if (!source_)
      source_.emplace(*cluster_, "ltc", std::vector<TimecodeSource::Reader>{{get_leader()}});
    advance_until([&, tick = last_tick_] { return last_tick_ > tick; }, 20ms);
    source_->roll_from(make_song_position(frame_count));
    origin_ = last_tick_ - (2 * frame_count);
    advance_time(duration);
  }

  /// Waits 500 ms after each.
  void send_verbs(const std::vector<TransportVerb>& verbs) {
    for (const auto verb : verbs) {
      EXPECT_THAT(send_transport(verb), is_acknowledged());
      advance_time(380ms);
    }
  }

  /// The offset from `origin_` at which the clip on `layer` was at position 0, or kEmpty.
  [[nodiscard]] std::int64_t get_clip_offset(std::size_t layer) const {
    const auto position = compute_playback().positions.at(layer);
    return position == kEmpty ? kEmpty : last_tick_ - origin_ - position;
  }

  /// Each cue has run once and in order, except those that the source passed in an outage, which
  /// only have their state restored. Each outage hides at most `max_gap` cues.
  void expect_dense_song(int outage_count, int max_gap = kRestartCueCount) const {
    int previous_number = 0;
    int gap_count = 0;
    for (const auto& number : compute_playback().cue_numbers) {
      const int gap = std::stoi(number) - previous_number - 1;
      EXPECT_GE(gap, 0) << number;
      EXPECT_LE(gap, max_gap) << number;
      if (gap > 0) ++gap_count;
      previous_number += gap + 1;
    }
    EXPECT_LE(gap_count, outage_count);
    EXPECT_EQ(previous_number, kDenseCueCount);
  }

  std::optional<TimecodeSource> source_;
  std::optional<TimecodeSource> second_source_;
  ShowFrame origin_;
};

TEST_F(ChaseInterruptionTest, ListsThatShareALayerRestoreTheLastClipOfAny) {
  load_lists({make_song({600}, "second"), make_song({30}, "first"), make_song({900}, "third")});
  roll_from(0, 1500ms);
  send_verbs({kPause, kResume});
  EXPECT_EQ(get_clip_offset(0), 60);
  for (const auto& [frame_count, expected] :
       {std::pair(90, 60), {630, 1200}, {60, 60}, {600, 1200}, {0, -1}}) {
    roll_from(frame_count, 700ms);
    EXPECT_EQ(get_clip_offset(0), expected) << frame_count;
  }
  source_->stand_at(make_song_position(40), true);
  advance_time(500ms);
  EXPECT_EQ(compute_playback().positions[0], 20);
}

TEST_F(ChaseInterruptionTest, ListThatALoadAddsLeavesTheClipOfARunningList) {
  load_lists({make_song({30})});
  roll_from(0, 1500ms);
  load_lists({make_song({30}), make_song({900}, "later"), make_song({0}, "earlier")});
  advance_time(500ms);
  EXPECT_EQ(get_clip_offset(0), 60);
}

TEST_F(ChaseInterruptionTest, StartOfAnotherSourceLeavesTheClipOfARunningList) {
  auto other = make_song({900}, "other");
  other.timecode_source = "mtc";
  load_lists({make_song({30}), other});
  roll_from(0, 1500ms);
  second_source_.emplace(*cluster_, "mtc", std::vector<TimecodeSource::Reader>{{get_leader()}});
  second_source_->roll_from(make_song_position(0));
  advance_time(500ms);
  EXPECT_EQ(get_clip_offset(0), 60);
}

TEST_F(ChaseInterruptionTest, StoppedSourceYieldsItsLayerToASourceThatStarts) {
  auto other = make_song({30}, "other");
  other.timecode_source = "mtc";
  other.cues[0].actions[0].asset = kShortAsset;
  load_lists({make_song({30}), other});
  second_source_.emplace(*cluster_, "mtc", std::vector<TimecodeSource::Reader>{{get_leader()}});
  second_source_->stand_at(make_song_position(35), true);
  advance_time(400ms);
  ASSERT_EQ(compute_playback().positions[0], 10);
  roll_from(150, 500ms);
  EXPECT_EQ(get_clip_offset(0), 60);
  roll_from(0, 500ms);
  EXPECT_EQ(get_clip_offset(0), kEmpty);
}

TEST_F(ChaseInterruptionTest, LocateYieldsItsLayerToAStartInTheSameEntry) {
  auto other = make_song({30}, "other");
  other.timecode_source = "mtc";
  second_source_.emplace(*cluster_, "mtc", std::vector<TimecodeSource::Reader>{{get_leader()}});
  second_source_->stand_at(make_song_position(35), true);
  roll_from(150, 400ms);
  load_lists({make_song({30}), other});
  advance_time(400ms);
  EXPECT_EQ(get_clip_offset(0), 60);
}

TEST_F(ChaseInterruptionTest, ListThatALoadAddsLeavesTheStillFrameOfItsSource) {
  load_lists({make_song({30})});
  roll_from(0, 20ms);
  source_->stand_at(make_song_position(40), true);
  advance_time(400ms);
  load_lists({make_song({30}), make_song({900}, "later")});
  advance_time(400ms);
  EXPECT_EQ(compute_playback().positions[0], 20);
}

TEST_F(ChaseInterruptionTest, StopDoesNotApplyToAListThatALaterLoadAdds) {
  roll_from(150, 400ms);
  send_verbs({kStop});
  load_lists({make_song({30}, "first")});
  advance_time(400ms);
  EXPECT_EQ(get_clip_offset(0), 60);
  send_verbs({kStop, kStartPerformance});
  load_lists({make_song({60}, "second")});
  advance_time(400ms);
  EXPECT_EQ(get_clip_offset(0), 120);
}

TEST_F(ChaseInterruptionTest, StoppedClipStaysOffThroughALoadAndAResume) {
  load_list(make_song({15}));
  roll_from(0, 1s);
  send_verbs({kStop, kPause});
  load_list(make_song({15, 900}));
  send_verbs({kResume});
  EXPECT_EQ(get_clip_offset(0), kEmpty);
}

TEST_F(ChaseInterruptionTest, TriggerThatALoadMovesIntoThePastWaitsForAJumpEvenInAPause) {
  load_list(make_song({900, 901}));
  roll_from(60, 500ms);
  load_list(make_song({30, 901}));
  advance_time(400ms);
  send_verbs({kPause});
  load_list(make_song({30, 31}));
  send_verbs({kResume});
  EXPECT_EQ(get_clip_offset(0), kEmpty);
  EXPECT_EQ(get_clip_offset(1), kEmpty);
  roll_from(200, 500ms);
  EXPECT_EQ(get_clip_offset(0), 60);
  EXPECT_EQ(get_clip_offset(1), 62);
}

TEST_F(ChaseInterruptionTest, StopDuringAPauseLeavesTheLayersEmptyUntilTheNextCue) {
  load_list(make_song({30, 54, 105}));
  roll_from(0, 1500ms);
  send_verbs({kPause, kStop});
  advance_time(1500ms);
  EXPECT_EQ(get_clip_offset(0), kEmpty);
  EXPECT_EQ(get_clip_offset(1), kEmpty);
  EXPECT_EQ(get_clip_offset(2), 210);
  roll_from(150, 700ms);
  EXPECT_EQ(get_clip_offset(0), 60);
}

TEST_F(ChaseInterruptionTest, StopDuringAPauseShowsNoStillFrameOfASourceThatStoppedMeanwhile) {
  load_list(make_song({30}));
  roll_from(0, 1500ms);
  send_verbs({kPause});
  source_->stand_at(source_->get_position(), true);
  advance_time(200ms);
  send_verbs({kStop});
  EXPECT_EQ(get_clip_offset(0), kEmpty);
}

TEST_F(ChaseInterruptionTest, ResumeRestoresTheCuesOfThePauseButNoStoppedClip) {
  load_list(make_song({15, 45, 72}));
  roll_from(0, 1s);
  send_transport(kStop);
  advance_time(700ms);
  send_transport(kStopCue, "2");
  send_verbs({kPause, kPause, kResume});
  EXPECT_EQ(get_clip_offset(0), kEmpty);
  EXPECT_EQ(get_clip_offset(1), kEmpty);
  EXPECT_EQ(get_clip_offset(2), 144);
}

TEST_F(ChaseInterruptionTest, ResumeKeepsAManualClipOnATimecodeLayer) {
  auto list = make_song({30, 900, std::nullopt});
  list.cues[2].actions = {{.surfaces = {kSurface0}, .layer = 0, .asset = kShortAsset},
                          {.surfaces = {kSurface0}, .layer = 1, .asset = kShortAsset}};
  load_list(list);
  roll_from(0, 1500ms);
  send_transport(kGo, "3");
  send_verbs({kPause, kResume});
  EXPECT_EQ(compute_playback().positions[0], 19);
  EXPECT_EQ(compute_playback().positions[1], 19);
}

TEST_F(ChaseInterruptionTest, ResumeKeepsAManualFadePauseAndSeekOfATimecodeClip) {
  load_list(make_song({15, 16, 17}));
  roll_from(0, 1s);
  send_action({.type = ActionType::kFade, .layer = 0, .opacity = 1000});
  send_action({.type = ActionType::kSeek, .layer = 1, .position_frames = 400});
  send_action({.type = ActionType::kPause, .layer = 2});
  send_verbs({kPause});
  const auto paused = compute_playback();
  const auto resume_frame = send_transport(kResume).assigned_frame;
  advance_time(500ms);
  const auto resumed = compute_playback();
  EXPECT_EQ(resumed.opacities[0], 1000);
  EXPECT_EQ(get_clip_offset(0), 30);
  EXPECT_EQ(resumed.positions[1], paused.positions[1] + (last_tick_ - resume_frame));
  EXPECT_EQ(resumed.positions[2], paused.positions[2]);
}

TEST_F(ChaseInterruptionTest, CueThatFallsInAPauseOverridesAManualFadeAndSeek) {
  auto list = make_song({15, 48});
  list.cues[1].actions = {{.type = ActionType::kFade, .surfaces = {kSurface0}, .opacity = 2000},
                          {.type = ActionType::kSeek, .surfaces = {kSurface0}}};
  load_list(list);
  roll_from(0, 1s);
  send_action({.type = ActionType::kFade, .opacity = 1000});
  send_action({.type = ActionType::kSeek, .position_frames = 400});
  send_verbs({kPause, kPause, kResume});
  EXPECT_EQ(compute_playback().opacities[0], 2000);
  EXPECT_EQ(get_clip_offset(0), 96);
}

TEST_F(ChaseInterruptionTest, ManualChainSurvivesAResumeAndAJump) {
  auto list = make_song({30, std::nullopt});
  list.cues[1].pre_wait_frames = 120;
  load_list(list);
  roll_from(0, 1500ms);
  send_transport(kGo, "2");
  send_verbs({kPause, kResume});
  roll_from(300, 2s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "2"));
}

TEST_F(ChaseInterruptionTest, StartOfTimecodeTakesOverATriggeredChainThatAGoFired) {
  load_list(make_triggered_chain(120));
  send_transport(kGo);
  roll_from(35, 3s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "2"));
}

TEST_F(ChaseInterruptionTest, StopCueEndsATriggeredChainOnlyAfterItsTrigger) {
  load_list(make_triggered_chain(120));
  roll_from(0, 500ms);
  send_transport(kStopCue, "1");
  advance_time(700ms);
  send_transport(kStopCue, "1");
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1"));
}

TEST_F(ChaseInterruptionTest, ResumeDoesNotContinueAStoppedChain) {
  load_list(make_triggered_chain(120));
  roll_from(0, 1200ms);
  send_transport(kStopCue, "1");
  send_verbs({kPause, kResume});
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1"));
}

TEST_F(ChaseInterruptionTest, LoadDoesNotChangeATriggeredChain) {
  load_list(make_triggered_chain(120));
  roll_from(0, 2s);
  load_list(make_triggered_chain(30));
  advance_time(1500ms);
  load_list(make_triggered_chain(210));
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_frames, ElementsAre(origin_ + 60, origin_ + 180));
}

TEST_F(ChaseInterruptionTest, PendingFollowThatALoadEditsAndGivesATriggerRunsOnce) {
  load_list(make_triggered_chain(120));
  roll_from(0, 2s);
  auto list = make_song({30, 90});
  list.cues[1].actions[0].loop = true;
  load_list(list);
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_frames, ElementsAre(origin_ + 60, origin_ + 180));
}

TEST_F(ChaseInterruptionTest, PendingFollowSurvivesALoadThatGivesItATriggerAndItsReversal) {
  load_list(make_triggered_chain(120));
  roll_from(0, 1500ms);
  load_list(make_song({30, 90}));
  advance_time(300ms);
  load_list(make_triggered_chain(120));
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_frames, ElementsAre(origin_ + 60, origin_ + 180));
}

TEST_F(ChaseInterruptionTest, RenumberingRunsAPendingFollowOnceAlthoughALaterOneIsEqual) {
  const auto make_songs = [](int first_number) {
    auto list = make_song({30, std::nullopt, 9000, std::nullopt});
    for (int index = 0; index < 4; ++index)
      list.cues[index].number = std::to_string(first_number + index);
    for (const auto index : {0, 2}) {
      list.cues[index].continuation = Continuation::kAutoContinue;
      list.cues[index].post_wait_frames = 180;
    }
    list.cues[3].actions = list.cues[1].actions;
    return list;
  };
  load_list(make_songs(3));
  roll_from(0, 1500ms);
  for (const auto first_number : {1, 3, 5}) {
    load_list(make_songs(first_number));
    advance_time(300ms);
  }
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("3", "4"));
}

TEST_F(ChaseInterruptionTest, ArmedCueThatALoadMovesIntoAStartedChainRunsOnce) {
  load_list(make_song({30, 90}));
  roll_from(0, 1500ms);
  for (int load_count = 0; load_count < 2; ++load_count) {
    load_list(make_triggered_chain(126));
    advance_time(300ms);
  }
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_frames, ElementsAre(origin_ + 60, origin_ + 186));
}

TEST_F(ChaseInterruptionTest, LoadThatRenamesAListAndEditsAWaitRunsTheFollowOnce) {
  load_list(make_triggered_chain(120));
  roll_from(0, 2s);
  auto list = make_triggered_chain(126);
  list.name = "renamed";
  load_list(list);
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "2"));
}

TEST_F(ChaseInterruptionTest, ChainOfARemovedListKeepsACueThatAnotherListHasLater) {
  load_list(make_triggered_chain(120));
  roll_from(0, 2s);
  load_lists({make_song({9000, 9001}, "other")});
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "2"));
}

TEST_F(ChaseInterruptionTest, PendingFollowThatALoadGivesALaterTriggerRunsInItsChainAndThere) {
  load_list(make_triggered_chain(120));
  roll_from(0, 2s);
  load_list(make_song({30, 95}));
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_frames,
              ElementsAre(origin_ + 60, origin_ + 180, origin_ + 190));
}

TEST_F(ChaseInterruptionTest, LoadThatGivesTheNumberOfAPendingFollowToAnotherCueKeepsBoth) {
  load_list(make_triggered_chain(120));
  roll_from(0, 2s);
  auto list = make_song({30, 105});
  list.cues[1].actions[0].asset = kShortAsset;
  load_list(list);
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_frames,
              ElementsAre(origin_ + 60, origin_ + 180, origin_ + 210));
}

TEST_F(ChaseInterruptionTest, FollowThatRunsBeforeTheUpdateOfItsLoadRunsOnce) {
  load_list(make_triggered_chain(120));
  roll_from(0, 2s);
  advance_until([&] { return last_tick_ >= origin_ + 178; }, 2s);
  load_list(make_song({30, 90}));
  advance_time(1s);
  EXPECT_THAT(compute_playback().cue_frames, ElementsAre(origin_ + 60, origin_ + 180));
}

TEST_F(ChaseInterruptionTest, ChainThatStartsBeforeTheUpdateOfALoadKeepsItsFollow) {
  load_list(make_triggered_chain(120));
  roll_from(0, 500ms);
  advance_until([&] { return last_tick_ >= origin_ + 58; }, 1s);
  load_list(make_triggered_chain(120));
  advance_time(2500ms);
  EXPECT_THAT(compute_playback().cue_frames, ElementsAre(origin_ + 60, origin_ + 180));
}

TEST_F(ChaseInterruptionTest, LoadThatRemovesAListKeepsItsRunningChainButNoLaterTrigger) {
  auto list = make_song({30, std::nullopt, 100});
  list.cues[0].continuation = Continuation::kAutoContinue;
  list.cues[0].post_wait_frames = 120;
  load_list(list);
  roll_from(0, 2s);
  load_lists({make_song({900}, "other")});
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_frames, ElementsAre(origin_ + 60, origin_ + 180));
}

TEST_F(ChaseInterruptionTest, StopEndsTheChainOfARemovedList) {
  load_list(make_triggered_chain(120));
  roll_from(0, 1500ms);
  load_lists({make_song({900}, "other")});
  advance_time(300ms);
  send_verbs({kStop});
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1"));
}

TEST_F(ChaseInterruptionTest, LoadThatRenamesAListRunsItsChainOnce) {
  auto list = make_triggered_chain(120);
  load_list(list);
  roll_from(0, 2s);
  list.name = "renamed";
  load_list(list);
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_frames, ElementsAre(origin_ + 60, origin_ + 180));
}

TEST_F(ChaseInterruptionTest, FollowUsesTheClipLengthAtItsTrigger) {
  auto list = make_song({30, std::nullopt, 90, std::nullopt});
  for (const std::size_t index : {0, 2}) {
    list.cues[index].continuation = Continuation::kAutoFollow;
    list.cues[index].post_wait_frames = 60;
    list.cues[index].actions[0].asset = kShortAsset;
  }
  load_list(list);
  roll_from(0, 1500ms);
  const auto media = make_simulated_switch(cluster_->get_rig(), MediaVersion(1));
  ASSERT_THAT(send_request(make_request(media)), is_acknowledged());
  advance_time(4s);
  EXPECT_THAT(compute_playback().cue_frames,
              ElementsAre(origin_ + 60, origin_ + 140, origin_ + 180,
                          origin_ + 240 + media.get_frame_count(kShortAsset)));
}

TEST_F(ChaseInterruptionTest, ActivationMayNotRemoveAnAssetOfATriggeredChain) {
  auto list = make_triggered_chain(120);
  list.cues[1].actions[0].asset = kShortAsset;
  load_list(list);
  roll_from(0, 1500ms);
  const auto media = make_simulated_switch(cluster_->get_rig(), MediaVersion(2));
  EXPECT_THAT(send_request(make_request(media)), is_refused(RefusalReason::kAssetInUse));
}

TEST_F(ChaseInterruptionTest, SourceThatContinuesFromAHaltOnACueDoesNotRepeatIt) {
  load_list(make_song({30}));
  roll_from(0, 1s);
  source_->stand_at(make_song_position(30), true);
  advance_time(1s);
  roll_from(30, 1s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1"));
  EXPECT_EQ(get_clip_offset(0), 60);
}

TEST_F(ChaseInterruptionTest, LaterPowerLossesAndALoadRepeatNoCue) {
  load_dense_song();
  roll_from(0, 1500ms);
  for (int loss_count = 0; loss_count < 5; ++loss_count) {
    cycle_power();
    advance_time(400ms);
  }
  load_dense_song();
  advance_time(8s);
  expect_dense_song(5);
}

TEST_F(ChaseInterruptionTest, SecondClockSkipRepeatsNoCue) {
  load_dense_song();
  roll_from(0, 1500ms);
  for (const auto node : nodes_) cluster_->get_host(node).step_wall_clock(1400ms);
  for (const auto duration : {500ms, 8000ms}) {
    cycle_power();
    advance_time(duration);
  }
  expect_dense_song(2);
}

class LongLeadChaseTest : public ChaseInterruptionTest {
 protected:
  void SetUp() override {
    auto rig = make_rig(3, 2);
    rig.lead_frames = 24;
    start_cluster(rig);
  }

  [[nodiscard]] std::int64_t count_released_starts() const {
    const ReleasedLog log(*cluster_);
    std::int64_t start_count = 0;
    for (const auto& [index, logged] : log.interpreter.get_requests()) {
      for (const auto& operation : logged.get_operations())
        start_count += operation.anchor && operation.anchor->type == AnchorType::kStart ? 1 : 0;
    }
    return start_count;
  }
};

TEST_F(LongLeadChaseTest, ClockSkipOverTheFrameOfAReleasedStartRepeatsNoCue) {
  load_dense_song();
  roll_from(0, 1500ms);
  for (const auto node : nodes_) cluster_->get_host(node).step_wall_clock(600ms);
  cycle_power();
  advance_until([&] { return count_released_starts() == 2; }, 1s);
  // The old sequence still has most of the 400 ms lead to run.
  advance_time(50ms);
  cycle_power();
  advance_time(8s);
  expect_dense_song(1, 3 * kRestartCueCount);
}

/// Sends the leader the reports of readers that TimecodeSource cannot imitate.
class TimecodeReaderTest : public ChaseInterruptionTest {
 protected:
  void report_frame(std::int64_t rank, std::int64_t frame_count) {
    const TimecodeReport report{{"ltc", rank, make_song_position(frame_count)},
                                cluster_->get_show_time(cluster_->get_time())};
    cluster_->get_host(get_leader())
        .enqueue_message(cluster_->get_time(), list_followers().front(), Incarnation(1),
                         std::make_shared<Message>(report), Delivery::kUrgent);
  }
};

TEST_F(TimecodeReaderTest, SilentBackupReaderDoesNotFreewheelAfterAStop) {
  load_list(make_song({15, 36, 60}));
  roll_from(0, 20ms);
  for (int frame_count = 0; frame_count <= 30; ++frame_count) {
    report_frame(1, frame_count);
    advance_time(13'333us);
    if (frame_count == 29) source_->stand_at(make_song_position(30), true);
    advance_time(20ms);
  }
  advance_time(3s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1"));
}

TEST_F(TimecodeReaderTest, FramesThatArriveInBatchesAreChased) {
  load_list(make_song({45}));
  const auto origin = last_tick_;
  for (int frame_count = 0, batch_count = 1; batch_count < 20; ++batch_count) {
    advance_time(102'400us);
    for (; frame_count * 33'333us < batch_count * 102'400us; ++frame_count) {
      report_frame(0, frame_count);
      advance_time(10us);
    }
  }
  EXPECT_THAT(compute_playback().cue_frames, ElementsAre(testing::AnyOf(origin + 90, origin + 91)));
}

TEST_F(TimecodeReaderTest, SourceNameMayDifferInLetterCase) {
  auto list = make_song({15});
  list.timecode_source = "LTC";
  load_list(list);
  for (int frame_count = 0; frame_count < 30; ++frame_count) {
    report_frame(0, frame_count);
    advance_time(33'333us);
  }
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1"));
}

TEST_F(ChaseInterruptionTest, SourceThatIsReadLateAfterAClockSkipRepeatsNoCue) {
  load_dense_song();
  roll_from(0, 1500ms);
  source_->cut_signal();
  cycle_power(200ms);
  advance_time(1800ms);
  source_->roll_from(make_song_position(105));
  advance_time(8s);
  expect_dense_song(1, 60);
}

TEST_F(ChaseInterruptionTest, ShortBackwardJumpAfterAnEraWithoutASkipRepeatsTheCue) {
  load_list(make_song({120}));
  roll_from(0, 500ms);
  cut_power({sink_});
  start_nodes({sink_});
  advance_time(4s);
  ASSERT_THAT(compute_playback().cue_numbers, ElementsAre("1"));
  roll_from(105, 1s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "1"));
}

TEST_F(ChaseInterruptionTest, NewLeaderIgnoresAReaderThatMissedAJump) {
  load_list(make_song({1}));
  const auto leader = get_leader();
  source_.emplace(*cluster_, "ltc",
                  std::vector<TimecodeSource::Reader>{{leader}, {list_followers().front()}});
  roll_from(0, 1500ms);
  drop_messages({leader}, list_followers(), is_message<TimecodeReport>, 200ms);
  roll_from(0, 75ms);
  kill_nodes({leader});
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "1"));
}

TEST_F(ChaseInterruptionTest, NewLeaderIgnoresAReaderThatMissedAStop) {
  load_list(make_song({15, 60}));
  const auto leader = get_leader();
  roll_from(0, 1520ms);
  drop_messages({leader}, list_followers(), is_message<TimecodeReport>, 200ms);
  source_->stand_at(source_->get_position(), true);
  advance_time(20ms);
  kill_nodes({leader});
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1"));
}

TEST_F(ChaseInterruptionTest, CueThatALoadAddsWithinTheLeadOfAClockSkipRuns) {
  load_list(make_song({30, 150, 66}));
  roll_from(0, 1500ms);
  cycle_power();
  advance_time(400ms);
  ASSERT_THAT(compute_playback().cue_numbers, ElementsAre("1"));
  load_list(make_song({30, 150, 66, 75}));
  advance_time(4s);
  const auto playback = compute_playback();
  EXPECT_THAT(playback.cue_numbers, ElementsAre("1", "3", "4", "2"));
  EXPECT_EQ(playback.positions[3] - playback.positions[1], 150);
}

TEST_F(ChaseInterruptionTest, CueThatALoadAddsWithinTheLeadRunsIfNoCueRanEarly) {
  load_list(make_song({30, 150}));
  roll_from(0, 1500ms);
  cycle_power();
  advance_time(400ms);
  load_list(make_song({30, 150, 75}));
  advance_time(4s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "3", "2"));
}

TEST_F(ChaseInterruptionTest, CueThatALoadAddsWithinTheLeadOfAClockSkipRunsAfterAnArm) {
  load_list(make_song({30, 150}));
  roll_from(0, 1500ms);
  cycle_power();
  advance_time(400ms);
  ASSERT_THAT(send_request(make_transport(kDisarmChase)), is_acknowledged());
  load_list(make_song({30, 150, 75}));
  send_transport(kArmChase);
  advance_time(4s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "3", "2"));
}

TEST_F(ChaseInterruptionTest, BackwardJumpFromALocateBeyondAClockSkipRunsTheCue) {
  load_list(make_song({75}));
  roll_from(0, 1500ms);
  source_->cut_signal();
  cycle_power();
  advance_time(400ms);
  source_->stand_at(make_song_position(300), true);
  advance_time(200ms);
  roll_from(60, 300ms);
  EXPECT_EQ(get_clip_offset(0), kEmpty);
  advance_time(700ms);
  EXPECT_EQ(get_clip_offset(0), 150);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1"));
}

TEST_F(ChaseInterruptionTest, BackwardJumpFromAHaltWithinTheLeadOfAClockSkipRunsTheCue) {
  load_list(make_song({80}));
  roll_from(0, 1500ms);
  cycle_power();
  advance_time(400ms);
  const auto position = source_->get_position();
  source_->stand_at(position, true);
  advance_time(600ms);
  source_->roll_from(position.add_frames(-15));
  advance_time(200ms);
  EXPECT_EQ(get_clip_offset(0), kEmpty);
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1"));
}

TEST_F(ChaseInterruptionTest, HaltWithinTheLeadOfAClockSkipRepeatsNoCue) {
  load_dense_song();
  roll_from(0, 1500ms);
  cycle_power();
  advance_time(400ms);
  const auto position = source_->get_position();
  source_->stand_at(position, true);
  advance_time(600ms);
  source_->roll_from(position);
  advance_time(8s);
  expect_dense_song(1);
}

class DenseChaseTest : public ChaseInterruptionTest {
 protected:
  /// The cues of two frames fill the armed range, which ends at cue 1. Cue 4 follows cue 3 after
  /// that.
  void load_song_with_follow(std::int64_t post_wait_frames) {
    std::vector<std::optional<std::int64_t>> triggers(70, 30);
    std::fill(triggers.begin() + 35, triggers.end(), 29);
    triggers[0] = 31;
    triggers[3].reset();
    auto list = make_song(triggers);
    for (auto& cue : list.cues) cue.actions.assign(32, Action(cue.actions[0]));
    list.cues[2].continuation = Continuation::kAutoContinue;
    list.cues[2].post_wait_frames = post_wait_frames;
    load_lists({list});
  }
};

TEST_F(DenseChaseTest, StepBeyondTheArmedTriggersRunsOnceAcrossADeferredPause) {
  load_song_with_follow(4);
  roll_from(25, 100ms);
  cut_links({sink_}, voters_, 150ms);
  for (const auto verb : {kPause, kResume})
    cluster_->submit_request(get_leader(), make_transport(verb));
  advance_time(2s);
  EXPECT_EQ(std::ranges::count(compute_playback().cue_numbers, "4"), 1);
  EXPECT_EQ(get_clip_offset(3), 64);
}

TEST_F(DenseChaseTest, StepBeyondTheArmedTriggersRunsOnceAcrossAClockSkip) {
  load_song_with_follow(60);
  roll_from(22, 130ms);
  cycle_power(400ms);
  advance_time(3s);
  EXPECT_EQ(std::ranges::count(compute_playback().cue_numbers, "4"), 1);
}

using ListEditTest = ShowScenario;

TEST_F(ListEditTest, PlayheadMovesWithEachLoad) {
  auto list = make_list(7);
  load_list(list);
  send_transport(kGo, "4");
  for (const auto index : {4, 3}) {
    list.cues.erase(list.cues.begin() + index);
    load_list(list);
  }
  EXPECT_EQ(get_playhead(), 3);
  EXPECT_EQ(send_transport(kGo).cue_number, "6");
}

TEST_F(ListEditTest, PlayheadOfAnUndecidedGoMovesWithEachLoad) {
  auto list = make_list(7);
  load_list(list);
  cut_links({sink_}, voters_, 400ms);
  const auto& attempt = cluster_->submit_request(get_leader(), make_transport(kGo, "4"));
  for (const auto index : {4, 3}) {
    list.cues.erase(list.cues.begin() + index);
    cluster_->submit_request(get_leader(), make_request(ShowPart{0, 0, true, {"edited", {list}}}));
    advance_time(50ms);
    ASSERT_EQ(get_show_status().show->lists.at(0), list);
  }
  ASSERT_FALSE(attempt.reply);
  advance_time(2s);
  EXPECT_EQ(send_transport(kGo).cue_number, "6");
}

TEST_F(ListEditTest, AutoFollowIgnoresASurfaceOnWhichItsCueReplacesTheClip) {
  auto list = make_list(2);
  list.cues[0].continuation = Continuation::kAutoFollow;
  list.cues[0].actions[0].position_frames = 540;
  list.cues[0].actions.push_back({.surfaces = {kSurface0}, .asset = kShortAsset, .loop = true});
  load_list(list);
  const auto frame = send_transport(kGo).assigned_frame;
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_frames, ElementsAre(frame, frame + 60));
}

}  // namespace
}  // namespace cuelock::sim
