// The chains, the transport and the performances of docs/operating/cue-lists.md.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

using testing::ElementsAre;
using enum TransportVerb;

class CueListTest : public ShowScenario {
 protected:
  /// Fires cue 1, whose clip of 600 frames is followed by cue 2.
  ShowFrame start_follow() {
    auto list = make_list(3);
    list.cues[0].continuation = Continuation::kAutoFollow;
    load_list(list);
    return send_transport(kGo).assigned_frame;
  }
};

TEST_F(CueListTest, ChainRunsItsWaitsAndFollowsWithoutVotersAndDespiteAShowLoad) {
  auto list = make_list(5);
  list.cues[0].pre_wait_frames = 10;
  list.cues[0].continuation = Continuation::kAutoContinue;
  list.cues[0].post_wait_frames = 3;
  list.cues[1].actions[0].asset = kShortAsset;
  list.cues[1].continuation = list.cues[2].continuation = Continuation::kAutoFollow;
  list.cues[2].actions = {
      {.type = ActionType::kFade, .surfaces = {kSurface0}, .duration_frames = 7}};
  load_list(list);
  const auto frame = send_transport(kGo).assigned_frame;
  EXPECT_EQ(get_playhead(), 4);
  load_list(make_list(1));
  kill_nodes(voters_);
  advance_time(1s);
  EXPECT_THAT(compute_playback().cue_frames,
              ElementsAre(frame + 10, frame + 13, frame + 33, frame + 40));
}

TEST_F(CueListTest, OperationsOfOneCommandRunInOrder) {
  load_list(make_list(2));
  auto request = make_transport(kGo);
  std::get<TransportCommand>(request.command).operations.push_back({kPause});
  ASSERT_THAT(send_request(request), is_on_time());
  advance_time(200ms);
  EXPECT_EQ(compute_playback().positions[0], 0);

  const Action stop{.type = ActionType::kStop, .surfaces = {kSurface0}};
  ASSERT_THAT(send_request(make_request(
                  TransportCommand{{{.verb = kActions, .actions = {stop}}, {kGoto, "main", "2"}}})),
              is_on_time());
  advance_time(200ms);
  EXPECT_NE(compute_playback().positions[0], kEmpty);
}

TEST_F(CueListTest, ResumedVoterDoesNotAnswerFromAnEndedPerformance) {
  load_list(make_list(2));
  const auto request = make_transport(kGo);
  const auto voter = list_followers().front();
  ASSERT_THAT(send_request(request, voter), is_on_time());
  cluster_->get_host(voter).pause_process(800ms);
  advance_time(20ms);  // Heartbeats queue in its socket.
  isolate_nodes({voter});
  ASSERT_THAT(send_transport(kStartPerformance), is_acknowledged());
  EXPECT_THAT(send_request(request, voter), is_refused(RefusalReason::kNoQuorum));
}

TEST_F(CueListTest, FollowStartsWhenTheClipEndsAfterAPauseAndAForwardSeek) {
  const auto frame = start_follow();
  send_action({.type = ActionType::kPause});
  send_action({.type = ActionType::kSeek, .position_frames = 595});
  advance_time(1s);
  const auto resume_frame = send_action({.type = ActionType::kResume}).assigned_frame;
  advance_time(1s);
  EXPECT_THAT(compute_playback().cue_frames, ElementsAre(frame, resume_frame + 5));
}

TEST_F(CueListTest, ReplacingTheClipOrStoppingItsCueCancelsAFollow) {
  start_follow();
  send_action({.asset = kShortAsset});
  advance_time(1s);
  send_transport(kStart, "1");
  send_transport(kStopCue, "1");
  advance_time(11s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "1"));
  EXPECT_EQ(compute_playback().positions[0], kEmpty);
}

