#include <gmock/gmock.h>

#include "verify/report_format.h"
#include "verify/sample_show.h"

namespace cuelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Both sinks of a pair record the sample show, on hosts whose clocks differ by an hour.
class SinkPairTest : public testing::Test, public SampleShow {
 protected:
  static constexpr SinkEpoch kNextEpoch{Term(1), LogIndex(7)};

  SinkPairTest() {
    rig.sink_count = 2;
    for (auto& [number, tick] : backup_ticks) tick.presented_at += 1h;
  }

  static void remove_ticks(std::map<int, ClosedTick>& log, int first_tick, int last_tick) {
    log.erase(log.lower_bound(first_tick), log.upper_bound(last_tick));
  }
  void delay_tick(ClosedTick& tick) const {
    const Duration delay = rig.frame_rate.get_period() + 1ns - tick.lateness;
    tick.lateness += delay;
    tick.presented_at += delay;
  }
  static void put_in_doubt(ClosedTick& tick) {
    tick.records.clear();
    tick.is_in_doubt = true;
  }

  [[nodiscard]] std::map<int, DisplayedTick> merge_ticks() const {
    DisplayMerger merger(rig);
    for (const auto& assertion : backup_assertions) merger.add_assertion(kSecondSinkId, assertion);
    for (const auto& [number, tick] : ticks) {
      const int dropped_count = dropped_counts.contains(number) ? dropped_counts.at(number) : 0;
      merger.add_tick({rig.get_first_sink(), tick, dropped_count, sink_runs.contains(number)});
    }
    for (const auto& [number, tick] : backup_ticks)
      merger.add_tick({kSecondSinkId, tick, 0, number == kFirstTick});
    std::map<int, DisplayedTick> displayed_ticks;
    while (auto displayed = merger.take_tick())
      displayed_ticks[static_cast<int>(displayed->tick.tick.value)] = *displayed;
    return displayed_ticks;
  }
  /// One letter per tick: the main, the backup, a blank or an omitted tick.
  [[nodiscard]] std::string list_sources(int first_tick, int last_tick, int surface = 0) const {
    const auto displayed_ticks = merge_ticks();
    std::string letters(last_tick - first_tick + 1, ' ');
    for (int tick = first_tick; tick <= last_tick; ++tick) {
      if (!displayed_ticks.contains(tick)) continue;
      const auto source = displayed_ticks.at(tick).sources.at(surface);
      letters[tick - first_tick] = '-';
      if (source) letters[tick - first_tick] = source == kSecondSinkId ? 'B' : 'M';
    }
    return letters;
  }
  void expect_violations(const std::set<Check>& expected) {
    Verifier verifier({rig,
                       {std::vector(rig.voter_count, make_log(operations))},
                       get_media_digest,
                       history,
                       stalls});
    for (const auto& [number, displayed] : merge_ticks()) verifier.check_displayed_tick(displayed);
    report = verifier.finish_report();
    std::set<Check> actual;
    for (const auto& [check, violations] : report.violations) actual.insert(check);
    EXPECT_TRUE(actual == expected) << format_report_text(report);
  }

  std::map<int, ClosedTick> backup_ticks = ticks;
  std::vector<EpochAssertion> backup_assertions;
  VerificationReport report;
};

TEST_F(SinkPairTest, SelectsTheMainThenTheBackupForEachSurface) {
  remove_records(110, 112, 0);
  put_in_doubt(backup_ticks[112]);
  EXPECT_EQ(list_sources(109, 113), "MBB-M");
  EXPECT_EQ(list_sources(109, 113, 1), "MMMMM");
}

TEST_F(SinkPairTest, IgnoresLateOutputs) {
  delay_tick(ticks[110]);
  delay_tick(ticks[111]);
  delay_tick(backup_ticks[111]);
  EXPECT_EQ(list_sources(109, 112), "MB-M");
}

TEST_F(SinkPairTest, AppliesAnAssertionWithoutAnOutputFromItsFirstTickOn) {
  backup_assertions = {{kNextEpoch, ShowFrame(111)}};
  remove_ticks(backup_ticks, 110, 112);
  backup_ticks[113].sink_epoch = kNextEpoch;
  EXPECT_EQ(list_sources(109, 114), "MM--B-");
}

TEST_F(SinkPairTest, TakesAnOutputAsAnAssertionOnlyAfterItWasClosed) {
  backup_ticks[110].sink_epoch = kNextEpoch;
  delay_tick(backup_ticks[110]);
  EXPECT_EQ(list_sources(109, 112), "MMM-");
}

