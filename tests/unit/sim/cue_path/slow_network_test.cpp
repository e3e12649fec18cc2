// An arena rig on separate machines. CUELOCK_LOAD_SCALE multiplies the duration of each load, and
// CUELOCK_LOAD_SEED replaces the seed, and CUELOCK_LOAD_SINKS the number of sinks.

#include "sim/open_loop_load.h"
#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

struct LoadTargets {
  double min_on_time_percent = 99.9;
  double min_run_rate = 0;
  bool permits_refusals = false;
  bool permits_takeovers = false;
  double max_sink_datagram_rate = 8;
};

/// The names of the missed targets, each followed by a space.
std::string list_missed_targets(const LoadResult& result, const LoadTargets& targets) {
  std::string names;
  if (result.on_time_percent < targets.min_on_time_percent) names += "on_time ";
  if (result.run_rate < targets.min_run_rate) names += "run_per_s ";
  if (result.unacknowledged_count > 0 && !targets.permits_refusals) names += "unacknowledged ";
  if (result.unconfirmed_count > 0) names += "unconfirmed ";
  if (result.blank_count > 0) names += "blank ";
  if (result.takeover_count > 0 && !targets.permits_takeovers) names += "takeovers ";
  if (result.sink_datagram_rate > targets.max_sink_datagram_rate) names += "sink_datagrams ";
  return names;
}

class SlowNetworkTest : public Scenario {
 protected:
  void start_load(Duration duration, const NetworkProfile& profile = kSlowNetwork,
                  const SurfaceSet& excluded_surfaces = {},
                  std::size_t sink_count = read_load_setting("CUELOCK_LOAD_SINKS")) {
    const auto seed = read_load_setting("CUELOCK_LOAD_SEED");
    duration_ = duration * read_load_setting("CUELOCK_LOAD_SCALE");
    start_cluster(make_rig(5, 48, sink_count), profile, seed);
    load_.emplace(*cluster_, duration_, seed, excluded_surfaces);
  }

  void expect_targets(const LoadTargets& targets = {}) {
    const auto result = load_->run_load();
    fmt::print("{}: {}\n", testing::UnitTest::GetInstance()->current_test_info()->name(),
               format_load_result(result));
    EXPECT_EQ(list_missed_targets(result, targets), "");
  }

  Duration duration_{};
  std::optional<OpenLoopLoad> load_;
};

TEST_F(SlowNetworkTest, Stream33) {
  start_load(3s);
  load_->add_stream(33);
  expect_targets();
}

TEST_F(SlowNetworkTest, Stream200) {
  start_load(2s);
  load_->add_stream(200);
  expect_targets();
}

TEST_F(SlowNetworkTest, Stream1400) {
  start_load(1s);
  load_->add_stream(1400);
  expect_targets();
}

TEST_F(SlowNetworkTest, Overload14000) {
  start_load(500ms);
  load_->add_stream(14'000);
  expect_targets({.min_on_time_percent = 0,
                  .min_run_rate = 1400,
                  .permits_refusals = true,
                  .permits_takeovers = true});
}

TEST_F(SlowNetworkTest, BurstsAsArrays) {
  start_load(2s);
  load_->add_bursts(200, 200ms, 0ms);
  expect_targets();
}

TEST_F(SlowNetworkTest, BurstsAsSeparateRequests) {
  start_load(2s);
  load_->add_bursts(200, 200ms, 4ms);
  expect_targets();
}

TEST_F(SlowNetworkTest, DoublePacketCost) {
  auto profile = kSlowNetwork;
  profile.packet_cost = 40us;
  start_load(1s, profile);
  load_->add_stream(1400);
  expect_targets({.min_on_time_percent = 0, .permits_refusals = true, .permits_takeovers = true});
}

TEST_F(SlowNetworkTest, TwoNetworksDeferNoStream) {
  auto profile = kSlowNetwork;
  profile.packet_cost *= 2;
  start_load(1s, profile);
  load_->add_stream(200);
  // With their copies, that is 35,000 packets per second.
  expect_targets({.max_sink_datagram_rate = 6.07});
}

TEST_F(SlowNetworkTest, OnePercentLoss) {
  start_load(2s);
  cluster_->get_network().add_fault(nodes_, nodes_, {.loss_percent = 1});
  load_->add_stream(200);
  // The standby takes over whenever a record and its repair are lost.
  expect_targets({.min_on_time_percent = 99, .permits_takeovers = true});
}

TEST_F(SlowNetworkTest, StalledSurfaceDelaysNoOther) {
  start_load(2s, kSlowNetwork, {{kSurface0}});
  for (Duration delay{}; delay < duration_; delay += 100ms) {
    cluster_->get_scheduler().schedule_task(delay, [this] {
      for (const auto player : list_players(kSurface0))
        cluster_->get_host(player).pause_process(80ms);
    });
  }
  load_->add_stream(200);
  expect_targets();
}

TEST_F(SlowNetworkTest, BriefStallsOfAPairCostFewRounds) {
  start_load(2s, kSlowNetwork, {}, 2);
  std::size_t stall_count = 0;
  for (Duration delay{}; delay < duration_; delay += 47ms) {
    cluster_->get_scheduler().schedule_task(delay, [this, index = stall_count++ % 2] {
      cluster_->get_host(sinks_[index]).pause_process(13ms);
    });
  }
  load_->add_stream(200);
  expect_targets({.min_on_time_percent = 95, .permits_takeovers = true});
}

}  // namespace
}  // namespace cuelock::sim
