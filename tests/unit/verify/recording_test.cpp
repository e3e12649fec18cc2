#include "verify/recording/recording.h"

#include <gmock/gmock.h>

#include <sstream>

#include "api/json_reader.h"
#include "base/hash.h"
#include "config/collection_file.h"
#include "config/initialize_cluster.h"
#include "runtime/frame_log_search.h"
#include "runtime/frame_log_writer.h"
#include "storage/log_format.h"
#include "storage/memory_segments.h"
#include "system/files.h"
#include "system/temporary_directory.h"
#include "verify/recording/evidence_files.h"
#include "verify/recording/export.h"
#include "verify/sample_show.h"
#include "wire/operation_codec.h"

namespace cuelock {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;

class RecordedShow : public testing::Test {
 protected:
  [[nodiscard]] std::filesystem::path get_media_path(NodeId player) const {
    return get_asset_path(config.get_node(player).media_directory, config.rig.assets.at(1));
  }

  [[nodiscard]] std::filesystem::path get_sink_directory() const {
    return config.get_node(config.rig.get_first_sink()).data_directory;
  }

  [[nodiscard]] MediaDigestFunction make_digest_function() const {
    return [bytes = read_file(get_media_path(NodeId(4))).value()](MediaPosition position) {
      return hash_bytes(std::string_view(bytes).substr(4096 * position.frame, 4096));
    };
  }

  void write_recording(std::uint64_t budget_bytes = UINT64_MAX) {
    Log log;
    Term term(1);
    for (const Operation& operation : show.operations) {
      if (&operation != show.operations.data() && std::holds_alternative<TermStart>(operation))
        ++term;
      log.append_entry(encode_entry(term, operation));
    }
    for (const NodeId voter : config.rig.list_nodes(Role::kVoter)) {
      const std::string initial_bytes = make_initial_log_file();
      StoredLog stored = load_log(MemorySegments(initial_bytes)).value();
      const LogRecord record{stored.hard_state, log.copy_slice(LogIndex(), log.get_last_index())};
      write_file(get_segment_path(config.get_node(voter).data_directory, 0),
                 initial_bytes + encode_log_blocks(record, stored.tail));
    }
    std::unique_ptr<FrameLogWriter> writer;
    for (const auto& [number, tick] : show.ticks) {
      if (show.sink_runs.contains(number)) {
        writer = std::make_unique<FrameLogWriter>(get_sink_directory(), budget_bytes);
      }
      writer->record_tick(tick);
    }
  }

  /// Replaces the file, so that hard links to it keep their content.
  static void flip_bit(const std::filesystem::path& path, std::size_t offset) {
    auto bytes = read_file(path).value();
    bytes.at(offset) ^= 1;
    write_file(path, bytes);
  }

  std::vector<std::string> export_lines(const auto& write_export, auto... options) {
    std::stringstream output;
    damage = write_export(config, output, options...).value();
    std::vector<std::string> lines;
    for (std::string line; std::getline(output, line);) lines.push_back(line);
    return lines;
  }

