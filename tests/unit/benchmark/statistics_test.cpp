#include "benchmark/results/statistics.h"

#include <gtest/gtest.h>

#include "benchmark/test_rig.h"

namespace cuelock {
namespace {

TimeInterval make_interval(Duration start, Duration end) {
  return {.start = LocalTime(start), .end = LocalTime(end)};
}

TEST(Percentiles, UseTheNearestRank) {
  std::vector<Duration> samples;
  for (int value = 100; value > 0; --value) samples.emplace_back(value * 1ms);
  const auto percentiles = compute_percentiles(samples);
  EXPECT_EQ(percentiles.p50, 50ms);
  EXPECT_EQ(percentiles.p99, 99ms);
  EXPECT_EQ(percentiles.max, 100ms);
  EXPECT_EQ(compute_percentiles({1ms, 2ms, 3ms}).p50, 2ms);
  EXPECT_EQ(compute_percentiles({1ms, 2ms, 3ms}).p99, 3ms);
  EXPECT_EQ(compute_percentiles({}).max, 0ms);
}

TEST(TickSummary, BlankOrLateTickIsDefective) {
  const auto rig = make_test_rig(2);
  ClosedTick tick{.presented_at = LocalTime(120ms), .lateness = 20ms, .records = {{}, {}}};
  EXPECT_EQ(summarize_tick(tick, rig).nominal_start, LocalTime(100ms));
  EXPECT_FALSE(summarize_tick(tick, rig).defective);
  tick.lateness = 20ms + 1ns;
  EXPECT_TRUE(summarize_tick(tick, rig).defective);
  tick.lateness = 0ms;
  tick.records[1].verdict = Verdict::kLate;
  EXPECT_EQ(summarize_tick(tick, rig).blank_count, 1);
  EXPECT_TRUE(summarize_tick(tick, rig).defective);
}

TEST(TickSummary, OnlyTheIgnoredSurfaceMayBeBlank) {
  const auto rig = make_test_rig(2);
  const ClosedTick tick{.records = {{.player = rig.get_player(SurfaceId(0), 0)}}};
  EXPECT_EQ(summarize_tick(tick, rig, SurfaceId(1)).blank_count, 0);
  EXPECT_EQ(summarize_tick(tick, rig, SurfaceId(0)).blank_count, 1);
}

/// Frame n starts at n × 20 ms.
struct CueStatisticsTest : testing::Test {
  CueStatisticsTest() {
    for (int frame = 0; frame < 20; ++frame) {
      ticks[ShowFrame(frame)].nominal_start = LocalTime(frame * 20ms);
    }
  }

  static Reply make_acknowledgement(int frame) {
    return {.status = ReplyStatus::kAcknowledged, .assigned_frame = ShowFrame(frame)};
  }

  ClientAttempt& add_attempt(const std::string& request_id, Duration intended_at,
                             Duration replied_at, const std::optional<Reply>& reply) {
    return attempts.emplace_back(ClientAttempt{.request = {.request_id = request_id},
                                               .intended_at = LocalTime(intended_at),
                                               .sent_at = LocalTime(intended_at),
                                               .replied_at = LocalTime(replied_at),
                                               .reply = reply});
  }

  [[nodiscard]] CueStatistics compute_statistics() const {
    return compute_cue_statistics(attempts, {"excluded"}, ticks, make_test_rig(2));
  }

