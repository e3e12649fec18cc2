// A backup console that copies the main one changes nothing on screen.

#include <gtest/gtest-spi.h>

#include "sim/environment/random.h"
#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class ConsoleGroupTest : public ShowScenario {
 protected:
  using enum TransportVerb;

  Reply send_command(const Command& command, const std::string& console) {
    auto request = make_request(command);
    request.console = console;
    return send_request(request, voters_[console == "main" ? 0 : 1]);
  }

  /// The cues that have run, the playhead, the pause, and the layers that have a clip.
  auto get_visible_state() {
    auto playback = compute_playback();
    for (auto& position : playback.positions) position = std::min<std::int64_t>(position, 0);
    return std::tuple(playback.cue_numbers, get_playhead(), get_show_status().paused,
                      playback.positions);
  }

  Command draw_command(Random& random) {
    const std::vector<Action> actions{{ActionType::kStop, {kSurface0}, random.draw_index(4)}};
    if (random.draw_chance(15)) return Cue{actions};
    TransportCommand command;
    while (command.operations.empty() || random.draw_chance(30)) {
      const auto number = std::to_string(random.draw_integer(1, 4));
      command.operations.push_back(
          random.draw_element(std::vector<TransportOperation>{{kGo},
                                                              {kGo, "", number},
                                                              {kStart, "", number},
                                                              {kGoto, "", number},
                                                              {kBack},
                                                              {kSetPlayhead},
                                                              {kSetPlayhead, "", number},
                                                              {kNextPlayhead},
                                                              {kStopCue, "", number},
                                                              {kActions, "", "", actions},
                                                              {kPause},
                                                              {kResume},
                                                              {kStop},
                                                              {kPanic}}));
    }
    return command;
  }
};

TEST_F(ConsoleGroupTest, CopiesOfRandomCommandsChangeNothingOnScreen) {
  load_list(make_list(40));
  Random random(1);
  for (int round = 0; round < 100; ++round) {
    std::vector<Command> accepted;
    for (auto count = random.draw_integer(1, 3); count > 0; --count) {
      const auto command = draw_command(random);
      if (send_command(command, "main").status == ReplyStatus::kAcknowledged)
        accepted.push_back(command);
    }
    advance_time(150ms);
    const auto expected = get_visible_state();
    for (const auto& command : accepted) {
      const auto reply = send_command(command, "backup");
      if (command != Command(TransportCommand{{{kPanic}}})) {
        ASSERT_THAT(reply, is_refused(RefusalReason::kDuplicateGo));
      }
    }
    advance_time(200ms);
    ASSERT_EQ(get_visible_state(), expected);
    ASSERT_FALSE(muted_);
  }
}

TEST_F(ConsoleGroupTest, CopyMayDivideTheOperationsDifferently) {
  load_list(make_list(3));
  send_command(TransportCommand{{{kStop}, {kGo}}}, "main");
  for (const auto verb : {kStop, kGo}) send_command(TransportCommand{{{verb}}}, "backup");
  advance_time(200ms);
  EXPECT_THAT(compute_playback().cue_numbers, testing::ElementsAre("1"));
  EXPECT_NE(compute_playback().positions[0], kEmpty);
}

TEST_F(ConsoleGroupTest, RetryOfAnUnconfirmedCopyIsADuplicate) {
  load_list(make_list(3));
  const auto voter = list_followers().front();
  cluster_->get_network().add_fault({voter}, nodes_, {.loss_percent = 100}, 3s);
  const auto request = make_transport(kGo, {}, "main");
  const auto& attempt = cluster_->submit_request(voter, request);
  EXPECT_THAT(send_request(make_transport(kGo, {}, "backup")), is_acknowledged());
  ASSERT_EQ(wait_for_reply(attempt), Reply{ReplyStatus::kUnconfirmed});
  EXPECT_TRUE(send_request(request).is_ambiguous_go);
  EXPECT_EQ(get_playhead(), 1);
}