TEST_F(SinkPairTest, IsMutedIfEitherCurrentOutputIs) {
  backup_ticks[110].muted = backup_ticks[111].muted = true;
  delay_tick(backup_ticks[111]);
  const auto displayed_ticks = merge_ticks();
  EXPECT_EQ(displayed_ticks.at(110).muted_surfaces, rig.get_all_surfaces());
  EXPECT_FALSE(displayed_ticks.at(111).tick.muted);
}

TEST_F(SinkPairTest, OmitsUnclosedTicksOnlyIfTheyWereDroppedOrInAnOutage) {
  remove_ticks(ticks, 110, 112);
  remove_ticks(backup_ticks, 110, kLastTick);
  EXPECT_EQ(list_sources(109, 113), "M---M");
  dropped_counts[113] = 2;
  EXPECT_EQ(list_sources(109, 113), "M-  M");
  sink_runs[113] = SinkMarker::kKept;
  EXPECT_EQ(list_sources(109, 113), "M   M");
}

TEST_F(SinkPairTest, ConvertsTheTimesOfTheBackupToTheClockOfTheMain) {
  const LocalTime expected = ticks[115].presented_at;
  remove_ticks(ticks, 110, kLastTick);
  EXPECT_EQ(merge_ticks().at(115).tick.presented_at, expected);
}

TEST_F(SinkPairTest, WithholdsTheTicksFromTheEndOn) {
  DisplayMerger merger(rig);
  merger.add_tick({kSecondSinkId, backup_ticks[100]});
  EXPECT_FALSE(merger.take_tick(ShowFrame(100)));
  merger.add_tick({rig.get_first_sink(), ticks[100]});
  EXPECT_EQ(merger.take_tick(ShowFrame(101)).value().sources[0], rig.get_first_sink());
}

TEST_F(SinkPairTest, ReportsTheOutageOfOneSinkOnlyAsLostRedundancy) {
  remove_ticks(ticks, 110, 121);
  for (auto& [number, tick] : ticks) {
    for (ClassifiedRecord& classified : tick.records)
      classified.record.epoch = classified.record.epoch + (number > 121 ? 244 : 0);
  }
  remove_ticks(ticks, 125, kLastTick);
  expect_violations({});
  EXPECT_EQ(report.get_result(/*strict=*/true), ShowResult::kPassed);
  EXPECT_EQ(report.ticks.takeover_count, 1);
  EXPECT_EQ(report.pairs.at(0).backup_tick_count, 12 + 15);
  EXPECT_EQ(report.pairs[0].non_redundant_duration, (12 + 15) * rig.frame_rate.get_period());
  EXPECT_EQ(report.pairs[0].max_non_redundant_duration, 15 * rig.frame_rate.get_period());
}

TEST_F(SinkPairTest, ChecksTheContentOfACurrentOutputThatNoDisplaySelected) {
  ++backup_ticks[110].records[0].record.content_hash;
  expect_violations({Check::kWrongContentHash});
  EXPECT_THAT(report.violations[Check::kWrongContentHash].examples,
              ElementsAre(HasSubstr("sink-1: tick 110")));
  EXPECT_EQ(report.ticks.defects.any, 0);
}

TEST_F(SinkPairTest, AcceptsTheWrongContentOfAnExcludedSinkOnlyAfterTheAssertion) {
  for (int tick = 136; tick <= kLastTick; ++tick) {
    backup_ticks[tick].sink_epoch = kNextEpoch;
    for (ClassifiedRecord& classified : ticks[tick].records) ++classified.record.cue_sequence;
  }
  expect_violations({Check::kWrongCueSequence});
  EXPECT_EQ(report.ticks.defects.wrong_content, 1);
  backup_assertions = {{kNextEpoch, ShowFrame(136)}};
  expect_violations({});
}

TEST_F(SinkPairTest, ChecksTheFenceOfALateOutput) {
  backup_ticks[125].records = backup_ticks[110].records;
  delay_tick(backup_ticks[125]);
  expect_violations({Check::kEpochDecreased});
}

TEST_F(SinkPairTest, ReportsARepeatedTickOfOneSink) {
  backup_ticks[111] = backup_ticks[110];
  expect_violations({Check::kTickOutOfOrder});
}

