// An OSC desk takes over its group although it has not sent the group's last command.

#include <gtest/gtest-spi.h>

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

using enum TransportVerb;
using testing::ElementsAre;

class ConsoleTakeoverTest : public ShowScenario {
 protected:
  /// Only the main desk sends GO 1.
  void SetUp() override {
    ShowScenario::SetUp();
    load_list(make_list(8));
    backup_voter_ = list_followers().front();
    first_frame_ = wait_for_reply(submit_verb("main", kGo, "1")).assigned_frame;
  }

  /// Like a desk, it does not wait for the reply. The next command follows after 20 ms.
  const Attempt& submit_verb(const std::string& console, TransportVerb verb,
                             const std::string& cue_number = {}) {
    return submit_request(make_transport(verb, cue_number, console));
  }

  const Attempt& submit_fade(const std::string& console, std::int64_t opacity) {
    auto request = make_request(
        Cue{{{.type = ActionType::kFade, .surfaces = {kSurface0}, .opacity = opacity}}});
    request.console = console;
    return submit_request(request);
  }

  const Attempt& submit_request(Request request) {
    request.request_id.insert(0, id_prefix_);
    const auto& attempt = cluster_->submit_request(
        request.console == "backup" ? backup_voter_ : get_leader(), request);
    advance_time(20ms);
    return attempt;
  }

  std::vector<std::string> list_final_cues() {
    advance_time(1200ms);
    return compute_playback().cue_numbers;
  }

  std::string id_prefix_ = "osc-";
  NodeId backup_voter_;
  ShowFrame first_frame_;
};

TEST_F(ConsoleTakeoverTest, CommandsRunInOrderOnceTheFollowedConsoleHasBeenSilent) {
  const auto& go = submit_verb("backup", kGo, "2");
  advance_time(400ms);
  submit_verb("backup", kGo, "3");
  const auto delay_frames = wait_for_reply(go).assigned_frame - first_frame_;
  EXPECT_GE(delay_frames, 30);
  EXPECT_LE(delay_frames, 32);
  advance_time(100ms);
  EXPECT_THAT(wait_for_reply(submit_verb("backup", kGo, "4")), is_on_time());
  EXPECT_THAT(list_final_cues(), ElementsAre("1", "2", "3", "4"));
  EXPECT_FALSE(get_show_status().skipped_command);
}

TEST_F(ConsoleTakeoverTest, WaitingGoSurvivesTheLeader) {
  submit_verb("backup", kGo, "2");
  kill_nodes({get_leader()});
  submit_verb("backup", kGo, "3");
  EXPECT_THAT(list_final_cues(), ElementsAre("1", "2", "3"));
}

TEST_F(ConsoleTakeoverTest, WaitingGoIsADuplicateIfTheFollowedConsoleSendsIt) {
  const auto& go = submit_verb("backup", kGo, "2");
  EXPECT_THAT(wait_for_reply(submit_verb("main", kGo, "2")), is_on_time());
  EXPECT_THAT(wait_for_reply(go), is_refused(RefusalReason::kDuplicateGo));
  EXPECT_THAT(list_final_cues(), ElementsAre("1", "2"));
  EXPECT_FALSE(get_show_status().skipped_command);
}

TEST_F(ConsoleTakeoverTest, GoIsReportedIfItsConsoleThenCopiesAnEarlierEntry) {
  const auto& go = submit_verb("backup", kGo, "8");
  submit_verb("backup", kGo, "1");
  EXPECT_THAT(wait_for_reply(go), is_refused(RefusalReason::kConsoleNotFollowed));
  EXPECT_THAT(list_final_cues(), ElementsAre("1"));
  EXPECT_EQ(get_show_status().skipped_command.value().reply.cue_number, "8");
}

