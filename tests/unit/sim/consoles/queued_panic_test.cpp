// The order of a panic and of cues that wait in a gateway's backlog.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class QueuedPanicTest : public ShowScenario {
 protected:
  using Attempts = std::vector<const Attempt*>;

  /// The timing checks would require the whole array to be on time. A profile suspends them.
  void SetUp() override {
    start_cluster(make_rig(3, 2), NetworkProfile());
    leader_ = get_leader();
    follower_ = list_followers()[0];
    other_follower_ = list_followers()[1];
  }

  std::vector<Request> make_array(std::size_t cue_count = 300,
                                  const std::string& console = "array") {
    std::vector<Request> requests;
    while (requests.size() < cue_count) {
      requests.push_back(make_request(Cue{std::vector<Action>(48, {.surfaces = {kSurface0}})}));
      requests.back().console = console;
    }
    return requests;
  }
  Attempts submit_array(NodeId voter, const std::vector<Request>& requests) {
    Attempts attempts;
    for (const auto& request : requests)
      attempts.push_back(&cluster_->submit_request(voter, request));
    return attempts;
  }
  Request make_panic(const std::string& console = "array") {
    return make_transport(TransportVerb::kPanic, {}, console);
  }
  void delay_link(NodeId source, NodeId destination, Duration delay) {
    cluster_->get_network().add_fault({source}, {destination}, {.fixed_delay = delay});
  }
  /// Stops 3 to 4 ms into a frame, so that the next 8 ms have one received_frame on every voter.
  void advance_to_frame_start() {
    for (const auto tick = last_tick_; last_tick_ == tick;) advance_time(1ms);
    advance_time(3ms);
  }
  std::ptrdiff_t count_acknowledged(const Attempts& attempts, LogIndex after_index = {}) {
    return std::ranges::count_if(attempts, [&](const Attempt* attempt) {
      const auto reply = wait_for_reply(*attempt);
      return reply.status == ReplyStatus::kAcknowledged && reply.log_index > after_index;
    });
  }
  /// Two voters get an array and, 10 ms later, a panic. The second route takes 12 ms longer.
  std::ptrdiff_t count_copies_after_panic(std::size_t cue_count,
                                          const std::string& panic_console = "array") {
    const auto requests = make_array(cue_count);
    const auto panic = make_panic(panic_console);
    submit_array(follower_, requests);
    advance_time(10ms);
    const auto& original = cluster_->submit_request(follower_, panic);
    advance_time(2ms);
    const auto copies = submit_array(other_follower_, requests);
    advance_time(10ms);
    cluster_->submit_request(other_follower_, panic);
    const auto reply = wait_for_reply(original);
    EXPECT_THAT(reply, is_acknowledged());
    return count_acknowledged(copies, reply.log_index);
  }
  /// The restarted voter has only samples of an asymmetric link, so its clock is 4 ms ahead.
  void advance_clock_estimate(NodeId voter) {
    delay_link(voter, sink_, 8ms);
    kill_nodes({voter});
    start_nodes({voter});
    advance_time(3s);
  }
  /// The simulator's host adds a scheduling delay to the request timeout.
  void expect_replies_within_timeout(const Attempts& attempts) {
    advance_time(kRequestTimeout + 20ms);
    for (const auto* attempt : attempts) ASSERT_TRUE(attempt->reply);
  }

  NodeId leader_;
  NodeId follower_;
  NodeId other_follower_;
};

TEST_F(QueuedPanicTest, LaterCopyOfAPanicDoesNotCancelTheArrayThatFollowsIt) {
  delay_link(follower_, leader_, 3ms);
  advance_to_frame_start();
  const auto panic = make_panic();
  const auto requests = make_array();
  // Both voters get the panic and then the array. The route to the leader is slower.
  cluster_->submit_request(follower_, panic);
  advance_time(1ms);
  const auto array = submit_array(follower_, requests);
  advance_time(1ms);
  cluster_->submit_request(leader_, panic);
  advance_time(4ms);
  const auto copies = submit_array(leader_, requests);
  EXPECT_EQ(count_acknowledged(array), 300);
  EXPECT_EQ(count_acknowledged(copies), 300);
}

TEST_F(QueuedPanicTest, PanicForBothVotersEndsAnArrayForBothVoters) {
  const auto requests = make_array(600);
  const auto array = submit_array(follower_, requests);
  const auto copies = submit_array(other_follower_, requests);
  advance_time(2ms);
  const auto panic = make_panic();
  cluster_->submit_request(follower_, panic);
  const auto reply = send_request(panic, other_follower_);
  ASSERT_THAT(reply, is_acknowledged());
  EXPECT_EQ(count_acknowledged(array, reply.log_index), 0);
  EXPECT_EQ(count_acknowledged(copies, reply.log_index), 0);
}

TEST_F(QueuedPanicTest, LateCopyOfABurstDoesNotRunAfterThePanic) {
  EXPECT_EQ(count_copies_after_panic(200), 0);
}