TEST_F(ConsoleGroupTest, LateGoFiresUnlessItCanBeARetry) {
  load_list(make_list(4));
  send_request(make_transport(kGo, {}, "main"));
  advance_time(600ms);
  EXPECT_THAT(send_request(make_transport(kGo, {}, "backup")), is_acknowledged());
  kill_nodes({list_followers().front()});
  advance_time(1500ms);
  auto request = make_transport(kGo, {}, "main");
  request.request_id = "osc-1-1";
  EXPECT_THAT(send_request(request), is_acknowledged());
}

TEST_F(ConsoleGroupTest, OwnCommandsRunWhileAVoterIsDown) {
  load_list(make_list(4));
  kill_nodes({list_followers().front()});
  advance_time(1s);
  for (const auto* console : {"main", "backup", "main"}) {
    for (const auto verb : {kStop, kGo})
      EXPECT_THAT(send_request(make_transport(verb, {}, console)), is_acknowledged());
    advance_time(1500ms);
  }
  EXPECT_THAT(compute_playback().cue_numbers, testing::ElementsAre("1", "2", "3"));
}

TEST_F(ConsoleGroupTest, PanicStopsWhatAnotherConsoleHasStartedSinceTheLastOne) {
  load_list(make_list(4));
  for (const Command& command : {Command(TransportCommand{{{kGo}}}), make_cue().command}) {
    send_command(TransportCommand{{{kPanic}}}, "main");
    ASSERT_THAT(send_command(command, "other"), is_acknowledged());
    EXPECT_THAT(send_command(TransportCommand{{{kPanic}}}, "backup"), is_acknowledged());
    advance_time(600ms);
    EXPECT_THAT(compute_playback().positions, testing::Each(kEmpty));
  }
}

TEST_F(ConsoleGroupTest, CopyOfAPanicIsRefusedOnlyIfItWouldUndoACommand) {
  load_list(make_list(4));
  for (const auto* console : {"main", "backup"})
    EXPECT_THAT(send_command(TransportCommand{{{kPanic}}}, console), is_acknowledged());
  for (const auto verb : {kPanic, kGo}) send_command(TransportCommand{{{verb}}}, "main");
  EXPECT_THAT(send_command(TransportCommand{{{kPanic}}}, "backup"),
              is_refused(RefusalReason::kDuplicateGo));
  advance_time(200ms);
  EXPECT_NE(compute_playback().positions[0], kEmpty);
}

TEST_F(ConsoleGroupTest, LevelOfAnotherConsoleDoesNotLetACopyOfAPanicRun) {
  load_list(make_list(4));
  for (const auto verb : {kPanic, kGo}) send_command(TransportCommand{{{verb}}}, "main");
  send_command(Cue{{{ActionType::kLevel, {kSurface0}, 9}}}, "other");
  for (const auto verb : {kPanic, kGo}) send_command(TransportCommand{{{verb}}}, "backup");
  advance_time(200ms);
  EXPECT_NE(compute_playback().positions[0], kEmpty);
}

TEST_F(ConsoleGroupTest, NumberedGoPlaysAlthoughTheMainConsolesStopWasLost) {
  load_list(make_list(4));
  send_request(make_transport(kGo, "1", "main"));
  for (const auto& request :
       {make_transport(kStop, {}, "backup"), make_transport(kGo, "1", "backup")})
    send_request(request);
  advance_time(200ms);
  EXPECT_NE(compute_playback().positions[0], kEmpty);
  EXPECT_THAT(compute_playback().cue_numbers, testing::ElementsAre("1"));
}

TEST_F(ConsoleGroupTest, ScheduledCueIsACopyOnlyOfOneForItsFrame) {
  load_list(make_list(1));
  const auto first_frame = last_tick_ + 120;
  const auto command = make_cue().command;
  const auto send_cue = [&](const std::string& console, std::int64_t offset) {
    auto request = make_request(command);
    request.console = console;
    request.at_frame = first_frame + offset;
    return send_request(request);
  };
  for (const int offset : {12, 24}) ASSERT_THAT(send_cue("main", offset), is_on_time());
  EXPECT_THAT(send_cue("backup", 24), is_refused(RefusalReason::kDuplicateGo));
  EXPECT_THAT(send_cue("backup", 0), is_on_time());
}

