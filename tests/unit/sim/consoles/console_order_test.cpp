// The consoles of a group disagree about the order or the timing of their commands.

#include <gtest/gtest-spi.h>

#include "sim/environment/random.h"
#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

using testing::ElementsAre;

class ConsoleOrderTest : public ShowScenario {
 protected:
  void SetUp() override {
    ShowScenario::SetUp();
    load_list(make_list(4));
  }

  Reply send_go(const std::string& console, const std::string& cue_number) {
    return send_request(make_transport(TransportVerb::kGo, cue_number, console));
  }

  Request make_action_request(const std::string& console, const Action& action,
                              std::optional<ShowFrame> at_frame = {}) {
    auto request = make_request(Cue{{action}});
    request.console = console;
    request.at_frame = at_frame;
    return request;
  }

  /// Sends `actions` 20 ms apart from both consoles, except the main console's at `lost_index`.
  /// Returns the number of cues that ran.
  std::uint64_t send_sequence(const std::vector<Action>& actions, std::size_t lost_index,
                              std::size_t backup_lag, std::optional<ShowFrame> first_frame = {}) {
    const auto first_sequence = presented_record_.cue_sequence;
    const auto submit_action = [&](const std::string& console, std::size_t index) {
      const auto at_frame = first_frame ? std::optional(*first_frame + index) : std::nullopt;
      cluster_->submit_request(get_leader(),
                               make_action_request(console, actions[index], at_frame));
      advance_time(10ms);
    };
    for (std::size_t index = 0; index < actions.size() + backup_lag; ++index) {
      if (index < actions.size() && index != lost_index) submit_action("main", index);
      if (index >= backup_lag) submit_action("backup", index - backup_lag);
    }
    advance_time(1s);
    return presented_record_.cue_sequence - first_sequence;
  }
};

TEST_F(ConsoleOrderTest, OvertakenCopyDoesNotFireAfterBothConsolesSentTheNextGo) {
  send_go("main", "1");
  for (const auto* number : {"2", "3"}) {
    for (const auto* console : {"backup", "main"}) send_go(console, number);
  }
  EXPECT_THAT(send_go("backup", "1"), is_refused(RefusalReason::kDuplicateGo));
  advance_time(200ms);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "2", "3"));
  EXPECT_EQ(get_playhead(), 3);
}

TEST_F(ConsoleOrderTest, CopyThatCannotBeARetryFiresAfterALostGoOfALaterCue) {
  send_go("main", "1");
  send_go("backup", "2");
  auto copy = make_transport(TransportVerb::kGo, "1", "backup");
  copy.request_id = "osc-1-1";
  EXPECT_THAT(send_request(copy), is_acknowledged());
  EXPECT_EQ(get_playhead(), 1);
}

TEST_F(ConsoleOrderTest, CopyFiresAfterALostGoFromWhichItJumpsBack) {
  send_go("main", "1");
  send_go("backup", "3");
  EXPECT_THAT(send_go("backup", "1"), is_acknowledged());
}

TEST_F(ConsoleOrderTest, CopyFiresAfterALostStartOfALaterCue) {
  send_go("main", "1");
  send_request(make_transport(TransportVerb::kStart, "2", "backup"));
  EXPECT_THAT(send_go("backup", "1"), is_acknowledged());
}

TEST_F(ConsoleOrderTest, CopyFiresAfterALostGoOfALaterCueAndALostStop) {
  send_go("main", "1");
  send_go("backup", "2");
  send_request(make_transport(TransportVerb::kStop, {}, "backup"));
  EXPECT_THAT(send_go("backup", "1"), is_acknowledged());
}

TEST_F(ConsoleOrderTest, ScheduledCopyOfAnImmediateCueRunsOnlyIfItIsForALaterFrame) {
  const Action stop{ActionType::kStop, {kSurface0}};
  for (const int offset : {0, 1}) {
    const auto frame = send_request(make_action_request("backup", stop)).assigned_frame;
    EXPECT_EQ(send_request(make_action_request("main", stop, frame + offset)).reason,
              offset == 0 ? RefusalReason::kDuplicateGo : RefusalReason::kNone);
    advance_time(600ms);
  }
}

TEST_F(ConsoleOrderTest, ImmediateCueIsNoCopyOfOneThatIsNotDue) {
  const Action stop{ActionType::kStop, {kSurface0}};
  cluster_->submit_request(get_leader(), make_action_request("main", stop, last_tick_ + 20));
  advance_time(20ms);
  EXPECT_THAT(send_request(make_action_request("backup", stop)), is_acknowledged());
}

TEST_F(ConsoleOrderTest, ScheduledCueHasOnlyOneImmediateCopy) {
  const Action stop{ActionType::kStop, {kSurface0}};
  send_request(make_action_request("main", stop, last_tick_ + 4));
  advance_time(20ms);
  EXPECT_THAT(send_request(make_action_request("backup", stop)),
              is_refused(RefusalReason::kDuplicateGo));
  EXPECT_THAT(send_request(make_action_request("backup", stop)), is_acknowledged());
}

