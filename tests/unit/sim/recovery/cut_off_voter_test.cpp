// What a voter does and reports while it is cut off from the rig, and after it has returned.

#include <gtest/gtest-spi.h>

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class CutOffVoterTest : public ShowScenario {
 protected:
  void SetUp() override {
    ShowScenario::SetUp();
    load_list(make_list(3));
    follower_ = list_followers().back();
  }

  /// Returns once the follower refuses requests.
  void isolate_follower(Duration remaining_duration) {
    isolate_nodes({follower_}, 1s + remaining_duration);
    advance_time(1s);
  }

  void send_refused(const Request& request) {
    ASSERT_THAT(send_request(request, follower_), is_refused(RefusalReason::kNoQuorum));
  }

  void load_groups(std::vector<SurfaceGroup> groups) {
    const Show show{.lists = {make_list(1)}, .surface_groups = std::move(groups)};
    for (const auto& part : split_show(show, make_request({}).request_id, "editor"))
      ASSERT_THAT(send_request(part), is_acknowledged());
  }

  /// A cue for the group "wall", as a voter decodes it whose show has surface 0 in that group.
  Request make_group_cue() {
    auto request = make_cue({{kSurface0}});
    request.group_references = {{0, {"wall"}}};
    return request;
  }

  /// The sink then acts as if it had withheld each late mute of the follower.
  void drop_conditional_mutes() {
    drop_messages({follower_}, {sink_}, [](const Message& message) {
      const auto* command = std::get_if<SinkCommand>(&message);
      return command != nullptr && command->max_release_index;
    });
  }

  /// The follower receives nothing, lacks a released cue, and has a panic waiting in a stall.
  void submit_stalled_panic() {
    cluster_->get_network().add_fault(nodes_, {follower_}, kLinkDown, 4s);
    ASSERT_THAT(send_request(make_cue()), is_acknowledged());
    advance_time(50ms);
    cluster_->get_host(follower_).pause_process(600ms);
    cluster_->submit_request(follower_, make_transport(TransportVerb::kPanic));
    advance_time(50ms);
  }

  [[nodiscard]] bool has_go_alarm() const {
    return get_status(follower_).show.value().refused_go.has_value();
  }

  NodeId follower_;
};

TEST_F(CutOffVoterTest, GroupHasTheSurfacesOfTheLatestShow) {
  load_groups({{"wall", {kSurface0}}});
  drop_messages({get_leader()}, {follower_}, is_message<AppendRequest>, 40ms);
  load_groups({{"wall", {kSurface1}}});
  const auto cue = make_group_cue();
  const auto reply = send_request(cue, follower_);
  EXPECT_THAT(reply, is_acknowledged());
  advance_time(200ms);
  EXPECT_EQ(compute_playback().positions[0], kEmpty);
  load_groups({});
  EXPECT_EQ(send_request(cue), reply);
  EXPECT_THAT(send_request(make_group_cue()), is_refused(RefusalReason::kUnknownGroup));
}

TEST_F(CutOffVoterTest, RetryMatchesACueThatWasLoggedWithoutGroupNames) {
  const auto cue = make_group_cue();
  auto expanded = cue;
  expanded.group_references.clear();
  const auto reply = send_request(expanded);
  EXPECT_EQ(send_request(cue), reply);
}

TEST_F(CutOffVoterTest, PanicMutesOnceTheLinkReturns) {
  isolate_follower(1s);
  send_refused(make_transport(TransportVerb::kPanic));
  advance_time(1300ms);
  EXPECT_TRUE(muted_);
}

TEST_F(CutOffVoterTest, PanicThatAnotherVoterHasRunDoesNotMuteLater) {
  isolate_follower(1s);
  const auto panic = make_transport(TransportVerb::kPanic);
  send_refused(panic);
  EXPECT_THAT(send_request(panic), is_acknowledged());
  advance_time(3s);
  EXPECT_FALSE(muted_);
}

TEST_F(CutOffVoterTest, PanicDoesNotMuteALaterGo) {
  for (const auto leader_delay : {0s, 3s}) {
    cut_links({follower_}, exclude_nodes(voters_, {follower_}), 2s + leader_delay);
    isolate_follower(1s);
    send_refused(make_transport(TransportVerb::kPanic));
    advance_time(300ms);
    EXPECT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
    advance_time(3s);
    EXPECT_FALSE(muted_);
  }
}