TEST_F(ConsoleGroupTest, EachOfThousandsOfEqualCuesRunsOnce) {
  load_list(make_list(1));
  const auto command = make_cue().command;
  const auto first_sequence = presented_record_.cue_sequence;
  for (const auto* console : {"main", "backup"}) {
    for (int index = 0; index < 1500; ++index) {
      auto request = make_request(command);
      request.console = console;
      cluster_->submit_request(get_leader(), request);
    }
  }
  advance_time(1s);
  EXPECT_EQ(presented_record_.cue_sequence, first_sequence + 1500);
}

TEST_F(ConsoleGroupTest, BackupKeepsItsOrderAlthoughTheMainConsolesFirstCommandWasLost) {
  load_list(make_list(1));
  const Command stop = Cue{{{ActionType::kStop, {kSurface0}}}};
  const Command play = Cue{{{.surfaces = {kSurface0}, .asset = kLongAsset}}};
  const Command pause = TransportCommand{{{kPause}}};
  const Command resume = TransportCommand{{{kResume}}};
  for (const auto& [first, second] : {std::pair(stop, play), std::pair(pause, resume)}) {
    send_command(second, "main");
    for (const auto& command : {first, second}) send_command(command, "backup");
    advance_time(600ms);
    EXPECT_NE(compute_playback().positions[0], kEmpty);
    EXPECT_FALSE(get_show_status().paused);
  }
}

TEST_F(ConsoleGroupTest, LostStopIsSkippedButALostPanicRuns) {
  load_list(make_list(4));
  std::size_t playhead = 0;
  for (const auto verb : {kStop, kPanic}) {
    send_request(make_transport(kGo, {}, "main"));
    EXPECT_EQ(send_request(make_transport(verb, {}, "backup")).reason,
              verb == kStop ? RefusalReason::kConsoleNotFollowed : RefusalReason::kNone);
    EXPECT_THAT(send_request(make_transport(kGo, {}, "backup")),
                is_refused(RefusalReason::kDuplicateGo));
    advance_time(600ms);
    EXPECT_EQ(compute_playback().positions[playhead] == kEmpty, verb == kPanic);
    EXPECT_EQ(get_playhead(), ++playhead);
  }
}

TEST_F(ConsoleGroupTest, GoPlaysAlthoughTheMainConsolesPreviousCommandOnItsLayerWasLost) {
  auto list = make_list(8);
  for (auto& cue : list.cues) cue.actions[0].layer = 0;
  load_list(list);
  const Command stop_layer = Cue{{{ActionType::kStop, {kSurface0}}}};
  const Command stop_cue = TransportCommand{{{kStopCue, "", "1"}}};
  const Command previous_go = TransportCommand{{{kGo, "", "5"}}};
  const std::vector<std::tuple<Command, std::string, std::size_t>> cases{{stop_layer, "", 1},
                                                                         {stop_cue, "", 2},
                                                                         {stop_layer, "3", 3},
                                                                         {stop_cue, "4", 4},
                                                                         {previous_go, "6", 6}};
  for (const auto& [lost, number, playhead] : cases) {
    const Command go = TransportCommand{{{kGo, "", number}}};
    send_command(go, "main");
    for (const auto& command : {lost, go}) send_command(command, "backup");
    advance_time(600ms);
    EXPECT_NE(compute_playback().positions[0], kEmpty) << playhead;
    EXPECT_EQ(compute_playback().cue_numbers.back(), std::to_string(playhead));
    EXPECT_EQ(get_playhead(), playhead);
  }
}

TEST_F(ConsoleGroupTest, CueOnAnotherLayerDoesNotLetACopyFire) {
  load_list(make_list(4));
  for (const auto* number : {"1", ""}) {
    send_request(make_transport(kGo, number, "main"));
    send_command(Cue{{{ActionType::kStop, {kSurface0}, 9}}}, "backup");
    EXPECT_THAT(send_request(make_transport(kGo, number, "backup")),
                is_refused(RefusalReason::kDuplicateGo));
    advance_time(600ms);
  }
}

TEST_F(ConsoleGroupTest, RetryAfterAStallThatDropsTheVotersBacklogIsADuplicate) {
  load_list(make_list(3));
  cluster_->get_host(list_followers().front()).pause_process(kMaxInputStall + 10ms);
  send_request(make_transport(kGo, {}, "backup"));
  advance_time(600ms);
  EXPECT_THAT(send_request(make_transport(kGo, {}, "main")),
              is_refused(RefusalReason::kDuplicateGo));
}

