#include "voter/gateway.h"

#include "support/voter_state_machine_fixture.h"

namespace cuelock::fixtures {
namespace {

/// Starts with an array of 5,000 cues from the console "flood", of which some must wait.
struct GatewayOverloadTest : StateMachineFixture {
  Gateway gateway{context, state_machine};
  AttemptId last_attempt;

  void SetUp() override {
    submit_requests("flood", 5000);
    ASSERT_EQ(log_forwarded_requests(), 4096 + 250);
  }
  void submit_requests(const std::string& console, int count,
                       const Command& command = make_play_request("").command) {
    for (int index = 0; index < count; ++index) {
      const Request request{std::to_string((++last_attempt).value), console, command};
      gateway.submit_request(last_attempt, EncodedRequest(request), context.now, ShowFrame(1));
    }
    context.now += 1ns;
  }
  /// Acts as a leader that decides every request at once. Returns their number.
  std::int64_t log_forwarded_requests() {
    const auto previous_index = log.get_last_index();
    for (const auto& forwarded : gateway.poll({})) {
      SharedBytes payloads(forwarded.payloads);
      for (const auto size : forwarded.sizes) {
        append_operation(
            StampedRequest{decode_request_bytes(payloads.take_prefix(size).get_view())});
      }
    }
    const auto count = log.get_last_index() - previous_index;
    append_operation(Outcome{log.get_last_index()});
    EXPECT_TRUE(gateway.poll({.term = Term(log.get_last_index().value)}).empty());
    return count;
  }
};

TEST_F(GatewayOverloadTest, RestOfAnArrayFollowsAtThePermittedRate) {
  context.now += 10ms;
  EXPECT_EQ(log_forwarded_requests(), 0);
  context.now += 10ms;
  EXPECT_EQ(log_forwarded_requests(), 250);
  context.now += 100ms;
  EXPECT_EQ(log_forwarded_requests(), 404);
  EXPECT_TRUE(gateway.take_replies().empty());
}

TEST_F(GatewayOverloadTest, RefusesTheFloodingConsoleAndAdmitsAnother) {
  submit_requests("flood", 1);
  const auto replies = gateway.take_replies();
  ASSERT_EQ(replies.size(), 1);
  EXPECT_EQ(replies[0].reply.reason, RefusalReason::kOverloaded);
  submit_requests("foh", 200);
  EXPECT_EQ(log_forwarded_requests(), 200);
}

TEST_F(GatewayOverloadTest, PanicRefusesTheCuesThatItPasses) {
  submit_requests("flood", 1, TransportCommand{{{TransportVerb::kPanic}}});
  const auto replies = gateway.take_replies();
  EXPECT_EQ(replies.size(), 654);
  for (const auto& [attempt, reply] : replies) ASSERT_EQ(reply.reason, RefusalReason::kSuperseded);
  EXPECT_EQ(log_forwarded_requests(), 1);
}

}  // namespace
}  // namespace cuelock::fixtures