TEST_F(SinkPairTest, ExcusesABlankTickOnlyIfBothSinksStalled) {
  stalls = {{get_tick_start(110), get_tick_start(112)}};
  delay_tick(ticks[111]);
  delay_tick(backup_ticks[111]);
  expect_violations({});
  EXPECT_EQ(report.ticks.defects.blank, 1);
  EXPECT_EQ(report.ticks.defects_outside_stalls.any, 0);

  backup_ticks[111].lateness = 0ns;
  put_in_doubt(backup_ticks[111]);
  expect_violations({});
  EXPECT_EQ(report.ticks.defects_outside_stalls.blank, 1);
}

TEST_F(SinkPairTest, ReportsEachExclusionWithItsReadmission) {
  const SinkMember main{rig.get_first_sink(), Incarnation(1)};
  const SinkMember backup{kSecondSinkId, Incarnation(2)};
  const auto append_round = [&](int frame, std::vector<SinkMember> members) {
    const LogPosition release{Term(1), LogIndex(10)};
    operations.emplace_back(Reschedule{
        .release_index = release.index,
        .decision_frame = ShowFrame(frame),
        .sinks = SinkRound{.members = std::move(members), .release = release, .kept = release}});
  };
  append_round(120, {main, backup});
  append_round(125, {backup});
  append_round(130, {main, backup});
  append_round(135, {main});
  expect_violations({});
  EXPECT_THAT(format_report_text(report),
              HasSubstr("Exclusion        sink in frame 125, readmitted in frame 130\n"
                        "Exclusion        sink-1 in frame 135, not readmitted\n"));
}

TEST_F(SinkPairTest, MergesEachPairByItself) {
  rig.sink_count = 4;
  rig.surfaces[1].pair = 1;
  DisplayMerger merger(rig);
  merger.add_assertion(rig.get_sink(3), {kNextEpoch, ShowFrame(100)});
  ClosedTick tick = ticks[100];
  merger.add_tick({rig.get_sink(0), tick});
  merger.add_tick({rig.get_sink(2), tick});
  tick.sink_epoch = kNextEpoch;
  tick.muted = true;
  merger.add_tick({rig.get_sink(3), tick});
  const DisplayedTick displayed = merger.take_tick().value();
  EXPECT_THAT(displayed.sources, ElementsAre(rig.get_sink(0), rig.get_sink(3)));
  EXPECT_EQ(displayed.muted_surfaces, rig.get_pair_surfaces(1));
}

TEST_F(SinkPairTest, CountsTheOutputsOfAPairWithoutMembersAsBlank) {
  const LogPosition release{Term(1), LogIndex(10)};
  const SinkEpoch epoch{Term(1), LogIndex(11)};
  operations.emplace_back(
      Reschedule{.release_index = release.index,
                 .sinks = SinkRound{.epochs = {epoch}, .release = release, .kept = release}});
  ticks[136].release_index = epoch.index;
  for (ClassifiedRecord& classified : ticks[137].records) ++classified.record.cue_sequence;
  backup_assertions = {{epoch, ShowFrame(kLastTick)}};
  backup_ticks[kLastTick].sink_epoch = epoch;
  expect_violations({});
  EXPECT_EQ(report.ticks.defects.blank, 3);

  get_operation<Reschedule>(11).sinks.value().members = {{kSecondSinkId}};
  expect_violations({Check::kWrongCueSequence});
}

TEST_F(SinkPairTest, TakesOnlyTheReleaseOfARoundAsReleasedAndNotItsKeptEntries) {
  append_released_cue("kept", 138, kLastTick + 1);
  const LogPosition kept{Term(1), LogIndex(11)};
  operations.resize(kept.index.value);
  operations.emplace_back(
      Reschedule{.release_index = kept.index,
                 .decision_frame = ShowFrame(kLastTick),
                 .sinks = SinkRound{.release = {Term(1), LogIndex(10)}, .kept = kept}});
  expect_violations({});
  EXPECT_EQ(report.cues.release_index, LogIndex(10));
  EXPECT_TRUE(report.warnings.empty());

  ticks[kLastTick].release_index = LogIndex(12);
  put_in_doubt(ticks[kLastTick]);
  put_in_doubt(backup_ticks[kLastTick]);
  expect_violations({});
  EXPECT_THAT(report.warnings, ElementsAre(HasSubstr("did not show it on frame 138")));

  get_operation<Reschedule>(12).sinks.value().release = kept;
  expect_violations({Check::kReleasedLate});
}

}  // namespace
}  // namespace cuelock
