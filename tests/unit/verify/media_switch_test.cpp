#include "base/hash.h"
#include "verify/verifier_fixture.h"

namespace cuelock {
namespace {

/// Appends a switch at index 11 and frame 136 to a version that lacks asset 0.
class MediaSwitchChecks : public VerifierFixture {
 protected:
  static constexpr int kSwitchFrame = 136;

  MediaSwitchChecks() {
    history.complete = false;
    get_media_digest = [](MediaPosition position) {
      return compute_fake_digest(position) + position.version.value;
    };
    operations.emplace_back(
        stamp_command("switch", MediaSwitch{MediaVersion(7), {0, 600}, rig.get_all_surfaces()}));
  }

  static StampedRequest stamp_command(const std::string& request_id, const Command& command) {
    const ShowFrame frame(kSwitchFrame);
    return {{request_id, "foh", command}, frame - 3, frame, frame};
  }

  static StampedRequest stamp_cue(ActionType type) {
    return stamp_command("cue", Cue{{{.type = type, .surfaces = {SurfaceId(0)}, .layer = 9}}});
  }

  void release_operations() {
    for (int tick = kSwitchFrame - 2; tick <= kLastTick; ++tick) {
      ticks.at(tick).release_index = LogIndex(operations.size());
    }
  }

  void execute_switch() {
    release_operations();
    for (int tick = kSwitchFrame; tick <= kLastTick; ++tick) {
      for (auto& [player, incarnation, record, verdict] : ticks.at(tick).records) {
        const int position = tick - 105;
        const int opacity = rig.get_surface(player) == SurfaceId(0) ? 65535 : 25535;
        record.content_hash = hash_integers(2, 1, position, opacity, 2007 + position);
        record.history_hash = hash_integers(record.history_hash, 1, 11, kSwitchFrame);
      }
    }
  }
};

TEST_F(MediaSwitchChecks, AcceptsASwitchThatDoesNotCountAsACue) {
  execute_switch();
  expect_violations({});
  EXPECT_EQ(report.cues.observed_count, 2);
}

TEST_F(MediaSwitchChecks, FindsOneFrameOfThePreviousVersion) {
  const auto previous_hash = get_record(kSwitchFrame, 1, 0).record.content_hash;
  execute_switch();
  get_record(kSwitchFrame, 1, 0).record.content_hash = previous_hash;
  expect_violations({Check::kWrongContentHash});
}

TEST_F(MediaSwitchChecks, FindsAnIgnoredSwitch) {
  release_operations();
  expect_violations({Check::kWrongContentHash, Check::kWrongHistoryHash});
}

TEST_F(MediaSwitchChecks, FindsAnAcceptedPlayOfARemovedAsset) {
  operations.emplace_back(stamp_cue(ActionType::kPlay));
  execute_switch();
  execute_cue(12, kSwitchFrame);
  expect_violations({Check::kWrongMediaDecision});
}

TEST_F(MediaSwitchChecks, PermitsUnknownAssetOnlyWhileTheAssetIsRemoved) {
  const RefusedRequest refused{stamp_cue(ActionType::kPlay), {RefusalReason::kUnknownAsset}};
  const Operation media_switch = std::exchange(operations.back(), refused);
  expect_violations({Check::kWrongMediaDecision});
  operations.insert(operations.end() - 1, media_switch);
  expect_violations({});
}

TEST_F(MediaSwitchChecks, FindsACueThatRanAfterARefusedSwitch) {
  operations.emplace_back(stamp_cue(ActionType::kPause));
  operations.emplace_back(Reschedule{
      LogIndex(9), ShowFrame(kSwitchFrame), {}, {{LogIndex(11), {RefusalReason::kSurfaceDark}}}});
  release_operations();
  execute_cue(12, kSwitchFrame);
  expect_violations({Check::kWrongMediaDecision});
}

}  // namespace
}  // namespace cuelock
