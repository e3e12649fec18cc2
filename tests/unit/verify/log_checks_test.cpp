#include "verify/verifier_fixture.h"
#include "wire/operation_codec.h"

namespace cuelock {
namespace {

constexpr std::size_t kSinkNode = 3;

class LogChecks : public VerifierFixture {
 protected:
  Log make_log_prefix(int last_index) {
    return make_log({operations.begin(), operations.begin() + last_index});
  }

  Log make_log_with_stale_entry(int last_common_index) {
    Log log = make_log_prefix(last_common_index);
    log.append_entry(encode_entry(Term(0), TermStart{}));
    return log;
  }

  /// A cue is presented from tick 135. The sink restarts at tick 137, and the cue moves to 138.
  void revoke_presented_cue(SinkMarker marker, const Operation& entry_before_restart) {
    append_released_cue("revoked", 135, 133);
    execute_cue(11, 135, 136);
    operations.push_back(entry_before_restart);
    operations.emplace_back(Reschedule{LogIndex(9), ShowFrame(138)});
    sink_runs[137] = marker;
    for (int tick = 137; tick <= kLastTick; ++tick) ticks[tick].release_index = LogIndex(13);
    execute_cue(11, 138);
  }
};

TEST_F(LogChecks, AcceptsAMinorityWithAnUncommittedSuffix) {
  replaced_logs[0] = make_log_with_stale_entry(4);
  expect_violations({});
}

TEST_F(LogChecks, DetectsDifferentEntriesAtOnePosition) {
  auto changed = operations;
  changed.back() = TermStart{};
  replaced_logs[2] = make_log(changed);
  expect_violations({Check::kLogsDiverge});
}

TEST_F(LogChecks, DetectsAConflictBelowAVotersKnownRelease) {
  replaced_logs[0] = make_log_with_stale_entry(4);
  replaced_logs[0].append_entry(encode_entry(Term(0), Outcome{LogIndex(5)}));
  expect_violations({Check::kLogsDiverge});
}

TEST_F(LogChecks, DetectsAConflictInTheSinksLog) {
  replaced_logs[kSinkNode] = make_log_with_stale_entry(4);
  expect_violations({Check::kLogsDiverge});
}

TEST_F(LogChecks, DetectsAReleasedEntryThatNoLogHas) {
  ticks[kLastTick].release_index = LogIndex(11);
  expect_violations({Check::kReleasedEntryLost});
}

TEST_F(LogChecks, DetectsAnAcknowledgedCueOnAMinority) {
  replaced_logs[0] = replaced_logs[1] = make_log_prefix(7);
  expect_violations({Check::kAcknowledgedWithoutMajority});
}

TEST_F(LogChecks, DetectsAReleasedCueOnAMinority) {
  append_released_cue("minority", 200, 138);
  replaced_logs[0] = replaced_logs[1] = make_log_prefix(10);
  replaced_logs[kSinkNode] = make_log_prefix(11);
  expect_violations({Check::kReleasedWithoutMajority});
}

TEST_F(LogChecks, IgnoresAnUnreleasedCue) {
  append_released_cue("unreleased", 135, kLastTick + 1);
  replaced_logs[0] = replaced_logs[1] = make_log_prefix(10);
  expect_violations({});
  EXPECT_EQ(report.cues.release_index, LogIndex(9));
}

TEST_F(LogChecks, TakesAReleaseAfterTheLastTickFromTheSinksLog) {
  append_released_cue("last", 200, kLastTick + 1);
  replaced_logs[kSinkNode] = make_log_prefix(11);
  expect_violations({});
  EXPECT_EQ(report.cues.release_index, LogIndex(11));
}

TEST_F(LogChecks, InfersTheReleaseOfARescheduleFromAnOutcomeBelowIt) {
  append_released_cue("last", 139, kLastTick + 1);
  operations.emplace_back(Reschedule{LogIndex(9), ShowFrame(145)});
  operations.emplace_back(Outcome{LogIndex(11)});
  expect_violations({});
  EXPECT_EQ(report.cues.release_index, LogIndex(12));
  EXPECT_EQ(report.cues.max_deferral_frames, 6);
}

TEST_F(LogChecks, DetectsAReleaseAfterTheAssignedFrame) {
  append_released_cue("late", 137, 138);
  const ClosedTick without_cue = ticks[137];
  execute_cue(11, 137);
  ticks[137] = without_cue;
  expect_violations({Check::kReleasedLate});
}

TEST_F(LogChecks, AcceptsARevocationAfterTheSinkLostItsMarker) {
  revoke_presented_cue(SinkMarker::kPossiblyLost, TermStart{});
  expect_violations({});
  EXPECT_EQ(report.cues.revoked_count, 1);
}

TEST_F(LogChecks, DetectsARevocationAfterTheSinkKeptItsMarker) {
  revoke_presented_cue(SinkMarker::kKept, TermStart{});
  expect_violations({Check::kReleaseRevoked});
}

TEST_F(LogChecks, DetectsTheRevocationOfAnAcknowledgedCue) {
  revoke_presented_cue(SinkMarker::kPossiblyLost, Outcome{LogIndex(11)});
  expect_violations({Check::kReleaseRevoked});
}

TEST_F(LogChecks, DetectsACancelOfAnotherCue) {
  get_attempt("cancel").request.command = get_operation(9).request.command = Cancel{"fade"};
  expect_violations({Check::kInvalidCancel});
}

TEST_F(LogChecks, DetectsACancelAtItsTargetsFrame) {
  get_reply("cancel").assigned_frame = get_operation(9).assigned_frame = ShowFrame(130);
  expect_violations({Check::kInvalidCancel});
}

TEST_F(LogChecks, DetectsARequestedFrameThatIgnoresTheRequest) {
  get_reply("cancel").received_frame = get_operation(9).received_frame = ShowFrame(114);
  get_attempt("fade").request.delay_frames = get_operation(5).request.delay_frames = 5;
  get_attempt("stop").request.at_frame = get_operation(8).request.at_frame = ShowFrame(129);
  expect_violations({Check::kWrongRequestedFrame});
  EXPECT_EQ(report.violations[Check::kWrongRequestedFrame].count, 3);
}

TEST_F(LogChecks, DetectsADeferralPastMaxDelayFrames) {
  get_attempt("fade").request.max_delay_frames = get_operation(5).request.max_delay_frames = 2;
  expect_violations({});
  get_attempt("fade").request.max_delay_frames = get_operation(5).request.max_delay_frames = 1;
  expect_violations({Check::kAssignedFrameOutOfRange});
}

TEST_F(LogChecks, DetectsAFrameBeforeTheRequestedOne) {
  get_reply("stop").assigned_frame = get_operation(8).assigned_frame = ShowFrame(129);
  expect_violations({Check::kAssignedFrameOutOfRange});
}

TEST_F(LogChecks, DetectsARequestIdThatRanTwice) {
  append_released_cue("play", 200, 138);
  expect_violations({Check::kRequestRanTwice});
}

TEST_F(LogChecks, AcceptsARequestIdInTheNextPerformanceOnlyIfItWasSentAgain) {
  append_released_cue("again", 200, 131);
  append_transport("start", {TransportVerb::kStartPerformance}, 135);
  append_released_cue("again", 200, 138);
  expect_violations({});
  history.attempts.pop_back();
  expect_violations({Check::kRequestRanTwice});
}

TEST_F(LogChecks, DetectsAChangeOfPerformanceThatRanTwice) {
  append_transport("start", {TransportVerb::kStartPerformance}, 135);
  append_transport("start", {TransportVerb::kStartPerformance}, 138);
  expect_violations({Check::kRequestRanTwice});
}

TEST_F(LogChecks, AcceptsAutomaticServiceChanges) {
  for (const bool in_service : {false, true}) {
    operations.emplace_back(StampedRequest{{.command = ServiceChange{SurfaceId(1), in_service}}});
  }
  expect_violations({});
}

}  // namespace
}  // namespace cuelock
