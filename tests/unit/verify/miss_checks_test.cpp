#include "api/json_reader.h"
#include "verify/miss_format.h"
#include "verify/verifier_fixture.h"

namespace cuelock {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;

class MissChecks : public VerifierFixture {
 protected:
  void remove_ticks(int first_tick, int last_tick) {
    ticks.erase(ticks.find(first_tick), ticks.upper_bound(last_tick));
  }

  void restart_sink(int last_tick, int next_tick, Downtime downtime) {
    remove_ticks(last_tick + 1, next_tick - 1);
    sink_runs[next_tick] = SinkMarker::kKept;
    ticks.at(next_tick).downtime = downtime;
  }

  /// The change is released with `release_tick`.
  void append_service_change(bool in_service, int received_frame, int release_tick) {
    operations.emplace_back(StampedRequest{{.command = ServiceChange{SurfaceId(0), in_service}},
                                           ShowFrame(received_frame)});
    for (int tick = release_tick; tick <= kLastTick; ++tick)
      ticks.at(tick).release_index = LogIndex(operations.size());
  }

  static Step make_step(const std::string& cue_number, int offset_frames, int surface) {
    return {cue_number, offset_frames, {{ActionType::kPause, {SurfaceId(surface)}, 9}}};
  }

  /// Each cue as "REQUEST_ID/COMMAND/CUE_NUMBER FRAME SURFACE_IDS CAUSE".
  static std::vector<std::string> summarize_cues(const MissedCueList& list) {
    EXPECT_EQ(list.total_count, std::ssize(list.cues));
    std::vector<std::string> summaries;
    for (const MissedCue& cue : list.cues) {
      std::string surface_ids;
      cue.surfaces.visit_members([&](SurfaceId id) { surface_ids += std::to_string(id.value); });
      summaries.push_back(fmt::format("{}/{}/{} {} {} {}", cue.request_id, cue.command,
                                      cue.cue_number, cue.frame.value, surface_ids,
                                      describe_miss_cause(cue.cause).name));
    }
    return summaries;
  }
  [[nodiscard]] auto list_missed() const { return summarize_cues(verify_show().misses.missed); }
  [[nodiscard]] auto list_unverified() const {
    return summarize_cues(verify_show().misses.unverified);
  }
};

TEST_F(MissChecks, ReportsACueThatOneSurfaceMissed) {
  remove_records(104, 106, 1);
  expect_violations({});
  const auto text = format_report_text(report);
  EXPECT_THAT(text, HasSubstr("the recording shows 1 on the assigned frame; 1 cue MISSED\n"));
  EXPECT_THAT(text, EndsWith("Missed cue       frame 105: cue (request \"play\", acknowledged) on "
                             "surface-1: no player delivered the frame\n"
                             "Verification     INTERRUPTED: 1 dark interval; 1 cue missed\n"));
  EXPECT_THAT(text, testing::StartsWith("P1  MISSED"));
  EXPECT_EQ(parse_json(format_report_json(report, rig)).value().at("misses"), parse_json(R"({
      "missed_count": 1, "unverified_count": 0, "unverified_cues": [],
      "missed_cues": [{"request_id": "play", "log_index": 3, "command": "cue", "frame": 105,
                       "surfaces": ["surface-1"], "cause": "surface_blank", "acknowledged": true}]
      })")
                                                                                  .value());
}

TEST_F(MissChecks, ReportsTheLoggedOutcomeAndTheFinalFrame) {
  get_operation<Outcome>(10).unconfirmed_cues = {{LogIndex(5), {SurfaceId(1)}}};
  remove_records(110, 112, 1);
  EXPECT_THAT(format_miss_lines(verify_show().misses),
              HasSubstr("frame 112: cue (request \"fade\", not acknowledged)"));
}

TEST_F(MissChecks, IgnoresOtherSurfacesAndCuesThatDidNotRun) {
  remove_records(106, kLastTick, 0);
  append_released_cue("future", kLastTick + 1, 120);
  EXPECT_THAT(list_missed(), IsEmpty());
  EXPECT_THAT(list_unverified(), IsEmpty());
}