TEST_F(QueuedPanicTest, RestartedLeaderStillCancelsTheBacklog) {
  const auto array = submit_array(follower_, make_array(1500));
  advance_time(2ms);
  const auto panic = send_request(make_panic("operator"), other_follower_);
  ASSERT_THAT(panic, is_acknowledged());
  ASSERT_FALSE(array.back()->reply);
  kill_nodes({leader_, other_follower_});
  start_nodes({leader_, other_follower_});
  EXPECT_EQ(count_acknowledged(array, panic.log_index), 0);
}

TEST_F(QueuedPanicTest, RetryAfterAVoterRestartKeepsTheOrder) {
  const auto requests = make_array(600);
  wait_for_reply(*submit_array(follower_, requests)[100]);
  kill_nodes({follower_});
  start_nodes({follower_});
  LogIndex last_index;
  for (const auto* attempt : submit_array(other_follower_, requests)) {
    const auto reply = wait_for_reply(*attempt);
    ASSERT_THAT(reply, is_acknowledged());
    ASSERT_GT(reply.log_index, std::exchange(last_index, reply.log_index));
  }
}

TEST_F(QueuedPanicTest, IsolatedVoterAnswersItsBacklogWithinTheTimeout) {
  isolate_nodes({follower_});
  auto attempts = submit_array(follower_, make_array(600));
  std::ranges::copy(submit_array(follower_, make_array(600, "second")),
                    std::back_inserter(attempts));
  expect_replies_within_timeout(attempts);
}

TEST_F(QueuedPanicTest, BacklogWithoutAReleaseIsAnsweredWithinTheTimeout) {
  drop_messages(voters_, {sink_}, [](const auto&) { return true; }, 3s);
  expect_replies_within_timeout(submit_array(follower_, make_array(600)));
}

TEST_F(QueuedPanicTest, SingleCuePassesTheArraysOfManyConsoles) {
  Attempts last_attempts;
  while (last_attempts.size() < 8) {
    const auto console = "array" + std::to_string(last_attempts.size());
    last_attempts.push_back(submit_array(follower_, make_array(200, console)).back());
  }
  const auto reply = send_request(make_cue(), follower_);
  ASSERT_THAT(reply, is_acknowledged());
  EXPECT_LT(reply.log_index, wait_for_reply(*last_attempts[2]).log_index);
  EXPECT_LE(reply.assigned_frame, reply.requested_frame + 2);
}

TEST_F(QueuedPanicTest, ArraysOfAMainAndABackupConsoleRunOnce) {
  load_list(make_list(4));
  auto main_requests = make_array(300, "main");
  auto backup_requests = make_array(300, "backup");
  for (auto* requests : {&main_requests, &backup_requests}) {
    for (std::int64_t position = 0; auto& request : *requests)
      std::get<Cue>(request.command).actions[0].position_frames = position++;
  }
  const auto first = submit_array(follower_, main_requests);
  advance_time(1ms);
  const auto second = submit_array(leader_, backup_requests);
  EXPECT_EQ(count_acknowledged(first) + count_acknowledged(second), 300);
}

TEST_F(QueuedPanicTest, LateCopyOfABacklogDoesNotRunAfterThePanic) {
  EXPECT_EQ(count_copies_after_panic(600), 0);
}

TEST_F(QueuedPanicTest, LateCopyOfABacklogDoesNotRunAfterThePanicOfAnotherConsole) {
  EXPECT_EQ(count_copies_after_panic(600, "operator"), 0);
}

TEST_F(QueuedPanicTest, PanicFollowsTheBacklogOfItsOwnConsole) {
  const auto array = submit_array(follower_, make_array(600));
  advance_time(2ms);
  const auto panic = send_request(make_panic(), follower_);
  ASSERT_THAT(panic, is_acknowledged());
  EXPECT_EQ(count_acknowledged(array), 600);
  EXPECT_EQ(count_acknowledged(array, panic.log_index), 0);
}

TEST_F(QueuedPanicTest, PanicCancelsACueBehindTheBacklogAndABacklogBehindTheWindow) {
  auto attempts = submit_array(follower_, make_array(600));
  advance_to_frame_start();
  attempts.push_back(submit_array(follower_, make_array(1)).front());
  std::ranges::copy(submit_array(follower_, make_array(300, "second")),
                    std::back_inserter(attempts));
  advance_time(4ms);
  const auto panic = send_request(make_panic("operator"), other_follower_);
  ASSERT_THAT(panic, is_acknowledged());
  EXPECT_EQ(count_acknowledged(attempts, panic.log_index), 0);
}

TEST_F(QueuedPanicTest, CueAfterThePanicRunsBehindACancelledBacklog) {
  const auto array = submit_array(follower_, make_array(3000));
  advance_time(2ms);
  ASSERT_THAT(send_request(make_panic("operator"), other_follower_), is_acknowledged());
  ASSERT_FALSE(array.back()->reply);
  EXPECT_THAT(send_request(make_array(1).front(), follower_), is_acknowledged());
}

