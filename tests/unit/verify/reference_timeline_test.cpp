#include "verify/reference/reference_timeline.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "verify/sample_show.h"

namespace cuelock::verify {
namespace {

struct VisibleLayer {
  std::uint64_t position = 0;
  std::uint64_t opacity = kFullOpacity;
  std::uint64_t layer = 0;
};

/// Plays asset 0, which has 10 frames, on surface 0.
class ReferenceTimelineTest : public testing::Test {
 protected:
  void add_cue(int frame, Action action, bool affects_follows = true) {
    action.surfaces = {SurfaceId(0)};
    operations_.emplace_back(StampedRequest{.request = {.command = Cue{{action}}},
                                            .assigned_frame = ShowFrame(frame),
                                            .affects_follows = affects_follows});
  }

  void add_media_switch(int frame, std::int64_t frame_count) {
    const MediaSwitch media{MediaVersion(7), {frame_count}, {SurfaceId(0), SurfaceId(1)}};
    operations_.emplace_back(
        StampedRequest{.request = {.command = media}, .assigned_frame = ShowFrame(frame)});
  }

  void add_operation(int frame, const ResolvedOperation& operation) {
    operations_.emplace_back(
        StampedRequest{.request = {.command = TransportCommand{{{operation.verb}}}},
                       .assigned_frame = ShowFrame(frame),
                       .resolution = std::make_shared<Resolution>(Resolution{{operation}})});
  }

  void add_anchor(int frame, AnchorType type, int origin, const std::vector<Step>& steps) {
    add_operation(frame, {.verb = TransportVerb::kAnchor,
                          .anchor = Anchor{.type = type, .origin_frame = ShowFrame(origin)},
                          .steps = steps});
  }

  static Step make_step(std::int64_t offset, std::size_t layer) {
    return {"1", offset, {{.surfaces = {SurfaceId(0)}, .layer = layer}}};
  }

  /// Plays on layer 0 at frame 10, and on layer 1 two frames after the end of that clip.
  void add_follow() {
    Step first = make_step(0, 0);
    first.followed_layer.emplace();
    add_operation(10, {.steps = {first, make_step(2, 1)}});
  }

  void expect_layers(int frame, const std::vector<VisibleLayer>& layers) {
    const VerifierInput evidence{SampleShow::make_rig(), {}, SampleShow::compute_fake_digest};
    const Log log = SampleShow::make_log(operations_);
    VerificationReport report;
    LogInterpreter interpreter(log, report);
    ReferenceTimeline timeline(evidence, interpreter);
    timeline.apply_release(interpreter.release_entries(log.get_last_index()));
    std::vector<std::uint64_t> words;
    for (const auto& [position, opacity, layer] : layers) {
      words.insert(words.end(), {layer, 0, position, opacity, 1000 + position});
    }
    EXPECT_EQ(timeline.compute_frame(ShowFrame(frame)).content_hashes.at(0), hash_words(words))
        << "frame " << frame;
  }

