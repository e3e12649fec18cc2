// A marker, a clock limit or a disk that is older than the show.

#include <gtest/gtest-spi.h>

#include "consensus/voter_store.h"
#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

class StaleStateTest : public Scenario {
 protected:
  struct HostState {
    std::optional<Marker> marker;
    MemorySegments log;
  };

  void SetUp() override {
    start_cluster(make_rig(3, 1));
    run_cue();
  }

  void run_cue() {
    EXPECT_THAT(send_request(make_cue()), is_acknowledged());
    advance_time(2s);
  }

  /// Returns the number of ticks that the sink has skipped.
  std::int64_t resume_presentation(const NodeList& nodes) {
    const auto tick = last_tick_;
    start_nodes(nodes);
    advance_until([&] { return last_tick_ != tick; }, kRecoveryTimeout);
    const auto skipped_count = last_tick_ - tick - 1;
    EXPECT_GE(skipped_count, 0);
    advance_time(kRecoveryTimeout);
    return skipped_count;
  }

  HostState take_sink_marker() {
    HostState state{get_disk(sink_).read_marker(), get_disk(sink_).read_log()};
    cut_power({sink_});
    return state;
  }

  void restore_sink_host(const HostState& state) {
    get_disk(sink_).write_marker(state.marker);
    get_disk(sink_).replace_content(state.log);
  }

  /// Ends with every node stopped. Returns the state of the sink's host before that run.
  HostState run_rig_without_marker() {
    kill_nodes(nodes_);
    auto state = take_sink_marker();
    resume_presentation(nodes_);
    run_cue();
    kill_nodes(nodes_);
    return state;
  }

  void restart_rig_long_after_sink_stop() {
    kill_nodes({sink_});
    advance_time(30s);
    kill_nodes(nodes_);
    EXPECT_LT(resume_presentation(nodes_), 60);
  }
};

TEST_F(StaleStateTest, SinkDiscardsAMarkerThatIsOlderThanItsDisk) {
  get_disk(sink_).write_marker(run_rig_without_marker().marker);
  resume_presentation(nodes_);
  EXPECT_EQ(presented_record_.cue_sequence, 2);
}

TEST_F(StaleStateTest, SinkThatReturnsToAnOldHostWaitsForTheVoters) {
  restore_sink_host(run_rig_without_marker());
  const auto tick = last_tick_;
  start_nodes(exclude_nodes(nodes_, voters_));
  advance_time(5s);
  EXPECT_EQ(last_tick_, tick);
  resume_presentation(voters_);
  EXPECT_EQ(presented_record_.cue_sequence, 2);
}

TEST_F(StaleStateTest, SinkWithItsMarkerNeedsNoQuorumAfterEveryProcessHasRestarted) {
  kill_nodes(nodes_);
  EXPECT_LT(resume_presentation(exclude_nodes(nodes_, {voters_[1], voters_[2]})), 60);
  EXPECT_EQ(presented_record_.show_frame, last_tick_);
  EXPECT_EQ(presented_record_.cue_sequence, 1);
}

TEST_F(StaleStateTest, OneVoterRevealsAStaleMarker) {
  restore_sink_host(run_rig_without_marker());
  const auto tick = last_tick_;
  start_nodes(exclude_nodes(nodes_, {voters_[1], voters_[2]}));
  advance_time(5s);
  EXPECT_EQ(last_tick_, tick);
}

TEST_F(StaleStateTest, SinkWithItsMarkerNeedsNoVoterAfterEveryProcessHasRestarted) {
  kill_nodes(nodes_);
  EXPECT_LT(resume_presentation(exclude_nodes(nodes_, voters_)), 60);
  EXPECT_EQ(presented_record_.show_frame, last_tick_);
  EXPECT_EQ(presented_record_.cue_sequence, 1);
}

TEST_F(StaleStateTest, SinkThatRestartsWithOnePlayerWhileCutOffInheritsTheClock) {
  const NodeList nodes{sink_, players_[0]};
  kill_nodes(nodes);
  isolate_nodes(nodes, 2s);
  const auto tick = last_tick_;
  start_nodes(nodes);
  advance_time(3s);
  EXPECT_FALSE(muted_);
  EXPECT_NEAR(last_tick_ - tick, 180, 2);
}

TEST_F(StaleStateTest, PlayerOfTheOldHostConfirmsNoStaleMarker) {
  kill_nodes(nodes_);
  const auto player_marker = get_disk(players_[0]).read_marker();
  restore_sink_host(run_rig_without_marker());
  get_disk(players_[0]).write_marker(player_marker);
  const auto tick = last_tick_;
  start_nodes({sink_, players_[0]});
  advance_time(3s);
  EXPECT_EQ(last_tick_, tick);
  resume_presentation(nodes_);
}

