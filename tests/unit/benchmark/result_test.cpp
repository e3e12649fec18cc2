#include <gmock/gmock.h>

#include "benchmark/results/benchmark_result.h"
#include "benchmark/results/fault_evidence.h"
#include "benchmark/results/load_counters.h"
#include "benchmark/results/resource_usage.h"

namespace cuelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(FaultEvidence, RequiresAMatchingRecordInTheInterval) {
  FaultEvidence evidence;
  evidence.expect_record(
      "stale epoch", {.start = LocalTime(1s), .end = LocalTime(2s)},
      [](const auto& classified) { return classified.verdict == Verdict::kStaleEpoch; });
  evidence.observe_tick(LocalTime(0s), {{.verdict = Verdict::kStaleEpoch}});
  evidence.observe_tick(LocalTime(1s), {{.verdict = Verdict::kStandby}});
  EXPECT_THAT(evidence.list_missing({}), ElementsAre("stale epoch"));
  evidence.observe_tick(LocalTime(2s), {{.verdict = Verdict::kStaleEpoch}});
  EXPECT_THAT(evidence.list_missing({}), IsEmpty());
}

TEST(FaultEvidence, FindsATakeoverThatTheReportDoesNotList) {
  FaultEvidence evidence;
  evidence.expect_takeover("takeover", NodeId(5), Epoch(2), ShowFrame(20));
  const auto observe_record = [&](int player, int epoch, int frame, Verdict verdict) {
    ClassifiedRecord classified{.player = NodeId(player), .verdict = verdict};
    classified.record.epoch = Epoch(epoch);
    classified.record.show_frame = ShowFrame(frame);
    evidence.observe_tick(LocalTime(), {classified});
  };
  observe_record(4, 3, 15, Verdict::kPresented);
  observe_record(5, 2, 10, Verdict::kPresented);
  observe_record(5, 4, 15, Verdict::kStandby);
  observe_record(5, 4, 21, Verdict::kPresented);
  EXPECT_THAT(evidence.list_missing({}), ElementsAre("takeover"));
  observe_record(5, 4, 20, Verdict::kPresented);
  EXPECT_THAT(evidence.list_missing({}), IsEmpty());
}

TEST(FaultEvidence, LaterFaultIsNoEvidenceOfAnEarlierOne) {
  FaultEvidence evidence;
  for (const int successor_epoch : {2, 4}) {
    evidence.expect_stale_epoch(NodeId(4), Epoch(successor_epoch), LocalTime());
    evidence.expect_cut_off_reply();
  }
  ClassifiedRecord classified{.player = NodeId(4), .verdict = Verdict::kStaleEpoch};
  classified.record.epoch = Epoch(3);
  evidence.observe_tick(LocalTime(), {classified});
  EXPECT_THAT(evidence.list_missing({.history = {.exercised_cut_offs = {1}}}),
              ElementsAre(HasSubstr("stale epoch"), HasSubstr("cut-off 1")));
}

TEST(BenchmarkResult, FailsOnAViolationOrMissingEvidence) {
  BenchmarkResult result;
  EXPECT_TRUE(result.has_passed());
  result.report.add_violation(Check::kRequestRanTwice, "cue-1");
  EXPECT_FALSE(result.has_passed());

  result = {.missing_evidence = {"a takeover"}};
  EXPECT_FALSE(result.has_passed());
  EXPECT_THAT(format_summary(result, "fail"), HasSubstr("Missing evidence a takeover"));
}

TEST(BenchmarkResult, StrictRunFailsOnlyOnDefectsOutsideStalls) {
  BenchmarkResult result{.strict = true};
  result.report.ticks.defects.any = 1;
  EXPECT_TRUE(result.has_passed());
  result.report.ticks.defects_outside_stalls.any = 1;
  EXPECT_FALSE(result.has_passed());
}

TEST(BenchmarkResult, IsDegradedByDefectsOrByUnacknowledgedCuesWithoutFaults) {
  BenchmarkResult result{.cues = {.cue_count = 2, .acknowledged_count = 2}};
  result.report.ticks.defects.any = 1;
  EXPECT_EQ(classify_result(result, false), "pass");
  result.cues.acknowledged_count = 1;
  EXPECT_EQ(classify_result(result, false), "degraded");
  EXPECT_EQ(classify_result(result, true), "pass");
  result.report.ticks.defects_outside_stalls.any = 1;
  EXPECT_EQ(classify_result(result, true), "degraded");
  result.report.add_violation(Check::kRequestRanTwice, "cue-1");
  EXPECT_EQ(classify_result(result, true), "fail");
}

TEST(BenchmarkResult, OnTimeShareIsRoundedDown) {
  const BenchmarkResult result{.cues = {.cue_count = 100'000, .on_time_count = 99'999}};
  EXPECT_THAT(format_figures(list_figures(result)), HasSubstr(" on_time_pct=99.99 "));
}

TEST(ExitUsage, IsParsedFromTheLastUsageLine) {
  const auto usage = parse_exit_usage(
      "[info] decode_cpu_ns=9 total_cpu_ns=9 uptime_ns=9 peak_rss_kb=9\n"
      "[info] decode_cpu_ns=1 total_cpu_ns=2 uptime_ns=30000000000 peak_rss_kb=4\n");
  ASSERT_TRUE(usage);
  EXPECT_EQ(usage->decode_cpu_time, 1ns);
  EXPECT_EQ(usage->total_cpu_time, 2ns);
  EXPECT_EQ(usage->uptime, 30s);
  EXPECT_FALSE(parse_exit_usage("[info] decode_cpu_ns=1 total_cpu_ns="));
}

TEST(LoadCounters, MetricIsSummedOverItsLabels) {
  EXPECT_EQ(sum_metric("# HELP sent 9\nsent{type=\"A\"} 2\nsent{type=\"B\"} 1e+06\nsent_bytes 7\n",
                       "sent"),
            1'000'002);
}

TEST(LoadCounters, CoreTimesCoverOnlyTheGivenCores) {
  const auto times = parse_core_times(
      "cpu  9 9 9 9 9 9 9 9 9 9\ncpu1 1 0 0 6 0 0 0 3 5 0\ncpu10 9 9 9 9 9 9 9 9 9 9\n",
      std::array{1});
  EXPECT_EQ(times.steal_time, 3);
  EXPECT_EQ(times.total_time, 10);
}

}  // namespace
}  // namespace cuelock
