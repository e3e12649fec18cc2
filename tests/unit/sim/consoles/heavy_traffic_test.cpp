// Single cues beside one console's heavy traffic, on separate machines. CUELOCK_LOAD_SINKS,
// CUELOCK_LOAD_SURFACES, CUELOCK_LOAD_PACKET_US and CUELOCK_LOAD_SEED replace the defaults.

#include "sim/open_loop_load.h"
#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

/// A cue from the last moment of a frame can queue behind the load's datagrams.
constexpr double kMinHeavyOnTimePercent = 95;

class HeavyTrafficTest : public ShowScenario {
 protected:
  /// Each test starts its own rig.
  void SetUp() override {}

  void start_rig(std::int64_t surface_count, std::int64_t sink_count) {
    auto profile = kSlowNetwork;
    profile.packet_cost = read_load_setting("CUELOCK_LOAD_PACKET_US", 20) * 1us;
    start_cluster(make_rig(5, read_load_setting("CUELOCK_LOAD_SURFACES", surface_count),
                           read_load_setting("CUELOCK_LOAD_SINKS", sink_count)),
                  profile, seed_);
    // The sinks measure their load, and the leader leaves their racks.
    advance_time(1s);
  }

  std::vector<const Attempt*> submit_wide_array() {
    std::vector<Action> actions;
    for (const auto surface : cluster_->get_rig().get_all_surfaces().to_vector())
      actions.push_back({.surfaces = {surface}});
    std::vector<const Attempt*> attempts;
    while (attempts.size() < 3000) {
      auto request = make_request(Cue{actions});
      request.console = "array";
      attempts.push_back(&cluster_->submit_request(list_followers().front(), std::move(request)));
    }
    return attempts;
  }

  void schedule_fader_sweeps(Duration duration) {
    const auto voter = list_followers().front();
    for (std::int64_t sweep = 0; sweep * 1000ms / 44 < duration; ++sweep) {
      cluster_->get_scheduler().schedule_task(sweep * 1000ms / 44, [=, this] {
        for (const auto surface : cluster_->get_rig().get_all_surfaces().to_vector()) {
          for (std::size_t layer = 0; layer < kLayerCount; ++layer) {
            cluster_->submit_level(voter, {.type = ActionType::kLevel,
                                           .surfaces = {surface},
                                           .layer = layer,
                                           .opacity = sweep % kFullOpacity});
          }
        }
      });
    }
  }

  LoadResult run_single_cues(Duration duration) {
    load_.emplace(*cluster_, duration, seed_);
    load_->add_stream(100);
    auto result = load_->run_load();
    fmt::print("{}: {}\n", testing::UnitTest::GetInstance()->current_test_info()->name(),
               format_load_result(result));
    EXPECT_EQ(result.unacknowledged_count, 0);
    EXPECT_EQ(result.election_count, 0);
    EXPECT_LE(result.max_deferral_frames, 1);
    return result;
  }

 private:
  std::uint64_t seed_ = read_load_setting("CUELOCK_LOAD_SEED");
  std::optional<OpenLoopLoad> load_;
};

TEST_F(HeavyTrafficTest, CuesPassAWideArray) {
  start_rig(48, 1);
  const auto array = submit_wide_array();
  const auto result = run_single_cues(700ms);
  EXPECT_GE(result.on_time_percent, kMinHeavyOnTimePercent);
  EXPECT_EQ(result.blank_count, 0);
  for (const auto* attempt : array) ASSERT_THAT(wait_for_reply(*attempt), is_acknowledged());
  fmt::print("array_ms={}\n", (array.back()->replied_at - array.back()->sent_at) / 1ms);
}

TEST_F(HeavyTrafficTest, PanicPassesAWideArray) {
  start_rig(48, 1);
  const auto array = submit_wide_array();
  advance_time(50ms);
  const auto panic = send_request(make_transport(TransportVerb::kPanic), list_followers().back());
  fmt::print("panic_deferral={}\n", panic.assigned_frame - panic.requested_frame);
  EXPECT_THAT(panic, is_on_time());
  EXPECT_GE(run_single_cues(500ms).on_time_percent, kMinHeavyOnTimePercent);
  for (const auto* attempt : array) {
    const auto reply = wait_for_reply(*attempt);
    if (reply.log_index < panic.log_index) continue;
    ASSERT_THAT(reply, is_refused(RefusalReason::kCancelledByPanic));
  }
  EXPECT_FALSE(muted_);
}

TEST_F(HeavyTrafficTest, CuesAreOnTimeBesideEveryFader) {
  start_rig(128, 8);
  schedule_fader_sweeps(1s);
  const auto result = run_single_cues(1s);
  EXPECT_GE(result.on_time_percent, kMinHeavyOnTimePercent);
  EXPECT_EQ(result.blank_count, 0);
}

}  // namespace
}  // namespace cuelock::sim
