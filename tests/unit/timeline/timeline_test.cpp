#include "timeline/timeline.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "support/core_fixtures.h"
#include "wire/operation_codec.h"

namespace cuelock::fixtures {
namespace {

struct TimelineTest : testing::Test {
  Rig rig = make_rig();
  NodeContext context{rig, rig.get_player(SurfaceId(0), 0)};
  Log log;
  SnapshotBuilder snapshots{context, log};
  Timeline timeline{context, log, snapshots};

  void append_operation(const Operation& operation, int term = 1) {
    log.append_entry(encode_entry(Term(term), operation));
  }
  std::int64_t get_cue_sequence(int release_index, int frame) {
    timeline.follow_log(LogIndex(release_index));
    return timeline.advance_to(ShowFrame(frame)).history.cue_sequence;
  }
};

TEST_F(TimelineTest, ExecutesOnlyReleasedCuesAtTheirRescheduledFrames) {
  append_operation(make_stamped_cue("released", 10));
  append_operation(make_stamped_cue("moved", 10));
  append_operation(make_stamped_cue("refused", 10));
  append_operation(make_stamped_cue("later", 30));
  EXPECT_EQ(get_cue_sequence(1, 11), 1);
  append_operation(Reschedule{LogIndex(1), ShowFrame(14), {}, {{LogIndex(3), {}}}});
  EXPECT_EQ(get_cue_sequence(5, 13), 1);
  EXPECT_EQ(get_cue_sequence(5, 14), 2);
  EXPECT_EQ(get_cue_sequence(5, 30), 3);
}

TEST_F(TimelineTest, LateCancelUndoesItsTarget) {
  append_operation(make_stamped_cue("target", 30));
  EXPECT_EQ(get_cue_sequence(1, 30), 1);
  append_operation(StampedRequest{.request = {.command = Cancel{"target"}},
                                  .assigned_frame = ShowFrame(20),
                                  .target_index = LogIndex(1),
                                  .target_frame = ShowFrame(30)});
  EXPECT_EQ(get_cue_sequence(2, 31), 0);
}

TEST_F(TimelineTest, ForgetsAReplacedReschedule) {
  append_operation(make_stamped_cue("a", 10));
  append_operation(Reschedule{LogIndex(0), ShowFrame(50)});
  EXPECT_EQ(get_cue_sequence(0, 11), 0);
  log.truncate_after(LogIndex(1));
  append_operation(Reschedule{LogIndex(0), ShowFrame(20)}, 2);
  EXPECT_EQ(get_cue_sequence(2, 20), 1);
}

TEST_F(TimelineTest, FollowsARescheduleOfAReleaseThatTheSinkLost) {
  append_operation(make_stamped_cue("a", 10));
  EXPECT_EQ(get_cue_sequence(1, 10), 1);
  append_operation(Reschedule{LogIndex(0), ShowFrame(50)});
  EXPECT_EQ(get_cue_sequence(2, 49), 0);
  EXPECT_EQ(get_cue_sequence(2, 50), 1);
}

TEST_F(TimelineTest, SnapshotAndTailGiveTheSameStateAsTheWholeLog) {
  rig.snapshot_interval = 5;
  append_operation(make_stamped_cue("moved", 10));
  append_operation(make_stamped_cue("scheduled", 90));
  append_operation(make_stamped_cue("unsettled", 30));
  append_operation(Reschedule{LogIndex(0), ShowFrame(20)});
  append_operation(Outcome{LogIndex(2), {}, ShowFrame(25)});
  ASSERT_EQ(get_cue_sequence(5, 95), 3);

  NodeContext voter_context{rig, NodeId(0)};
  SnapshotBuilder source(voter_context, log);
  ASSERT_TRUE(source.fold_batch(LogIndex(5)));
  EXPECT_EQ(source.get_schedule().get_state().history.cue_sequence, 1);
  auto tail = log;
  tail.discard_through(LogIndex(2));
  SnapshotBuilder installed(context, tail);
  installed.install_snapshot(source.make_snapshot(context.id));
  Timeline restarted(context, tail, installed);
  restarted.follow_log(LogIndex(5));
  const auto& state = restarted.advance_to(ShowFrame(95));
  EXPECT_EQ(state.history.hash, timeline.get_state().history.hash);
  EXPECT_EQ(get_position(state.layers[0], ShowFrame(95)).frame, 5);
}

RC_GTEST_FIXTURE_PROP(TimelineTest, HistoryDoesNotDependOnWhenReleasesArrive,
                      (const std::vector<std::pair<std::uint8_t, std::uint8_t>>& steps)) {
  for (const auto& [cue_frame, rendered_frame] : steps) {
    append_operation(make_stamped_cue("a", cue_frame));
    timeline.follow_log(log.get_last_index());
    Timeline restarted(context, log, snapshots);
    restarted.follow_log(log.get_last_index());
    RC_ASSERT(timeline.advance_to(ShowFrame(rendered_frame)).history.hash ==
              restarted.advance_to(ShowFrame(rendered_frame)).history.hash);
  }
}

}  // namespace
}  // namespace cuelock::fixtures
