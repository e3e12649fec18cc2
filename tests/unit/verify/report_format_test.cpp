#include "api/json_reader.h"
#include "verify/verifier_fixture.h"

namespace cuelock {
namespace {

using testing::HasSubstr;
using ReportFormat = VerifierFixture;

TEST_F(ReportFormat, PrintsThePromisesAndThenTheFigures) {
  EXPECT_EQ(format_report_text(verify_show()),
            R"(P1  held         An acknowledged cue runs on every surface at its frame.
                 a majority has 3 acknowledged cues; the recording shows 2 on the assigned frame
P2  held         All surfaces show the same frame and cue sequence.
                 150 records in 40 ticks agree on show frame and cue sequence
P3  held         A takeover is fenced and leaves at most 2 blank ticks.
                 one epoch per surface; 1 takeover, at most 0 blank ticks each
P4  held         A late cue is refused or gets a later, reported frame.
                 2 cues got the requested frame; 1 deferred within limits, 1 refused
P5  held         A cut-off minority keeps playing and accepts no cue.
                 cut-off voters received 1 new attempt and acknowledged none; 11 ticks stayed correct
P6  held         A retried request runs at most once.
                 no request ran twice; the final replies to 1 retried request do not conflict

Ticks            40 from tick 100 (start-up 0, shutdown 0); sink runs 1; missing in between 0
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
  for (const auto& promise : verify_show().evaluate_promises()) {
    EXPECT_EQ(promise.status, PromiseStatus::kNoEvidence) << promise.name;
  }
}

TEST_F(ReportFormat, CountsEveryViolationButKeepsOnlyTheFirstExamples) {
  for (int tick = 105; tick < 112; ++tick) get_record(tick, 1, 0).record.cue_sequence = 0;
  const auto text = format_report_text(verify_show());
  EXPECT_THAT(text,
              HasSubstr("P2  VIOLATED     All surfaces show the same frame and cue sequence.\n"
                        "                 wrong_cue_sequence (7)"));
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