TEST_F(CueListTest, GoOnARunningCueStartsItAgainAndStartLeavesThePlayhead) {
  load_list(make_list(3));
  send_transport(kGo, "2");
  const auto frame = send_transport(kGo, "2").assigned_frame;
  send_transport(kStart, "1");
  EXPECT_EQ(compute_playback().positions[1], last_tick_ - frame);
  EXPECT_EQ(send_transport(kGo).cue_number, "3");
  EXPECT_THAT(send_transport(kGo), is_refused(RefusalReason::kEndOfList));
  EXPECT_THAT(send_transport(kGo, "9"), is_refused(RefusalReason::kUnknownCue));
}

TEST_F(CueListTest, PlayheadMovesByChainsAndFiresNothing) {
  auto list = make_list(4);
  list.cues[1].continuation = Continuation::kAutoContinue;
  load_list(list);
  send_transport(kSetPlayhead, "2");
  send_transport(kNextPlayhead);
  EXPECT_EQ(get_playhead(), 3);
  send_transport(kPreviousPlayhead);
  EXPECT_EQ(get_playhead(), 1);
  send_transport(kSetPlayhead);
  EXPECT_EQ(get_playhead(), 0);
  EXPECT_EQ(presented_record_.cue_sequence, 0);
}

TEST_F(CueListTest, GotoAndBackGiveTheStateOfPlayingThrough) {
  auto list = make_list(3);
  list.cues[0].actions.push_back(
      {.type = ActionType::kFade, .surfaces = {kSurface0}, .opacity = 500, .duration_frames = 90});
  load_list(list);
  send_action({.layer = 9});
  const auto frame = send_transport(kGoto, "3").assigned_frame;
  auto playback = compute_playback();
  EXPECT_EQ(playback.positions[0], 90 + (last_tick_ - frame));
  EXPECT_EQ(playback.opacities[0], 500);
  EXPECT_EQ(playback.positions[1], last_tick_ - frame);
  send_transport(kBack);
  EXPECT_EQ(compute_playback().positions[2], kEmpty);
  send_transport(kBack);
  send_transport(kBack);
  playback = compute_playback();
  EXPECT_THAT(playback.cue_numbers, ElementsAre("3", "2", "1"));
  EXPECT_EQ(playback.positions[0], kEmpty);
  EXPECT_NE(playback.positions[9], kEmpty);
  EXPECT_EQ(get_playhead(), 0);
}

TEST_F(CueListTest, PauseFreezesClipsAndWaitsButNotACueThatIsFiredMeanwhile) {
  auto list = make_list(3);
  list.cues[0].continuation = Continuation::kAutoContinue;
  list.cues[0].post_wait_frames = 30;
  load_list(list);
  const auto go_frame = send_transport(kGo).assigned_frame;
  const auto pause_frame = send_transport(kPause).assigned_frame;
  const auto third_frame = send_transport(kGo).assigned_frame;
  advance_time(1s);
  EXPECT_EQ(compute_playback().positions[0], pause_frame - go_frame);
  EXPECT_EQ(compute_playback().positions[2], last_tick_ - third_frame);
  const auto paused_frames = send_transport(kResume).assigned_frame - pause_frame;
  advance_time(1s);
  EXPECT_THAT(compute_playback().cue_frames,
              ElementsAre(go_frame, third_frame, go_frame + 30 + paused_frames));
}

