// The failure of one sink, rack or link leaves no blank tick and delays no cue beyond 90 ms.

#include "sim/pairs/pair_scenario.h"

namespace cuelock::sim {
namespace {

constexpr Duration kFailureDuration = 200ms;
/// The round that admits a returning sink is under load too.
constexpr Duration kFailureLoadDuration = 350ms;

enum class Part : std::uint8_t { kArbiter, kWitness, kLeader, kFollower, kPlayer };

enum class Failure : std::uint8_t {
  kDies,
  kStalls,
  kStallsRepeatedly,
  kOnlySends,
  kOnlyReceives,
  kRackLosesPower,
  kRackIsCutOff,
  kRackFlaps,
  kRackLosesPackets,
  kLosesLink,
};

struct FailureCase {
  Part part;
  Failure failure;
  /// The other end of a link.
  Part peer = Part::kArbiter;
};

std::vector<FailureCase> list_failure_cases() {
  using enum Part;
  using enum Failure;
  std::vector<FailureCase> cases;
  for (const auto part : {kArbiter, kWitness}) {
    for (const auto failure : {kDies, kStalls, kStallsRepeatedly, kOnlySends, kOnlyReceives})
      cases.push_back({part, failure});
    for (const auto peer : {kLeader, kFollower, kPlayer}) cases.push_back({part, kLosesLink, peer});
  }
  for (const auto part : {kArbiter, kWitness, kLeader}) {
    for (const auto failure : {kRackLosesPower, kRackIsCutOff, kRackFlaps, kRackLosesPackets})
      cases.push_back({part, failure});
  }
  cases.push_back({kArbiter, kLosesLink, kWitness});
  cases.push_back({kLeader, kLosesLink, kFollower});
  cases.push_back({kLeader, kLosesLink, kPlayer});
  return cases;
}

using FailureParameters = std::tuple<FailureCase, PairNetwork>;

std::string name_failure_case(const testing::TestParamInfo<FailureParameters>& info) {
  constexpr std::array kPartNames{"Arbiter", "Witness", "Leader", "Follower", "Player"};
  constexpr std::array kFailureNames{
      "Dies",           "Stalls",       "StallsRepeatedly", "OnlySends",        "OnlyReceives",
      "RackLosesPower", "RackIsCutOff", "RackFlaps",        "RackLosesPackets", "LosesLinkTo"};
  const auto& [part, failure, peer] = std::get<FailureCase>(info.param);
  return fmt::format(
      "{}{}{}_{}", kPartNames.at(static_cast<std::size_t>(part)),
      kFailureNames.at(static_cast<std::size_t>(failure)),
      failure == Failure::kLosesLink ? kPartNames.at(static_cast<std::size_t>(peer)) : "",
      testing::PrintToString(std::get<PairNetwork>(info.param)));
}

class SingleFailureTest : public PairScenario,
                          public testing::WithParamInterface<FailureParameters> {
 protected:
  [[nodiscard]] NodeId find_part(Part part) const {
    return std::array{get_arbiter(), get_witness(), get_leader(), list_followers().front(),
                      get_on_air_player(kSurface0)}
        .at(static_cast<std::size_t>(part));
  }

  [[nodiscard]] NodeList list_failing_nodes(const FailureCase& test_case) const {
    const auto node = find_part(test_case.part);
    if (test_case.failure == Failure::kLosesLink) return {node, find_part(test_case.peer)};
    return test_case.failure >= Failure::kRackLosesPower ? list_rack(node) : NodeList{node};
  }

  /// The lengths are below, near and above the timeout of failure detection.
  void repeat_failure(const std::function<void(Duration)>& inject) {
    const auto length = std::array<Duration, 4>{4ms, 8ms, 15ms, 40ms}.at(repetition_count_++ % 4);
    for (Duration delay{}; delay + length <= kFailureDuration; delay += length + 7ms)
      cluster_->get_scheduler().schedule_task(delay, [=] { inject(length); });
  }

  void inject_failure(Failure failure, const NodeList& nodes) {
    auto& network = cluster_->get_network();
    auto& host = cluster_->get_host(nodes.front());
    const auto others = exclude_nodes(nodes_, nodes);
    switch (failure) {
      using enum Failure;
      case kRackLosesPower:
        cut_power(nodes);
        [[fallthrough]];
      case kDies:
        return kill_silently(nodes, kFailureDuration);
      case kStalls:
        return host.pause_process(kFailureDuration);
      case kStallsRepeatedly:
        return repeat_failure([&host](Duration length) { host.pause_process(length); });
      case kOnlySends:
        return network.add_fault(others, nodes, kLinkDown, kFailureDuration);
      case kOnlyReceives:
        return network.add_fault(nodes, others, kLinkDown, kFailureDuration);
      case kRackIsCutOff:
        return isolate_nodes(nodes, kFailureDuration);
      case kRackFlaps:
        return repeat_failure([=, this](Duration length) { isolate_nodes(nodes, length); });
      case kRackLosesPackets:
        return network.add_two_way_fault(nodes, others, {.loss_percent = 20}, kFailureDuration);
      case kLosesLink:
        return cut_links({nodes.front()}, {nodes.back()}, kFailureDuration);
    }
  }

 private:
  std::size_t repetition_count_ = 0;
};

TEST_P(SingleFailureTest, DisplaysAndCuesContinue) {
  const auto& [test_case, network] = GetParam();
  start_pair(network);
  LoadFigures total;
  std::int64_t blank_count = 0;
  std::int64_t late_phase_count = 0;
  std::int64_t exclusion_count = 0;
  std::int64_t needless_exclusion_count = 0;
  for (const auto phase : list_phases()) {
    const auto nodes = list_failing_nodes(test_case);
    // A console loses its voter only with the rack.
    run_load_until_phase(phase, kFailureLoadDuration,
                         test_case.failure == Failure::kLosesLink ? NodeList() : nodes);
    cluster_->report_fault("failure", format_seconds(phase));
    inject_failure(test_case.failure, nodes);
    const auto load = finish_load();
    wait_until_settled();
    const auto shown = displays_->take_figures();
    total.cue_count += load.cue_count;
    total.unacknowledged_count += load.unacknowledged_count;
    total.max_latency = std::max(total.max_latency, load.max_latency);
    if (load.max_latency > kMaxPairCueLatency) ++late_phase_count;
    blank_count += shown.blank_count;
    exclusion_count += std::ssize(shown.excluded_sinks);
    needless_exclusion_count += std::ssize(exclude_nodes(shown.excluded_sinks, nodes));
  }
  fmt::print(
      "{}: cues={} unacknowledged={} max_latency_ms={:.1f} late_phases={} blank={} "
      "exclusions={} needless={}\n",
      testing::UnitTest::GetInstance()->current_test_info()->name(), total.cue_count,
      total.unacknowledged_count, total.max_latency / 1.0ms, late_phase_count, blank_count,
      exclusion_count, needless_exclusion_count);
  EXPECT_EQ(blank_count, 0);
  EXPECT_EQ(total.unacknowledged_count, 0);
  EXPECT_LE(total.max_latency, kMaxPairCueLatency);
  EXPECT_EQ(needless_exclusion_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Pair, SingleFailureTest,
                         testing::Combine(testing::ValuesIn(list_failure_cases()),
                                          testing::Values(PairNetwork::kLan, PairNetwork::kSlow)),
                         name_failure_case);

}  // namespace
}  // namespace cuelock::sim
