#include "report/page.h"

#include <gmock/gmock.h>

#include "report/wall_clock.h"
#include "support/core_fixtures.h"
#include "wire/operation_codec.h"

namespace cuelock::report {
namespace {

using testing::HasSubstr;
using testing::Not;

struct ReportPage : testing::Test {
  Log log;
  PerformanceSummary summary;
  VerificationReport verification;

  void load_label(const std::string& label, bool is_last = true) {
    const Show show{.lists = {{.name = "main", .cues = {{.number = "1", .label = label}}}}};
    const Request request{.request_id = "load",
                          .command = ShowPart{.is_last = is_last, .fragment = show}};
    log.append_entry(encode_entry(Term(1), StampedRequest{request}));
  }
  [[nodiscard]] std::string render_html() const {
    return render_page(summary, verification, CueLabels(log), fixtures::make_rig());
  }
};

verify::LoggedRequest make_acknowledged_cue(const std::string& request_id, std::int64_t frame) {
  return {.position = fixtures::make_position(1, 10),
          .stamped = fixtures::make_stamped_cue(request_id, frame),
          .acknowledged = true};
}

TEST_F(ReportPage, OutageReplacesTheMissingTicksOfAClockThatStoodStill) {
  verification.ticks.gap_count = 1;
  verification.ticks.gaps = {{ShowFrame(10), ShowFrame(12), true, 5s}};
  EXPECT_THAT(render_html(), HasSubstr("at least 5.0 s"));
  EXPECT_THAT(render_html(), Not(HasSubstr("Missing ticks")));
  verification.ticks.gaps[0].min_outage.reset();
  EXPECT_THAT(render_html(), HasSubstr("Missing ticks"));
}

TEST(WallClock, TimeUsesTheOriginOfItsEra) {
  const std::vector<ClockBound> bounds{
      {.era = ShowTime(10s), .limit = ShowTime(25s), .wall_origin = WallTime(1000s)},
      {.era = ShowTime(20s), .limit = ShowTime(30s), .wall_origin = WallTime(5000s)},
      {.era = ShowTime(20s), .limit = ShowTime(40s), .wall_origin = WallTime(5001s)}};
  EXPECT_EQ(find_wall_time(bounds, ShowTime(5s)), std::nullopt);
  EXPECT_EQ(find_wall_time(bounds, ShowTime(15s)), WallTime(1015s));
  EXPECT_EQ(find_wall_time(bounds, ShowTime(20s)), WallTime(1020s));
  EXPECT_EQ(find_wall_time(bounds, ShowTime(22s)), WallTime(5022s));
  EXPECT_EQ(find_wall_time(bounds, ShowTime(35s)), WallTime(5036s));
  EXPECT_EQ(find_wall_time(bounds, ShowTime(45s)), std::nullopt);
}

TEST_F(ReportPage, EventsHaveTheTimeOfDayIfTheRecordingHasIt) {
  const auto rig = fixtures::make_rig();
  const auto player = rig.get_player(SurfaceId(1), 0);
  for (ShowFrame tick(600); tick < ShowFrame(840); ++tick) {
    summary.events.add_tick({.tick = tick,
                             .records = {{.player = player, .verdict = Verdict::kLate}},
                             .muted = tick >= ShowFrame(720)},
                            rig);
  }
  verification.ticks.blank_intervals = {{SurfaceId(0), ShowFrame(600), 240},
                                        {SurfaceId(1), ShowFrame(600), 240}};
  const auto event =
      fmt::format("</b>, {} black for 4.0 s: both players were down", rig.surfaces[0].name);
  EXPECT_THAT(render_html(),
              AllOf(HasSubstr("0:00:10 from the start (time of day unknown)" + event),
                    HasSubstr(rig.surfaces[1].name + " black for 4.0 s: no player delivered"),
                    HasSubstr("outputs muted for 2.0 s"), HasSubstr("an unknown date")));

  const WallTime origin(1'800'000'000s);
  summary.clock_bounds = {{.limit = ShowTime(1h), .wall_origin = origin}};
  EXPECT_THAT(render_html(), AllOf(HasSubstr(format_wall_time(origin + 10s, "%T") + event),
                                   HasSubstr(" 2027-01-1"), Not(HasSubstr("time of day unknown"))));
}

TEST_F(ReportPage, EventsIncludeReplacementsExclusionsAndServiceChanges) {
  const auto rig = fixtures::make_rig();
  const ShowPart part{.is_last = true, .fragment = {.name = "Arena"}};
  log.append_entry(encode_entry(Term(1), StampedRequest{{.command = part}, ShowFrame(120)}));
  log.append_entry(encode_entry(Term(1), HostAssignment{NodeId(1), 1, "spare-0"}));
  summary.events.read_log(log, summary.performance, rig);
  summary.events.add_request({.stamped = {{.command = ServiceChange{SurfaceId(0)}}}}, rig);
  verification.exclusions = {{"sink-1", LogIndex(1), ShowFrame(60), ShowFrame(240)}};
  EXPECT_THAT(render_html(),
              AllOf(HasSubstr("<b>Arena</b>"), HasSubstr("After 0:00:02"),
                    HasSubstr("voter-1 replaced: it moved to spare-0"),
                    HasSubstr("sink-1 excluded for 3.0 s"),
                    HasSubstr(rig.surfaces[0].name + " taken out of service automatically")));
}

TEST_F(ReportPage, UserTextIsEscaped) {
  load_label("<x-label>{{duration}}");
  auto logged = make_acknowledged_cue("\"><x-id>", 100);
  logged.stamped.request.console = "<x-console>";
  logged.stamped.request.command = TransportCommand{{{.list = "main", .cue_number = "1"}}};
  summary.add_request(logged, 3);
  summary.performance.name = "</title><x-name>";
  verification.add_violation(Check::kRequestRanTwice, "<x-violation>");
  verification.warnings.emplace_back("<x-warning>");

  const auto html = render_html();
  EXPECT_THAT(html, Not(HasSubstr("<x-")));
  EXPECT_THAT(html, HasSubstr("&lt;x-label&gt;{{duration}}"));
  for (const auto* name : {"id", "console", "name", "violation", "warning"}) {
    EXPECT_THAT(html, HasSubstr(fmt::format("&lt;x-{}&gt;", name)));
  }
}

TEST_F(ReportPage, ViolationChangesTheVerdict) {
  EXPECT_THAT(render_html(), AllOf(HasSubstr("Verification passed"), Not(HasSubstr("Violated"))));
  verification.add_violation(Check::kWrongShowFrame, "example");
  EXPECT_THAT(render_html(), AllOf(HasSubstr("Verification failed"), HasSubstr("Violated"),
                                   HasSubstr("wrong_show_frame (1)"), Not(HasSubstr("passed"))));
}

TEST_F(ReportPage, IncompleteRecordingQualifiesTheVerdict) {
  verification.incomplete = true;
  EXPECT_THAT(render_html(), AllOf(HasSubstr("the recording is incomplete"),
                                   Not(HasSubstr("Verification passed"))));
}

TEST_F(ReportPage, DarkIntervalQualifiesTheVerdictAndTheTakeoverFigure) {
  verification.ticks.defects.any = verification.ticks.max_blank_ticks_before_takeover = 238;
  EXPECT_THAT(render_html(),
              AllOf(HasSubstr("Passed, but with 238 defective ticks"),
                    HasSubstr("at most 238 blank ticks"), Not(HasSubstr("Verification passed"))));
}

TEST_F(ReportPage, BlackoutDoesNotPass) {
  verification.blackouts = {{ShowFrame(120), 6400ms, 12s}};
  EXPECT_THAT(render_html(),
              AllOf(HasSubstr("Interrupted: black for 18.4 s"),
                    HasSubstr("6.40 s without a sink, 12.00 s muted"), Not(HasSubstr("assed"))));
}

TEST_F(ReportPage, ListsBlankIntervals) {
  verification.ticks.blank_interval_count = 1;
  verification.ticks.blank_intervals = {{SurfaceId(0), ShowFrame(120), 11}};
  EXPECT_THAT(render_html(),
              HasSubstr(fmt::format("<td>120<td>{}<td>11", fixtures::make_rig().surfaces[0].name)));
}

TEST_F(ReportPage, OnlyAKnownMissQualifiesTheVerdict) {
  load_label("<x-label>");
  const MissedCue cue{"<x-id>", LogIndex(10), true,           "cue",
                      "main",   "1",          ShowFrame(120), {SurfaceId(0)}};
  verification.misses = {.unverified = {1, {cue}}, .surface_names = {"wall"}};
  EXPECT_THAT(render_html(),
              AllOf(HasSubstr("Verification passed"), HasSubstr("Unverified cues (1)"),
                    Not(HasSubstr("Missed cues (")), HasSubstr("&lt;x-label&gt;"),
                    HasSubstr("&lt;x-id&gt;<td class=\"text\">wall"), Not(HasSubstr("<x-"))));
  verification.misses.missed = {20'000, std::vector(kMaxListedCuesPerCause, cue)};
  EXPECT_THAT(render_html(),
              AllOf(HasSubstr("Interrupted: 20000 cues missed"), HasSubstr("Missed cues (20,000)"),
                    HasSubstr("the first 3,000.")));
}

TEST_F(ReportPage, TablesAreBoundedAndTheirTotalsAreNot) {
  auto logged = make_acknowledged_cue("cue", 100);
  ++logged.stamped.assigned_frame;
  for (int count = 0; count < 1'000'000; ++count) summary.add_request(logged, 3);
  const auto html = render_html();
  EXPECT_LT(html.size(), 1'000'000);
  EXPECT_THAT(html, AllOf(HasSubstr("Deferrals (1,000,000)"), HasSubstr("the first 3,000.")));
}

TEST_F(ReportPage, ScheduledDelayIsNotLatency) {
  auto logged = make_acknowledged_cue("scheduled", 1000);
  logged.stamped.received_frame = ShowFrame(10);
  logged.stamped.assigned_frame = ShowFrame(1002);
  summary.add_request(logged, 3);
  EXPECT_EQ(summary.cue_latency.compute_total().max, 5);
}

TEST_F(ReportPage, RefusalIsNeitherADeferralNorASample) {
  auto logged = make_acknowledged_cue("refused", 100);
  ++logged.stamped.assigned_frame;
  logged.acknowledged = false;
  logged.refused = true;
  logged.refusal_reason = RefusalReason::kTooLate;
  summary.add_request(logged, 3);
  EXPECT_EQ(summary.cue_latency.compute_total().count, 0);
  EXPECT_THAT(render_html(), AllOf(HasSubstr("Deferrals (0)"), HasSubstr("too_late</code>: 1")));
}

TEST_F(ReportPage, LabelIsThatOfTheLastCompleteLoad) {
  load_label("first");
  load_label("interrupted", false);
  load_label("second");
  const CueLabels labels(log);
  EXPECT_EQ(labels.find_label("main", "1", LogIndex(2)), "first");
  EXPECT_EQ(labels.find_label("main", "1", LogIndex(4)), "second");
  EXPECT_EQ(labels.find_label("main", "2", LogIndex(4)), "");
}

}  // namespace
}  // namespace cuelock::report
