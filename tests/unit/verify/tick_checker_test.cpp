#include "verify/verifier_fixture.h"

namespace cuelock {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

class TickChecks : public VerifierFixture {
 protected:
  /// Delays the takeover at tick 120 although the standby's records arrive in time.
  void delay_takeover(int blank_tick_count) {
    for (int tick = 120; tick < 120 + blank_tick_count; ++tick) {
      get_record(tick, 0, 1).verdict = Verdict::kMismatch;
      get_record(tick, 0, 1).record.cue_sequence = 0;
    }
  }

  void close_late(int tick, Duration lateness) {
    ticks[tick].lateness = lateness;
    ticks[tick].presented_at = get_tick_start(tick) + lateness;
  }
};

TEST_F(TickChecks, AcceptsTheValidShow) {
  expect_violations({});
  EXPECT_TRUE(report.has_passed(true));
  EXPECT_FALSE(report.incomplete);
  EXPECT_EQ(report.ticks.defects, DefectCounts());
  EXPECT_THAT(report.ticks.takeovers,
              ElementsAre(FieldsAre(SurfaceId(0), ShowFrame(120), NodeId(5), Epoch(2), 0, false)));
}

TEST_F(TickChecks, RejectsARecordingWithoutTicks) {
  ticks.clear();
  expect_violations({Check::kEmptyRecording});
}

TEST_F(TickChecks, RejectsARecordingWithoutPresentedFrames) {
  remove_records(kFirstTick, kLastTick, 0);
  expect_violations({});
  EXPECT_THAT(report.warnings, ElementsAre("surface-0 was never presented"));
  remove_records(kFirstTick, kLastTick, 1);
  expect_violations({Check::kEmptyRecording});
}

TEST_F(TickChecks, DetectsARecordOfAnUnknownPlayer) {
  get_record(110, 1, 1).player = NodeId(8);
  expect_violations({Check::kDamagedRecording});
}

TEST_F(TickChecks, DetectsACueThatIsVisibleOneFrameLate) {
  get_record(105, 1, 0).record.content_hash = get_record(104, 1, 0).record.content_hash;
  expect_violations({Check::kWrongContentHash});
  EXPECT_EQ(report.ticks.defects, (DefectCounts{.any = 1, .wrong_content = 1}));
}

TEST_F(TickChecks, DetectsWrongContentOnAStandby) {
  ++get_record(110, 1, 1).record.content_hash;
  expect_violations({Check::kWrongContentHash});
  EXPECT_EQ(report.ticks.defects, DefectCounts());
}

TEST_F(TickChecks, DetectsAWrongHistoryHash) {
  ++get_record(110, 1, 0).record.history_hash;
  expect_violations({Check::kWrongHistoryHash});
}

TEST_F(TickChecks, DetectsARewoundAndASkippedFrame) {
  get_record(110, 1, 0).record.show_frame = ShowFrame(109);
  get_record(120, 0, 1).record.show_frame = ShowFrame(121);
  expect_violations({Check::kWrongShowFrame});
  EXPECT_EQ(report.ticks.defects, (DefectCounts{.any = 2, .split = 2, .rewound = 1, .skipped = 1}));
}

TEST_F(TickChecks, DetectsASplitEvenInAStall) {
  get_record(112, 0, 0).record.cue_sequence = 1;
  stalls = {{get_tick_start(kFirstTick), get_tick_start(kLastTick)}};
  expect_violations({Check::kWrongCueSequence});
  EXPECT_EQ(report.ticks.defects_outside_stalls,
            (DefectCounts{.any = 1, .split = 1, .wrong_content = 1}));
}

TEST_F(TickChecks, AttributesAWrongFrameDuringACutOffToP5Too) {
  ++get_record(127, 1, 0).record.content_hash;
  expect_violations({Check::kWrongContentHash, Check::kWrongFrameWhileCutOff});
}

TEST_F(TickChecks, DetectsASkippedTick) {
  ticks.erase(111);
  expect_violations({Check::kTickOutOfOrder});
  EXPECT_EQ(report.ticks.defects, (DefectCounts{.any = 1, .skipped = 1}));
}

TEST_F(TickChecks, DetectsASinkThatResumesAtAnEarlierTick) {
  for (const int tick : {kLastTick, 131}) {
    ticks[140] = ticks[tick];
    sink_runs[140] = SinkMarker::kKept;
    history.cut_offs.clear();
    expect_violations({Check::kTickOutOfOrder});
    EXPECT_EQ(report.ticks.defects, (DefectCounts{.any = 1, .rewound = 1}));
  }
}

TEST_F(TickChecks, ReportsGapsFromAFullDiskAndARestart) {
  for (const int tick : {104, 105, 119, 120, 121}) ticks.erase(tick);
  dropped_counts[106] = 2;
  sink_runs[122] = SinkMarker::kKept;
  expect_violations({});
  EXPECT_THAT(report.ticks.gaps,
              ElementsAre(FieldsAre(ShowFrame(103), ShowFrame(106), false, std::nullopt),
                          FieldsAre(ShowFrame(118), ShowFrame(122), true, std::nullopt)));
  EXPECT_EQ(report.ticks.missing_tick_count, 5);
  EXPECT_EQ(report.ticks.takeover_count, 0);
}

TEST_F(TickChecks, ReportsTheOutageWhileTheShowClockStoodStill) {
  ticks.erase(136);
  sink_runs[137] = SinkMarker::kKept;
  for (int tick = 137; tick <= kLastTick; ++tick) ticks.at(tick).presented_at += 5s;
  expect_violations({});
  EXPECT_THAT(format_report_text(report), testing::HasSubstr("down for at least 5.0 s"));
}

TEST_F(TickChecks, CountsTheGapsThatItDoesNotList) {
  auto [number, tick] = std::pair<int, ClosedTick>(*ticks.rbegin());
  for (std::size_t gap_count = 0; gap_count < kMaxListedEvents + 50; ++gap_count) {
    number += 2;
    tick.tick = ShowFrame(number);
    tick.presented_at = get_tick_start(number);
    tick.records.clear();
    ticks[number] = tick;
    dropped_counts[number] = 1;
  }
  expect_violations({});
  EXPECT_THAT(format_report_text(report), testing::HasSubstr("and 2040 more"));
}

TEST_F(TickChecks, ReportsTicksDroppedAtEitherEndOfTheRecording) {
  dropped_counts[kFirstTick] = 4;
  ticks.erase(ticks.find(113), ticks.end());
  expect_violations({});
  EXPECT_THAT(report.ticks.gaps,
              ElementsAre(FieldsAre(ShowFrame(95), ShowFrame(100), false, std::nullopt)));
  EXPECT_THAT(
      report.warnings,
      ElementsAre("the recording ends at tick 112, but the sink ran until at least tick 115"));
}

TEST_F(TickChecks, DoesNotClaimACueBeforeTheFirstTick) {
  ticks.erase(ticks.begin(), ticks.find(106));
  expect_violations({});
  EXPECT_EQ(report.cues.observed_count, 1);
  EXPECT_THAT(report.warnings,
              ElementsAre("the recording starts at tick 106, but a request ran at frame 105",
                          testing::StartsWith("P1 does not cover 1 acknowledged cue ")));
  EXPECT_THAT(format_report_text(report), testing::EndsWith("INCOMPLETE\n"));
}

TEST_F(TickChecks, DoesNotClaimACueInAGapOrOnABlankTick) {
  ticks.erase(105);
  sink_runs[106] = SinkMarker::kKept;
  for (const int surface : {0, 1}) remove_records(112, 112, surface);
  expect_violations({});
  EXPECT_EQ(report.cues.unobserved_count, 2);
  EXPECT_EQ(report.cues.observed_count, 0);
  EXPECT_EQ(report.evaluate_promises()[0].status, PromiseStatus::kMissed);
}

TEST_F(TickChecks, WarnsOfTheFrameLogsOfAReplacedSink) {
  operations.emplace_back(HostAssignment{NodeId(0), 1, "spare-0"});
  EXPECT_FALSE(verify_show().incomplete);
  operations.emplace_back(HostAssignment{rig.get_first_sink(), 1, "spare-1"});
  expect_violations({});
  EXPECT_TRUE(report.incomplete);
  EXPECT_THAT(report.warnings, ElementsAre(testing::HasSubstr("the sink was replaced")));
}

TEST_F(TickChecks, DetectsTwoPresentedRecords) {
  get_record(110, 1, 1).verdict = Verdict::kPresented;
  expect_violations({Check::kSeveralPresented});
}

TEST_F(TickChecks, DetectsAPresentedStaleEpoch) {
  ticks[130].records.front().verdict = Verdict::kPresented;
  get_record(130, 0, 1).verdict = Verdict::kStandby;
  expect_violations({Check::kEpochDecreased});
}

TEST_F(TickChecks, DetectsAnEpochThatDecreasesAcrossARestart) {
  sink_runs[130] = SinkMarker::kPossiblyLost;
  get_record(129, 1, 0).record.epoch = Epoch(3);
  expect_violations({Check::kEpochDecreased});
}

TEST_F(TickChecks, DetectsTheOtherSlotsEpoch) {
  get_record(kLastTick, 1, 0).record.epoch = Epoch(2);
  expect_violations({Check::kWrongEpochParity});
}

TEST_F(TickChecks, DetectsTwoProcessesInOneEpoch) {
  get_record(kLastTick, 1, 0).incarnation = Incarnation(999);
  expect_violations({Check::kEpochShared});
}

TEST_F(TickChecks, DetectsABlankDespiteAGoodRecord) {
  for (const Verdict verdict : {Verdict::kStandby, Verdict::kMismatch, Verdict::kNoLease}) {
    get_record(120, 0, 1).verdict = verdict;
    expect_violations({Check::kGoodRecordNotPresented});
  }
}

TEST_F(TickChecks, AcceptsATakeoverWithTwoBlankTicksUnlessStrict) {
  delay_takeover(2);
  expect_violations({});
  EXPECT_EQ(report.ticks.max_takeover_blank_ticks, 2);
  EXPECT_FALSE(report.has_passed(true));
}

TEST_F(TickChecks, DoesNotBlameAStandbyThatCouldNotReceive) {
  // Such a standby sends its records in time, but hears of the failure too late.
  delay_takeover(3);
  for (const int tick : {120, 121, 122}) get_record(tick, 0, 1).record.is_sink_silent = true;
  expect_violations({});
  EXPECT_EQ(report.ticks.dark_interval_count, 1);
  EXPECT_FALSE(report.has_passed(true));
}

TEST_F(TickChecks, BlamesAStandbyIfTheSinkWasSilentOnlyWithoutARequest) {
  delay_takeover(8);
  for (const int tick : {120, 123, 124, 125, 126, 127})
    get_record(tick, 0, 1).record.is_sink_silent = true;
  expect_violations({Check::kSlowTakeover});
}

TEST_F(TickChecks, BlamesAStandbyForThreeBlankTicksAfterItCouldReceiveAgain) {
  delay_takeover(5);
  get_record(121, 0, 1).record.is_sink_silent = true;
  expect_violations({Check::kSlowTakeover});
}

TEST_F(TickChecks, DetectsATakeoverWithThreeBlankTicksOutsideStalls) {
  delay_takeover(3);
  expect_violations({Check::kSlowTakeover});
  EXPECT_EQ(report.ticks.max_takeover_blank_ticks, 3);
  EXPECT_THAT(format_report_text(report), testing::HasSubstr("cannot receive from the sink"));
  stalls = {{get_tick_start(119), get_tick_start(120)}};
  expect_violations({});
}

TEST_F(TickChecks, CountsAGapWithoutRecordsAsADarkSurface) {
  remove_records(115, 119, 0);
  expect_violations({});
  EXPECT_EQ(report.ticks.defects, (DefectCounts{.any = 5, .blank = 5}));
  EXPECT_EQ(report.ticks.dark_interval_count, 1);
  EXPECT_EQ(report.ticks.max_takeover_blank_ticks, 0);
  EXPECT_EQ(report.ticks.max_blank_ticks_before_takeover, 5);
  EXPECT_EQ(report.ticks.takeovers.at(0).blank_tick_count, 5);
  EXPECT_TRUE(report.ticks.takeovers.at(0).after_dark);
  EXPECT_THAT(report.ticks.blank_intervals,
              ElementsAre(FieldsAre(SurfaceId(0), ShowFrame(115), 5)));
}

TEST_F(TickChecks, CountsStartupAndShutdownSeparately) {
  remove_records(kFirstTick, 102, 1);
  remove_records(135, kLastTick, 0);
  expect_violations({});
  EXPECT_EQ(report.ticks.defects, DefectCounts());
  EXPECT_EQ(report.ticks.startup_tick_count, 3);
  EXPECT_EQ(report.ticks.shutdown_tick_count, 5);
}

TEST_F(TickChecks, CountsAFinalGapAsDarkIfOtherSurfacesPresentForOverTwoSeconds) {
  rig.frame_rate = {.numerator = 2};
  remove_records(134, kLastTick, 0);
  remove_records(138, kLastTick, 1);
  expect_violations({});
  EXPECT_EQ(report.ticks.defects, DefectCounts());
  EXPECT_EQ(report.ticks.shutdown_tick_count, 6);

  remove_records(133, 133, 0);
  expect_violations({});
  EXPECT_EQ(report.ticks.defects, (DefectCounts{.any = 5, .blank = 5}));
  EXPECT_EQ(report.ticks.dark_interval_count, 1);
  EXPECT_EQ(report.ticks.shutdown_tick_count, 2);
  EXPECT_FALSE(report.has_passed(true));
}

TEST_F(TickChecks, ExcusesBlankAndLateTicksInStalls) {
  remove_records(110, 110, 1);
  close_late(115, 30ms);
  stalls = {{get_tick_start(115), get_tick_start(115) + 28ms},
            {get_tick_start(109), get_tick_start(109) + 15ms}};
  expect_violations({});
  EXPECT_EQ(report.ticks.defects, (DefectCounts{.any = 2, .blank = 1, .late = 1}));
  EXPECT_TRUE(report.has_passed(true));
}

TEST_F(TickChecks, ExcusesNothingForStallsThatCannotBeTheCause) {
  remove_records(110, 110, 1);
  close_late(115, 30ms);
  stalls.assign(8, {get_tick_start(115), get_tick_start(115) + 10ms});
  stalls.push_back({get_tick_start(105), get_tick_start(107)});
  stalls.push_back({get_tick_start(110), get_tick_start(111)});
  expect_violations({});
  EXPECT_EQ(report.ticks.defects_outside_stalls, (DefectCounts{.any = 2, .blank = 1, .late = 1}));
}

}  // namespace
}  // namespace cuelock
