#include "report/page.h"

#include <gmock/gmock.h>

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