  TemporaryDirectory directory;
  ClusterConfig config =
      initialize_cluster(directory.get_path() / "cluster",
                         {.surface_count = 2, .voter_count = 3, .sink_count = 1, .asset_count = 2})
          .value();
  SampleShow show{config.rig, make_digest_function()};
  DamageList damage;
};

TEST_F(RecordedShow, VerifiesTwoSinkRunsWithTheDefaultFiles) {
  show.sink_runs[133] = SinkMarker::kKept;
  show.ticks.erase(132);
  show.remove_records(110, 110, 1);
  write_recording();
  write_history_file(config.directory / kHistoryFileName, show.history, config.rig);
  write_stalls_file(config.directory / kStallsFileName,
                    {{SampleShow::get_tick_start(109), SampleShow::get_tick_start(110)}});
  int observed_count = 0;
  const auto report =
      verify_recording(config, {.observe_tick = [&](const ClosedTick&) { ++observed_count; }});
  EXPECT_TRUE(report.value().has_passed());
  EXPECT_FALSE(report->lacks_ticks);
  EXPECT_EQ(report->blackouts.size(), 1);
  EXPECT_EQ(report->ticks.defects_outside_stalls.any, 0);
  EXPECT_EQ(report->ticks.sink_run_count, 2);
  EXPECT_EQ(report->ticks.defects.blank, 1);
  EXPECT_EQ(report->history.attempt_count, 7);
  EXPECT_EQ(observed_count, 39);
}

TEST_F(RecordedShow, DistinguishesRotationFromAMissingPart) {
  write_recording(2000);
  const auto report = verify_recording(config).value();
  EXPECT_TRUE(report.has_passed());
  EXPECT_TRUE(report.has_passed(true));
  EXPECT_FALSE(verify_recording(config, {.performance = 1}).value().has_passed(true));
  EXPECT_EQ(report.ticks.sink_run_count, 1);
  EXPECT_LT(report.ticks.tick_count, std::ssize(show.ticks));
  EXPECT_THAT(report.warnings,
              ElementsAre(HasSubstr("the recording starts"), HasSubstr("P1 does not cover"),
                          HasSubstr("frame_log_budget_mb")));

  for (const std::size_t index : {0, 2}) {
    const auto path = list_frame_logs(get_sink_directory()).at(index);
    std::filesystem::rename(path, config.directory / "part");
    EXPECT_THAT(verify_recording(config).value().violations,
                ElementsAre(Key(Check::kDamagedRecording)));
    std::filesystem::rename(config.directory / "part", path);
  }
}

TEST_F(RecordedShow, ReadsTheFrameLogsOfAFormerHostUpToTheFirstTickOfItsSuccessor) {
  write_recording();
  const auto former_directory = get_former_host_directory(get_sink_directory(), 0);
  std::filesystem::create_directory(former_directory);
  std::filesystem::rename(get_sink_directory() / kFramesDirectoryName,
                          former_directory / kFramesDirectoryName);
  {
    FrameLogWriter writer(get_sink_directory());
    for (int tick = 133; tick < SampleShow::kLastTick; ++tick) writer.record_tick(show.ticks[tick]);
  }
  const auto report = verify_recording(config).value();
  EXPECT_TRUE(report.has_passed());
  EXPECT_EQ(report.ticks.sink_run_count, 2);
  EXPECT_EQ(report.ticks.tick_count, std::ssize(show.ticks) - 1);
}

class RecordedPair : public RecordedShow {
 protected:
  RecordedPair() {
    config = initialize_cluster(
                 directory.get_path() / "pair",
                 {.surface_count = 2, .voter_count = 3, .sink_count = 2, .asset_count = 2})
                 .value();
    show = SampleShow(config.rig, make_digest_function());
  }

