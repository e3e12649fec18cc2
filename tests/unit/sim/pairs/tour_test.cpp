// A tour rig on separate machines. These variables replace the defaults: CUELOCK_LOAD_SURFACES,
// CUELOCK_LOAD_SINKS, CUELOCK_LOAD_RATE, CUELOCK_LOAD_BURST_SIZE, CUELOCK_LOAD_PACKET_US and
// CUELOCK_LOAD_SEED. CUELOCK_LOAD_SCALE multiplies the duration of each load.

#include "sim/open_loop_load.h"
#include "sim/pairs/pair_scenario.h"

namespace cuelock::sim {
namespace {

constexpr std::size_t kTourConsoleCount = 16;
constexpr Duration kTourBurstInterval = 500ms;
/// Per tick: half of what a host can handle.
constexpr double kMaxFollowerDatagramRate = 416;
/// Measured on separate virtual machines.
constexpr Duration kSlowHostPacketCost = 42us;

class TourTest : public PairScenario {
 protected:
  void start_tour(std::int64_t surface_count = 128, std::int64_t sink_count = 8,
                  Duration packet_cost = 20us) {
    auto profile = kSlowNetwork;
    profile.packet_cost = read_load_setting("CUELOCK_LOAD_PACKET_US", packet_cost / 1us) * 1us;
    profile.uses_bundles = true;
    start_cluster(make_rig(5, read_load_setting("CUELOCK_LOAD_SURFACES", surface_count),
                           read_load_setting("CUELOCK_LOAD_SINKS", sink_count)),
                  profile, seed_);
    displays_.emplace(*cluster_);
    wait_until_settled();
    std::ignore = displays_->take_figures();
  }

  /// The first burst is within a tick of the start.
  LoadResult run_tour(std::string_view name, Duration duration) {
    auto& load = loads_.emplace_back(*cluster_, duration, seed_++);
    load.use_redundant_consoles(kTourConsoleCount);
    load.add_stream(read_load_setting("CUELOCK_LOAD_RATE", 1400));
    load.add_bursts(read_load_setting("CUELOCK_LOAD_BURST_SIZE", 512),
                    std::min(duration, kTourBurstInterval), 0ms);
    auto result = load.run_load();
    fmt::print("{}: exclusions={} {}\n", name, displays_->take_figures().excluded_sinks.size(),
               format_load_result(result));
    return result;
  }

  void print_datagram_rates(const LoadResult& result) const {
    const auto find_busiest = [&](const NodeList& nodes) {
      return std::ranges::max(nodes, {},
                              [&](NodeId node) { return result.datagram_rates.at(node); });
    };
    for (const auto& [role, node] : {std::pair{"leader", get_leader()},
                                     {"follower", find_busiest(list_followers())},
                                     {"arbiter", get_arbiter()},
                                     {"witness", get_witness()},
                                     {"busiest sink", find_busiest(sinks_)},
                                     {"player", find_busiest(players_)}}) {
      fmt::print("  {}: {:.0f} datagrams per tick ({})\n", role, result.datagram_rates.at(node),
                 result.datagram_breakdowns.at(node));
    }
  }

 private:
  std::int64_t seed_ = read_load_setting("CUELOCK_LOAD_SEED");
  std::deque<OpenLoopLoad> loads_;
};

TEST_F(TourTest, StreamAndBursts) {
  start_tour();
  const auto result = run_tour("StreamAndBursts", 1s * read_load_setting("CUELOCK_LOAD_SCALE"));
  print_datagram_rates(result);
  EXPECT_EQ(result.blank_count, 0);
  EXPECT_EQ(result.unacknowledged_count, 0);
  for (const auto voter : list_followers())
    EXPECT_LT(result.datagram_rates.at(voter), kMaxFollowerDatagramRate);
}

TEST_F(TourTest, SlowHostsDeferCuesAndBlankNothing) {
  start_tour(128, 8, kSlowHostPacketCost);
  const auto result = run_tour("SlowHosts", 1s * read_load_setting("CUELOCK_LOAD_SCALE"));
  print_datagram_rates(result);
  EXPECT_EQ(result.blank_count, 0);
  EXPECT_GE(result.run_rate, 1400);
}

// A measurement, which takes a minute: run it with --gtest_also_run_disabled_tests.
TEST_F(TourTest, DISABLED_SilentFailures) {
  start_tour();
  const auto find_member = [this] {
    return exclude_nodes(sinks_, {get_arbiter(), get_witness()}).front();
  };
  const std::map<std::string_view, std::function<NodeList()>> targets{
      {"Arbiter", [this] { return NodeList{get_arbiter()}; }},
      {"Witness", [this] { return NodeList{get_witness()}; }},
      {"Member", [&] { return NodeList{find_member()}; }},
      {"Leader", [this] { return NodeList{get_leader()}; }},
      {"Follower", [this] { return NodeList{list_followers().front()}; }},
      {"Player", [this] { return NodeList{get_on_air_player(kSurface0)}; }},
      {"ArbiterRack", [this] { return list_rack(get_arbiter()); }},
      {"WitnessRack", [this] { return list_rack(get_witness()); }},
      {"LeaderRack", [this] { return list_rack(get_leader()); }}};
  Random random(read_load_setting("CUELOCK_LOAD_SEED"));
  for (auto count = read_load_setting("CUELOCK_LOAD_SCALE"); count > 0; --count) {
    for (const auto& [name, list_nodes] : targets) {
      cluster_->get_scheduler().schedule_task(
          random.draw_duration(0ms, 30ms),
          [this, nodes = list_nodes()] { kill_silently(nodes, 200ms); });
      const auto result = run_tour(name, 200ms);
      EXPECT_EQ(result.blank_count + result.unacknowledged_count, 0) << name;
      EXPECT_LE(result.max_latency, kMaxPairCueLatency) << name;
      wait_until_settled();
    }
  }
}

}  // namespace
}  // namespace cuelock::sim