TEST_F(CutOffVoterTest, StalledPanicMutesAlthoughTheLogCannotCatchUp) {
  cut_links({follower_}, exclude_nodes(voters_, {follower_}));
  drop_messages({sink_}, {follower_}, is_message<FeedUpdate>);
  ASSERT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
  advance_time(50ms);
  cluster_->get_host(follower_).pause_process(300ms);
  send_refused(make_transport(TransportVerb::kPanic));
  advance_time(500ms);
  EXPECT_TRUE(muted_);
}

TEST_F(CutOffVoterTest, MuteDoesNotWaitBehindTheLateMuteOfAPanic) {
  drop_conditional_mutes();
  cluster_->get_network().add_fault(nodes_, {follower_}, kLinkDown, 2s);
  ASSERT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
  cluster_->get_host(follower_).pause_process(300ms);
  send_refused(make_transport(TransportVerb::kPanic));
  ASSERT_FALSE(muted_);
  cluster_->submit_sink_command(follower_, {SinkVerb::kMute});
  advance_time(100ms);
  EXPECT_TRUE(muted_);
}

TEST_F(CutOffVoterTest, VoterWhoseClockRepliesAreTooSlowCanMute) {
  kill_nodes({follower_});
  advance_time(100ms);
  cluster_->get_network().add_fault(nodes_, {follower_},
                                    {.clogged = true, .filter = is_message<ClockReply>}, 60ms);
  start_nodes({follower_});
  advance_time(30ms);
  drop_messages({follower_}, nodes_, is_message<ClockProbe>, 1s);
  advance_time(50ms);
  cluster_->submit_sink_command(follower_, {SinkVerb::kMute});
  advance_time(100ms);
  ASSERT_EQ(get_status(follower_).show_frame, std::nullopt);
  EXPECT_TRUE(muted_);
}

TEST_F(CutOffVoterTest, LateMuteActsAfterAnotherCommandHasPassedIt) {
  drop_conditional_mutes();
  cluster_->get_network().add_fault(nodes_, {follower_}, kLinkDown, 1200ms);
  ASSERT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
  advance_time(50ms);
  cluster_->get_host(follower_).pause_process(300ms);
  send_refused(make_transport(TransportVerb::kPanic));
  cluster_->submit_sink_command(follower_, {SinkVerb::kUndrain, players_.front()});
  advance_time(800ms);
  EXPECT_TRUE(muted_);
}

TEST_F(CutOffVoterTest, StalledPanicMutesThroughAVoterThatCannotReceive) {
  advance_time(300ms);
  cluster_->get_network().add_fault(nodes_, {follower_}, kLinkDown, 3s);
  advance_time(500ms);
  cluster_->get_host(follower_).pause_process(300ms);
  send_refused(make_transport(TransportVerb::kPanic));
  advance_time(50ms);
  EXPECT_TRUE(muted_);
}

TEST_F(CutOffVoterTest, StalledPanicMutesABusyRigThroughAVoterThatCannotReceive) {
  cluster_->get_network().add_fault(nodes_, {follower_}, kLinkDown, 4s);
  ASSERT_THAT(send_request(make_cue()), is_acknowledged());
  advance_time(50ms);
  cluster_->get_host(follower_).pause_process(300ms);
  send_refused(make_transport(TransportVerb::kPanic));
  advance_time(2s);
  EXPECT_TRUE(muted_);
}

TEST_F(CutOffVoterTest, LaterCommandsThatStartNothingDoNotWithholdALateMute) {
  submit_stalled_panic();
  EXPECT_THAT(send_action({.type = ActionType::kPause, .surfaces = {kSurface0}}),
              is_acknowledged());
  auto go = make_transport(TransportVerb::kGo);
  go.delay_frames = 120;
  EXPECT_THAT(send_request(go), is_acknowledged());
  advance_time(700ms);
  EXPECT_TRUE(muted_);
}

