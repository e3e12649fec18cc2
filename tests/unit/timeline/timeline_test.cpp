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

TEST_F(TimelineTest, ThousandsOfCuesShortenTheMediaHorizonExceptForAnUnreleasedCue) {
  const auto list_frames = [&](int release_index, int step_horizon) {
    timeline.follow_log(LogIndex(release_index));
    std::vector<std::int64_t> frames;
    for (const auto& need : timeline.list_media_needs(ShowFrame(30), ShowFrame(step_horizon)))
      frames.push_back(need.frame.value);
    return frames;
  };
  for (int index = 0; index < 5000; ++index)
    append_operation(make_stamped_cue("released", index < 2500 ? 20 : 21));
  EXPECT_EQ(list_frames(5000, 8), (std::vector<std::int64_t>{20}));
  EXPECT_EQ(list_frames(5000, 21), (std::vector<std::int64_t>{20, 21}));
  append_operation(make_stamped_cue("unreleased", 22));
  append_operation(make_stamped_cue("unreleased", 3));
  EXPECT_EQ(list_frames(5000, 8), (std::vector<std::int64_t>{3, 20, 21, 22}));
}

TEST_F(TimelineTest, PlayOfARemovedAssetFromAnOlderLogChangesNoLayerAndCancelsNoFollow) {
  const Action play{.surfaces = {SurfaceId(0)}};
  const ResolvedOperation chain{.steps = {{"1", 0, {play}, LayerAddress{}}, {"2"}}};
  append_operation(StampedRequest{.request = {.command = TransportCommand{{{}}}},
                                  .assigned_frame = ShowFrame(10),
                                  .resolution = std::make_shared<Resolution>(Resolution{{chain}})});
  const Action removed_play{.surfaces = {SurfaceId(0)}, .asset = AssetId(99)};
  append_operation(StampedRequest{.request = {.command = Cue{{removed_play}}},
                                  .assigned_frame = ShowFrame(11),
                                  .affects_follows = true});
  EXPECT_EQ(get_cue_sequence(2, 11), 2);
  EXPECT_FALSE(timeline.get_state().layers[0].empty());
  EXPECT_EQ(timeline.get_state().layers[0].asset, play.asset);
  EXPECT_EQ(get_cue_sequence(2, 100'000), 3);
}

TEST_F(TimelineTest, StartOfAPerformanceFromAnOlderLogKeepsTheLevels) {
  const Action level{.type = ActionType::kLevel, .surfaces = {SurfaceId(0)}};
  append_operation(
      StampedRequest{.request = {.command = Cue{{level}}}, .assigned_frame = ShowFrame(1)});
  for (const bool resets_controls : {false, true}) {
    constexpr auto kVerb = TransportVerb::kStartPerformance;
    const ShowFrame frame(log.get_last_index().value + 1);
    append_operation(StampedRequest{.request = {.command = TransportCommand{{{kVerb}}}},
                                    .assigned_frame = frame,
                                    .resolution = std::make_shared<Resolution>(Resolution{
                                        {{.verb = kVerb, .resets_controls = resets_controls}}})});
    timeline.follow_log(log.get_last_index());
    EXPECT_EQ(timeline.advance_to(frame).layers[0].attenuation, resets_controls ? 0 : kFullOpacity);
  }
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