  std::vector<ClientAttempt> attempts;
  TickSummaries ticks;
};

TEST_F(CueStatisticsTest, OnTimeLimitIsTheLeadPlusTwoMilliseconds) {
  add_attempt("at-limit", 38ms, 45ms, make_acknowledgement(5));
  EXPECT_EQ(compute_statistics().on_time_count, 1);
  EXPECT_DOUBLE_EQ(compute_statistics().max_cue_to_screen_frames, 3.1);
  add_attempt("over-limit", 38ms - 1ns, 45ms, make_acknowledgement(5));
  EXPECT_EQ(compute_statistics().on_time_count, 1);
}

TEST_F(CueStatisticsTest, RefusalTimeoutAndUnconfirmedAreMisses) {
  add_attempt("refused", 50ms, 55ms, Reply{.status = ReplyStatus::kRefused});
  add_attempt("timeout", 50ms, 55ms, std::nullopt);
  add_attempt("unconfirmed", 50ms, 55ms, Reply{.assigned_frame = ShowFrame(5)});
  add_attempt("excluded", 50ms, 55ms, make_acknowledgement(5));
  const auto statistics = compute_statistics();
  EXPECT_EQ(statistics.cue_count, 3);
  EXPECT_EQ(statistics.refusal_count, 1);
  EXPECT_EQ(statistics.refusal_latency.max, 5ms);
  EXPECT_EQ(statistics.acknowledged_count, 0);
  EXPECT_EQ(statistics.on_time_count, 0);
}

TEST_F(CueStatisticsTest, CountsDeferredAndRefusedCues) {
  add_attempt("retried", 50ms, 55ms, Reply{.status = ReplyStatus::kRefused});
  add_attempt("retried", 50ms, 60ms, make_acknowledgement(5)).reply->requested_frame = ShowFrame(5);
  add_attempt("deferred", 50ms, 60ms, make_acknowledgement(6)).reply->requested_frame =
      ShowFrame(5);
  add_attempt("refused", 50ms, 55ms, Reply{.status = ReplyStatus::kRefused});
  add_attempt("timeout", 50ms, 55ms, std::nullopt);
  EXPECT_EQ(compute_statistics().deferred_count, 1);
  EXPECT_EQ(compute_statistics().refused_count, 1);
}

TEST_F(CueStatisticsTest, DefectiveOrUnrecordedTickIsAMiss) {
  add_attempt("cue", 50ms, 55ms, make_acknowledgement(5));
  ticks.at(ShowFrame(5)).defective = true;
  EXPECT_EQ(compute_statistics().on_time_count, 0);
  ticks.erase(ShowFrame(5));
  EXPECT_EQ(compute_statistics().on_time_count, 0);
}

TEST_F(CueStatisticsTest, LatencyIncludesSendDelayAndRetries) {
  add_attempt("cue", 50ms, 60ms, std::nullopt).sent_at += 3ms;
  add_attempt("cue", 50ms, 150ms, make_acknowledgement(10)).sent_at += 90ms;
  const auto statistics = compute_statistics();
  EXPECT_EQ(statistics.cue_count, 1);
  EXPECT_EQ(statistics.on_time_count, 0);
  EXPECT_EQ(statistics.send_delay.max, 3ms);
  EXPECT_EQ(statistics.acknowledgement_latency.max, 100ms);
  EXPECT_DOUBLE_EQ(statistics.max_cue_to_screen_frames, 7.5);
}

TEST_F(CueStatisticsTest, BurstLatencyIsThatOfItsLastAcknowledgement) {
  add_attempt("first", 50ms, 51ms, make_acknowledgement(5));
  add_attempt("last", 50ms, 59ms, make_acknowledgement(5));
  add_attempt("second", 50ms, 52ms, make_acknowledgement(5));
  EXPECT_EQ(compute_statistics().acknowledgement_latency.p50, 9ms);
}

TEST_F(CueStatisticsTest, OnlyAcknowledgementsOfTheIntervalEndAGap) {
  add_attempt("earlier", 0ms, 130ms, make_acknowledgement(9));
  add_attempt("before", 100ms, 105ms, make_acknowledgement(8));
  add_attempt("refused", 110ms, 125ms, Reply{.status = ReplyStatus::kRefused});
  add_attempt("after", 120ms, 150ms, make_acknowledgement(10));
  EXPECT_EQ(find_longest_gap(attempts, make_interval(100ms, 120ms)), 45ms);
  EXPECT_EQ(find_longest_gap(attempts, make_interval(110ms, 120ms)), 40ms);
  EXPECT_EQ(find_longest_gap(attempts, make_interval(100ms, 300ms)), 150ms);
}

TEST_F(CueStatisticsTest, SecondAcknowledgementOfACueDoesNotEndAGap) {
  add_attempt("before", 100ms, 105ms, make_acknowledgement(8));
  add_attempt("before", 100ms, 130ms, make_acknowledgement(8));
  add_attempt("after", 120ms, 150ms, make_acknowledgement(10));
  add_attempt("after", 120ms, 400ms, make_acknowledgement(10));
  EXPECT_EQ(find_longest_gap(attempts, make_interval(100ms, 120ms)), 45ms);
}

}  // namespace
}  // namespace cuelock
