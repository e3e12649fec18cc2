// Requests that name the show and the playhead that their sender saw.

#include "sequencer/stamping.h"
#include "support/voter_state_machine_fixture.h"

namespace cuelock::fixtures {
namespace {

struct RequestGuardTest : StateMachineFixture {
  MediaTable media_table{context};
  SnapshotBuilder snapshots{context, log};

  void SetUp() override { ASSERT_EQ(load_show(), RefusalReason::kNone); }

  RefusalReason submit_request(Request request) {
    request.request_id = request.console = std::to_string(log.get_last_index().value);
    const ShowFrame frame(10);
    const auto operation = stamp_request(
        request, {frame},
        {rig, state_machine, rig.frame_rate.get_frame_start(frame), {}, media_table, snapshots});
    append_operation(operation);
    const auto* refused = std::get_if<RefusedRequest>(&operation);
    return refused == nullptr ? RefusalReason::kNone : refused->refusal.reason;
  }
  RefusalReason load_show(std::optional<LogIndex> expected_show_index = {}) {
    auto part = split_show({.lists = {{"main", {{"1"}, {"2"}, {"3"}}}}}, "load", "").at(0);
    part.expected_show_index = expected_show_index;
    return submit_request(part);
  }
};

TEST_F(RequestGuardTest, GoForAnEarlierShowIsRefused) {
  Request go{.command = TransportCommand{{{TransportVerb::kGo}}},
             .expected_cue_number = "1",
             .expected_show_index = log.get_last_index()};
  load_show();
  const auto show_index = log.get_last_index();
  EXPECT_EQ(submit_request(go), RefusalReason::kPlayheadMoved);
  go.expected_show_index = show_index;
  EXPECT_EQ(submit_request(go), RefusalReason::kNone);
}

TEST_F(RequestGuardTest, BackFromAnotherPlayheadIsRefused) {
  submit_request({.command = TransportCommand{{{TransportVerb::kGo, "main", "3"}}}});
  for (const std::int64_t index : {0, 2, 3}) {
    EXPECT_EQ(submit_request({.command = TransportCommand{{{TransportVerb::kBack}}},
                              .expected_playhead_index = index}),
              index == 3 ? RefusalReason::kNone : RefusalReason::kPlayheadMoved);
  }
}

TEST_F(RequestGuardTest, OnlyOneOfTwoLoadsForTheSameShowIsAccepted) {
  const auto show_index = log.get_last_index();
  EXPECT_EQ(load_show(show_index), RefusalReason::kNone);
  EXPECT_EQ(load_show(show_index), RefusalReason::kShowChanged);
}

}  // namespace
}  // namespace cuelock::fixtures