TEST_F(ConsoleOrderTest, OnlyATimeTagMayDifferByOneFrame) {
  const Action stop{ActionType::kStop, {kSurface0}};
  for (const std::string id_prefix : {"osc-", "http-"}) {
    for (const int offset : {-2, -1, 1, 2}) {
      const auto frame = last_tick_ + 20;
      send_request(make_action_request("main", stop, frame));
      auto copy = make_action_request("backup", stop, frame + offset);
      copy.request_id.insert(0, id_prefix);
      EXPECT_EQ(send_request(copy).reason == RefusalReason::kDuplicateGo,
                id_prefix == "osc-" && std::abs(offset) == 1)
          << id_prefix << offset;
      advance_time(600ms);
    }
  }
}

TEST_F(ConsoleOrderTest, LostActionRepeatsNoActionOnAnotherLayerOrSurface) {
  std::vector<Action> actions;
  for (std::size_t index = 0; index < 20; ++index)
    actions.push_back({ActionType::kStop, {SurfaceId(index % 2)}, index / 2});
  EXPECT_EQ(send_sequence(actions, 0, 3), actions.size());
}

TEST_F(ConsoleOrderTest, LostActionRepeatsNoActionThatIsScheduledAfterIt) {
  std::vector<Action> actions;
  for (int index = 0; index < 20; ++index)
    actions.push_back(
        {.type = ActionType::kSeek, .surfaces = {kSurface0}, .position_frames = index});
  EXPECT_EQ(send_sequence(actions, 0, 3, last_tick_ + 50), actions.size());
}

TEST_F(ConsoleOrderTest, ActionRunsAgainAfterTheGoThatItFollowsHasFiredAgain) {
  auto list = make_list(1);
  list.cues[0].actions.push_back(list.cues[0].actions[0]);
  list.cues[0].actions[1].layer = 1;
  load_list(list);
  const Action stop{ActionType::kStop, {kSurface0}};
  for (const std::string console : {"main", "backup"}) {
    if (console == "backup")
      send_request(make_action_request(console, {ActionType::kStop, {kSurface0}, 1}));
    send_go(console, "");
    send_request(make_action_request(console, stop));
  }
  advance_time(200ms);
  EXPECT_EQ(compute_playback().positions[0], kEmpty);
  EXPECT_NE(compute_playback().positions[1], kEmpty);
}

TEST_F(ConsoleOrderTest, RandomSequenceWithALostActionEndsAsWithoutTheLoss) {
  using enum ActionType;
  Random random(1);
  // Whether each of the two layers has a clip, its opacity, and whether it is paused.
  const auto measure_state = [&] {
    const auto before = compute_playback();
    advance_time(100ms);
    const auto after = compute_playback();
    std::vector<std::tuple<bool, std::int64_t, bool>> state;
    for (const std::size_t layer : {0, 1}) {
      state.emplace_back(after.positions[layer] == kEmpty, after.opacities[layer],
                         after.positions[layer] == before.positions[layer]);
    }
    return state;
  };
  const auto reset_layers = [&] {
    for (const std::size_t layer : {0, 1}) {
      send_action({.surfaces = {kSurface0}, .layer = layer, .asset = kLongAsset});
      send_action(
          {.type = kLevel, .surfaces = {kSurface0}, .layer = layer, .opacity = kFullOpacity});
    }
  };
  for (int round = 0; round < 40; ++round) {
    std::vector<Action> actions;
    for (int index = 0; index < 8; ++index) {
      Action action{random.draw_element(std::vector{kPlay, kStop, kPause, kResume, kFade, kLevel}),
                    {kSurface0},
                    random.draw_index(2)};
      if (action.type == kFade || action.type == kLevel) action.opacity = 5000 * (index + 1);
      // Equal actions could be paired in another way.
      if (std::ranges::count(actions, action) == 0) actions.push_back(action);
    }
    reset_layers();
    send_sequence(actions, actions.size(), 0);
    const auto expected = measure_state();
    reset_layers();
    send_sequence(actions, random.draw_index(actions.size()), random.draw_index(4) + 1);
    ASSERT_EQ(measure_state(), expected) << "round " << round;
  }
}

