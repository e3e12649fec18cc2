#include "verify/verifier_fixture.h"

namespace cuelock {
namespace {

/// The request "again" has run, and a later start of a performance has been acknowledged.
class RequestReuseChecks : public VerifierFixture {
 protected:
  void SetUp() override {
    append_released_cue("again", 200, 131);
    append_transport("start", {TransportVerb::kStartPerformance}, 135);
    acknowledge_request("start", std::ssize(operations) - 1);
  }

  void acknowledge_request(std::string_view request_id, std::int64_t index) {
    const auto& stamped = std::get<StampedRequest>(operations.at(index - 1));
    get_attempt(request_id).reply = Reply{.status = ReplyStatus::kAcknowledged,
                                          .log_index = LogIndex(index),
                                          .received_frame = stamped.received_frame,
                                          .requested_frame = stamped.requested_frame,
                                          .assigned_frame = stamped.assigned_frame};
    get_attempt(request_id).sent_at = get_attempt(request_id).replied_at = LocalTime(1h);
  }

  ClientAttempt& repeat_attempt(LocalTime time) {
    ClientAttempt attempt = get_attempt("again");
    attempt.sent_at = attempt.replied_at = time;
    return history.attempts.emplace_back(attempt);
  }
};

TEST_F(RequestReuseChecks, DetectsAnAnswerThatIsRepeatedInTheNextPerformance) {
  acknowledge_request("again", std::ssize(operations) - 2);
  repeat_attempt(LocalTime(59min));
  expect_violations({});
  repeat_attempt(LocalTime(61min));
  expect_violations({Check::kStaleReply});
}

TEST_F(RequestReuseChecks, AcceptsTheFirstAnswerInTheNextPerformance) {
  acknowledge_request("again", std::ssize(operations) - 2);
  repeat_attempt(LocalTime(61min));
  get_attempt("again").reply = Reply{ReplyStatus::kUnconfirmed};
  expect_violations({});
}

TEST_F(RequestReuseChecks, DetectsARefusalOfAnIdThatIsAvailableAgain) {
  ClientAttempt& attempt = repeat_attempt(LocalTime(59min));
  ++attempt.request.max_delay_frames;
  attempt.reply = Reply{ReplyStatus::kRefused, RefusalReason::kRequestIdReused};
  expect_violations({});
  attempt.sent_at = LocalTime(61min);
  expect_violations({Check::kStaleReply});
}

TEST_F(RequestReuseChecks, DetectsARetryThatRunsAgainInTheNextPerformance) {
  append_released_cue("again", 200, 138);
  history.attempts.back().reply = Reply{ReplyStatus::kUnconfirmed};
  expect_violations({});
  get_attempt("again").reply = Reply{ReplyStatus::kUnconfirmed};
  expect_violations({Check::kRequestRanTwice});
}

/// "again" is answered, the performance ends, and the answer is repeated 10.5 s after it.
class RetryWindowChecks : public RequestReuseChecks {
 protected:
  static constexpr int kRestartTick = 138;

  void SetUp() override {
    append_released_cue("again", 200, 131);
    append_transport("end", {TransportVerb::kEndPerformance}, 135);
    acknowledge_request("again", std::ssize(operations) - 2);
    acknowledge_request("end", std::ssize(operations) - 1);
    get_attempt("again").sent_at = get_attempt("again").replied_at = get_tick_start(131);
    repeat_attempt(get_tick_start(131) + 10500ms);
  }

  void restart_sink(Duration lost_time) {
    sink_runs[kRestartTick] = SinkMarker::kKept;
    for (int tick = kRestartTick; tick <= kLastTick; ++tick)
      ticks.at(tick).presented_at += lost_time;
  }
};

TEST_F(RetryWindowChecks, DetectsARepeatedAnswerAfterTheWindow) {
  expect_violations({Check::kStaleReply});
  restart_sink(0s);
  expect_violations({Check::kStaleReply});
}

TEST_F(RetryWindowChecks, ExtendsTheWindowOnlyByTheTimeThatAnEraLost) {
  restart_sink(1s);
  expect_violations({});
  history.attempts.back().sent_at = history.attempts.back().replied_at += 600ms;
  expect_violations({Check::kStaleReply});
}

TEST_F(RetryWindowChecks, CountsTheTimeThatAnEraLostTowardTheAgeOfARepetition) {
  history.attempts.pop_back();
  append_released_cue("again", 200, kRestartTick + 1);
  history.attempts.back().reply = Reply{ReplyStatus::kUnconfirmed};
  restart_sink(kRetryWindow - 200ms);
  expect_violations({Check::kRequestRanTwice});
  restart_sink(200ms);
  expect_violations({});
}

TEST_F(RetryWindowChecks, IgnoresAnEraThatStartsAfterTheRepeatedAnswer) {
  ticks.at(kRestartTick - 1).presented_at += 11s;
  ticks.at(kRestartTick - 1).lateness += 11s;
  restart_sink(12s);
  expect_violations({Check::kStaleReply});
}

}  // namespace
}  // namespace cuelock
