// A tour rig on separate machines. These variables replace the defaults: CUELOCK_LOAD_SURFACES,
// CUELOCK_LOAD_SINKS, CUELOCK_LOAD_RATE, CUELOCK_LOAD_BURST_SIZE, CUELOCK_LOAD_PACKET_US and
// CUELOCK_LOAD_SEED. CUELOCK_LOAD_SCALE multiplies the duration of each load.

#include "sim/open_loop_load.h"
#include "sim/pairs/pair_scenario.h"

namespace cuelock::sim {
namespace {

constexpr std::size_t kTourConsoleCount = 16;
constexpr Duration kTourBurstInterval = 500ms;

class TourTest : public PairScenario {
 protected:
  void start_tour(Duration duration) {
    const auto seed = read_load_setting("CUELOCK_LOAD_SEED");
    auto profile = kSlowNetwork;
    profile.packet_cost = read_load_setting("CUELOCK_LOAD_PACKET_US", 20) * 1us;
    start_cluster(make_rig(5, read_load_setting("CUELOCK_LOAD_SURFACES", 128),
                           read_load_setting("CUELOCK_LOAD_SINKS", 8)),
                  profile, seed);
    displays_.emplace(*cluster_);
    wait_until_settled();
    std::ignore = displays_->take_figures();
    load_.emplace(*cluster_, duration * read_load_setting("CUELOCK_LOAD_SCALE"), seed);
    load_->use_redundant_consoles(kTourConsoleCount);
    load_->add_stream(read_load_setting("CUELOCK_LOAD_RATE", 1400));
    load_->add_bursts(read_load_setting("CUELOCK_LOAD_BURST_SIZE", 512), kTourBurstInterval, 0ms);
  }

  LoadResult run_tour() {
    auto result = load_->run_load();
    fmt::print("{}: exclusions={} {}\n",
               testing::UnitTest::GetInstance()->current_test_info()->name(),
               displays_->take_figures().excluded_sinks.size(), format_load_result(result));
    const auto find_busiest = [&](const NodeList& nodes) {
      return std::ranges::max(nodes, {}, [&](NodeId node) { return result.datagram_rates[node]; });
    };
    for (const auto& [role, node] :
         {std::pair{"leader", get_leader()},
          {"follower", find_busiest(list_followers())},
          {"arbiter", get_arbiter()},
          {"witness", get_witness()},
          {"member", find_busiest(exclude_nodes(sinks_, {get_arbiter(), get_witness()}))},
          {"player", find_busiest(players_)}}) {
      fmt::print("  {}: {:.0f} datagrams per tick ({})\n", role, result.datagram_rates[node],
                 result.datagram_breakdowns[node]);
    }
    return result;
  }

  std::optional<OpenLoopLoad> load_;
};

TEST_F(TourTest, StreamAndBursts) {
  start_tour(1s);
  const auto result = run_tour();
  EXPECT_EQ(result.blank_count, 0);
  EXPECT_EQ(result.unacknowledged_count, 0);
}

}  // namespace
}  // namespace cuelock::sim