 private:
  std::vector<Operation> operations_;
};

TEST_F(ReferenceTimelineTest, WrapsLoopsAndHoldsTheLastFrameOtherwise) {
  add_cue(10, {.layer = 5, .loop = true, .position_frames = 8});
  add_cue(10, {.position_frames = 8});
  expect_layers(9, {});
  expect_layers(10, {{8}, {.position = 8, .layer = 5}});
  expect_layers(13, {{9}, {.position = 1, .layer = 5}});
}

TEST_F(ReferenceTimelineTest, PausesSeeksResumesAndStops) {
  add_cue(10, {.type = ActionType::kPlay});
  add_cue(11, {.type = ActionType::kResume});
  add_cue(13, {.type = ActionType::kPause});
  add_cue(20, {.type = ActionType::kSeek, .position_frames = 6});
  add_cue(30, {.type = ActionType::kResume});
  add_cue(32, {.type = ActionType::kStop});
  add_cue(33, {.type = ActionType::kSeek, .position_frames = 1});
  expect_layers(19, {{3}});
  expect_layers(30, {{6}});
  expect_layers(31, {{7}});
  expect_layers(33, {});
}

TEST_F(ReferenceTimelineTest, FadesFromTheCurrentOpacityAndTruncatesTowardZero) {
  add_cue(10, {.type = ActionType::kPlay});
  add_cue(10, {.type = ActionType::kFade, .opacity = 0, .duration_frames = 4});
  add_cue(12, {.type = ActionType::kFade, .opacity = 40000, .duration_frames = 3});
  add_cue(16, {.type = ActionType::kFade, .opacity = 0});
  add_cue(17, {.type = ActionType::kPlay});
  expect_layers(11, {{1, 49152}});
  expect_layers(13, {{3, 35178}});
  expect_layers(15, {{5, 40000}});
  expect_layers(16, {});
  expect_layers(18, {{1}});
}

TEST_F(ReferenceTimelineTest, OrdersCuesByFrameAndThenByIndex) {
  add_cue(12, {.type = ActionType::kSeek, .position_frames = 7});
  add_cue(12, {.type = ActionType::kSeek, .position_frames = 4});
  add_cue(10, {.type = ActionType::kPlay});
  expect_layers(12, {{4}});
}

TEST_F(ReferenceTimelineTest, ContinuesFromTheWrappedOrHeldPositionAfterAMediaSwitch) {
  add_cue(10, {.type = ActionType::kPlay});
  add_cue(10, {.layer = 5, .loop = true});
  add_media_switch(23, 50);
  add_media_switch(26, 4);
  expect_layers(25, {{11}, {.position = 5, .layer = 5}});
  expect_layers(26, {{3}, {.position = 2, .layer = 5}});
}

TEST_F(ReferenceTimelineTest, EmptiesLayersAndIgnoresPlaysOfARemovedAsset) {
  add_cue(10, {.type = ActionType::kPlay});
  add_cue(13, {.layer = 5});
  add_media_switch(12, 0);
  add_media_switch(14, 10);
  expect_layers(11, {{1}});
  expect_layers(12, {});
  expect_layers(15, {});
}

TEST_F(ReferenceTimelineTest, ScalesLaterClipsByTheLevel) {
  add_cue(10, {.type = ActionType::kLevel, .opacity = 1000});
  add_cue(11, {.type = ActionType::kPlay});
  add_cue(12, {.type = ActionType::kFade, .opacity = 32767});
  expect_layers(11, {{0, 1000}});
  expect_layers(12, {{1, 499}});
}

TEST_F(ReferenceTimelineTest, MovesAFollowWithASeek) {
  add_follow();
  expect_layers(21, {{9}});
  expect_layers(22, {{9}, {.layer = 1}});
  add_cue(11, {.type = ActionType::kSeek, .position_frames = 8});
  expect_layers(16, {{9}, {.position = 1, .layer = 1}});
}

TEST_F(ReferenceTimelineTest, EndsAFollowOnlyByAMarkedCueBeforeTheClipEnds) {
  add_follow();
  add_cue(15, {.type = ActionType::kStop}, false);
  add_cue(20, {.type = ActionType::kStop});
  expect_layers(22, {{.layer = 1}});
  add_cue(19, {.type = ActionType::kPlay});
  expect_layers(40, {});
}

TEST_F(ReferenceTimelineTest, SuspendsClipsFadesAndWaits) {
  add_operation(10, {.steps = {make_step(0, 0), make_step(4, 1)}});
  add_cue(10, {.type = ActionType::kFade, .opacity = 15535, .duration_frames = 5});
  add_operation(12, {TransportVerb::kPause});
  add_operation(20, {TransportVerb::kPause});
  add_operation(30, {TransportVerb::kResume});
  expect_layers(30, {{2, 45535}});
  expect_layers(32, {{4, 25535}, {.layer = 1}});
}

TEST_F(ReferenceTimelineTest, PanicRemovesChainsAndScheduledCues) {
  add_follow();
  add_cue(30, {.layer = 2});
  add_operation(12, {TransportVerb::kStop});
  expect_layers(30, {{.layer = 2}});
  add_operation(29, {TransportVerb::kPanic});
  add_cue(30, {.layer = 3});
  expect_layers(30, {{.layer = 3}});
}

TEST_F(ReferenceTimelineTest, AdvancesLateTimecodeStepsAndRepeatsNoneAfterAnUpdate) {
  const std::vector steps{make_step(100, 0), make_step(106, 1), make_step(110, 2)};
  add_anchor(12, AnchorType::kStart, -90, steps);
  add_anchor(13, AnchorType::kUpdate, -89, steps);
  add_anchor(20, AnchorType::kStop, 0, {});
  expect_layers(12, {{2}});
  expect_layers(17, {{7}, {.layer = 1}});
  expect_layers(22, {{9}, {.position = 5, .layer = 1}});
}

}  // namespace
}  // namespace cuelock::verify
