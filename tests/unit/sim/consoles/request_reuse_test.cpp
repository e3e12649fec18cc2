// Request ids that are sent on both sides of a change of performance.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class RequestReuseTest : public ShowScenario {
 protected:
  void start_performance() {
    ASSERT_THAT(send_request(make_transport(TransportVerb::kStartPerformance)), is_acknowledged());
  }

  /// `voter` forwards `request`, and then receives nothing from other voters for `duration`.
  const Attempt& submit_without_answer(const Request& request, NodeId voter, Duration duration) {
    cluster_->get_network().add_fault(voters_, {voter}, {.loss_percent = 100}, duration);
    const auto& attempt = cluster_->submit_request(voter, request);
    advance_time(100ms);
    EXPECT_EQ(presented_record_.cue_sequence, 1);
    return attempt;
  }

  std::int64_t count_executed_cues() {
    advance_time(200ms);
    return presented_record_.cue_sequence;
  }
};

TEST_F(RequestReuseTest, LaggingVoterRunsAReusedIdAsANewRequest) {
  const auto voter = list_followers().front();
  auto request = make_cue();
  auto previous_reply = send_request(request);
  advance_time(kRetryWindow + 100ms);
  for (const int max_delay_frames : {60, 61}) {
    drop_messages(voters_, {voter}, is_message<AppendRequest>, 15ms);
    drop_messages({sink_}, {voter}, is_message<SinkStatus>, 15ms);
    start_performance();
    request.max_delay_frames = max_delay_frames;
    const auto reply = send_request(request, voter);
    EXPECT_THAT(reply, is_acknowledged());
    EXPECT_GT(reply.log_index, std::exchange(previous_reply, reply).log_index);
    advance_time(100ms);
  }
  EXPECT_EQ(count_executed_cues(), 3);
}

TEST_F(RequestReuseTest, VoterThatLacksTheFirstRequestTooRunsTheSecond) {
  const auto voter = list_followers().front();
  auto request = make_cue();
  drop_messages(voters_, {voter}, is_message<AppendRequest>, 18ms);
  drop_messages({sink_}, {voter}, is_message<SinkStatus>, 18ms);
  const auto first_reply = send_request(request);
  start_performance();
  ++request.max_delay_frames;
  EXPECT_GT(send_request(request, voter).log_index, first_reply.log_index);
  EXPECT_EQ(count_executed_cues(), 2);
}

TEST_F(RequestReuseTest, LaggingVoterRefusesAnEqualRequestAfterAStart) {
  const auto voter = list_followers().front();
  std::int64_t cue_count = 0;
  for (const bool has_first_request : {false, true}) {
    const auto request = make_cue();
    if (has_first_request) {
      send_request(request);
      advance_time(50ms);
    }
    drop_messages(voters_, {voter}, is_message<AppendRequest>, 18ms);
    drop_messages({sink_}, {voter}, is_message<SinkStatus>, 18ms);
    if (!has_first_request) send_request(request);
    start_performance();
    EXPECT_THAT(send_request(request, voter), is_refused(RefusalReason::kAmbiguousRetry));
    EXPECT_EQ(count_executed_cues(), ++cue_count);
  }
}

TEST_F(RequestReuseTest, IdIsAvailableAfterTheVoterThatAnsweredHasFailed) {
  const auto voter = list_followers().front();
  const auto request = make_cue();
  send_request(request, voter);
  kill_nodes({voter});
  start_performance();
  advance_time(kRetryWindow + 100ms);
  EXPECT_THAT(send_request(request), is_on_time());
  EXPECT_EQ(count_executed_cues(), 2);
}

TEST_F(RequestReuseTest, ReusedIdKeepsItsOrderWhileOtherVotersAreQueried) {
  const auto request = make_cue();
  drop_messages(voters_, voters_, is_message<RetryReport>, 50ms);
  send_request(request, list_followers().front());
  advance_time(50ms);
  start_performance();
  const auto& reused = cluster_->submit_request(get_leader(), request);
  const auto next_reply = send_request(make_cue());
  EXPECT_LT(wait_for_reply(reused).log_index, next_reply.log_index);
  EXPECT_THAT(*reused.reply, is_refused(RefusalReason::kAmbiguousRetry));
  EXPECT_EQ(count_executed_cues(), 2);
}

TEST_F(RequestReuseTest, RetryOfAnUnconfirmedRequestGetsItsAnswerInTheNextPerformance) {
  const auto request = make_cue();
  const auto& attempt = submit_without_answer(request, list_followers().front(), 2s);
  ASSERT_EQ(wait_for_reply(attempt), Reply{ReplyStatus::kUnconfirmed});
  start_performance();
  EXPECT_THAT(send_request(request), is_acknowledged());
  EXPECT_EQ(count_executed_cues(), 1);
}

TEST_F(RequestReuseTest, RetryDoesNotRunAgainIfAFailedVoterMayHaveAnswered) {
  const auto voter = list_followers().front();
  const auto request = make_cue();
  submit_without_answer(request, voter, 100ms);
  kill_nodes({voter});
  start_performance();
  const auto reply = send_request(request);
  EXPECT_THAT(reply, is_refused(RefusalReason::kAmbiguousRetry));
  start_nodes({voter});
  advance_time(kRetryWindow);
  EXPECT_EQ(send_request(request, voter), reply);
  EXPECT_EQ(count_executed_cues(), 1);
}