TEST_F(ConsoleGroupTest, HeldPanicDoesNotEndALaterScheduledGoThatHasPlayed) {
  load_list(make_list(3));
  const auto voter = list_followers().front();
  drop_messages({voter}, voters_, is_message<ForwardedRequests>, 600ms);
  const auto& panic = cluster_->submit_request(voter, make_transport(kPanic));
  advance_time(200ms);
  auto go = make_transport(kGo, {}, "main");
  go.delay_frames = 6;
  ASSERT_THAT(send_request(go), is_on_time());
  EXPECT_THAT(wait_for_reply(panic), is_refused(RefusalReason::kPanicSuperseded));
  advance_time(200ms);
  EXPECT_NE(compute_playback().positions[0], kEmpty);
}

TEST_F(ConsoleGroupTest, CopyThatWasSentBeforeItsConsolesStopDoesNotFire) {
  load_list(make_list(4));
  const auto voter = list_followers().front();
  for (const auto* number : {"", "2"}) {
    send_request(make_transport(kGo, number, "main"));
    drop_messages({voter}, voters_, is_message<ForwardedRequests>, 200ms);
    const auto& copy = cluster_->submit_request(voter, make_transport(kGo, number, "backup"));
    advance_time(100ms);
    send_request(make_transport(kStop, {}, "backup"));
    EXPECT_THAT(wait_for_reply(copy), is_refused(RefusalReason::kDuplicateGo));
    advance_time(600ms);
  }
}

TEST_F(ConsoleGroupTest, CopyOfAnUndoneGoIsAmbiguousOnceALoadHasRemovedItsCue) {
  auto list = make_list(4);
  load_list(list);
  send_request(make_transport(kGo, {}, "main"));
  send_request(make_transport(kStop, {}, "backup"));
  list.cues.erase(list.cues.begin());
  load_list(list);
  advance_time(150ms);
  const auto reply = send_request(make_transport(kGo, {}, "backup"));
  EXPECT_THAT(reply, is_refused(RefusalReason::kDuplicateGo));
  EXPECT_TRUE(reply.is_ambiguous_go);
}

TEST_F(ConsoleGroupTest, LostGoOfADenseSequenceIsReportedAndDoesNotFireOutOfOrder) {
  constexpr int kCueCount = 20;
  constexpr int kBackupLag = 2;
  load_list(make_list(kCueCount));
  for (int number = 2; number <= kCueCount + kBackupLag; ++number) {
    if (number <= kCueCount) send_request(make_transport(kGo, std::to_string(number), "main"));
    if (number > kBackupLag)
      send_request(make_transport(kGo, std::to_string(number - kBackupLag), "backup"));
  }
  advance_time(600ms);
  EXPECT_EQ(compute_playback().cue_numbers.size(), kCueCount - 1);
  EXPECT_EQ(get_show_status().skipped_command.value().reply.cue_number, "1");
  EXPECT_EQ(get_playhead(), kCueCount);
}

TEST_F(ConsoleGroupTest, CueThatBothConsolesStoppedDoesNotFireAgain) {
  load_list(make_list(4));
  send_request(make_transport(kGo, {}, "main"));
  for (const auto* console : {"backup", "main"}) send_request(make_transport(kStop, {}, console));
  advance_time(150ms);
  for (const auto* console : {"backup", "main"}) send_request(make_transport(kGo, {}, console));
  advance_time(200ms);
  EXPECT_THAT(compute_playback().cue_numbers, testing::ElementsAre("1", "2"));
}

class PressCheckerTest : public ConsoleGroupTest {
 protected:
  void TearDown() override {}
};

