#include "dmx/universe_tracker.h"

#include <gmock/gmock.h>

#include "api/fixtures.h"

namespace cuelock {
namespace {

/// Layers 0 and 1 of all surfaces. The voter starts at time 0, and frame 0 begins then.
class UniverseTrackerTest : public testing::Test {
 protected:
  static DmxUniverse make_universe() {
    return {DmxProtocol::kSacn, 1, {{0, "all", 0}, {7, "all", 1}}};
  }

  DmxChange send_packet(DmxPacket packet, char first_clip, char second_clip, bool is_leader) {
    now_ += 25ms;
    const std::string channels{1, 0, 0, first_clip, 0, 0, 0, 1, 0, 0, second_clip, 0, 0, 0};
    packet.channels = channels;
    auto change = tracker_.handle_packet(packet, now_, is_leader);
    tracker_.finish_change(change.fixture_indexes, false, now_);
    return change;
  }
  DmxChange send_clips(char first_clip, char second_clip = 0) {
    return send_packet({.sequence = ++sequence_}, first_clip, second_clip, true);
  }
  void start_desk() {
    now_ += 5s;
    send_clips(0);
  }
  void record_stop() { stop_frame_ = get_frame(); }
  void show_clip(std::uint16_t asset) {
    shown_layer_ = {.asset = AssetId(asset), .frame_count = 600, .anchor_frame = get_frame()};
  }
  DmxChange reconcile_layers(Duration delay = kReconciliationDelay) {
    now_ += delay;
    Snapshot snapshot;
    snapshot.state.surfaces = {SurfaceId(0), 1};
    snapshot.state.layers.resize(kLayerCount);
    snapshot.state.layers[0] = shown_layer_;
    return tracker_.reconcile_layers(
        {.frame = get_frame(), .schedule = CueSchedule(snapshot), .stop_frame = stop_frame_}, now_,
        now_);
  }
  [[nodiscard]] ShowFrame get_frame() const {
    return kControlRig.frame_rate.get_frame_at(ShowTime(now_.time_since_epoch()));
  }
  static std::vector<ActionType> list_action_types(const DmxChange& change) {
    std::vector<ActionType> types;
    for (const auto& operation : change.command.operations)
      std::ranges::transform(operation.actions, std::back_inserter(types), &Action::type);
    return types;
  }