TEST_F(StaleStateTest, PlayerRevealsAStaleMarkerThatAnOutdatedVoterConfirms) {
  kill_nodes({voters_[0]});
  advance_time(kRecoveryTimeout);
  const auto state = take_sink_marker();
  resume_presentation({sink_});
  run_cue();
  kill_nodes(nodes_);
  restore_sink_host(state);
  const auto tick = last_tick_;
  start_nodes(exclude_nodes(nodes_, {voters_[1], voters_[2]}));
  advance_time(2s);
  EXPECT_EQ(last_tick_, tick);
  resume_presentation(voters_);
}

/// Ticks repeat, so the history cannot be verified.
class KnownBugStaleStateTest : public StaleStateTest {
 protected:
  void TearDown() override {}

  /// Returns the last tick of the later run, which lasts `duration` plus about 3 s. The players
  /// reboot, so no node that starts knows of that run.
  ShowFrame return_to_old_host_with_outdated_voter(Duration duration) {
    kill_nodes({voters_[0]});
    advance_time(kRecoveryTimeout);
    const auto state = take_sink_marker();
    resume_presentation({sink_});
    run_cue();
    advance_time(duration);
    kill_nodes(nodes_);
    cut_power(players_);
    restore_sink_host(state);
    const auto tick = last_tick_;
    start_nodes(exclude_nodes(nodes_, {voters_[1], voters_[2]}));
    advance_time(1s);
    return tick;
  }

  void start_other_voters() {
    cluster_->permit_lost_release();
    start_nodes(voters_);
    advance_time(kRecoveryTimeout);
    EXPECT_TRUE(simulation_->get_coverage().event_counts.contains("stale_marker_discarded"));
    EXPECT_TRUE(muted_);
    EXPECT_EQ(presented_record_.cue_sequence, 2);
  }

  void expect_no_rewind(ShowFrame tick) const {
    const std::string path = "journal/bugs/marked-sink-waits-for-quorum.md";
    EXPECT_NONFATAL_FAILURE(EXPECT_GE(last_tick_, tick) << path, path);
  }
};

TEST_F(KnownBugStaleStateTest, SinkWithItsMarkerNeedsNoVoterAfterEveryPlayerHasRebooted) {
  kill_nodes(nodes_);
  cut_power(players_);
  start_nodes(exclude_nodes(nodes_, voters_));
  advance_time(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_status(sink_).presenting)
                              << "journal/bugs/marked-sink-waits-for-quorum.md",
                          "journal/bugs/marked-sink-waits-for-quorum.md");
}

TEST_F(KnownBugStaleStateTest, OldHostWithAnOutdatedVoterRepeatsTicksOnlyUntilAnotherStarts) {
  const auto tick = return_to_old_host_with_outdated_voter(30s);
  expect_no_rewind(tick);
  start_other_voters();
  EXPECT_GT(last_tick_, tick);
}

TEST_F(KnownBugStaleStateTest, ClockIsCorrectedAfterAShortRunOnAnotherHost) {
  const auto tick = return_to_old_host_with_outdated_voter(0s);
  expect_no_rewind(tick);
  start_other_voters();
  EXPECT_GT(last_tick_, tick);
}

TEST_F(StaleStateTest, MissJustAfterAPowerLossIsReportedAsUnverifiedWithoutTheSinksDisk) {
  const auto request = make_scheduled_cue(6);
  ASSERT_THAT(send_request(request), is_acknowledged());
  cut_power(nodes_);
  get_disk(sink_).replace_content({});
  resume_presentation(nodes_);
  EXPECT_THAT(get_status(sink_).misses.unverified_cues,
              testing::ElementsAre(testing::Field(&CueMiss::request_id, request.request_id)));
}

TEST_F(StaleStateTest, SinkDiscardsAStaleMarkerOfTheSameEra) {
  kill_nodes({sink_});
  const auto state = take_sink_marker();
  resume_presentation({sink_});
  advance_time(2s);
  kill_nodes(nodes_);
  restore_sink_host(state);
  resume_presentation(nodes_);
}