TEST_F(MissChecks, IgnoresSkippedSurfaces) {
  get_operation(3).skipped_surfaces = {SurfaceId(0)};
  for (const int surface : {0, 1}) remove_records(105, 105, surface);
  EXPECT_THAT(list_missed(), ElementsAre("play/cue/ 105 1 surface_blank"));
}

TEST_F(MissChecks, IgnoresASurfaceOnlyWhileItIsOutOfService) {
  for (const int frame : {123, 124, 127, 128}) append_released_cue("cue", frame, 120);
  append_service_change(false, 124, 126);
  append_service_change(true, 0, 128);
  remove_records(121, kLastTick, 0);
  EXPECT_THAT(list_missed(),
              ElementsAre("cue/cue/ 123 0 surface_blank", "cue/cue/ 128 0 surface_blank"));
}

TEST_F(MissChecks, AReturnToServiceWithoutAFramePrecedesLaterEntries) {
  append_service_change(false, 0, 120);
  append_service_change(true, 0, 123);
  append_released_cue("cue", 126, 123);
  restart_sink(122, 128, {4});
  EXPECT_THAT(list_missed(), ElementsAre("cue/cue/ 126 0 sink_down"));
}

TEST_F(MissChecks, OnlyTheDowntimeOfAGapIsKnownToBeMissed) {
  restart_sink(104, 113, {7});
  EXPECT_THAT(list_unverified(), ElementsAre("play/cue/ 105 01 sink_restarted"));
  EXPECT_THAT(list_missed(), ElementsAre("fade/cue/ 112 1 sink_down"));
  ticks.at(113).downtime = {8, true};
  EXPECT_THAT(list_missed(),
              ElementsAre("play/cue/ 105 01 clock_skipped", "fade/cue/ 112 1 clock_skipped"));
}

TEST_F(MissChecks, IgnoresADowntimeThatIncludesARecordedTick) {
  restart_sink(110, 113, {3});
  EXPECT_THAT(list_missed(), IsEmpty());
  EXPECT_THAT(list_unverified(), ElementsAre("fade/cue/ 112 1 sink_restarted"));
}

TEST_F(MissChecks, TicksThatWereNotStoredLeaveCuesUnverified) {
  append_released_cue("after-end", 133, 120);
  append_released_cue("future", 138, 135);
  remove_ticks(kFirstTick, 105);
  remove_ticks(112, 112);
  dropped_counts[113] = 1;
  remove_ticks(132, kLastTick);
  operations.emplace_back(Outcome{LogIndex(operations.size())});
  EXPECT_THAT(list_missed(), IsEmpty());
  EXPECT_THAT(list_unverified(),
              ElementsAre("play/cue/ 105 01 not_recorded", "fade/cue/ 112 1 not_recorded",
                          "after-end/cue/ 133 0 not_recorded"));
}

TEST_F(MissChecks, ReportsEachStepOfAChainOnItsOwnFrameAndSurfaces) {
  const std::vector steps{make_step("1", 2, 0), make_step("2", 4, 1), make_step("3", 6, 0),
                          make_step("4", 7, 0)};
  append_transport("go", {.list = "main", .cue_number = "1", .steps = steps}, 122);
  remove_records(122, 128, 0);
  EXPECT_THAT(list_missed(),
              ElementsAre("go/cue/1 124 0 surface_blank", "go/cue/3 128 0 surface_blank"));
  EXPECT_THAT(format_report_text(verify_show()),
              HasSubstr("frame 128: cue 3 of list \"main\" (request \"go\", acknowledged)"));
}

TEST_F(MissChecks, ReportsATimecodeCueButNotItsAnchor) {
  append_transport("",
                   {.verb = TransportVerb::kAnchor,
                    .list = "songs",
                    .anchor = Anchor{.origin_frame = ShowFrame(100)},
                    .layers = {{{SurfaceId(0)}, 9}},
                    .steps = {make_step("7", 25, 0)}},
                   122);
  remove_records(122, 128, 0);
  EXPECT_THAT(list_missed(), ElementsAre("/cue/7 125 0 surface_blank"));
  EXPECT_THAT(format_report_text(verify_show()), HasSubstr("cue 7 of list \"songs\" (index 11,"));
}