TEST_F(QueuedPanicTest, PanicDoesNotCancelALaterArrayThatStartsWithAnOldRetry) {
  const auto requests = make_array();
  ASSERT_THAT(send_request(requests.front(), follower_), is_acknowledged());
  advance_time(kRequestTimeout);
  ASSERT_THAT(send_request(make_panic("operator"), other_follower_), is_acknowledged());
  EXPECT_EQ(count_acknowledged(submit_array(follower_, requests)), 300);
}

TEST_F(QueuedPanicTest, PanicCancelsABacklogThatIsOlderThanTheRequestTimeout) {
  delay_link(follower_, leader_, 10ms);
  auto array = submit_array(follower_, make_array(600));
  for (const auto end = cluster_->get_time() + kRequestTimeout + 100ms;
       cluster_->get_time() < end;) {
    wait_for_reply(*array[100]);
    array = submit_array(follower_, make_array(600));
  }
  advance_time(2ms);
  const auto panic = send_request(make_panic("operator"), other_follower_);
  ASSERT_THAT(panic, is_acknowledged());
  EXPECT_EQ(count_acknowledged(array, panic.log_index), 0);
}

TEST_F(QueuedPanicTest, SecondPanicCancelsAnArrayBehindACancelledBacklog) {
  submit_array(follower_, make_array(3000));
  advance_time(2ms);
  ASSERT_THAT(send_request(make_panic("operator"), other_follower_), is_acknowledged());
  const auto array = submit_array(follower_, make_array());
  advance_time(4ms);
  const auto panic = send_request(make_panic("operator"), other_follower_);
  ASSERT_THAT(panic, is_acknowledged());
  EXPECT_EQ(count_acknowledged(array, panic.log_index), 0);
}

TEST_F(QueuedPanicTest, PanicOnOneOfTwoVotersKeepsTheOrderOfAnotherConsole) {
  auto requests = make_array(600);
  for (auto& request : requests) {
    for (auto& action : std::get<Cue>(request.command).actions) action.type = ActionType::kStop;
  }
  submit_array(follower_, requests);
  const auto stops = submit_array(other_follower_, requests);
  advance_time(2ms);
  cluster_->submit_request(follower_, make_panic("operator"));
  const auto play = make_array(1).front();
  cluster_->submit_request(follower_, play);
  const auto reply = send_request(play, other_follower_);
  EXPECT_GT(reply.log_index, wait_for_reply(*stops.back()).log_index);
}

TEST_F(QueuedPanicTest, EachPanicOfOneVoterCancelsOnlyTheEarlierArrays) {
  // The head is an old retry, so its position in the log orders nothing.
  const auto requests = make_array(600);
  ASSERT_THAT(send_request(requests.front(), follower_), is_acknowledged());
  advance_time(kRequestTimeout + 100ms);
  const auto first_array = submit_array(follower_, requests);
  advance_time(1ms);
  const auto& first_panic = cluster_->submit_request(follower_, make_panic("operator"));
  const auto second_array = submit_array(follower_, make_array());
  cluster_->submit_request(follower_, make_panic("operator"));
  const auto third_array = submit_array(follower_, make_array());
  EXPECT_EQ(count_acknowledged(first_array, wait_for_reply(first_panic).log_index), 0);
  EXPECT_EQ(count_acknowledged(second_array), 0);
  EXPECT_EQ(count_acknowledged(third_array), 300);
}

TEST_F(QueuedPanicTest, RetryOfAnOldPanicDoesNotEndABacklog) {
  const auto panic = make_panic("operator");
  ASSERT_THAT(send_request(panic, follower_), is_acknowledged());
  const auto array = submit_array(follower_, make_array(600));
  advance_time(2ms);
  cluster_->submit_request(follower_, panic);
  EXPECT_EQ(count_acknowledged(array), 600);
}

TEST_F(QueuedPanicTest, PanicCancelsTheEarlierArrayOfAVoterWhoseClockIsAhead) {
  advance_clock_estimate(follower_);
  advance_to_frame_start();
  const auto array = submit_array(follower_, make_array(600));
  advance_time(2ms);
  const auto panic = send_request(make_panic("operator"), other_follower_);
  ASSERT_THAT(panic, is_acknowledged());
  EXPECT_EQ(count_acknowledged(array, panic.log_index), 0);
}

TEST_F(QueuedPanicTest, PanicOfAVoterWhoseClockIsAheadDoesNotCancelALaterArray) {
  advance_clock_estimate(other_follower_);
  advance_to_frame_start();
  cluster_->submit_request(other_follower_, make_panic("operator"));
  advance_time(2ms);
  EXPECT_EQ(count_acknowledged(submit_array(follower_, make_array())), 300);
}

}  // namespace
}  // namespace cuelock::sim