TEST_F(StaleStateTest, VoterThatReturnsToAnOldHostElectsNoOutdatedLog) {
  const auto leader = get_leader();
  const auto moved_voter = list_followers()[0];
  const auto lagging_voter = list_followers()[1];
  auto& disk = get_disk(moved_voter);
  kill_nodes({moved_voter});
  const HostState old_host{disk.read_marker(), disk.read_log()};
  disk.write_marker(std::nullopt);
  start_nodes({moved_voter});
  advance_time(kRecoveryTimeout);
  kill_nodes({lagging_voter});
  run_cue();

  kill_nodes({leader, moved_voter, sink_});
  disk.replace_content(old_host.log);
  disk.write_marker(old_host.marker);
  VoterStore::distrust_marker(disk);
  for (int start_count = 0; start_count < 2; ++start_count) {
    kill_nodes({moved_voter});
    start_nodes({moved_voter, lagging_voter});
    advance_time(2s);
    EXPECT_FALSE(cluster_->find_leader());
    EXPECT_EQ(get_status(moved_voter).recovery_state, RecoveryState::kUnverified);
  }
  resume_presentation(nodes_);
  EXPECT_EQ(presented_record_.cue_sequence, 2);
}

TEST_F(StaleStateTest, SinkRebootInheritsAClockThatResumedBelowAnOldLimit) {
  restart_rig_long_after_sink_stop();
  cut_power({sink_});
  EXPECT_LT(resume_presentation({sink_}), 60);
}

TEST_F(StaleStateTest, PowerLossDoesNotSkipToTheLimitOfAnEndedEra) {
  restart_rig_long_after_sink_stop();
  cut_power(nodes_);
  EXPECT_LT(resume_presentation(nodes_), 180);
}

TEST_F(StaleStateTest, SinkWithAnOldDiskReportsNoCueThatWasShown) {
  for (const auto& nodes : {NodeList{sink_}, nodes_}) {
    const auto old_log = get_disk(sink_).read_log();
    run_cue();
    cut_power(nodes);
    get_disk(sink_).replace_content(old_log);
    resume_presentation(nodes);
    EXPECT_EQ(get_status(sink_).misses.count, 0);
  }
}

TEST_F(StaleStateTest, SinkWithAnEmptyDiskReportsNoCueOfItsLastTick) {
  for (const auto& nodes : {NodeList{sink_}, nodes_}) {
    const auto frame = send_request(make_cue()).assigned_frame;
    advance_until([&] { return last_tick_ == frame; }, 1s);
    cut_power(nodes);
    get_disk(sink_).replace_content({});
    resume_presentation(nodes);
    EXPECT_EQ(get_status(sink_).misses.count, 0) << nodes.size() << " nodes lost power";
  }
}

TEST_F(StaleStateTest, PlayersTellANewSinkOfACueThatWasShownWithoutVoters) {
  const auto frame = send_request(make_scheduled_cue(60)).assigned_frame;
  kill_nodes(voters_);
  advance_until([&] { return last_tick_ == frame; }, 2s);
  cut_power({sink_});
  get_disk(sink_).replace_content({});
  resume_presentation(nodes_);
  EXPECT_EQ(get_status(sink_).misses.count, 0);
}

TEST_F(StaleStateTest, SinkWithAnEmptyDiskReportsOnlyTheCueOfItsOutage) {
  ASSERT_THAT(send_request(make_scheduled_cue(30)), is_acknowledged());
  cut_power({sink_});
  get_disk(sink_).replace_content({});
  advance_time(1s);
  resume_presentation({sink_});
  EXPECT_EQ(get_status(sink_).misses.count, 1);
}

TEST_F(StaleStateTest, SinkThatResumesFromAPlayerReportsAMissAfterItsBackfill) {
  const auto cue = make_scheduled_cue(30);
  ASSERT_THAT(send_request(cue), is_acknowledged());
  ASSERT_THAT(send_request(make_scheduled_cue(90)), is_acknowledged());
  advance_time(50ms);
  kill_nodes(exclude_nodes(nodes_, players_));
  get_disk(sink_).replace_content({});
  advance_time(1s);
  resume_presentation({sink_});
  resume_presentation(voters_);
  const auto misses = get_status(sink_).misses;
  ASSERT_EQ(misses.count, 1);
  EXPECT_EQ(misses.cues.at(0).request_id, cue.request_id);
}

TEST_F(StaleStateTest, MissedCueAlarmSurvivesARestartOfTheSinkAndThenExpires) {
  ASSERT_THAT(send_request(make_scheduled_cue(30)), is_acknowledged());
  kill_nodes({sink_});
  advance_time(1s);
  resume_presentation({sink_});
  const auto misses = get_status(sink_).misses;
  ASSERT_EQ(misses.count, 1);
  cut_power({sink_});
  resume_presentation({sink_});
  EXPECT_EQ(get_status(get_leader()).misses, misses);
  advance_time(59s);
  EXPECT_EQ(get_status(sink_).misses.count, 0);
}

}  // namespace
}  // namespace cuelock::sim
