#include "api/json_reader.h"
#include "verify/verifier_fixture.h"

namespace cuelock {
namespace {

using testing::HasSubstr;
using ReportFormat = VerifierFixture;

TEST_F(ReportFormat, PrintsOneLinePerPromiseAndThenTheFigures) {
  EXPECT_EQ(
      format_report_text(verify_show()),
      R"(P1  held         3 acknowledged cues are on a majority; 2 were due and took effect on their frames
P2  held         150 records in 40 ticks agree on show frame and cue sequence
P3  held         one epoch per surface; 1 takeovers, at most 0 blank ticks each
P4  held         2 cues got their requested frames, 1 were deferred within limits, 1 refused
P5  held         cut-off voters acknowledged none of 1 new attempts; 11 ticks stayed correct
P6  held         no request ran twice; 1 retried requests have no conflicting final replies

Ticks            40 (start-up 0, shutdown 0); sink runs 1; missing ticks 0
Defective ticks  0 (split 0, blank 0, rewound 0, skipped 0, wrong content 0, late 0)
  outside stalls 0 (split 0, blank 0, rewound 0, skipped 0, wrong content 0, late 0)
Tick lateness    at most 0.05 ms
Takeovers        1 (at most 0 blank ticks each); dark intervals 0
Records          80 presented, 70 standby, 1 rejected for a stale epoch
Cues             3 released, 3 acknowledged, 1 cancelled, 1 refused, 0 revoked
Deferrals        1 (at most 2 frames each)
Client attempts  7
Verification     passed
)");
}

TEST_F(ReportFormat, ClaimsNoPromiseWithoutEvidence) {
  history = {};
  EXPECT_THAT(format_report_text(verify_show()), HasSubstr("P5  no evidence"));
  EXPECT_THAT(format_report_text(verify_show()), HasSubstr("P6  no evidence"));
  ticks.clear();
  operations.clear();
  for (const auto& promise : verify_show().judge_promises()) {
    EXPECT_EQ(promise.status, PromiseStatus::kNoEvidence) << promise.name;
  }
}

TEST_F(ReportFormat, CountsEveryViolationButKeepsOnlyTheFirstExamples) {
  for (int tick = 105; tick < 112; ++tick) get_record(tick, 1, 0).record.cue_sequence = 0;
  const auto text = format_report_text(verify_show());
  EXPECT_THAT(text, HasSubstr("P2  VIOLATED     wrong_cue_sequence (7)"));
  EXPECT_THAT(text,
              HasSubstr("tick 109: the record of surface-1-a has cue_sequence 0; expected 1"));
  EXPECT_THAT(text, testing::Not(HasSubstr("tick 110")));
  EXPECT_THAT(text, testing::EndsWith("FAILED\n"));
}

TEST_F(ReportFormat, EncodesJson) {
  ++get_record(110, 1, 0).record.content_hash;
  const auto json = parse_json(format_report_json(verify_show(), rig)).value();
  EXPECT_FALSE(json.at("passed").as_bool());
  EXPECT_EQ(json.at_pointer("/promises/P1/status"), "violated");
  EXPECT_EQ(json.at_pointer("/promises/P2/status"), "held");
  EXPECT_EQ(json.at_pointer("/violations/wrong_content_hash/count"), 1);
  EXPECT_EQ(json.at_pointer("/ticks/defects/wrong_content"), 1);
  EXPECT_EQ(json.at_pointer("/ticks/takeovers/0/node"), "surface-0-b");
  EXPECT_EQ(json.at_pointer("/cues/deferred_count"), 1);
}

}  // namespace
}  // namespace cuelock
