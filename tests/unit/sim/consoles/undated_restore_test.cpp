// A restore through a voter that has restarted while the sink is down.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class UndatedRestoreTest : public ShowScenario {
 protected:
  void SetUp() override {
    ShowScenario::SetUp();
    ASSERT_THAT(send_sink_command(SinkVerb::kMute), is_acknowledged());
    advance_time(100ms);
    kill_nodes({voters_[0], sink_});
    isolate_nodes({voters_[0]}, 6s);
    start_nodes({voters_[0]});
    advance_time(100ms);
    send_command(voters_[0], SinkVerb::kRestore);
  }

  void send_command(NodeId voter, SinkVerb verb) {
    const auto& attempt = cluster_->submit_sink_command(voter, {verb});
    advance_time(kReplyTimeout + 100ms);
    ASSERT_EQ(attempt.reply.value().status, ReplyStatus::kUnconfirmed);
  }

  MuteState resume_show() {
    start_nodes(nodes_);
    advance_time(5s);
    return get_status(sink_).mute;
  }
};

TEST_F(UndatedRestoreTest, TakesEffect) {
  EXPECT_EQ(resume_show(), MuteState::kOff);
}

TEST_F(UndatedRestoreTest, LaterMuteOfTheSameVoterStays) {
  send_command(voters_[0], SinkVerb::kMute);
  EXPECT_EQ(resume_show(), MuteState::kRequested);
}

TEST_F(UndatedRestoreTest, LaterMuteOfAnotherVoterStays) {
  send_command(voters_[1], SinkVerb::kMute);
  EXPECT_EQ(resume_show(), MuteState::kRequested);
}

TEST_F(UndatedRestoreTest, MuteOfANewEraStays) {
  kill_nodes(exclude_nodes(nodes_, {voters_[0]}));
  EXPECT_EQ(resume_show(), MuteState::kAfterRestart);
}

}  // namespace
}  // namespace cuelock::sim
