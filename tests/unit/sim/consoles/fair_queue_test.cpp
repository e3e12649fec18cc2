// Large arrays beside other consoles and panics.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class FairQueueTest : public ShowScenario {
 protected:
  using Attempts = std::vector<const Attempt*>;

  /// The timing checks would require the whole array to be on time. A profile suspends them.
  void SetUp() override { start_cluster(make_rig(3, 2), NetworkProfile()); }

  Attempts submit_wide_array(NodeId voter, std::size_t cue_count = 600,
                             const std::string& console = "array") {
    Attempts attempts;
    while (attempts.size() < cue_count) {
      auto request = make_request(Cue{std::vector<Action>(48, {.surfaces = {kSurface0}})});
      request.console = console;
      attempts.push_back(&cluster_->submit_request(voter, request));
    }
    return attempts;
  }
  Reply send_array_console_cue(NodeId voter) {
    auto cue = make_cue();
    cue.console = "array";
    return send_request(cue, voter);
  }
  void fail_leader() {
    drop_messages({get_leader()}, voters_, [](const auto&) { return true; }, 500ms);
  }
  void expect_log_order(const Attempts& attempts) {
    LogIndex last_index;
    for (const auto* attempt : attempts) {
      const auto reply = wait_for_reply(*attempt);
      ASSERT_THAT(reply, is_acknowledged());
      ASSERT_GT(reply.log_index, std::exchange(last_index, reply.log_index));
    }
  }
  /// Each attempt must precede `panic` in the log, or be cancelled, as the last one is.
  void expect_end_at_panic(const Attempts& attempts, const Reply& panic) {
    for (const auto* attempt : attempts) {
      const auto reply = wait_for_reply(*attempt);
      if (reply.status == ReplyStatus::kAcknowledged) {
        ASSERT_LT(reply.log_index, panic.log_index);
      } else {
        ASSERT_THAT(reply, is_refused(RefusalReason::kCancelledByPanic));
      }
    }
    EXPECT_THAT(*attempts.back()->reply, is_refused(RefusalReason::kCancelledByPanic));
  }
};

TEST_F(FairQueueTest, OtherConsolesPassAnArrayOnAnyVoter) {
  const auto array = submit_wide_array(list_followers()[0]);
  for (const auto voter : voters_) EXPECT_THAT(send_request(make_cue(), voter), is_on_time());
  EXPECT_FALSE(array.back()->reply);
  expect_log_order(array);
}

TEST_F(FairQueueTest, TwoArraysTakeTurns) {
  const auto first = submit_wide_array(list_followers()[0], 600, "first");
  const auto second = submit_wide_array(list_followers()[0], 300, "second");
  EXPECT_LT(wait_for_reply(*second.back()).log_index, wait_for_reply(*first[310]).log_index);
  expect_log_order(first);
  expect_log_order(second);
}

TEST_F(FairQueueTest, LaterCueOfTheConsoleFollowsItsArray) {
  const auto array = submit_wide_array(list_followers()[0]);
  advance_time(1ms);
  const auto reply = send_array_console_cue(list_followers()[0]);
  ASSERT_THAT(reply, is_acknowledged());
  EXPECT_GT(reply.log_index, wait_for_reply(*array.back()).log_index);
}

TEST_F(FairQueueTest, BurstOfWideCuesIsOnTimeOnASlowLink) {
  const auto follower = list_followers()[0];
  cluster_->get_network().add_fault({get_leader()}, {follower}, {.fixed_delay = 10ms});
  advance_time(500ms);
  EXPECT_THAT(wait_for_reply(*submit_wide_array(follower, 200).back()), is_on_time());
}

TEST_F(FairQueueTest, ArrayKeepsItsOrderThroughAnElection) {
  const auto array = submit_wide_array(list_followers()[0]);
  wait_for_reply(*array[100]);
  const auto leader = get_leader();
  fail_leader();
  expect_log_order(array);
  EXPECT_NE(get_leader(), leader);
}

TEST_F(FairQueueTest, ArrayForTwoVotersKeepsItsOrder) {
  const auto array = submit_wide_array(list_followers()[0]);
  Attempts copies;
  for (const auto* attempt : array)
    copies.push_back(&cluster_->submit_request(list_followers()[1], attempt->request));
  expect_log_order(array);
  expect_log_order(copies);
}

TEST_F(FairQueueTest, PanicOnTheSameVoterCancelsTheBacklogExceptForARetry) {
  auto cue = make_cue();
  cue.console = "array";
  ASSERT_THAT(send_request(cue), is_acknowledged());
  const auto array = submit_wide_array(list_followers()[0]);
  const auto& retry = cluster_->submit_request(list_followers()[0], cue);
  advance_time(2ms);
  const auto panic = send_request(make_transport(TransportVerb::kPanic), list_followers()[0]);
  ASSERT_THAT(panic, is_on_time());
  expect_end_at_panic(array, panic);
  EXPECT_THAT(wait_for_reply(retry), is_acknowledged());
}

TEST_F(FairQueueTest, PanicWithinAFrameOnAnotherVoterCancelsTheBacklogThroughAnElection) {
  const auto array = submit_wide_array(list_followers()[0], 1500);
  advance_time(2ms);
  const auto panic = send_request(make_transport(TransportVerb::kPanic), list_followers()[1]);
  ASSERT_THAT(panic, is_on_time());
  fail_leader();
  expect_end_at_panic(array, panic);
}

TEST_F(FairQueueTest, PanicDoesNotCancelALaterArrayOrTheRetryOfAnAcknowledgedCue) {
  const auto follower = list_followers()[0];
  auto cue = make_cue();
  cue.console = "array";
  ASSERT_THAT(send_request(cue, follower), is_acknowledged());
  submit_wide_array(follower, 300);
  const auto& retry = cluster_->submit_request(follower, cue);
  advance_time(2ms);
  cluster_->submit_request(list_followers()[1], make_transport(TransportVerb::kPanic));
  advance_time(2ms);
  expect_log_order(submit_wide_array(follower, 300));
  EXPECT_THAT(wait_for_reply(retry), is_acknowledged());
}

}  // namespace
}  // namespace cuelock::sim