TEST_F(MissChecks, ReportsAGotoAndItsImmediateCueOnce) {
  ResolvedOperation operation{.verb = TransportVerb::kGoto,
                              .list = "main",
                              .cue_number = "5",
                              .layers = {{{SurfaceId(1)}, 9}},
                              .steps = {make_step("5", 0, 0)}};
  append_transport("immediate", operation, 122);
  operation.steps[0].offset_frames = 10;
  append_transport("delayed", operation, 123);
  restart_sink(121, 124, {2});
  EXPECT_THAT(list_missed(),
              ElementsAre("immediate/cue/5 122 01 sink_down", "delayed/goto/5 123 1 sink_down"));
}

TEST_F(MissChecks, ReportsAPanicButNotTheStepsThatItEnded) {
  append_transport("go", {.list = "main", .steps = {make_step("1", 5, 0)}}, 122);
  append_transport("panic", {.verb = TransportVerb::kPanic}, 124);
  get_operation(13).resolution = std::make_shared<Resolution>(
      Resolution{get_operation(13).resolution->operations, rig.get_all_surfaces()});
  remove_records(122, 128, 0);
  EXPECT_THAT(list_missed(), ElementsAre("panic/panic/ 124 0 surface_blank"));
}

TEST_F(MissChecks, ACueBelongsToThePerformanceOfItsFrame) {
  append_released_cue("scheduled", 126, 120);
  append_transport("start", {.verb = TransportVerb::kStartPerformance}, 124);
  remove_records(105, 105, 0);
  restart_sink(122, 128, {5});
  for (const auto& [number, expected] : {std::pair{1, "play/cue/ 105 0 surface_blank"},
                                         std::pair{2, "scheduled/cue/ 126 0 sink_down"}}) {
    Verifier verifier(
        {rig, {std::vector(rig.voter_count, make_log(operations))}, get_media_digest});
    ASSERT_TRUE(verifier.select_performance(number));
    for (const auto& [frame, tick] : ticks) {
      if (sink_runs.contains(frame)) verifier.begin_sink_run();
      verifier.check_tick(tick);
    }
    EXPECT_THAT(summarize_cues(verifier.finish_report().misses.missed), ElementsAre(expected));
  }
}

TEST_F(MissChecks, BoundsTheListsAndNotTheCounts) {
  for (int index = 0; index < kMaxListedCuesPerCause + 5; ++index)
    append_released_cue(std::to_string(index), 124, 120);
  append_released_cue("last", 126, 120);
  remove_records(124, 124, 0);
  restart_sink(125, 127, {1});
  const MissFigures misses = verify_show().misses;
  EXPECT_EQ(misses.missed.total_count, kMaxListedCuesPerCause + 6);
  ASSERT_EQ(std::ssize(misses.missed.cues), kMaxListedCuesPerCause + 1);
  EXPECT_EQ(misses.missed.cues.back().request_id, "last");
  const auto text = format_miss_lines(misses);
  EXPECT_EQ(std::ranges::count(text, '\n'), 201);
  EXPECT_THAT(text, EndsWith("Missed cue       and 9806 more; see --json\n"));
}

TEST(MissFormat, KeepsEachCueOnOneShortLine) {
  MissFigures misses{.surface_names = std::vector<std::string>(48, "s")};
  misses.missed = {2,
                   {{.request_id = "line\nbreak", .surfaces = SurfaceSet::make_prefix(48)},
                    {.surfaces = SurfaceSet::make_prefix(47)}}};
  const auto text = format_miss_lines(misses);
  EXPECT_EQ(std::ranges::count(text, '\n'), 2);
  EXPECT_THAT(text, HasSubstr(" on all 48 surfaces: "));
  EXPECT_THAT(text, HasSubstr(" on s, s, s, s, s, s, s, s and 39 more: "));
}

}  // namespace
}  // namespace cuelock
