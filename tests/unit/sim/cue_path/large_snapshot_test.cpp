#include <gtest/gtest-spi.h>

#include "sim/show_scenario.h"
#include "wire/message_codec.h"

namespace cuelock::sim {
namespace {

/// The parameter is whether the voters run while the standby restarts.
class LargeSnapshotTest : public ShowScenario, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    ShowScenario::SetUp();
    // A cue on a layer with an auto-follow stays whole in a snapshot.
    auto list = make_list(2);
    list.cues[0].continuation = Continuation::kAutoFollow;
    load_list(list);
    for (int count = 0; count < 5000; ++count) {
      auto request = make_scheduled_cue(100'000 + count);
      request.request_id.resize(128, 'x');
      cluster_->submit_request(get_leader(), request);
      advance_time(200us);
    }
    advance_time(100ms);
  }

  /// Returns the size of the largest message until the standby has caught up. Simulated code takes
  /// no time, so that size stands for the duration of a step.
  std::size_t restart_standby(Duration timeout) {
    const auto max_message_bytes = std::make_shared<std::size_t>();
    simulation_->get_triggers().run_after_message(
        [max_message_bytes](const Message& message) {
          *max_message_bytes = std::max(*max_message_bytes, encode_message(message).size());
          return false;
        },
        [](NodeId /*sender*/) {});
    const auto standby = get_surface_status(kSurface0).standby.value();
    kill_nodes({standby});
    advance_time(200ms);
    start_nodes({standby});
    advance_until([&] { return get_surface_status(kSurface0).standby == standby; }, timeout);
    return *max_message_bytes;
  }
};

INSTANTIATE_TEST_SUITE_P(Voters, LargeSnapshotTest, testing::Bool());

TEST_P(LargeSnapshotTest, StandbyCatchesUpInBoundedSteps) {
  if (!GetParam()) kill_nodes(voters_);
  EXPECT_LE(restart_standby(kCatchUpTimeout), kMaxBatchDatagramCount * kDatagramPayloadBudget);
  EXPECT_EQ(blank_count_, 0);
}

TEST_P(LargeSnapshotTest, StandbyCatchesUpAfterTheSinkHasLostItsLog) {
  if (!GetParam()) kill_nodes(voters_);
  kill_nodes({sink_});
  get_disk(sink_).replace_content({});
  start_nodes({sink_});
  advance_time(2s);
  const auto standby = get_surface_status(kSurface0).standby.value();
  kill_nodes({standby});
  advance_time(200ms);
  start_nodes({standby});
  advance_time(500ms);
  EXPECT_EQ(get_surface_status(kSurface0).standby, standby);
}

using KnownBugLargeSnapshotTest = LargeSnapshotTest;

TEST_F(KnownBugLargeSnapshotTest, PartnerThatIsTheOnlySourceSendsBoundedSteps) {
  kill_nodes(exclude_nodes(nodes_, players_));
  get_disk(sink_).replace_content({});
  start_nodes({sink_});
  advance_time(2s);
  const auto max_message_bytes = restart_standby(500ms);
  const std::string path = "journal/bugs/large-snapshot-blanks-surface.md";
  EXPECT_NONFATAL_FAILURE(
      EXPECT_LE(max_message_bytes, kMaxBatchDatagramCount * kDatagramPayloadBudget) << path, path);
}

}  // namespace
}  // namespace cuelock::sim
