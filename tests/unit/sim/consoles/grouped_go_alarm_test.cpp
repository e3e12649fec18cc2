// The alarm of a grouped console's GO that a voter has dropped after it has caught up with the log.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class GroupedGoAlarmTest : public ShowScenario {
 protected:
  void SetUp() override {
    ShowScenario::SetUp();
    load_list(make_list(4));
    follower_ = list_followers().back();
  }

  void send_go(const std::string& console, const std::string& cue_number = {}) {
    send_request(make_transport(TransportVerb::kGo, cue_number, console));
  }

  /// Submits the backup's GO from a stream whose thread has stalled for the last 700 ms.
  void submit_expired_go(const std::string& cue_number = {}) {
    // The simulator permits an unconfirmed reply only after a fault.
    cluster_->get_host(follower_).pause_process(1ms);
    const auto go = make_transport(TransportVerb::kGo, cue_number, "backup");
    EXPECT_NE(wait_for_reply(cluster_->submit_request(follower_, go, 700ms)).status,
              ReplyStatus::kAcknowledged);
    advance_time(200ms);
  }

  [[nodiscard]] bool has_go_alarm() const {
    return get_status(follower_).show.value().refused_go.has_value();
  }

  NodeId follower_;
};

TEST_F(GroupedGoAlarmTest, CopyOfAGoThatFiredInTheStallRaisesNoAlarm) {
  send_go("main");
  advance_time(600ms);
  submit_expired_go();
  EXPECT_FALSE(has_go_alarm());
}

TEST_F(GroupedGoAlarmTest, GoFromLongBeforeTheStallIsNoOriginal) {
  send_go("main");
  advance_time(1300ms);
  submit_expired_go();
  EXPECT_TRUE(has_go_alarm());
}

TEST_F(GroupedGoAlarmTest, GoThatTheConsoleHasCopiedIsNoOriginal) {
  for (const auto* console : {"main", "backup"}) send_go(console);
  advance_time(600ms);
  submit_expired_go();
  EXPECT_TRUE(has_go_alarm());
}

TEST_F(GroupedGoAlarmTest, GoOfAnotherCueIsNoOriginal) {
  send_go("main", "1");
  advance_time(600ms);
  submit_expired_go("2");
  EXPECT_TRUE(has_go_alarm());
}

TEST_F(GroupedGoAlarmTest, UncommittedGoIsNoOriginal) {
  follower_ = get_leader();
  isolate_nodes({follower_}, 3s);
  cluster_->submit_request(follower_, make_transport(TransportVerb::kGo, {}, "main"));
  advance_time(600ms);
  submit_expired_go();
  EXPECT_TRUE(has_go_alarm());
}

TEST_F(GroupedGoAlarmTest, OnlyTheGroupsEarlierGoClearsTheAlarmOfAVoterThatCatchesUp) {
  for (const std::string console : {"other", "main"}) {
    drop_messages(nodes_, {follower_}, [](const Message&) { return true; }, 800ms);
    send_go(console);
    advance_time(600ms);
    submit_expired_go();
    advance_time(1s);
    EXPECT_EQ(has_go_alarm(), console == "other");
  }
}

TEST_F(GroupedGoAlarmTest, LaterGoClearsTheAlarmInTheFirstSecondsOfAShow) {
  submit_expired_go();
  advance_time(100ms);
  ASSERT_TRUE(has_go_alarm());
  send_go("other");
  advance_time(100ms);
  EXPECT_FALSE(has_go_alarm());
}

TEST_F(GroupedGoAlarmTest, EachLostGoNeedsItsOwnOriginal) {
  for (int count = 0; count < 2; ++count) {
    send_go("main");
    advance_time(200ms);
  }
  for (const bool expected : {false, false, true}) {
    submit_expired_go();
    EXPECT_EQ(has_go_alarm(), expected);
  }
}

}  // namespace
}  // namespace cuelock::sim