  /// The backup excludes the main from tick 136 on, and is in doubt on that tick.
  void write_backup_log(std::uint64_t budget_bytes = UINT64_MAX) {
    const SinkEpoch epoch{Term(1), LogIndex(7)};
    FrameLogWriter writer(config.get_node(kSecondSinkId).data_directory, budget_bytes);
    for (auto [number, tick] : show.ticks) {
      if (number == 136) {
        writer.record_assertion({epoch, tick.tick});
        tick.is_in_doubt = true;
        tick.records.clear();
      }
      if (number >= 136) tick.sink_epoch = epoch;
      writer.record_tick(tick);
    }
  }
};

TEST_F(RecordedPair, VerifiesAndExportsWhatTheDisplaysShowed) {
  write_recording();
  write_backup_log();
  const auto report = verify_recording(config).value();
  EXPECT_TRUE(report.has_passed());
  EXPECT_EQ(report.ticks.defects.blank, 1);
  EXPECT_EQ(report.pairs.at(0).backup_tick_count, 3);

  const auto expect_row = [](const auto& rows, const std::string& pattern) {
    EXPECT_THAT(rows, testing::Contains(testing::MatchesRegex(pattern)));
  };
  const auto rows = export_lines(export_frames, "");
  expect_row(rows, "135,.*,presented,0,sink");
  expect_row(rows, "136,.*,blank,0,");
  expect_row(rows, "137,.*,presented,0,sink-1");
  expect_row(export_lines(export_frames, "sink"), "136,.*,presented,0,sink");
  expect_row(export_lines(export_frames, "sink-1"), "135,.*,presented,0,sink-1");
  expect_row(export_lines(export_ticks), "sink-1,assertion,136,1,7,,");
  expect_row(export_lines(export_ticks), "sink-1,in_doubt,136,1,7,[0-9]+,[0-9]+");
  std::stringstream output;
  EXPECT_EQ(export_frames(config, output, "voter-0").error().message,
            "no sink is named \"voter-0\"");
}

TEST_F(RecordedPair, EndsWithTheFirstLogThatWasCopiedFromAPresentingSink) {
  write_backup_log();
  show.ticks.erase(show.ticks.upper_bound(134), show.ticks.end());
  write_recording();
  write_collection_file(config.directory, {ShowFrame(133)});
  EXPECT_EQ(verify_recording(config).value().ticks.tick_count, 35);
  write_collection_file(config.directory, {ShowFrame(138)});
  EXPECT_EQ(verify_recording(config).value().ticks.tick_count, 40);
}

TEST_F(RecordedPair, OmitsTheTicksThatRotationRemovedFromEitherLog) {
  write_backup_log(2000);
  show.remove_records(105, 106, 0);
  write_recording();
  const auto report = verify_recording(config).value();
  EXPECT_TRUE(report.has_passed());
  EXPECT_GT(report.ticks.first_tick, ShowFrame(106));
  EXPECT_EQ(report.ticks.sink_run_count, 1);
  EXPECT_THAT(report.warnings, testing::Contains(HasSubstr("frame_log_budget_mb")));
}

TEST_F(RecordedShow, FailsForAClusterThatNeverRan) {
  EXPECT_THAT(verify_recording(config).value().violations,
              ElementsAre(Key(Check::kEmptyRecording)));
}

TEST_F(RecordedShow, RejectsAMissingExplicitFile) {
  EXPECT_FALSE(verify_recording(config, {.history_file = config.directory / "missing"}));
  EXPECT_FALSE(verify_recording(config, {.stalls_file = config.directory / "missing"}));
}

TEST_F(RecordedShow, RejectsAFrameLogThatIsStillGrowing) {
  write_recording();
  const auto append_tick = [&](const ClosedTick& tick) {
    if (tick.tick == ShowFrame(110)) FrameLogWriter(get_sink_directory()).record_tick(tick);
  };
  const auto report = verify_recording(config, {.observe_tick = append_tick});
  ASSERT_FALSE(report);
  EXPECT_THAT(report.error().message, HasSubstr("stop the cluster"));
}

TEST_F(RecordedShow, ReportsADamagedFrameLog) {
  write_recording();
  flip_bit(list_frame_logs(get_sink_directory()).at(0), 500);
  EXPECT_THAT(verify_recording(config).value().violations,
              ElementsAre(Key(Check::kDamagedRecording)));
  EXPECT_GT(export_lines(export_frames, "").size(), 1);
  EXPECT_THAT(damage, ElementsAre(HasSubstr("00000001.frames: bytes")));
}

TEST_F(RecordedShow, CountsAMissingCueLogAsEmpty) {
  write_recording();
  std::filesystem::remove_all(config.get_node(NodeId(0)).data_directory);
  EXPECT_THAT(verify_recording(config).value().violations, IsEmpty());
  std::filesystem::remove_all(config.get_node(NodeId(1)).data_directory);
  EXPECT_THAT(verify_recording(config).value().violations,
              ElementsAre(Key(Check::kAcknowledgedWithoutMajority)));
}

TEST_F(RecordedShow, NeedsOneValidCopyOfTheMedia) {
  write_recording();
  for (const int player : {4, 5, 6}) flip_bit(get_media_path(NodeId(player)), 5000);
  EXPECT_THAT(verify_recording(config).value().violations, IsEmpty());
  std::filesystem::remove(get_media_path(NodeId(7)));
  const auto report = verify_recording(config);
  ASSERT_FALSE(report);
  EXPECT_THAT(report.error().message, HasSubstr("asset-1"));
}

TEST_F(RecordedShow, ExportsOnlyExecutableCuesWithTheirFinalFrames) {
  show.append_released_cue("known-only-from-ticks", 200, 138);
  show.append_released_cue("unreleased", 200, SampleShow::kLastTick + 1);
  write_recording();
  const auto lines = export_lines(export_cues, CueExport::kCues);
  ASSERT_THAT(lines, ElementsAre(HasSubstr("\"play\""), HasSubstr("\"fade\""),
                                 HasSubstr("known-only-from-ticks")));
  const auto fade = parse_json(lines[1]).value();
  EXPECT_EQ(fade.at("log_index"), 5);
  EXPECT_EQ(fade.at("assigned_frame"), 112);
  EXPECT_EQ(fade.at_pointer("/actions/0/surfaces/0"), "surface-1");
  EXPECT_THAT(damage, IsEmpty());
}

TEST_F(RecordedShow, ExportsEachListCueThatRanAndTransportOnRequest) {
  const Layer state{AssetId(1), 600};
  show.append_transport("goto",
                        {.verb = TransportVerb::kGoto,
                         .list = "main",
                         .cue_number = "1",
                         .layers = {{{SurfaceId(1)}, 7, state}},
                         .steps = {{"1", 0}, {"1.5", 4}, {"2", 5}}},
                        135);
  write_recording();
  const auto lines = export_lines(export_cues, CueExport::kCues);
  ASSERT_EQ(lines.size(), 4);
  EXPECT_EQ(lines[3], R"({"request_id":"goto","log_index":11,"assigned_frame":139,"actions":[],)"
                      R"("list":"main","cue_number":"1.5"})");
  const auto transport =
      parse_json(export_lines(export_cues, CueExport::kCuesAndTransport).at(2)).value();
  EXPECT_EQ(transport.at_pointer("/operations/0/verb"), "goto");
  EXPECT_EQ(transport.at_pointer("/operations/0/layers/0/asset"), "asset-1");
  EXPECT_EQ(transport.at_pointer("/operations/0/layers/0/at_frame"), 135);
}

TEST_F(RecordedShow, ReportsEachPerformanceSeparately) {
  show.append_transport(
      "start", {.verb = TransportVerb::kStartPerformance, .performance_name = "Milan"}, 135);
  ++show.get_record(137, 1, 0).record.content_hash;
  write_recording();
  const auto first = verify_recording(config, {.performance = 1}).value();
  EXPECT_TRUE(first.has_passed());
  EXPECT_EQ(first.ticks.tick_count, 35);
  EXPECT_EQ(first.cues.released_count, 3);
  const auto second = verify_recording(config, {.performance = 2}).value();
  EXPECT_THAT(second.violations, ElementsAre(Key(Check::kWrongContentHash)));
  EXPECT_EQ(second.ticks.tick_count, 5);
  EXPECT_EQ(second.cues.released_count, 0);
  EXPECT_EQ(verify_recording(config).value().performances.at(1).name, "Milan");
  EXPECT_FALSE(verify_recording(config, {.performance = 3}));
}

TEST_F(RecordedShow, CountsABlankIntervalOnBothSidesOfTheStartOfAPerformance) {
  show.append_transport("start", {.verb = TransportVerb::kStartPerformance}, 135);
  show.remove_records(133, 137, 1);
  write_recording();
  for (const auto& [number, blank_count] : {std::pair(1, 2), std::pair(2, 3)}) {
    const auto report = verify_recording(config, {.performance = number}).value();
    EXPECT_EQ(report.ticks.defects.blank, blank_count);
    EXPECT_EQ(report.ticks.blank_interval_count, 1);
    EXPECT_FALSE(report.has_passed(true));
  }
}

TEST_F(RecordedShow, DamageFailsOnlyThePerformanceWhoseTicksItHides) {
  show.append_transport("start", {.verb = TransportVerb::kStartPerformance}, 135);
  show.sink_runs[135] = SinkMarker::kKept;
  write_recording();
  flip_bit(list_frame_logs(get_sink_directory()).at(0), 500);
  EXPECT_FALSE(verify_recording(config, {.performance = 1}).value().has_passed());
  const auto second = verify_recording(config, {.performance = 2}).value();
  EXPECT_TRUE(second.has_passed());
  EXPECT_THAT(second.warnings, Contains(HasSubstr("00000001.frames")));
}

/// Four runs of the sink, of ten ticks each. The second performance has the ticks 125 to 127.
class RecordedTour : public RecordedShow {
 protected:
  void SetUp() override {
    show.append_transport("start", {.verb = TransportVerb::kStartPerformance}, 125);
    show.append_transport("next", {.verb = TransportVerb::kStartPerformance}, 128);
    for (const int tick : {110, 120, 130}) show.sink_runs[tick] = SinkMarker::kKept;
  }

