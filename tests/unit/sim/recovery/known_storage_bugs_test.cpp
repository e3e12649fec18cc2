// Open bugs of recovery and the clock. Each test ends with the broken promise, so nothing is
// healed.

#include <gtest/gtest-spi.h>

#include "sim/scenario.h"
#include "wire/message_codec.h"

namespace cuelock::sim {
namespace {

class KnownBugRecoveryTest : public Scenario {
 protected:
  void SetUp() override { start_cluster(make_rig(3, 2)); }
  void TearDown() override {}

  static void expect_known_bug(bool is_promise_kept, const std::string& journal_path) {
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_promise_kept) << journal_path, journal_path);
  }
};

TEST_F(KnownBugRecoveryTest, AcknowledgedCueSurvivesTwoRollbacks) {
  const auto lagging_voter = list_followers()[0];
  const auto nodes = exclude_nodes(exclude_nodes(nodes_, players_), {lagging_voter});
  kill_nodes({lagging_voter});
  std::map<NodeId, MemorySegments> backups;
  for (const auto node : nodes) backups[node] = get_disk(node).read_log();
  ASSERT_THAT(send_request(make_cue()), is_acknowledged());
  cut_power(nodes_);
  for (const auto& [node, backup] : backups) get_disk(node).replace_content(backup);
  simulation_->get_consensus_checker().forget_commits();
  start_nodes(nodes_);
  advance_time(2s);
  ASSERT_EQ(presented_record_.show_frame, last_tick_);
  expect_known_bug(presented_record_.cue_sequence == 1,
                   "journal/bugs/cues-lost-with-every-copy.md");
}

TEST_F(KnownBugRecoveryTest, ClockNeverGoesBackWithoutDisksAndWallClocks) {
  kill_nodes(voters_);
  advance_time(6min);
  const auto tick = last_tick_;
  cut_power(nodes_);
  get_disk(sink_).replace_content({});
  for (const auto node : nodes_) cluster_->get_host(node).step_wall_clock(-1000h);
  start_nodes(nodes_);
  advance_until([&] { return get_status(sink_).show_frame.has_value(); }, kRecoveryTimeout);
  expect_known_bug(get_status(sink_).show_frame > tick,
                   "journal/bugs/clock-rewinds-after-unrecorded-time.md");
}

TEST_F(KnownBugRecoveryTest, SinkThatCannotSendKeepsPresenting) {
  cluster_->get_network().add_fault({sink_}, nodes_, kLinkDown, kForever);
  cluster_->submit_request(get_leader(), make_cue());
  advance_time(200ms);
  expect_known_bug(blank_count_ == 0, "journal/bugs/sink-that-cannot-send.md");
}

TEST_F(KnownBugRecoveryTest, StallOfAHostWithBothPlayersBlanksAtMostTwoTicks) {
  for (const auto player : list_players(kSurface0)) cluster_->get_host(player).pause_process(100ms);
  advance_time(500ms);
  ASSERT_TRUE(get_surface_status(kSurface0).on_air);
  expect_known_bug(blank_count_ <= 2, "journal/bugs/shared-host-blanks-surfaces.md");
}

TEST_F(KnownBugRecoveryTest, RestartedPlayerNeedsOnlyTheSink) {
  ASSERT_THAT(send_request(make_cue()), is_acknowledged());
  advance_time(100ms);
  kill_nodes(exclude_nodes(nodes_, list_players(kSurface0)));
  get_disk(sink_).replace_content({});
  start_nodes(exclude_nodes(nodes_, voters_));
  advance_time(1s);
  ASSERT_TRUE(get_surface_status(kSurface0).on_air);
  const auto is_on_air = [&] { return get_surface_status(kSurface1).on_air.has_value(); };
  expect_known_bug(is_on_air(), "journal/bugs/player-without-a-log-source.md");
  start_nodes({voters_[0]});
  advance_until(is_on_air, kCatchUpTimeout);
}

// Simulated code takes no time, so the size of the message stands for the duration of the step.
TEST_F(KnownBugRecoveryTest, PartnerSendsASnapshotInBoundedSteps) {
  for (int count = 0; count < 5000; ++count) {
    cluster_->submit_request(get_leader(), make_scheduled_cue(100'000 + count));
    advance_time(200us);
  }
  std::size_t message_bytes = 0;
  simulation_->get_triggers().run_after_message(
      [&](const Message& message) {
        if (is_message<Snapshot>(message)) message_bytes = encode_message(message).size();
        return message_bytes > 0;
      },
      [](NodeId /*sender*/) {});
  const auto standby = get_surface_status(kSurface0).standby.value();
  kill_nodes({standby});
  start_nodes({standby});
  advance_until([&] { return message_bytes > 0; }, kCatchUpTimeout);
  expect_known_bug(message_bytes <= kMaxBatchDatagramCount * kDatagramPayloadBudget,
                   "journal/bugs/large-snapshot-blanks-surface.md");
}

}  // namespace
}  // namespace cuelock::sim