TEST_F(RequestReuseTest, RetryDoesNotRunAgainAfterEveryVoterHasRestarted) {
  const auto request = make_cue();
  submit_without_answer(request, list_followers().front(), 100ms);
  kill_nodes(voters_);
  start_nodes(voters_);
  advance_time(2s);
  start_performance();
  EXPECT_THAT(send_request(request), is_refused(RefusalReason::kAmbiguousRetry));
  EXPECT_EQ(count_executed_cues(), 1);
}

class StoppedRigReuseTest : public RequestReuseTest {
 protected:
  void SetUp() override {
    RequestReuseTest::SetUp();
    advance_time(2s);
    request_ = make_cue();
    first_reply_ = send_request(request_);
    advance_time(200ms);
  }

  /// The markers survive, so the show clock continues from its last tick.
  void stop_rig(Duration duration) {
    kill_nodes(nodes_);
    advance_time(duration);
    start_nodes(nodes_);
    advance_time(2s);
  }

  Request request_;
  Reply first_reply_;
};

TEST_F(StoppedRigReuseTest, TimeWithoutAShowClockCountsTowardTheRetryWindow) {
  send_transport(TransportVerb::kEndPerformance);
  stop_rig(9s);
  EXPECT_GT(send_request(request_).log_index, first_reply_.log_index);
  EXPECT_EQ(count_executed_cues(), 2);
}

TEST_F(StoppedRigReuseTest, StopBeforeTheChangeOfPerformanceCountsToo) {
  stop_rig(15s);
  start_performance();
  EXPECT_THAT(send_request(request_), is_acknowledged());
  EXPECT_EQ(count_executed_cues(), 2);
}

TEST_F(StoppedRigReuseTest, RetryAfterAShortStopGetsItsAnswer) {
  send_transport(TransportVerb::kEndPerformance);
  stop_rig(4s);
  EXPECT_EQ(send_request(request_), first_reply_);
}

TEST_F(StoppedRigReuseTest, RequestOfUnknownAgeIsRefused) {
  send_transport(TransportVerb::kEndPerformance);
  for (const auto duration : {15s, 1s}) stop_rig(duration);
  EXPECT_THAT(send_request(request_), is_refused(RefusalReason::kAmbiguousRetry));
}

TEST_F(RequestReuseTest, CopyThatWaitedInAPausedVoterGetsTheSameAnswer) {
  const auto voter = list_followers().front();
  const auto request = make_cue();
  cluster_->get_host(voter).pause_process(200ms);
  const auto& copy = cluster_->submit_request(voter, request);
  const auto reply = send_request(request);
  start_performance();
  EXPECT_EQ(wait_for_reply(copy), reply);
  EXPECT_EQ(count_executed_cues(), 1);
}

TEST_F(RequestReuseTest, RetryAfterALostAnswerAndTheEndOfThePerformanceGetsThatAnswer) {
  const auto followers = list_followers();
  const auto request = make_cue();
  const auto reply = send_request(request, followers[0]);
  kill_nodes({followers[0]});
  send_transport(TransportVerb::kEndPerformance);
  EXPECT_EQ(send_request(request, followers[1]), reply);
  EXPECT_EQ(count_executed_cues(), 1);
  advance_time(kRetryWindow);
  EXPECT_GT(send_request(request).log_index, reply.log_index);
}

TEST_F(RequestReuseTest, CueCannotReuseTheIdOfAPerformanceCommand) {
  const auto start = make_transport(TransportVerb::kStartPerformance);
  send_request(start);
  auto cue = make_cue();
  cue.request_id = start.request_id;
  EXPECT_THAT(send_request(cue), is_refused(RefusalReason::kRequestIdReused));
}

TEST_F(RequestReuseTest, RetryAfterALostAnswerAndTheNextStartRunsOnce) {
  const auto request = make_cue();
  send_request(request);
  for (const auto voter : voters_) {
    start_performance();
    EXPECT_THAT(send_request(request, voter), is_refused(RefusalReason::kAmbiguousRetry));
  }
  EXPECT_EQ(count_executed_cues(), 1);
}

TEST_F(RequestReuseTest, ReusedIdKeepsItsOrderOnAVoterThatLacksOnlyTheOutcomeOfTheStart) {
  const auto voter = list_followers().front();
  auto request = make_cue();
  send_request(request);
  ++request.max_delay_frames;
  drop_messages(voters_, {sink_}, is_message<ReleaseRequest>, 4ms);
  const auto& start =
      cluster_->submit_request(get_leader(), make_transport(TransportVerb::kStartPerformance));
  advance_time(4ms);
  drop_messages(voters_, {voter}, is_message<AppendRequest>, 15ms);
  wait_for_reply(start);
  const auto& reused = cluster_->submit_request(voter, request);
  const auto next_reply = send_request(make_cue(), voter);
  EXPECT_THAT(wait_for_reply(reused), is_acknowledged());
  EXPECT_LT(reused.reply->log_index, next_reply.log_index);
}

}  // namespace
}  // namespace cuelock::sim