  void damage_frame_log(std::size_t index) const {
    flip_bit(list_frame_logs(get_sink_directory()).at(index), 400);
  }
};

TEST_F(RecordedTour, ReadsNoFrameLogOfAnotherPerformance) {
  write_recording();
  for (const std::size_t index : {0, 1, 3}) damage_frame_log(index);
  const auto report = verify_recording(config, {.performance = 2}).value();
  EXPECT_TRUE(report.has_passed(true));
  EXPECT_EQ(report.ticks.tick_count, 3);
  EXPECT_THAT(report.warnings, IsEmpty());
  EXPECT_EQ(verify_recording(config).value().violations.at(Check::kDamagedRecording).count, 3);
}

TEST_F(RecordedTour, ReadsBackToTheRestartThatMutedThePerformance) {
  for (int tick = 110; tick < 130; ++tick) show.ticks.at(tick).muted = true;
  write_recording();
  EXPECT_EQ(count_earlier_frame_logs(list_frame_logs(get_sink_directory()), ShowFrame(125)), 0);
  EXPECT_EQ(count_earlier_frame_logs(list_frame_logs(get_sink_directory()), ShowFrame(135)), 3);
}

TEST_F(RecordedTour, SkipsTheEarlierRunsIfARestartedRigWasRestoredBeforeThePerformance) {
  show.ticks.at(120).muted = true;
  write_recording();
  EXPECT_EQ(count_earlier_frame_logs(list_frame_logs(get_sink_directory()), ShowFrame(125)), 2);
}

TEST_F(RecordedTour, AcceptsALeadThatChangedAfterTheLastTickThatItRead) {
  show.append_released_cue("same-term", 200, 131);
  show.operations.emplace_back(TermStart());
  show.append_transport("last", {.verb = TransportVerb::kStartPerformance}, 139);
  auto& last = show.get_operation(static_cast<int>(show.operations.size()) - 1);
  last.request.at_frame.reset();
  last.received_frame = ShowFrame(134);
  show.sink_runs[133] = SinkMarker::kKept;
  write_recording();
  config.rig.lead_frames = 5;
  EXPECT_THAT(verify_recording(config, {.performance = 1}).value().violations, IsEmpty());
}

TEST_F(RecordedPair, ReadsTheFrameLogsOfBothSinksFromThePerformanceOn) {
  show.append_transport("start", {.verb = TransportVerb::kStartPerformance}, 135);
  show.sink_runs[120] = SinkMarker::kKept;
  write_recording();
  write_backup_log();
  flip_bit(list_frame_logs(get_sink_directory()).at(0), 500);
  const auto report = verify_recording(config, {.performance = 2}).value();
  EXPECT_TRUE(report.has_passed());
  EXPECT_EQ(report.ticks.tick_count, 5);
  EXPECT_EQ(report.pairs.at(0).backup_tick_count, 3);
  EXPECT_THAT(report.warnings, testing::Not(Contains(HasSubstr("00000001.frames"))));
}

TEST_F(RecordedShow, AcceptsAnEarlierLeadIfEveryRequestOfItsTermHasIt) {
  write_recording();
  config.rig.lead_frames = 5;
  const auto report = verify_recording(config).value();
  EXPECT_TRUE(report.has_passed());
  EXPECT_THAT(report.warnings, ElementsAre(HasSubstr("lead_frames 3")));
}

TEST_F(RecordedShow, DetectsTwoLeadsInOneTerm) {
  show.get_operation(9).received_frame = ShowFrame(114);
  write_recording();
  config.rig.lead_frames = 5;
  EXPECT_THAT(verify_recording(config).value().violations,
              ElementsAre(Key(Check::kWrongRequestedFrame)));
}

TEST_F(RecordedShow, AcceptsAnotherLeadInALaterTermOnlyAfterARestartOfTheSink) {
  show.operations.emplace_back(TermStart());
  show.append_transport("start", {.verb = TransportVerb::kStartPerformance}, 138);
  auto& stamped = show.get_operation(12);
  stamped.request.at_frame.reset();
  stamped.received_frame = ShowFrame(134);
  // The sample records hash every entry with term 1.
  show.ticks.erase(show.ticks.find(138), show.ticks.end());
  write_recording();
  EXPECT_THAT(verify_recording(config).value().violations,
              ElementsAre(Key(Check::kWrongRequestedFrame)));

  std::filesystem::remove_all(get_sink_directory() / kFramesDirectoryName);
  show.sink_runs[133] = SinkMarker::kKept;
  write_recording();
  EXPECT_THAT(verify_recording(config).value().violations, IsEmpty());
}

TEST_F(RecordedShow, RequiresTheConfiguredLeadInARehearsal) {
  write_recording();
  show.history.complete = true;
  write_history_file(config.directory / kHistoryFileName, show.history, config.rig);
  config.rig.lead_frames = 5;
  EXPECT_THAT(verify_recording(config).value().violations,
              ElementsAre(Key(Check::kWrongRequestedFrame)));
}

TEST_F(RecordedShow, WarnsOfAPerformanceThatRotationRemoved) {
  show.append_transport("start", {.verb = TransportVerb::kStartPerformance}, 120);
  write_recording(800);
  const auto report = verify_recording(config, {.performance = 1}).value();
  ASSERT_EQ(report.ticks.tick_count, 0);
  EXPECT_THAT(report.violations, IsEmpty());
  EXPECT_THAT(report.warnings, Contains(HasSubstr("frame_log_budget_mb")));
  EXPECT_FALSE(report.has_passed(true));
}

TEST_F(RecordedShow, WarnsOfAPerformanceThatWasRecordedOnAnotherDisk) {
  show.append_transport("start", {.verb = TransportVerb::kStartPerformance}, 120);
  show.ticks.erase(show.ticks.begin(), show.ticks.find(125));
  show.sink_runs[125] = SinkMarker::kKept;
  write_recording();
  const auto report = verify_recording(config, {.performance = 1}).value();
  EXPECT_THAT(report.violations, IsEmpty());
  EXPECT_TRUE(report.lacks_earlier_frame_logs);
  EXPECT_FALSE(report.has_passed(true));
}

TEST_F(RecordedShow, WarnsOfAPerformanceThatStartedDuringTheCopy) {
  show.append_transport("start", {.verb = TransportVerb::kStartPerformance}, 135);
  show.ticks.erase(show.ticks.find(133), show.ticks.end());
  write_recording();
  EXPECT_THAT(verify_recording(config, {.performance = 2}).value().violations,
              ElementsAre(Key(Check::kEmptyRecording)));
  config.profile = DirectoryProfile::kArchive;
  const auto report = verify_recording(config, {.performance = 2}).value();
  EXPECT_THAT(report.violations, IsEmpty());
  EXPECT_TRUE(report.incomplete);
}

TEST_F(RecordedShow, StrictFailsIfTheCopyEndsLongBeforeItWasStarted) {
  write_recording();
  config.profile = DirectoryProfile::kArchive;
  write_collection_file(config.directory, {ShowFrame(SampleShow::kLastTick + 60)});
  EXPECT_TRUE(verify_recording(config).value().has_passed(true));
  write_collection_file(config.directory, {ShowFrame(SampleShow::kLastTick + 180)});
  EXPECT_TRUE(verify_recording(config).value().has_passed());
  EXPECT_FALSE(verify_recording(config).value().has_passed(true));
}

TEST_F(RecordedShow, StrictFailsIfTheSinkWasDownDuringAPerformance) {
  show.append_transport("start", {.verb = TransportVerb::kStartPerformance}, 120);
  show.append_released_cue("later", 200, 138);
  show.sink_runs[135] = SinkMarker::kKept;
  show.ticks.erase(134);
  write_recording();
  EXPECT_TRUE(verify_recording(config).value().has_passed());
  EXPECT_FALSE(verify_recording(config).value().has_passed(true));
  EXPECT_FALSE(verify_recording(config, {.performance = 2}).value().has_passed(true));
  EXPECT_TRUE(verify_recording(config, {.performance = 1}).value().has_passed(true));
}

/// The sink restarts at tick 133 of a performance that starts at tick 120.
class InterruptedPerformance : public RecordedShow {
 protected:
  void SetUp() override {
    show.append_transport("start", {.verb = TransportVerb::kStartPerformance}, 120);
  }