TEST_F(ConsoleTakeoverTest, GoIsRefusedIfTheFollowedConsoleRunsTheOneBehindIt) {
  for (const auto* number : {"2", "3"}) submit_verb("backup", kGo, number);
  submit_verb("main", kGo, "3");
  EXPECT_THAT(list_final_cues(), ElementsAre("1", "3"));
  EXPECT_EQ(get_show_status().skipped_command.value().reply.cue_number, "2");
}

TEST_F(ConsoleTakeoverTest, GoIsRefusedIfTheFollowedConsoleContinuesWithoutIt) {
  const auto& go = submit_verb("backup", kGo, "8");
  for (const auto* number : {"2", "3"}) {
    advance_time(300ms);
    submit_verb("main", kGo, number);
  }
  EXPECT_THAT(wait_for_reply(go), is_refused(RefusalReason::kConsoleNotFollowed));
  EXPECT_THAT(list_final_cues(), ElementsAre("1", "2", "3"));
}

TEST_F(ConsoleTakeoverTest, PanicDoesNotWaitAndEndsTheWaitingGo) {
  submit_verb("backup", kGo, "2");
  EXPECT_THAT(wait_for_reply(submit_verb("backup", kPanic)), is_on_time());
  EXPECT_THAT(list_final_cues(), ElementsAre("1"));
}

TEST_F(ConsoleTakeoverTest, WaitingGoDoesNotUndoTheStopOrPanicOfAnotherConsole) {
  for (const auto verb : {kStop, kPanic}) {
    submit_verb("backup", kGo, "2");
    advance_time(40ms);
    submit_verb("other", verb);
    EXPECT_THAT(list_final_cues(), testing::Each("1"));
    submit_verb("main", kGo, "1");
  }
}

TEST_F(ConsoleTakeoverTest, GoBehindAnotherWaitingCommandDoesNotUndoAStop) {
  submit_verb("backup", kStopCue, "1");
  submit_verb("backup", kGo, "2");
  advance_time(40ms);
  submit_verb("other", kStop);
  EXPECT_THAT(list_final_cues(), ElementsAre("1"));
  EXPECT_EQ(get_show_status().skipped_command.value().reply.cue_number, "2");
}

TEST_F(ConsoleTakeoverTest, WaitingGoWithATimeTagDoesNotUndoAStop) {
  auto go = make_transport(kGo, "2", "backup");
  go.at_frame = first_frame_ + 3;
  submit_request(go);
  advance_time(100ms);
  submit_verb("other", kStop);
  EXPECT_THAT(list_final_cues(), ElementsAre("1"));
}

TEST_F(ConsoleTakeoverTest, TakeoverDoesNotDeferACueFromTheEndOfThePreviousFrame) {
  cluster_->get_network().add_fault(nodes_, nodes_, {.fixed_delay = 700us});
  // The leader measures the new round trip.
  advance_time(3s);
  first_frame_ = wait_for_reply(submit_verb("main", kGo, "2")).assigned_frame;
  const auto& go = submit_verb("backup", kGo, "3");
  for (auto frame = first_frame_ + 3; !go.reply; ++frame) {
    const auto frame_start = cluster_->get_rig().frame_rate.get_frame_start(frame);
    advance_time(frame_start - 200us - cluster_->get_show_time(cluster_->get_time()));
    ASSERT_THAT(send_request(make_cue(), backup_voter_), is_on_time());
  }
  EXPECT_THAT(*go.reply, is_acknowledged());
}

TEST_F(ConsoleTakeoverTest, GoIsNotRefusedForACopyWhoseOriginalAnEarlierRequestHasMatched) {
  submit_verb("main", kStopCue, "1");
  submit_verb("main", kGo, "2");
  auto request = make_transport(kStopCue, "1", "backup");
  std::get<TransportCommand>(request.command)
      .operations.push_back({.verb = kStopCue, .cue_number = "5"});
  submit_request(request);
  const auto& go = submit_verb("backup", kGo, "3");
  submit_verb("backup", kStopCue, "1");
  EXPECT_THAT(wait_for_reply(go), is_acknowledged());
}

