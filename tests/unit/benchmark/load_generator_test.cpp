#include "benchmark/load/load_generator.h"

#include <gtest/gtest.h>

#include <thread>

#include "benchmark/test_rig.h"
#include "http/test_server.h"

namespace cuelock {
namespace {

/// One console, and real HTTP servers in place of five voters.
struct LoadGeneratorTest : testing::Test {
  LoadGeneratorTest() {
    for (const auto voter : config.rig.list_nodes(Role::kVoter)) {
      const HttpServerOptions options{
          .host = "127.0.0.1", .operator_token = "operator", .viewer_token = "viewer"};
      servers.push_back(std::make_unique<TestServer>(config.rig, voter, options));
      servers.back()->start_thread();
      config.nodes.push_back({.host = options.host, .http_port = servers.back()->get_port()});
    }
  }

  /// A voter answers with its element of `replies` once it has `batch_size` unanswered cues.
  std::vector<ClientAttempt> run_load(const LoadPattern& pattern, std::size_t batch_size = 1) {
    LoadGenerator generator(config, 1);
    return run_load(generator, pattern, batch_size);
  }

  std::vector<ClientAttempt> run_load(LoadGenerator& generator, const LoadPattern& pattern = {},
                                      std::size_t batch_size = 1) {
    Workload workload(config.rig, 1);
    auto submissions = plan_load(pattern, 20ms, workload);
    for (auto& submission : submissions) {
      submission.max_retry_count = max_retry_count;
      submission.max_unanswered_count = max_unanswered_count;
    }
    generator.start_load(std::move(submissions));
    std::vector<std::vector<AttemptReply>> batches(servers.size());
    while (!generator.is_idle()) {
      for (std::size_t voter = 0; voter < servers.size(); ++voter) {
        if (!servers[voter]) continue;
        auto& batch = batches[voter];
        for (const auto& attempt : servers[voter]->take_input().attempts) {
          batch.push_back({.attempt = attempt.id, .reply = replies[voter]});
        }
        if (batch.size() >= batch_size) servers[voter]->deliver_replies(std::exchange(batch, {}));
      }
      std::this_thread::yield();
    }
    return generator.take_attempts();
  }

  std::size_t max_retry_count = SIZE_MAX;
  std::size_t max_unanswered_count = SIZE_MAX;
  ClusterConfig config{.rig = make_test_rig(2), .operator_token = "operator"};
  std::vector<std::unique_ptr<TestServer>> servers;
  std::vector<Reply> replies{kMaxVoterCount, Reply{.status = ReplyStatus::kAcknowledged}};
};

TEST_F(LoadGeneratorTest, SendsWithoutWaitingForEarlierReplies) {
  const auto attempts = run_load({.burst_size = 50}, 50);
  ASSERT_EQ(attempts.size(), 50);
  for (const auto& attempt : attempts) {
    EXPECT_EQ(attempt.reply, replies[0]);
    EXPECT_EQ(attempt.intended_at, attempts[0].intended_at);
    EXPECT_GE(attempt.sent_at, attempt.intended_at);
  }
}

TEST_F(LoadGeneratorTest, RetriesTheSameRequestOnTheNextVoterUntilItIsDecided) {
  servers[0].reset();
  replies[1] = {.status = ReplyStatus::kUnconfirmed};
  replies[2] = {.status = ReplyStatus::kRefused, .reason = RefusalReason::kNoQuorum};
  const auto attempts = run_load({});
  ASSERT_EQ(attempts.size(), 4);
  EXPECT_FALSE(attempts[0].reply);
  for (std::size_t index = 1; index < attempts.size(); ++index) {
    EXPECT_EQ(attempts[index].voter, NodeId(index));
    EXPECT_EQ(attempts[index].reply, replies[index]);
    EXPECT_EQ(attempts[index].request, attempts[0].request);
    EXPECT_EQ(attempts[index].intended_at, attempts[0].intended_at);
  }
}

TEST_F(LoadGeneratorTest, StaysOnTheNextVoterUntilItReturnsToTheAssignedOne) {
  LoadGenerator generator(config, 1);
  replies[0] = {.status = ReplyStatus::kUnconfirmed};
  EXPECT_EQ(run_load(generator).back().voter, NodeId(1));
  EXPECT_EQ(run_load(generator).front().voter, NodeId(1));
  generator.return_to_assigned_voters();
  EXPECT_EQ(run_load(generator).front().voter, NodeId(0));
}

TEST_F(LoadGeneratorTest, StopsAfterMaxRetryCount) {
  std::ranges::fill(replies, Reply{.status = ReplyStatus::kUnconfirmed});
  max_retry_count = 2;
  EXPECT_EQ(run_load({}).size(), 3);
}

TEST_F(LoadGeneratorTest, RecordsTheCuesBeyondMaxUnansweredCountWithoutAReply) {
  max_unanswered_count = 3;
  const auto attempts = run_load({.burst_size = 5}, 3);
  EXPECT_EQ(attempts.size(), 5);
  EXPECT_EQ(std::ranges::count(attempts, replies[0], &ClientAttempt::reply), 3);
}

TEST_F(LoadGeneratorTest, DoesNotRetryFinalRefusalsOfAnArray) {
  replies[0] = {.status = ReplyStatus::kRefused, .reason = RefusalReason::kTooLate};
  EXPECT_EQ(run_load({.burst_size = 3, .as_array = true}).size(), 3);
}

TEST_F(LoadGeneratorTest, ThrowsIfTheServerRejectsTheToken) {
  config.operator_token = "wrong";
  EXPECT_THROW(run_load({}), std::runtime_error);
}

}  // namespace
}  // namespace cuelock