TEST_F(ConsoleOrderTest, NextGoOnAnotherLayerDoesNotKeepAnUndoneCueFromFiringAgain) {
  using enum TransportVerb;
  auto list = make_list(4);
  list.cues[0].actions[0].layer = 1;
  load_list(list);
  for (const auto& lost : {TransportOperation{kGo, "", "1"}, TransportOperation{kStop}}) {
    for (const auto next_verb : {kGo, kStart}) {
      send_go("main", "2");
      auto request = make_request(TransportCommand{{lost}});
      request.console = "backup";
      send_request(request);
      send_request(make_transport(next_verb, "3", "main"));
      EXPECT_THAT(send_go("backup", "2"), is_acknowledged());
      send_request(make_transport(next_verb, "3", "backup"));
      advance_time(600ms);
      EXPECT_NE(compute_playback().positions[1], kEmpty);
      EXPECT_EQ(get_playhead(), next_verb == kGo ? 3 : 2);
    }
  }
}

TEST_F(ConsoleOrderTest, StartDoesNotRepairThePlayheadOfAnUndoneGo) {
  send_go("main", "2");
  send_go("backup", "1");
  send_request(make_transport(TransportVerb::kStart, "4", "main"));
  send_go("backup", "2");
  EXPECT_EQ(get_playhead(), 2);
}

TEST_F(ConsoleOrderTest, RandomGosWithALostOneEndAsWithoutTheLoss) {
  constexpr std::size_t kCueCount = 12;
  Random random(1);
  for (int round = 0; round < 40; ++round) {
    // Each cue plays on one of three layers, with an opacity that identifies it.
    auto list = make_list(kCueCount);
    std::vector<std::int64_t> expected(3, kEmpty);
    for (std::size_t index = 0; index < kCueCount; ++index) {
      list.cues[index].actions[0].layer = random.draw_index(expected.size());
      const auto play = list.cues[index].actions[0];
      list.cues[index].actions.push_back({.type = ActionType::kFade,
                                          .surfaces = play.surfaces,
                                          .layer = play.layer,
                                          .opacity = static_cast<std::int64_t>(index + 1)});
      expected[play.layer] = static_cast<std::int64_t>(index + 1);
    }
    load_list(list);
    const auto lost_index = random.draw_index(kCueCount);
    const auto backup_lag = random.draw_index(4) + 1;
    for (std::size_t index = 0; index < kCueCount + backup_lag; ++index) {
      if (index < kCueCount && index != lost_index) send_go("main", std::to_string(index + 1));
      if (index >= backup_lag) send_go("backup", std::to_string(index + 1 - backup_lag));
    }
    advance_time(600ms);
    const auto playback = compute_playback();
    for (std::size_t layer = 0; layer < expected.size(); ++layer) {
      if (expected[layer] == kEmpty) continue;
      ASSERT_EQ(playback.opacities[layer], expected[layer]) << "round " << round;
    }
    ASSERT_EQ(get_playhead(), kCueCount);
  }
}

TEST_F(ConsoleOrderTest, FadeThatOnlyTheBackupSendsDoesNotLetItsCopyFire) {
  send_go("main", "1");
  send_request(make_action_request("backup", {ActionType::kFade, {kSurface0}}));
  EXPECT_THAT(send_go("backup", "1"), is_refused(RefusalReason::kDuplicateGo));
}

using KnownBugConsoleOrderTest = ConsoleOrderTest;

TEST_F(KnownBugConsoleOrderTest, CopyWithARequestIdFiresAfterALostGoOfALaterCue) {
  send_go("main", "1");
  for (const auto* number : {"2", "1"}) send_go("backup", number);
  constexpr auto kJournalPath = "journal/bugs/overtaken-copy-fires-again.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_playhead(), 1) << kJournalPath, kJournalPath);
}

TEST_F(KnownBugConsoleOrderTest, CopyThatAGoWhichSkipsACueOvertookDoesNotFire) {
  send_go("main", "1");
  for (const auto* console : {"backup", "main"}) send_go(console, "3");
  send_go("backup", "1");
  constexpr auto kJournalPath = "journal/bugs/overtaken-copy-fires-again.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_playhead(), 3) << kJournalPath, kJournalPath);
}

TEST_F(KnownBugConsoleOrderTest, DatagramThatTheNextGoOvertookDoesNotFire) {
  send_go("main", "1");
  send_go("backup", "2");
  auto copy = make_transport(TransportVerb::kGo, "1", "backup");
  copy.request_id = "osc-1-1";
  send_request(copy);
  send_go("main", "2");
  constexpr auto kJournalPath = "journal/bugs/overtaken-copy-fires-again.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_playhead(), 2) << kJournalPath, kJournalPath);
}

TEST_F(KnownBugConsoleOrderTest, LostFadeDoesNotApplyToTheClipOfTheNextGo) {
  send_go("main", "1");
  send_request(make_action_request("backup", {ActionType::kFade, {kSurface0}}));
  send_go("backup", "1");
  advance_time(200ms);
  constexpr auto kJournalPath = "journal/bugs/lost-fade-overwrites-go.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(compute_playback().opacities[0], kFullOpacity) << kJournalPath,
                          kJournalPath);
}

}  // namespace
}  // namespace cuelock::sim
