#include "sequencer/stamping.h"

#include <gtest/gtest.h>

#include "storage/memory_page_store.h"
#include "support/core_fixtures.h"
#include "wire/operation_codec.h"

namespace cuelock::fixtures {
namespace {

/// Starts with a full schedule: 20 cues of 1,000 actions at frame 1,000.
struct ScheduleLimitTest : testing::Test {
  Rig rig = make_rig();
  NodeContext context{rig};
  Log log;
  MemoryPageStore page_store;
  Ledger ledger{context, log, page_store};
  MediaTable media_table{context};
  ShowFrame frame{10};

  void SetUp() override {
    for (int index = 0; index < 20; ++index)
      ASSERT_EQ(schedule_cue(std::to_string(index)), RefusalReason::kNone);
  }
  void append_operation(const Operation& operation) {
    log.append_entry(encode_entry(Term(1), operation));
    ledger.follow_log();
  }
  RefusalReason submit_request(const Request& request) {
    append_operation(stamp_request(
        request, frame, {rig, ledger, rig.frame_rate.get_frame_start(frame), {}, media_table}));
    return ledger.find_record(hash_bytes_wide(request.request_id), 0)->get_reply().reason;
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
