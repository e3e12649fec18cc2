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

/// Starts with an empty schedule.
struct FrameLimitTest : ScheduleLimitTest {
  int cue_count = 0;

  void SetUp() override {}
  /// Stamps `count` cues for `at_frame` as one batch. Returns the number that is accepted.
  int schedule_cues(int count, std::int64_t at_frame) {
    const auto now = rig.frame_rate.get_frame_start(frame);
    const StampInputs inputs{rig, state_machine, now, {}, media_table, snapshots};
    int accepted_count = 0;
    for (int index = 0; index < count; ++index) {
      auto request = make_play_request(std::to_string(cue_count++));
      request.at_frame = ShowFrame(at_frame);
      const auto operation = stamp_request(request, {frame}, inputs);
      if (const auto* refused = std::get_if<RefusedRequest>(&operation)) {
        EXPECT_EQ(refused->refusal.reason, RefusalReason::kScheduleFull);
      } else {
        ++accepted_count;
      }
      append_operation(operation);
    }
    return accepted_count;
  }
};

TEST_F(FrameLimitTest, CountsDecidedUndecidedAndBatchedCuesOfOneFrame) {
  EXPECT_EQ(schedule_cues(1000, 1000), 1000);
  append_operation(Outcome{log.get_last_index()});
  EXPECT_EQ(schedule_cues(1000, 1000), 1000);
  EXPECT_EQ(schedule_cues(1000, 1000), 500);
  EXPECT_EQ(schedule_cues(1000, 1001), 1000);
}

TEST_F(FrameLimitTest, CancelFreesOneCue) {
  ASSERT_EQ(schedule_cues(2501, 1000), 2500);
  ASSERT_EQ(submit_request({.request_id = "cancel", .command = Cancel{"0"}}), RefusalReason::kNone);
  EXPECT_EQ(schedule_cues(2, 1000), 1);
}

}  // namespace
}  // namespace cuelock::fixtures