TEST_F(CueListTest, StopEndsFollowsButKeepsScheduledCues) {
  start_follow();
  send_request(make_scheduled_cue(60));
  send_transport(kStop);
  EXPECT_EQ(compute_playback().positions[0], kEmpty);
  advance_time(11s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1"));
  EXPECT_EQ(presented_record_.cue_sequence, 2);
}

TEST_F(CueListTest, PanicSkipsADarkSurfaceAndNothingStartsAfterIt) {
  start_follow();
  send_request(make_scheduled_cue(120));
  kill_nodes(list_players(kSurface1));
  advance_time(300ms);
  EXPECT_THAT(send_transport(kPanic).skipped_surfaces, ElementsAre(kSurface1));
  advance_time(11s);
  EXPECT_EQ(presented_record_.cue_sequence, 1);
  EXPECT_FALSE(get_show_status().chase_armed);
  EXPECT_FALSE(muted_);
}

TEST_F(CueListTest, RefusedGoLeavesThePlayheadRaisesAnAlarmAndRefusesTheGoBehindIt) {
  load_list(make_list(3));
  for (const auto voter : voters_) get_disk(voter).delay_syncs(45ms, 45ms, 20ms);
  auto exact = make_transport(kGo, {}, "first");
  exact.max_delay_frames = 0;
  const auto& attempt = cluster_->submit_request(get_leader(), exact);
  EXPECT_THAT(send_transport(kGo), is_refused(RefusalReason::kEarlierGoRefused));
  EXPECT_THAT(wait_for_reply(attempt), is_refused(RefusalReason::kTooLate));
  advance_time(1s);
  EXPECT_EQ(presented_record_.cue_sequence, 0);
  EXPECT_TRUE(get_show_status().refused_go);
  EXPECT_EQ(send_transport(kGo).cue_number, "1");
  EXPECT_FALSE(get_show_status().refused_go);
}

TEST_F(CueListTest, GoOfAConsoleGroupFiresOnceThroughDifferentVotersAndAcrossAnElection) {
  load_list(make_list(5));
  const auto followers = list_followers();
  cluster_->submit_request(followers[0], make_transport(kGo, {}, "main"));
  advance_time(2ms);
  EXPECT_THAT(send_request(make_transport(kGo, {}, "backup"), followers[1]),
              is_refused(RefusalReason::kDuplicateGo));
  advance_time(200ms);
  EXPECT_EQ(send_request(make_transport(kGo, {}, "backup")).cue_number, "2");
  kill_nodes({get_leader()});
  EXPECT_THAT(send_request(make_transport(kGo, "2", "main"), followers[0]),
              is_refused(RefusalReason::kDuplicateGo));
  EXPECT_EQ(get_playhead(), 2);
  EXPECT_FALSE(get_show_status().refused_go);
}

TEST_F(CueListTest, GroupedGoThatMayBeLostIsRefusedWithItsCueAndRaisesAnAlarm) {
  load_list(make_list(6));
  const auto press_go = [&](const std::vector<std::string>& consoles) {
    Reply reply;
    for (const auto& console : consoles) reply = send_request(make_transport(kGo, {}, console));
    advance_time(300ms);
    return reply;
  };
  press_go({"main"});
  EXPECT_FALSE(press_go({"main", "backup"}).is_ambiguous_go);
  EXPECT_FALSE(get_show_status().lists[0].ambiguous_cue_number);
  const auto reply = press_go({"backup"});
  EXPECT_TRUE(reply.is_ambiguous_go);
  EXPECT_EQ(reply.cue_number, "3");
  EXPECT_EQ(press_go({"backup"}).cue_number, "3");
  EXPECT_EQ(get_show_status().lists[0].ambiguous_cue_number, "3");
  send_transport(kGo, "4");
  EXPECT_FALSE(get_show_status().lists[0].ambiguous_cue_number);
}

TEST_F(CueListTest, SecondBareGoWithin100MsIsADuplicate) {
  load_list(make_list(3));
  send_request(make_transport(kGo));
  advance_time(60ms);
  EXPECT_THAT(send_transport(kGo), is_refused(RefusalReason::kDuplicateGo));
  EXPECT_EQ(send_transport(kGo).cue_number, "2");
}

TEST_F(CueListTest, PlayheadKeepsItsCueNumberOrItsPredecessorAcrossShowLoads) {
  auto list = make_list(6);
  load_list(list);
  send_transport(kSetPlayhead, "4");
  for (const auto& [removed, expected] : {std::pair("1", "4"), {"4", "5"}, {"3", "5"}}) {
    list.cues.erase(std::ranges::find(list.cues, removed, &ShowCue::number));
    load_list(list);
    EXPECT_EQ(list.cues.at(get_playhead()).number, expected);
  }
  list = make_list(6);
  std::erase_if(list.cues,
                [](const ShowCue& cue) { return cue.number == "2" || cue.number == "5"; });
  load_list(list);
  EXPECT_EQ(get_playhead(), 0);
}

TEST_F(CueListTest, PerformanceResetsPlayheadsAndRequestIdsExceptItsOwn) {
  load_list(make_list(3));
  const auto go = make_transport(kGo);
  const auto start = make_transport(kStartPerformance);
  const auto first_reply = send_request(go);
  const auto start_reply = send_request(start);
  advance_time(200ms);
  EXPECT_EQ(get_playhead(), 0);
  EXPECT_EQ(compute_playback().positions[0], last_tick_ - first_reply.assigned_frame);
  advance_time(kRetryWindow);
  EXPECT_GT(send_request(go).log_index, first_reply.log_index);
  send_transport(kEndPerformance);
  EXPECT_EQ(send_request(start), start_reply);
  EXPECT_EQ(send_transport(kGo).cue_number, "2");
  EXPECT_EQ(get_show_status().performance.number, 2);
}

TEST_F(CueListTest, PlayOfARemovedAssetDoesNotEmptyARestoredLayer) {
  const Action removed_play{.surfaces = {kSurface0}, .asset = kShortAsset};
  auto list = make_list(3);
  list.cues[0].continuation = Continuation::kAutoFollow;
  load_list(list);
  send_transport(kGo);
  send_request(make_request(make_simulated_switch(cluster_->get_rig(), MediaVersion(2))));
  advance_time(11s);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "2"));

  list.cues[1].actions = {removed_play};
  load_list(list);
  send_transport(kGoto, "3");
  EXPECT_EQ(compute_playback().positions[0], 599);
}

