// The consoles of a group disagree about the order or the timing of their commands.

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

TEST_F(ConsoleOrderTest, CommandThatTheFollowedConsoleLostIsReported) {
  using enum TransportVerb;
  for (const auto& lost :
       {make_transport(kGo, "2", "backup"), make_transport(kGo, "3", "backup"),
        make_transport(kStart, "2", "backup"), make_transport(kStop, {}, "backup")}) {
    send_go("main", "1");
    EXPECT_THAT(send_request(lost), is_refused(RefusalReason::kConsoleNotFollowed));
    EXPECT_THAT(send_go("backup", "1"), is_refused(RefusalReason::kDuplicateGo));
    advance_time(600ms);
    EXPECT_EQ(get_show_status().skipped_command.value().request_id, lost.request_id);
    EXPECT_EQ(get_playhead(), 1);
  }
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "1", "1", "1"));
  send_transport(kStartPerformance);
  EXPECT_FALSE(get_show_status().skipped_command);
}

TEST_F(ConsoleOrderTest, GoThatOvertakesItsConsolesCopyFiresOnceAndRaisesNoAlarm) {
  for (const auto* next : {"2", "3"}) {
    send_go("main", "1");
    for (const auto* number : {next, "1"}) send_go("backup", number);
    EXPECT_THAT(send_go("main", next), is_acknowledged());
    EXPECT_THAT(send_go("backup", "4"), is_acknowledged());
    advance_time(600ms);
  }
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "2", "4", "1", "3", "4"));
  EXPECT_FALSE(get_show_status().skipped_command);
}

TEST_F(ConsoleOrderTest, BackupTakesOverAtOnceIfItHasSentTheLastCommand) {
  for (const auto* console : {"main", "backup"}) send_go(console, "1");
  EXPECT_THAT(send_go("backup", "2"), is_on_time());
  EXPECT_THAT(send_go("main", "3"), is_refused(RefusalReason::kConsoleNotFollowed));
  advance_time(550ms);
  EXPECT_THAT(send_go("main", "4"), is_on_time());
}

TEST_F(ConsoleOrderTest, GosFireOnceThroughADeskFailureAlthoughTheDesksSampleAFadeDifferently) {
  std::int64_t opacity = 0;
  for (const auto* number : {"1", "2", "3", "4"}) {
    const std::vector<std::string> consoles = *number < '3'
                                                  ? std::vector<std::string>{"main", "backup"}
                                                  : std::vector<std::string>{"backup"};
    for (const auto& console : consoles) send_go(console, number);
    for (const auto& console : consoles) {
      send_request(make_action_request(
          console, {.type = ActionType::kFade, .surfaces = {kSurface0}, .opacity = ++opacity}));
    }
  }
  advance_time(200ms);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "2", "3", "4"));
}

TEST_F(ConsoleOrderTest, ScheduledCueIsNoCopyOfAnImmediateOneWithAnEarlierFrame) {
  const Action stop{ActionType::kStop, {kSurface0}};
  for (const int offset : {0, 1}) {
    const auto frame = send_request(make_action_request("backup", stop)).assigned_frame;
    EXPECT_EQ(send_request(make_action_request("main", stop, frame + offset)).reason,
              offset == 0 ? RefusalReason::kDuplicateGo : RefusalReason::kConsoleNotFollowed);
    advance_time(600ms);
  }
}

TEST_F(ConsoleOrderTest, ImmediateCueIsNoCopyOfOneThatIsNotDue) {
  const Action stop{ActionType::kStop, {kSurface0}};
  cluster_->submit_request(get_leader(), make_action_request("main", stop, last_tick_ + 20));
  advance_time(20ms);
  EXPECT_THAT(send_request(make_action_request("backup", stop)),
              is_refused(RefusalReason::kConsoleNotFollowed));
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
  for (const bool has_time_tag : {true, false}) {
    for (const int offset : {-2, -1, 1, 2}) {
      const auto frame = last_tick_ + 20;
      send_request(make_action_request("main", stop, frame));
      auto copy = make_action_request("backup", stop, frame + offset);
      if (has_time_tag) copy.request_id.insert(0, "osc-");
      EXPECT_EQ(send_request(copy).reason == RefusalReason::kDuplicateGo,
                has_time_tag && std::abs(offset) == 1)
          << has_time_tag << offset;
      advance_time(600ms);
    }
  }
}