  const std::vector<ActionType> play_{ActionType::kPlay};
  const DmxUniverse universe_ = make_universe();
  LocalTime now_{0s};
  UniverseTracker tracker_{universe_, kControlNames, now_};
  std::uint8_t sequence_ = 0;
  ShowFrame stop_frame_;
  Layer shown_layer_;
};

TEST_F(UniverseTrackerTest, CorrectsAChangeThatFollowsAStop) {
  start_desk();
  record_stop();
  now_ += 100ms;
  send_clips(0);
  ++sequence_;
  EXPECT_THAT(list_action_types(send_clips(1)), testing::IsEmpty());
  EXPECT_EQ(list_action_types(reconcile_layers()), play_);
  EXPECT_FALSE(tracker_.is_reconciliation_due(now_));
}

TEST_F(UniverseTrackerTest, StartsNoClipAfterAStopInOrAfterTheGap) {
  start_desk();
  for (const char clip : {1, 2}) {
    now_ += 100ms;
    ++sequence_;
    if (clip == 1) record_stop();
    now_ += 100ms;
    send_clips(clip);
    now_ += 100ms;
    if (clip == 2) record_stop();
    const auto change = reconcile_layers();
    EXPECT_THAT(list_action_types(change), testing::IsEmpty());
    EXPECT_THAT(change.errors.at(0).message, testing::HasSubstr("is not started on layer 0"));
    send_clips(clip);
  }
}

TEST_F(UniverseTrackerTest, StopsAClipAlthoughAStopFollowsTheGap) {
  start_desk();
  send_clips(1);
  show_clip(1);
  ++sequence_;
  send_clips(0);
  record_stop();
  EXPECT_EQ(list_action_types(reconcile_layers()), std::vector{ActionType::kStop});
}

TEST_F(UniverseTrackerTest, RestartedVoterDoesNotUndoAnEarlierStop) {
  stop_frame_ = ShowFrame(1);
  while (now_ < LocalTime(2s)) send_clips(1);
  ASSERT_TRUE(tracker_.is_reconciliation_due(now_));
  EXPECT_THAT(list_action_types(reconcile_layers()), testing::IsEmpty());
}

TEST_F(UniverseTrackerTest, RestartedVoterReplacesAClipThatStartedAfterTheStop) {
  stop_frame_ = ShowFrame(1);
  while (now_ < LocalTime(2s)) send_clips(1);
  show_clip(2);
  EXPECT_EQ(list_action_types(reconcile_layers()), play_);
}

TEST_F(UniverseTrackerTest, ChangeWhileTheVoterListensForDesksIsCorrectedAfterwards) {
  show_clip(1);
  send_clips(1);
  while (now_ < LocalTime(1s)) send_clips(0);
  EXPECT_FALSE(tracker_.is_reconciliation_due(now_));
  while (now_ < LocalTime(2s)) send_clips(0);
  EXPECT_EQ(list_action_types(reconcile_layers()), std::vector{ActionType::kStop});
}

TEST_F(UniverseTrackerTest, ClipThatIsSelectedWhileTheVoterListensStartsAfterAnEarlierStop) {
  stop_frame_ = ShowFrame(1);
  while (now_ < LocalTime(500ms)) send_clips(0);
  while (now_ < LocalTime(2s)) send_clips(1);
  EXPECT_EQ(list_action_types(reconcile_layers()), play_);
}

TEST_F(UniverseTrackerTest, StartingVoterForgetsTheClipsOfABackupDesk) {
  send_packet({.priority = 50, .source_id = 1}, 1, 0, true);
  while (now_ < LocalTime(2s)) send_packet({.priority = 100}, 0, 0, true);
  EXPECT_FALSE(tracker_.is_reconciliation_due(now_));
}

TEST_F(UniverseTrackerTest, NewDeskStartsItsClipsAfterAnEarlierStop) {
  stop_frame_ = ShowFrame(1);
  now_ += 5s;
  send_clips(1);
  EXPECT_EQ(list_action_types(reconcile_layers()), play_);
}

TEST_F(UniverseTrackerTest, ChangesOfAnotherLayerDoNotPostponeACorrection) {
  start_desk();
  ++sequence_;
  send_clips(1);
  for (int count = 0; count < 8; ++count)
    EXPECT_EQ(list_action_types(send_clips(1, count % 2 == 0 ? 2 : 3)), play_);
  EXPECT_EQ(reconcile_layers(0ms).fixture_indexes, std::vector<std::size_t>{0});
}

TEST_F(UniverseTrackerTest, OnlyTheLeaderSubmitsClipsWithoutSequenceNumbers) {
  start_desk();
  EXPECT_THAT(list_action_types(send_packet({}, 1, 0, false)), testing::IsEmpty());
  EXPECT_EQ(list_action_types(send_packet({}, 2, 0, true)), play_);
}

TEST_F(UniverseTrackerTest, StartingVoterSendsNoLevelsOfABackupDesk) {
  const auto count_actions = [&](std::uint8_t priority) {
    return list_action_types(
               send_packet({.priority = priority, .source_id = priority}, 0, 0, false))
        .size();
  };
  EXPECT_EQ(count_actions(50), 0);
  now_ += 900ms;
  EXPECT_EQ(count_actions(100), 0);
  now_ += 900ms;
  EXPECT_EQ(count_actions(50), 0);
  EXPECT_EQ(count_actions(100), 2);
}

}  // namespace
}  // namespace cuelock
