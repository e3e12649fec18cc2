#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

class Replacement : public Scenario {
 protected:
  /// Returns the old host as soon as the spare has started.
  Host& replace_host(NodeId node) {
    Host& old_host = cluster_->get_host(node);
    cluster_->propose_replacement(node);
    advance_until([&] { return &cluster_->get_host(node) != &old_host; }, 1s);
    return old_host;
  }

  /// Returns a follower that receives no announcement and no message from a voter for 1 s.
  NodeId make_stale_voter() {
    const auto voter = list_followers().front();
    cut_links({voter}, voters_, 1s);
    cluster_->drop_announcements(1s);
    return voter;
  }
};

TEST_F(Replacement, OnAirPlayerMovesWithoutBlankTick) {
  start_cluster();
  const auto player = get_on_air_player(kSurface0);
  const Host& old_host = replace_host(player);
  advance_time(1s);
  EXPECT_FALSE(old_host.is_running());
  EXPECT_EQ(get_surface_status(kSurface0).standby, player);

  kill_nodes({cluster_->get_rig().get_partner(player)});
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
  advance_time(100ms);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(Replacement, LeaderReplacesItselfAndItsSpareCounts) {
  start_cluster(make_rig(3, 2));
  const auto voter = get_leader();
  const auto others = list_followers();
  replace_host(voter);
  advance_time(1s);
  kill_nodes({others[0]});
  advance_time(500ms);
  EXPECT_THAT(send_request(make_cue(), voter), is_acknowledged());
}

// The old host and a voter that missed the replacement are a majority of the names, and so are the
// old host and a restarted voter that knows no commit index.
TEST_F(Replacement, OldVoterWithValidMarkerNeverCounts) {
  start_cluster();
  const auto leader = get_leader();
  const auto followers = list_followers();
  kill_nodes({followers[0], followers[1]});
  cluster_->drop_announcements(5s);
  Host& old_host = replace_host(followers[0]);
  advance_until([&] { return get_status(followers[0]).recovery_state == RecoveryState::kAdmitted; },
                1s);

  const auto term = get_status(leader).term;
  kill_nodes(voters_);
  advance_time(10ms);
  cluster_->get_host(leader).forget_assignments();
  start_nodes({leader, followers[1]});
  old_host.start_process();
  advance_time(3s);
  ASSERT_EQ(old_host.get_status().recovery_state, RecoveryState::kAdmitted);
  EXPECT_EQ(get_status(leader).term, term) << "a pre-vote counted the old host";
  EXPECT_FALSE(cluster_->find_leader());
}

TEST_F(Replacement, IsRefusedIfTheOtherVotersAreNoMajority) {
  start_cluster(make_rig(3, 2));
  const auto followers = list_followers();
  kill_nodes({followers[0]});
  advance_time(100ms);
  cluster_->propose_replacement(followers[1]);
  advance_time(500ms);
  EXPECT_EQ(cluster_->get_host(followers[1]).get_generation(), 0);
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
}

TEST_F(Replacement, RestartedAndCutOffPlayersFindTheNewSink) {
  start_cluster();
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
  const auto players = list_players(kSurface0);
  cut_power({sink_, players[0]});
  isolate_nodes({players[1]}, 1s);
  Host& old_host = replace_host(sink_);
  advance_time(1s);
  start_nodes({players[0]});
  old_host.start_process();
  advance_time(2s);
  EXPECT_FALSE(old_host.is_running());
  EXPECT_TRUE(get_status(sink_).redundant);
  EXPECT_EQ(presented_record_.cue_sequence, 1);
}

/// The parameter is whether the old sink reaches only a voter that has missed its replacement.
class ReturningSinkTest : public Replacement, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(OutdatedVoter, ReturningSinkTest, testing::Bool());

TEST_P(ReturningSinkTest, RebootedSinkInheritsNoEraThatItsPredecessorStarted) {
  start_cluster(make_rig(3, 1));
  if (GetParam()) {
    kill_nodes({voters_[0]});
    advance_time(kRecoveryTimeout);
  }
  kill_nodes({sink_});
  Host& old_host = replace_host(sink_);
  advance_time(3s);
  const auto tick = last_tick_;

  cut_power(nodes_);
  cluster_->drop_announcements(1s);
  old_host.start_process();
  const auto stopped_voters = GetParam() ? NodeList{voters_[1], voters_[2]} : NodeList{voters_[0]};
  start_nodes(exclude_nodes(exclude_nodes(nodes_, {sink_}), stopped_voters));
  advance_time(1s);
  ASSERT_EQ(old_host.get_status().show_frame.has_value(), GetParam());
  old_host.kill_process();
  start_nodes(nodes_);
  advance_until([&] { return last_tick_ != tick; }, 3s);
  EXPECT_GT(last_tick_, tick);
}

TEST_F(Replacement, MuteThatTheOldSinkAcknowledgedIsRepeatedToTheNewOne) {
  start_cluster(make_rig(3, 1));
  const auto voter = make_stale_voter();
  drop_messages({sink_}, {voter}, is_message<SinkStatus>, 1s);
  replace_host(sink_);
  advance_time(900ms);
  ASSERT_TRUE(get_status(sink_).presenting);
  const SinkAttempt& attempt = cluster_->submit_sink_command(voter, {SinkVerb::kMute});
  advance_time(50ms);
  ASSERT_THAT(attempt.reply.value(), is_acknowledged());
  advance_until([&] { return cluster_->get_host(voter).has_route_to(cluster_->get_host(sink_)); },
                2s);
  advance_time(kCatchUpTimeout);
  EXPECT_TRUE(muted_);
}

TEST_F(Replacement, StateOfAReplacedSinkDoesNotEndTheMuteOfItsSuccessor) {
  start_cluster(make_rig(3, 1));
  const auto voter = make_stale_voter();
  replace_host(sink_);
  cut_links({voter}, {sink_}, 650ms);
  advance_time(500ms);
  cluster_->submit_sink_command(get_leader(), {SinkVerb::kMute});
  advance_time(100ms);
  ASSERT_TRUE(muted_);
  cut_power({sink_});
  get_disk(sink_).replace_content({});
  advance_time(2s);
  start_nodes({sink_});
  advance_time(1s);
  EXPECT_TRUE(get_status(sink_).presenting);
  EXPECT_TRUE(muted_);
}

TEST_F(Replacement, VoterThatHasHeardTheNewSinkIgnoresAcknowledgementsOfTheOldOne) {
  start_cluster(make_rig(3, 1));
  const auto voter = make_stale_voter();
  replace_host(sink_);
  advance_time(500ms);
  const SinkAttempt& attempt = cluster_->submit_sink_command(voter, {SinkVerb::kMute});
  advance_until([&] { return attempt.reply.has_value(); }, kReplyTimeout);
  EXPECT_THAT(attempt.reply.value(), is_acknowledged());
  EXPECT_EQ(get_status(sink_).mute, MuteState::kRequested);
}

TEST_F(Replacement, SpareStartsAlthoughOnlyTheReplacedLeaderKnewOfTheCommit) {
  start_cluster(make_rig(3, 1));
  const auto leader = get_leader();
  const auto followers = list_followers();
  const Host& old_host = cluster_->get_host(leader);
  const auto announces_commit = [index = get_status(leader).last_index](const Message& message) {
    const auto* request = std::get_if<AppendRequest>(&message);
    return request != nullptr && request->commit_index > index;
  };
  drop_messages({leader}, followers, announces_commit, 20ms);
  cluster_->propose_replacement(leader);
  advance_until([&] { return !old_host.is_running(); }, 20ms);
  cut_power(followers);
  start_nodes(followers);
  advance_time(2s);
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
}

}  // namespace
}  // namespace cuelock::sim
