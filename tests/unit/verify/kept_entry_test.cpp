#include "verify/verifier_fixture.h"

namespace cuelock {
namespace {

class KeptEntryChecks : public VerifierFixture {
 protected:
  /// A Reschedule that is released at tick 138 keeps every entry.
  void keep_entries() {
    const LogIndex last_index(std::ssize(operations));
    operations.emplace_back(Reschedule{
        .release_index = last_index, .frame = ShowFrame(138), .is_release_unknown = true});
    for (int tick = 138; tick <= kLastTick; ++tick) ticks[tick].release_index = last_index + 1;
  }
};

TEST_F(KeptEntryChecks, AcceptsALateReleaseOnlyAtTheStartOfASink) {
  append_released_cue("kept", 137, 138);
  const ClosedTick without_cue = ticks[137];
  execute_cue(11, 137);
  ticks[137] = without_cue;
  keep_entries();
  expect_violations({Check::kReleasedLate});
  sink_runs[138] = SinkMarker::kPossiblyLost;
  expect_violations({});
}

TEST_F(KeptEntryChecks, DetectsTheAcknowledgementOfACancelWhoseTargetWasShown) {
  append_released_cue("target", 136, 130);
  execute_cue(11, 136, 137);
  append_released_cue("late-cancel", 135, 132);
  for (int tick = 132; tick < 138; ++tick) ticks[tick].release_index = LogIndex(11);
  get_attempt("late-cancel").request.command = get_operation(12).request.command = Cancel{"target"};
  get_operation(12).target_index = LogIndex(11);
  get_operation(12).target_frame = ShowFrame(136);
  keep_entries();
  sink_runs[138] = SinkMarker::kPossiblyLost;
  operations.emplace_back(Outcome{LogIndex(12), {{LogIndex(12), rig.get_all_surfaces()}}});
  expect_violations({});
  operations.back() = Outcome{LogIndex(12)};
  expect_violations({Check::kReleasedLate});
}

}  // namespace
}  // namespace cuelock
