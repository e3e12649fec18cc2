// Every voter loses its disk right after a final answer, while the sink runs.

#include <gtest/gtest-spi.h>

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

class ErasedVotersTest : public Scenario {
 protected:
  void SetUp() override { start_cluster(make_rig(3, 2)); }

  void erase_voters() {
    kill_nodes(voters_);
    for (const auto voter : voters_) get_disk(voter).replace_content({});
    simulation_->get_consensus_checker().forget_commits();
    start_nodes(voters_);
    advance_time(kRecoveryTimeout);
  }
};

TEST_F(ErasedVotersTest, RefusalStaysInTheLog) {
  auto request = make_cue();
  request.at_frame = ShowFrame(1);
  request.max_delay_frames = 0;
  cut_links(voters_, {sink_}, 50ms);
  const auto reply = send_request(request);
  ASSERT_THAT(reply, is_refused(RefusalReason::kTooLate));
  erase_voters();
  EXPECT_EQ(send_request(request), reply);
}

TEST_F(ErasedVotersTest, ServiceChangeStaysInEffect) {
  ASSERT_THAT(send_request(make_request(ServiceChange{kSurface1, false})), is_acknowledged());
  erase_voters();
  EXPECT_TRUE(get_status(get_leader()).out_of_service.contains(kSurface1));
  EXPECT_THAT(send_request(make_request(ServiceChange{kSurface1, true})), is_acknowledged());
}

TEST_F(ErasedVotersTest, AcknowledgementStaysAfterTheCueMissesItsFrame) {
  const auto request = make_scheduled_cue(30);
  const auto reply = send_request(request);
  ASSERT_THAT(reply, is_acknowledged());
  kill_nodes(list_players(kSurface0));
  advance_time(1s);
  start_nodes(list_players(kSurface0));
  erase_voters();
  EXPECT_EQ(send_request(request), reply);
}

/// The parameters are the times from a cue to the failure of the voters and of a surface, in ms.
class ErasedVotersAndDarkSurfaceTest : public ErasedVotersTest,
                                       public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(ErasedVotersAndDarkSurfaceTest, FinalReplyStays) {
  const auto [voter_failure_ms, surface_failure_ms] = GetParam();
  auto& scheduler = cluster_->get_scheduler();
  scheduler.schedule_task(voter_failure_ms * 1ms, [&] { kill_nodes(voters_); });
  scheduler.schedule_task(surface_failure_ms * 1ms, [&] { kill_nodes(list_players(kSurface0)); });
  const auto& attempt = cluster_->submit_request(get_leader(), make_cue());
  advance_time(200ms);
  start_nodes(list_players(kSurface0));
  erase_voters();
  ASSERT_TRUE(attempt.reply);
  EXPECT_EQ(send_request(attempt.request), attempt.reply);
}

INSTANTIATE_TEST_SUITE_P(FailureTimes, ErasedVotersAndDarkSurfaceTest,
                         testing::Combine(testing::Values(8, 16, 32, 48, 64),
                                          testing::Values(4, 8, 16, 32, 48)));

TEST_F(ErasedVotersTest, AcknowledgementStaysIfTheFrameIsBlankDuringTheNextGeneration) {
  const auto request = make_scheduled_cue(90);
  const auto reply = send_request(request);
  ASSERT_THAT(reply, is_acknowledged());
  drop_messages({sink_}, voters_, is_message<ReleaseReport>, 2s);
  kill_nodes(list_players(kSurface0));
  erase_voters();
  advance_time(1s);
  start_nodes(list_players(kSurface0));
  advance_time(kRecoveryTimeout);
  EXPECT_EQ(send_request(request), reply);
}

class KnownBugErasedVotersTest : public ErasedVotersTest {
 protected:
  void TearDown() override {}
};

TEST_F(KnownBugErasedVotersTest, AcknowledgementStaysIfTheSinkIsDownOnTheFrameOfTheCue) {
  const auto request = make_scheduled_cue(30);
  ASSERT_THAT(send_request(request), is_acknowledged());
  kill_nodes(voters_);
  advance_time(100ms);
  kill_nodes({sink_});
  advance_time(1s);
  start_nodes({sink_});
  erase_voters();
  const auto reply = send_request(request);
  constexpr auto kJournalPath = "journal/bugs/answers-lost-with-every-voter-disk.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply.status, ReplyStatus::kAcknowledged) << kJournalPath,
                          kJournalPath);
}

TEST_F(KnownBugErasedVotersTest, AcknowledgementStaysIfItsReportIsInFlightOnTheBlankFrame) {
  const LinkFault delay{.fixed_delay = 100ms, .filter = is_message<ReleaseReport>};
  cluster_->get_network().add_fault({sink_}, voters_, delay, 200ms);
  const auto& attempt = cluster_->submit_request(get_leader(), make_cue());
  advance_time(12ms);
  kill_nodes(list_players(kSurface0));
  ASSERT_THAT(wait_for_reply(attempt), is_acknowledged());
  start_nodes(list_players(kSurface0));
  erase_voters();
  const auto reply = send_request(attempt.request);
  ASSERT_THAT(reply.status, testing::AnyOf(ReplyStatus::kAcknowledged, ReplyStatus::kUnconfirmed));
  constexpr auto kJournalPath = "journal/bugs/answers-lost-with-every-voter-disk.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply.status, ReplyStatus::kAcknowledged) << kJournalPath,
                          kJournalPath);
}

}  // namespace
}  // namespace cuelock::sim
