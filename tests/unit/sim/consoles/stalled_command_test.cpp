// Panics, mutes and restores that wait in a paused voter.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

constexpr Duration kLongStall = 3s;

class StalledCommandTest : public ShowScenario {
 protected:
  void SetUp() override {
    ShowScenario::SetUp();
    load_list(make_list(2));
    ASSERT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
    ASSERT_TRUE(cluster_->get_host(stalled_voter_).has_stream_input());
    cluster_->get_host(stalled_voter_).pause_process(kLongStall);
    advance_time(300ms);
  }

  const Attempt& submit_stalled_panic() {
    const auto& attempt =
        cluster_->submit_request(stalled_voter_, make_transport(TransportVerb::kPanic));
    advance_time(200ms);
    return attempt;
  }

  const SinkAttempt& submit_stalled_command(SinkVerb verb) {
    const auto& attempt = cluster_->submit_sink_command(stalled_voter_, {verb, players_.front()});
    advance_time(200ms);
    return attempt;
  }

  /// Gives the backlog the present time, so that its order against earlier commands is unknown.
  void extend_backlog() { submit_stalled_command(SinkVerb::kUndrain); }
  [[nodiscard]] MuteState get_mute() const { return get_status(sink_).mute; }

  NodeId stalled_voter_{1};
};

TEST_F(StalledCommandTest, MuteActs) {
  const auto& mute = submit_stalled_command(SinkVerb::kMute);
  advance_time(kLongStall);
  EXPECT_THAT(mute.reply.value(), is_acknowledged());
  EXPECT_EQ(get_mute(), MuteState::kRequested);
}

TEST_F(StalledCommandTest, LaterRestoreSupersedesAMute) {
  const auto& mute = submit_stalled_command(SinkVerb::kMute);
  EXPECT_THAT(send_sink_command(SinkVerb::kRestore), is_acknowledged());
  advance_time(kLongStall);
  EXPECT_THAT(mute.reply.value(), is_refused(RefusalReason::kSuperseded));
  EXPECT_EQ(get_mute(), MuteState::kOff);
}

TEST_F(StalledCommandTest, CommandsOfOneBacklogKeepTheirOrder) {
  submit_stalled_command(SinkVerb::kMute);
  submit_stalled_command(SinkVerb::kRestore);
  advance_time(kLongStall);
  EXPECT_EQ(get_mute(), MuteState::kOff);
}

TEST_F(StalledCommandTest, MuteOfUnknownOrderActsWithAnAlarm) {
  submit_stalled_command(SinkVerb::kMute);
  EXPECT_THAT(send_sink_command(SinkVerb::kRestore), is_acknowledged());
  extend_backlog();
  advance_time(kLongStall);
  EXPECT_EQ(get_mute(), MuteState::kOrderUnknown);
  EXPECT_THAT(send_sink_command(SinkVerb::kRestore), is_acknowledged());
  EXPECT_EQ(get_mute(), MuteState::kOff);
}

TEST_F(StalledCommandTest, RestoreOfUnknownOrderIsRefusedWithAnAlarm) {
  const auto& restore = submit_stalled_command(SinkVerb::kRestore);
  EXPECT_THAT(send_sink_command(SinkVerb::kMute), is_acknowledged());
  extend_backlog();
  advance_time(kLongStall);
  EXPECT_THAT(restore.reply.value(), is_refused(RefusalReason::kSuperseded));
  EXPECT_EQ(get_mute(), MuteState::kOrderUnknown);
}

TEST_F(StalledCommandTest, PanicActs) {
  const auto& panic = submit_stalled_panic();
  advance_time(kLongStall);
  EXPECT_THAT(panic.reply.value(), is_acknowledged());
  EXPECT_EQ(compute_playback().positions[0], kEmpty);
  EXPECT_EQ(get_mute(), MuteState::kOff);
}

TEST_F(StalledCommandTest, LaterGoSupersedesAPanic) {
  const auto& panic = submit_stalled_panic();
  EXPECT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
  advance_time(kLongStall);
  EXPECT_THAT(panic.reply.value(), is_refused(RefusalReason::kSuperseded));
  EXPECT_NE(compute_playback().positions[1], kEmpty);
  EXPECT_EQ(get_mute(), MuteState::kOff);
}

TEST_F(StalledCommandTest, PanicThatARetryHasRunDoesNotMuteALaterCue) {
  EXPECT_THAT(send_request(submit_stalled_panic().request), is_acknowledged());
  EXPECT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
  extend_backlog();
  advance_time(kLongStall);
  EXPECT_NE(compute_playback().positions[1], kEmpty);
  EXPECT_EQ(get_mute(), MuteState::kOff);
}