TEST_F(CueListTest, RequestInFlightKeepsItsAnswerWhenTheNextPerformanceReusesItsId) {
  for (auto delay = 0us; delay < 8ms; delay += 200us) {
    cluster_->submit_request(get_leader(), make_transport(kStartPerformance));
    auto cue = make_cue();
    cue.delay_frames = 10;
    advance_time(500us);
    for (const auto player : players_) {
      cluster_->get_host(player).get_media().clear_cache();
      cluster_->get_host(player).get_media().delay_loads(10ms, 10ms, 12ms);
    }
    const auto& attempt = cluster_->submit_request(get_leader(), cue);
    advance_time(delay);
    cue.delay_frames = 11;
    send_request(cue);
    ASSERT_THAT(wait_for_reply(attempt), is_acknowledged());
    advance_time(300ms);
  }
}

TEST_F(CueListTest, PlayerPreviewsAGotoBehindAMediaSwitchThatHasMissedItsFrame) {
  auto list = make_list(2);
  list.cues[0].actions[0].asset = kAddedAsset;
  load_list(list);
  send_request(make_scheduled_cue(5));
  drop_messages(voters_, {sink_}, is_message<ReleaseRequest>, 150ms);
  cluster_->submit_request(
      get_leader(), make_request(make_simulated_switch(cluster_->get_rig(), MediaVersion(2))));
  advance_time(100ms);
  EXPECT_THAT(send_transport(kGoto, "2"), is_acknowledged());
}

TEST_F(CueListTest, StatusIsValidDirectlyAfterARefusedGoIsReplacedInTheLog) {
  const auto old_leader = get_leader();
  isolate_nodes({old_leader}, 100ms);
  cluster_->submit_request(old_leader, make_transport(kGo));
  std::optional<ShowStatus> status;
  simulation_->get_triggers().run_after_event(
      [](std::string_view name) { return name == "log_suffix_replaced"; },
      [&](NodeId voter) { status = get_status(voter).show; });
  advance_time(200ms);
  EXPECT_FALSE(status.value().refused_go);
}

}  // namespace
}  // namespace cuelock::sim