TEST_F(CutOffVoterTest, SinkWithholdsTheLateMuteOfASupersededPanic) {
  auto scheduled_go = make_transport(TransportVerb::kGo);
  scheduled_go.delay_frames = 10;
  for (const auto& request : {make_transport(TransportVerb::kGo), scheduled_go, make_cue(),
                              make_transport(TransportVerb::kPanic)}) {
    submit_stalled_panic();
    EXPECT_THAT(send_request(request), is_acknowledged());
    advance_time(5s);
    EXPECT_FALSE(muted_) << request.request_id;
  }
}

TEST_F(CutOffVoterTest, RestartedSinkWithholdsTheLateMuteOfASupersededPanic) {
  submit_stalled_panic();
  EXPECT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
  kill_nodes({sink_});
  start_nodes({sink_});
  advance_time(3s);
  EXPECT_FALSE(muted_);
}

using KnownBugCutOffVoterTest = CutOffVoterTest;

TEST_F(KnownBugCutOffVoterTest, RestartedSinkMutesForAStalledPanic) {
  submit_stalled_panic();
  kill_nodes({sink_});
  start_nodes({sink_});
  advance_time(3s);
  constexpr auto kJournalPath = "journal/bugs/stalled-panic-without-input-link.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(muted_) << kJournalPath, kJournalPath);
}

TEST_F(CutOffVoterTest, MutesDoNotWaitForTheReplyToAnEarlierCommand) {
  cluster_->get_network().add_fault(nodes_, {follower_}, kLinkDown, 3s);
  for (const bool is_panic : {true, false}) {
    cluster_->submit_sink_command(get_leader(), {SinkVerb::kRestore});
    cluster_->submit_sink_command(follower_, {SinkVerb::kRestore});
    advance_time(500ms);
    ASSERT_FALSE(muted_);
    if (is_panic) {
      cluster_->submit_request(follower_, make_transport(TransportVerb::kPanic));
    } else {
      cluster_->submit_sink_command(follower_, {SinkVerb::kMute});
    }
    advance_time(160ms);
    EXPECT_TRUE(muted_);
  }
}

TEST_F(CutOffVoterTest, UnconfirmedMuteOfAVoterWithoutTheShowTimeActsLater) {
  kill_nodes({follower_});
  isolate_nodes({follower_}, 3s);
  start_nodes({follower_});
  advance_time(200ms);
  cluster_->submit_sink_command(follower_, {SinkVerb::kMute});
  advance_time(3500ms);
  EXPECT_TRUE(muted_);
}

TEST_F(CutOffVoterTest, HeldPanicDoesNotEndALaterGo) {
  isolate_nodes({follower_}, 600ms);
  const auto& panic = cluster_->submit_request(follower_, make_transport(TransportVerb::kPanic));
  advance_time(300ms);
  ASSERT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
  EXPECT_THAT(wait_for_reply(panic), is_refused(RefusalReason::kPanicSuperseded));
  advance_time(300ms);
  EXPECT_NE(compute_playback().positions[0], kEmpty);
  EXPECT_FALSE(muted_);
}

TEST_F(CutOffVoterTest, RetryOfAPanicDoesNotUndoARestore) {
  cut_links({follower_}, exclude_nodes(voters_, {follower_}));
  advance_time(1s);
  const auto panic = make_transport(TransportVerb::kPanic);
  send_refused(panic);
  for (const auto voter : {get_leader(), follower_}) {
    advance_time(500ms);
    cluster_->submit_sink_command(voter, {SinkVerb::kRestore});
    advance_time(100ms);
    send_refused(panic);
    advance_time(300ms);
    EXPECT_FALSE(muted_);
  }
  send_refused(make_transport(TransportVerb::kPanic));
  advance_time(50ms);
  EXPECT_TRUE(muted_);
}

TEST_F(CutOffVoterTest, ScheduledGoThatHasPlayedSupersedesAStalledPanic) {
  cluster_->get_host(follower_).pause_process(1500ms);
  const auto& panic = cluster_->submit_request(follower_, make_transport(TransportVerb::kPanic));
  advance_time(200ms);
  auto go = make_transport(TransportVerb::kGo);
  go.delay_frames = 10;
  EXPECT_THAT(send_request(go), is_acknowledged());
  EXPECT_THAT(wait_for_reply(panic), is_refused(RefusalReason::kSuperseded));
}