  bool passes_strictly() {
    show.sink_runs[133] = SinkMarker::kKept;
    show.ticks.erase(132);
    write_recording();
    const auto report = verify_recording(config).value();
    EXPECT_THAT(report.violations, IsEmpty());
    return report.has_passed(true);
  }
};

TEST_F(InterruptedPerformance, FailsIfItIsEndedAfterTheOutage) {
  show.append_transport("end", {.verb = TransportVerb::kEndPerformance}, 138);
  EXPECT_FALSE(passes_strictly());
}

TEST_F(InterruptedPerformance, FailsIfTheLastOneContinuesAfterARestartOfTheRig) {
  show.ticks.at(133).muted = true;
  show.append_released_cue("later", 200, 135);
  EXPECT_FALSE(passes_strictly());
}

/// The rig is off for `duration` before tick 133, and then runs a cue.
class OvernightShutdown : public InterruptedPerformance {
 protected:
  void shut_down_rig(Duration duration) {
    for (auto& [number, tick] : show.ticks) {
      if (number >= 133) tick.presented_at += duration;
    }
    show.ticks.at(133).muted = true;
    show.append_released_cue("line-check", 200, 135);
  }
};

TEST_F(OvernightShutdown, PassesBeforeTheNextStart) {
  shut_down_rig(4h);
  EXPECT_TRUE(passes_strictly());
}

TEST_F(OvernightShutdown, FailsIfItIsShorterThanFourHours) {
  shut_down_rig(4h - 1min);
  EXPECT_FALSE(passes_strictly());
}

TEST_F(OvernightShutdown, FailsIfOnlyTheSinkWasDown) {
  shut_down_rig(4h);
  show.ticks.at(133).muted = false;
  EXPECT_FALSE(passes_strictly());
}

TEST_F(OvernightShutdown, FailsIfThePerformanceIsEndedAfterIt) {
  shut_down_rig(4h);
  show.append_transport("end", {.verb = TransportVerb::kEndPerformance}, 138);
  EXPECT_FALSE(passes_strictly());
}

TEST_F(InterruptedPerformance, FailsIfTheClockStoodStill) {
  show.append_released_cue("later", 200, 135);
  show.sink_runs[133] = SinkMarker::kKept;
  write_recording();
  EXPECT_TRUE(verify_recording(config).value().has_passed());
  EXPECT_FALSE(verify_recording(config).value().has_passed(true));
}

TEST_F(InterruptedPerformance, PassesIfOnlyTheNextStartFollows) {
  show.append_transport("next", {.verb = TransportVerb::kStartPerformance}, 138);
  EXPECT_TRUE(passes_strictly());
}

TEST_F(InterruptedPerformance, PassesIfTheRigRestartsBeforeTheNextStart) {
  show.ticks.at(133).muted = true;
  show.append_transport("next", {.verb = TransportVerb::kStartPerformance}, 138);
  EXPECT_TRUE(passes_strictly());
}

TEST_F(OvernightShutdown, PassesIfALineCheckPrecedesTheNextStart) {
  shut_down_rig(4h);
  show.append_transport("next", {.verb = TransportVerb::kStartPerformance}, 138);
  EXPECT_TRUE(passes_strictly());
}

TEST_F(InterruptedPerformance, FailsIfItContinuesAfterARestartOfTheRigAndTheNextStarts) {
  show.ticks.at(133).muted = true;
  show.append_released_cue("later", 200, 135);
  show.append_transport("next", {.verb = TransportVerb::kStartPerformance}, 138);
  EXPECT_FALSE(passes_strictly());
}

TEST_F(RecordedShow, ExportsFailInADirectoryWithoutLogs) {
  std::filesystem::remove_all(config.directory / "data");
  std::stringstream output;
  EXPECT_FALSE(export_frames(config, output, ""));
  EXPECT_FALSE(export_cues(config, output, CueExport::kCues));
}

TEST_F(RecordedShow, ExportsTheMute) {
  show.ticks[SampleShow::kLastTick].muted = true;
  write_recording();
  const auto rows = export_lines(export_frames, "");
  EXPECT_THAT(rows.at(1), testing::EndsWith(",0,sink"));
  EXPECT_THAT(rows.back(), testing::EndsWith(",1,sink"));
}

TEST_F(RecordedShow, ExportsARowForEveryRecordAndBlank) {
  show.remove_records(130, 130, 1);
  show.ticks[130].presented_at = LocalTime(987ns);
  for (auto& classified : show.ticks[130].records) classified.record.content_hash = 0xabc;
  show.ticks = {{SampleShow::kFirstTick, show.ticks[130]}};
  write_recording();
  EXPECT_THAT(
      export_lines(export_frames, ""),
      ElementsAre("tick,presented_at_ns,surface,node,epoch,show_frame,cue_sequence,content_hash,"
                  "verdict,muted,sink",
                  "130,987,surface-0,surface-0-a,1,130,2,0000000000000abc,stale_epoch,0,sink",
                  "130,987,surface-0,surface-0-a,3,130,2,0000000000000abc,standby,0,sink",
                  "130,987,surface-0,surface-0-b,2,130,2,0000000000000abc,presented,0,sink",
                  "130,987,surface-1,,,,,,blank,0,"));
}

}  // namespace
}  // namespace cuelock