TEST_F(StalledCommandTest, SecondPanicIsNotTakenForACopyOfTheFirst) {
  EXPECT_THAT(send_transport(TransportVerb::kPanic), is_acknowledged());
  EXPECT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
  submit_stalled_panic();
  advance_time(kLongStall);
  EXPECT_EQ(compute_playback().positions[1], kEmpty);
}

TEST_F(StalledCommandTest, ScheduledCueDoesNotSupersedeAPanic) {
  submit_stalled_panic();
  EXPECT_THAT(send_request(make_scheduled_cue(300)), is_acknowledged());
  advance_time(kLongStall);
  EXPECT_EQ(compute_playback().positions[0], kEmpty);
}

TEST_F(StalledCommandTest, PanicDoesNotUndoTheRestoreBehindIt) {
  submit_stalled_panic();
  submit_stalled_command(SinkVerb::kRestore);
  advance_time(kLongStall);
  EXPECT_EQ(compute_playback().positions[0], kEmpty);
  EXPECT_EQ(get_mute(), MuteState::kOff);
}

TEST_F(StalledCommandTest, MuteAndRestoreDoNotUndoAMuteOfUnknownOrder) {
  submit_stalled_command(SinkVerb::kMute);
  const auto& restore = submit_stalled_command(SinkVerb::kRestore);
  EXPECT_THAT(send_sink_command(SinkVerb::kMute), is_acknowledged());
  extend_backlog();
  advance_time(kLongStall);
  EXPECT_THAT(restore.reply.value(), is_refused(RefusalReason::kSuperseded));
  EXPECT_TRUE(muted_);
}

TEST_F(StalledCommandTest, MuteThatItsBacklogEndsNeverReachesTheSink) {
  const auto& mute = submit_stalled_command(SinkVerb::kMute);
  const auto& restore = submit_stalled_command(SinkVerb::kRestore);
  advance_until([&] { return muted_ || restore.reply; }, kLongStall);
  EXPECT_FALSE(muted_);
  EXPECT_THAT(mute.reply, testing::Optional(is_refused(RefusalReason::kSuperseded)));
}

TEST_F(StalledCommandTest, EarlierPanicDoesNotSupersedeAPanic) {
  EXPECT_THAT(send_transport(TransportVerb::kPanic), is_acknowledged());
  EXPECT_THAT(send_request(make_scheduled_cue(300)), is_acknowledged());
  submit_stalled_panic();
  advance_time(6s);
  EXPECT_EQ(compute_playback().positions[0], kEmpty);
}

TEST_F(StalledCommandTest, PanicIsNotJudgedByAnOutdatedLog) {
  isolate_nodes({stalled_voter_}, kLongStall);
  submit_stalled_panic();
  EXPECT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
  advance_time(2 * kLongStall);
  EXPECT_NE(compute_playback().positions[1], kEmpty);
  EXPECT_FALSE(muted_);
}

TEST_F(StalledCommandTest, PanicThatCannotBeJudgedMutes) {
  isolate_nodes({stalled_voter_}, kLongStall + 500ms);
  const auto& panic = submit_stalled_panic();
  advance_time(2 * kLongStall);
  EXPECT_THAT(panic.reply.value(), is_refused(RefusalReason::kNoQuorum));
  EXPECT_TRUE(muted_);
}

using ShortStallTest = ShowScenario;

TEST_F(ShortStallTest, PanicStopsTheGoBeforeItAlthoughAnotherVoterHasRunACopy) {
  load_list(make_list(1));
  const auto voter = list_followers().front();
  cluster_->get_host(voter).pause_process(300ms);
  advance_time(100ms);
  for (const auto verb : {TransportVerb::kGo, TransportVerb::kPanic})
    cluster_->submit_request(voter, make_transport(verb));
  EXPECT_THAT(send_transport(TransportVerb::kPanic), is_acknowledged());
  advance_time(1s);
  EXPECT_EQ(compute_playback().positions[0], kEmpty);
}

TEST_F(ShortStallTest, LaterGoSupersedesAPanic) {
  load_list(make_list(1));
  const auto voter = list_followers().front();
  cluster_->get_host(voter).pause_process(300ms);
  const auto& panic = cluster_->submit_request(voter, make_transport(TransportVerb::kPanic));
  advance_time(150ms);
  EXPECT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
  EXPECT_THAT(wait_for_reply(panic), is_refused(RefusalReason::kSuperseded));
  advance_time(300ms);
  EXPECT_NE(compute_playback().positions[0], kEmpty);
  EXPECT_FALSE(muted_);
}

TEST_F(StalledCommandTest, PanicOfUnknownOrderActsWithAnAlarm) {
  submit_stalled_panic();
  EXPECT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
  extend_backlog();
  advance_time(kLongStall);
  EXPECT_EQ(compute_playback().positions[1], kEmpty);
  EXPECT_EQ(get_mute(), MuteState::kOrderUnknown);
}

}  // namespace
}  // namespace cuelock::sim