TEST_F(CutOffVoterTest, AlarmOfAnUnconfirmedGoEndsWhenItFires) {
  auto go = make_transport(TransportVerb::kGo);
  go.max_delay_frames = 600;
  cluster_->get_host(sink_).pause_process(2300ms);
  EXPECT_EQ(send_request(go, follower_).status, ReplyStatus::kUnconfirmed);
  EXPECT_TRUE(has_go_alarm());
  advance_time(2s);
  EXPECT_EQ(get_playhead(), 1);
  EXPECT_FALSE(has_go_alarm());
}

TEST_F(CutOffVoterTest, OnlyALaterGoEndsTheAlarmOfALostOne) {
  isolate_follower(1s);
  EXPECT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
  send_refused(make_transport(TransportVerb::kGo));
  advance_time(2s);
  EXPECT_TRUE(has_go_alarm());
  EXPECT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
  EXPECT_FALSE(has_go_alarm());
}

TEST_F(CutOffVoterTest, EarlierCopyOfABackupConsoleEndsTheAlarm) {
  isolate_follower(1s);
  EXPECT_THAT(send_request(make_transport(TransportVerb::kGo, "", "backup")), is_acknowledged());
  advance_time(50ms);
  send_refused(make_transport(TransportVerb::kGo, "", "main"));
  advance_time(2s);
  EXPECT_FALSE(has_go_alarm());
}

TEST_F(CutOffVoterTest, VoterThatCannotSendIsNotReady) {
  cluster_->get_network().add_fault({follower_}, nodes_, kLinkDown, 1s);
  advance_time(200ms);
  EXPECT_FALSE(get_status(follower_).ready);
  advance_time(1s);
  EXPECT_TRUE(get_status(follower_).ready);
}

TEST_F(CutOffVoterTest, HeldGoDoesNotFireAfterALaterPanic) {
  isolate_nodes({follower_}, 300ms);
  const auto& go = cluster_->submit_request(follower_, make_transport(TransportVerb::kGo));
  const auto& cue = cluster_->submit_request(follower_, make_scheduled_cue(50));
  advance_time(100ms);
  ASSERT_THAT(send_transport(TransportVerb::kPanic), is_acknowledged());
  EXPECT_THAT(wait_for_reply(go), is_refused(RefusalReason::kCancelledByPanic));
  EXPECT_THAT(wait_for_reply(cue), is_refused(RefusalReason::kCancelledByPanic));
  advance_time(1s);
  EXPECT_EQ(compute_playback().positions[0], kEmpty);
  EXPECT_THAT(send_request(make_transport(TransportVerb::kGo), follower_), is_acknowledged());
}

TEST_F(CutOffVoterTest, GoBehindAStalledPanicFires) {
  cluster_->get_host(follower_).pause_process(300ms);
  const auto& panic = cluster_->submit_request(follower_, make_transport(TransportVerb::kPanic));
  advance_time(50ms);
  EXPECT_THAT(send_request(make_transport(TransportVerb::kGo), follower_), is_acknowledged());
  EXPECT_THAT(wait_for_reply(panic), is_acknowledged());
}

TEST_F(CutOffVoterTest, GoForAnOutdatedPlayheadFiresNothingAndRaisesNoAlarm) {
  const auto send_go = [&](const std::string& console, const std::string& expected_cue_number) {
    auto go = make_transport(TransportVerb::kGo, "", console);
    go.expected_cue_number = expected_cue_number;
    return send_request(go, follower_);
  };
  drop_messages({get_leader()}, {follower_}, is_message<AppendRequest>, 20ms);
  EXPECT_THAT(send_go("left", "1"), is_acknowledged());
  EXPECT_THAT(send_go("right", "1"), is_refused(RefusalReason::kPlayheadMoved));
  EXPECT_FALSE(has_go_alarm());
  advance_time(300ms);
  EXPECT_EQ(send_go("right", "2").cue_number, "2");
}

TEST_F(CutOffVoterTest, StatusOmitsAnUncommittedServiceChange) {
  const auto leader = get_leader();
  isolate_nodes({leader}, 1s);
  cluster_->submit_request(leader, make_request(ServiceChange{kSurface1}));
  advance_time(500ms);
  EXPECT_TRUE(get_status(leader).out_of_service.empty());
}

}  // namespace
}  // namespace cuelock::sim
