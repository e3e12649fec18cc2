#include "sequencer/stamping.h"

#include "support/voter_state_machine_fixture.h"

namespace cuelock::fixtures {
namespace {

/// Starts with a full schedule: 20 cues of 1,000 actions at frame 1,000.
struct ScheduleLimitTest : StateMachineFixture {
  MediaTable media_table{context};
  SnapshotBuilder snapshots{context, log};
  ShowFrame frame{10};

  void SetUp() override {
    for (int index = 0; index < 20; ++index)
      ASSERT_EQ(schedule_cue(std::to_string(index)), RefusalReason::kNone);
  }
  RefusalReason submit_request(const Request& request) {
    append_operation(stamp_request(
        request, {frame},
        {rig, state_machine, rig.frame_rate.get_frame_start(frame), {}, media_table, snapshots}));
    return state_machine.find_record(hash_bytes_wide(request.request_id), 0)->get_reply().reason;
  }
  RefusalReason schedule_cue(const std::string& request_id) {
    return submit_request({.request_id = request_id,
                           .command = Cue{std::vector(1000, Action{.surfaces = {SurfaceId(0)}})},
                           .delay_frames = 990});
  }
};

TEST_F(ScheduleLimitTest, RefusesOnlyScheduledCues) {
  EXPECT_EQ(schedule_cue("scheduled"), RefusalReason::kScheduleFull);
  EXPECT_EQ(submit_request(make_play_request("immediate")), RefusalReason::kNone);
}

TEST_F(ScheduleLimitTest, DecidedCancelFreesItsTarget) {
  ASSERT_EQ(submit_request({.request_id = "cancel", .command = Cancel{"0"}}), RefusalReason::kNone);
  append_operation(Outcome{log.get_last_index()});
  EXPECT_EQ(schedule_cue("first"), RefusalReason::kNone);
  EXPECT_EQ(schedule_cue("second"), RefusalReason::kScheduleFull);
}

TEST_F(ScheduleLimitTest, CuesStopCountingAtTheirFrame) {
  frame = ShowFrame(1000);
  EXPECT_EQ(schedule_cue("later"), RefusalReason::kNone);
}

}  // namespace
}  // namespace cuelock::fixtures