TEST_F(PressCheckerTest, DetectsALateRefusalAndASecondRunOfOnePress) {
  load_list(make_list(4));
  advance_time(2s);
  for (const auto* console : {"main", "backup"}) send_request(make_transport(kGo, {}, console));
  advance_time(200ms);
  const ReleasedLog log(*cluster_);
  const auto check_copy = [&](const std::function<void(Attempt&)>& change) {
    PressChecker checker(*cluster_);
    auto copy = cluster_->get_attempts().back();
    change(copy);
    checker.observe_reply(*std::next(cluster_->get_attempts().rbegin()));
    checker.observe_reply(copy);
    checker.check_log(log.interpreter, {{LogIndex(), *get_show_status().show}});
  };
  EXPECT_NO_THROW(check_copy([](Attempt& copy) { copy.sent_at += 450ms; }));
  EXPECT_THROW(check_copy([](Attempt& copy) { copy.sent_at += 700ms; }), Violation);
  const auto acknowledge_copy = [](Attempt& copy) {
    copy.reply = Reply{
        .status = ReplyStatus::kAcknowledged, .log_index = copy.reply->log_index, .list = "main"};
  };
  EXPECT_THROW(check_copy(acknowledge_copy), Violation);
}

TEST_F(ConsoleGroupTest, SimultaneousRetriesOfTwoUnansweredGosAreNoSinglePress) {
  load_list(make_list(4));
  const auto voter = list_followers().front();
  const std::array gos{make_transport(kGo, {}, "main"), make_transport(kGo, {}, "backup")};
  for (const auto& go : gos) {
    cluster_->submit_request(voter, go);
    advance_time(1ms);
    kill_nodes({voter});
    start_nodes({voter});
    advance_time(3s);
  }
  EXPECT_EQ(get_playhead(), 2);
  for (const auto& go : gos) EXPECT_THAT(send_request(go), is_acknowledged());
}

TEST_F(ConsoleGroupTest, DenseSequenceRecoversFromOneLostMessage) {
  constexpr int kCueCount = 30;
  constexpr int kBackupLag = 2;
  load_list(make_list(1));
  const auto send_cue = [&](int index, const std::string& console) {
    send_command(Cue{{{.type = ActionType::kLevel, .surfaces = {kSurface0}, .opacity = index}}},
                 console);
  };
  for (int index = 1; index < kCueCount + kBackupLag; ++index) {
    if (index < kCueCount) send_cue(index, "main");
    if (index >= kBackupLag) send_cue(index - kBackupLag, "backup");
  }
  advance_time(200ms);
  EXPECT_LE(presented_record_.cue_sequence, kCueCount + kBackupLag);
}

TEST_F(ConsoleGroupTest, CopyWhoseTimeTagHasPassedRunsOnce) {
  load_list(make_list(1));
  auto request = make_cue();
  request.console = "main";
  request.at_frame = last_tick_ + 4;
  send_request(request);
  advance_time(20ms);
  // The OSC server drops a time tag that is within the lead.
  send_command(request.command, "backup");
  advance_time(200ms);
  EXPECT_EQ(presented_record_.cue_sequence, 1);
}

using KnownBugConsoleGroupTest = ConsoleGroupTest;

TEST_F(KnownBugConsoleGroupTest, RetryAfterATimeoutOnALongStalledVoterFiresOnce) {
  load_list(make_list(3));
  kill_nodes({list_followers().front()});
  advance_time(3s);
  send_request(make_transport(kGo, {}, "backup"));
  advance_time(kRequestTimeout);
  send_request(make_transport(kGo, {}, "main"));
  constexpr auto kJournalPath = "journal/bugs/grouped-go-retry.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_playhead(), 1) << kJournalPath, kJournalPath);
}

TEST_F(ConsoleGroupTest, GoFromAfterTheReturnOfAVoterHasNoLateCopy) {
  load_list(make_list(3));
  const auto voter = list_followers().front();
  kill_nodes({voter});
  advance_time(1s);
  start_nodes({voter});
  for (const auto* console : {"main", "backup"}) {
    advance_time(1500ms);
    EXPECT_THAT(send_request(make_transport(kGo, {}, console)), is_acknowledged());
  }
}

TEST_F(ConsoleGroupTest, GosForDifferentFramesAreNoDoublePress) {
  load_list(make_list(3));
  for (const int delay_frames : {30, 60, 60}) {
    auto request = make_transport(kGo);
    request.delay_frames = delay_frames;
    send_request(request);
  }
  advance_time(2s);
  EXPECT_THAT(compute_playback().cue_numbers, testing::ElementsAre("1", "2"));
}

}  // namespace
}  // namespace cuelock::sim