TEST_F(ConsoleOrderTest, LostActionRepeatsNoActionOnAnotherLayerOrSurface) {
  std::vector<Action> actions;
  for (std::size_t index = 0; index < 20; ++index)
    actions.push_back({ActionType::kStop, {SurfaceId(index % 2)}, index / 2});
  EXPECT_EQ(send_sequence(actions, 0, 3), actions.size() - 1);
  EXPECT_TRUE(get_show_status().skipped_command);
}

TEST_F(ConsoleOrderTest, LostActionRepeatsNoActionThatIsScheduledAfterIt) {
  std::vector<Action> actions;
  for (int index = 0; index < 20; ++index)
    actions.push_back(
        {.type = ActionType::kSeek, .surfaces = {kSurface0}, .position_frames = index});
  EXPECT_EQ(send_sequence(actions, 0, 3, last_tick_ + 50), actions.size() - 1);
  EXPECT_TRUE(get_show_status().skipped_command);
}

TEST_F(ConsoleOrderTest, LostActionDoesNotUndoTheGoBehindIt) {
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

TEST_F(ConsoleOrderTest, LostActionOfARandomSequenceRunsInOrderOrIsReported) {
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
    const auto complete = measure_state();
    const auto lost_index = random.draw_index(actions.size());
    auto received = actions;
    received.erase(received.begin() + static_cast<std::ptrdiff_t>(lost_index));
    reset_layers();
    send_sequence(received, received.size(), 0);
    const auto incomplete = measure_state();
    send_transport(TransportVerb::kStartPerformance);
    reset_layers();
    send_sequence(actions, lost_index, random.draw_index(4) + 1);
    ASSERT_EQ(measure_state(), get_show_status().skipped_command ? incomplete : complete)
        << "round " << round;
  }
}

TEST_F(ConsoleOrderTest, RandomGosFireOnceAndInOrderAndOnlyALostOneIsSkipped) {
  constexpr std::size_t kCueCount = 12;
  load_list(make_list(kCueCount));
  Random random(1);
  std::vector<std::string> expected;
  for (int round = 0; round < 40; ++round) {
    send_transport(TransportVerb::kStartPerformance);
    const auto lost_index = random.draw_index(kCueCount);
    const auto backup_lag = random.draw_index(4) + 1;
    // The main console's next GO precedes the backup's copy of the lost one, unless there is none.
    const bool is_skipped = lost_index + 1 < kCueCount;
    for (std::size_t index = 0; index < kCueCount + backup_lag; ++index) {
      const auto number = std::to_string(index + 1);
      if (index < kCueCount && index != lost_index) send_go("main", number);
      if (index < kCueCount && (index != lost_index || !is_skipped)) expected.push_back(number);
      if (index >= backup_lag) send_go("backup", std::to_string(index + 1 - backup_lag));
    }
    advance_time(600ms);
    ASSERT_EQ(compute_playback().cue_numbers, expected) << "round " << round;
    ASSERT_EQ(get_show_status().skipped_command.has_value(), is_skipped) << "round " << round;
    ASSERT_EQ(get_playhead(), kCueCount);
  }
}

TEST_F(ConsoleOrderTest, FadeThatOnlyTheBackupSendsDoesNotLetItsCopyFire) {
  send_go("main", "1");
  send_request(make_action_request("backup", {ActionType::kFade, {kSurface0}}));
  EXPECT_THAT(send_go("backup", "1"), is_refused(RefusalReason::kDuplicateGo));
}

TEST_F(ConsoleOrderTest, LostFadeDoesNotApplyToTheClipOfTheNextGo) {
  send_go("main", "1");
  send_request(make_action_request("backup", {ActionType::kFade, {kSurface0}}));
  send_go("backup", "1");
  advance_time(200ms);
  EXPECT_EQ(compute_playback().opacities[0], kFullOpacity);
}

}  // namespace
}  // namespace cuelock::sim
