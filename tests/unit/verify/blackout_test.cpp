#include "verify/verifier_fixture.h"

namespace cuelock {
namespace {

using testing::HasSubstr;

class Blackouts : public VerifierFixture {
 protected:
  void mute_ticks(int first_tick, int last_tick) {
    for (int tick = first_tick; tick <= last_tick; ++tick) ticks.at(tick).muted = true;
  }

  /// The show clock stands still.
  void stop_rig(int next_tick, Duration duration) {
    sink_runs[next_tick] = SinkMarker::kKept;
    for (int tick = next_tick; tick <= kLastTick; ++tick) ticks.at(tick).presented_at += duration;
  }

  /// The report's last line.
  std::string find_result() {
    expect_violations({});
    const auto text = format_report_text(report);
    return text.substr(text.rfind("Verification"));
  }
};

TEST_F(Blackouts, SinkOutageWithoutACueDoesNotPass) {
  stop_rig(133, 19s);
  EXPECT_EQ(find_result(), "Verification     INTERRUPTED: black for 19.0 s\n");
  EXPECT_FALSE(report.has_passed(true));
}

TEST_F(Blackouts, DurationIncludesTheMuteAfterARestart) {
  stop_rig(113, 2s);
  mute_ticks(113, 136);
  EXPECT_THAT(find_result(), HasSubstr("black for 2.4 s"));
  EXPECT_THAT(format_report_text(report),
              HasSubstr("from tick 113: 2.42 s (2.02 s without a sink, 0.40 s muted after a"));
}

TEST_F(Blackouts, CueUnderTheMuteAfterARestartIsMissed) {
  stop_rig(110, 2s);
  mute_ticks(110, 115);
  EXPECT_THAT(find_result(), HasSubstr("1 cue missed"));
  EXPECT_THAT(format_report_text(report),
              AllOf(HasSubstr("P1  MISSED"), HasSubstr("still muted after a restart")));
}

TEST_F(Blackouts, OperatorsMuteIsNone) {
  mute_ticks(103, 136);
  EXPECT_THAT(find_result(), HasSubstr("passed"));
  stop_rig(110, 2s);
  EXPECT_EQ(find_result(), "Verification     INTERRUPTED: black for 2.0 s\n");
}

TEST_F(Blackouts, LossOfEveryPlayerIsOne) {
  for (const int surface : {0, 1}) remove_records(131, 136, surface);
  EXPECT_THAT(find_result(), HasSubstr("INTERRUPTED: black for 0.1 s"));
}

TEST_F(Blackouts, PausedSinkIsOneOutsideHostStalls) {
  history.cut_offs.clear();
  const LocalTime resume_time = get_tick_start(138);
  for (int tick = 126; tick < 138; ++tick) {
    ticks.at(tick).presented_at = resume_time;
    ticks.at(tick).lateness = resume_time - get_tick_start(tick);
  }
  EXPECT_THAT(find_result(), HasSubstr("INTERRUPTED: black for 0.2 s"));
  stalls = {{get_tick_start(126), resume_time}};
  EXPECT_THAT(find_result(), HasSubstr("passed"));
}

TEST_F(Blackouts, DarkSurfaceDoesNotPass) {
  remove_records(131, 136, 1);
  EXPECT_EQ(find_result(), "Verification     INTERRUPTED: 1 dark interval\n");
}

TEST_F(Blackouts, OutageAfterTheEndOfThePerformanceIsNone) {
  append_transport("end", {.verb = TransportVerb::kEndPerformance}, 125);
  stop_rig(133, 19s);
  EXPECT_THAT(find_result(), HasSubstr("passed"));
}

}  // namespace
}  // namespace cuelock
