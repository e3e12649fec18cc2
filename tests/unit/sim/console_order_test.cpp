// The consoles of a group disagree about the order or the timing of their commands.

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
};

TEST_F(ConsoleOrderTest, OvertakenCopyDoesNotFireAfterBothConsolesSentTheNextGo) {
  send_go("main", "1");
  for (const auto* console : {"backup", "main"}) send_go(console, "3");
  EXPECT_THAT(send_go("backup", "1"), is_refused(RefusalReason::kDuplicateGo));
  advance_time(200ms);
  EXPECT_THAT(compute_playback().cue_numbers, ElementsAre("1", "3"));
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

}  // namespace
}  // namespace cuelock::sim