TEST_F(ConsoleTakeoverTest, FadeWaitsWithACommandThatCannotTakeOver) {
  const auto& fade = submit_fade("backup", 8);
  submit_verb("backup", kGo, "2");
  EXPECT_GE(wait_for_reply(fade).assigned_frame - first_frame_, 30);
  EXPECT_THAT(list_final_cues(), ElementsAre("1", "2"));
}

TEST_F(ConsoleTakeoverTest, GoIsOnTimeIfTheMainDeskFailsDuringASampledFade) {
  submit_verb("backup", kGo, "1");
  submit_fade("main", 9);
  submit_fade("backup", 8);
  submit_fade("backup", 7);
  EXPECT_THAT(wait_for_reply(submit_verb("backup", kGo, "2")), is_on_time());
  EXPECT_THAT(list_final_cues(), ElementsAre("1", "2"));
  EXPECT_EQ(compute_playback().opacities[0], 7);
}

TEST_F(ConsoleTakeoverTest, AmbiguousRetryDoesNotCountAsACopy) {
  auto retry = make_transport(kGo, "1", "backup");
  wait_for_reply(submit_request(retry));
  send_transport(kStartPerformance);
  submit_verb("main", kGo, "1");
  const auto& go = submit_verb("backup", kGo, "2");
  EXPECT_THAT(wait_for_reply(submit_request(retry)), is_refused(RefusalReason::kAmbiguousRetry));
  EXPECT_THAT(wait_for_reply(go), is_acknowledged());
}

TEST_F(ConsoleTakeoverTest, MscAndDmxCommandsWaitToo) {
  for (const auto* id_prefix : {"msc-", "dmx-"}) {
    id_prefix_ = id_prefix;
    EXPECT_THAT(wait_for_reply(submit_verb("backup", kGo, "2")), is_acknowledged());
    advance_time(600ms);
    submit_verb("main", kGo, "1");
  }
}

TEST_F(ConsoleTakeoverTest, ClientThatMayAwaitTheReplyIsRefusedAtOnce) {
  EXPECT_THAT(send_request(make_transport(kGo, "2", "backup")),
              is_refused(RefusalReason::kConsoleNotFollowed));
  EXPECT_THAT(send_request(make_transport(kGo, "1", "backup")),
              is_refused(RefusalReason::kDuplicateGo));
}

TEST_F(ConsoleTakeoverTest, CommandDoesNotWaitForAFadeAndTheCopyOfThatFadeRunsAgain) {
  const auto send_fade = [&](const std::string& console) {
    auto request = make_request(
        Cue{{{.type = ActionType::kFade, .surfaces = {kSurface0}, .layer = 1, .opacity = 7}}});
    request.console = console;
    return send_request(request);
  };
  submit_verb("backup", kGo, "1");
  send_fade("main");
  EXPECT_THAT(wait_for_reply(submit_verb("backup", kGo, "2")), is_on_time());
  EXPECT_THAT(send_fade("backup"), is_on_time());
  advance_time(200ms);
  EXPECT_EQ(compute_playback().opacities[1], 7);
}

using KnownBugConsoleTakeoverTest = ConsoleTakeoverTest;

TEST_F(KnownBugConsoleTakeoverTest, UnnumberedGoFiresAfterOneConsoleLostThePreviousOne) {
  advance_time(150ms);
  for (const auto* console : {"backup", "main"}) {
    submit_verb(console, kGo);
    submit_verb(console, kStopCue, "1");
  }
  const auto cue_count = list_final_cues().size();
  constexpr auto kJournalPath = "journal/bugs/shifted-unnumbered-go-is-skipped.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cue_count, 2) << kJournalPath, kJournalPath);
  EXPECT_TRUE(get_show_status().skipped_command);
}

}  // namespace
}  // namespace cuelock::sim
