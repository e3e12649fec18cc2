#include "sim/workload/random_show.h"

#include <gtest/gtest.h>

#include <sstream>

#include "base/hash.h"

namespace cuelock::sim {
namespace {

std::uint64_t hash_trace(std::uint64_t seed) {
  std::ostringstream trace;
  EXPECT_EQ(run_random_show(seed, &trace).value(), run_random_show(seed, nullptr).value());
  return hash_bytes(trace.view());
}

TEST(RandomShowTest, SeedReproducesItsRunExactly) {
  const auto hash = hash_trace(1);
  EXPECT_NE(hash_trace(2), hash);
  EXPECT_EQ(hash_trace(1), hash);
}

class RandomSeedTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(RandomSeedTest, ShowPassesWithEnoughTicksCuesAndFaults) {
  const auto coverage = run_random_show(GetParam(), nullptr);
  ASSERT_TRUE(coverage) << "seed " << GetParam() << ": " << coverage.error().message;
  EXPECT_GE(coverage->tick_count, kMinTickCount);
  EXPECT_GE(coverage->acknowledgement_count, kMinCueCount);
  EXPECT_FALSE(coverage->fault_counts.empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSeedTest, testing::Range<std::uint64_t>(1, 31),
                         testing::PrintToStringParamName());

// Each of these showed a bug that has its page in journal/bugs.
INSTANTIATE_TEST_SUITE_P(FormerlyFailingSeeds, RandomSeedTest,
                         testing::Values(20005048, 20011350, 20045026, 20052404, 20064886, 20068771,
                                         20004740, 20014636, 20034363, 20042391, 20055980, 30013242,
                                         30037847, 30045940, 30048479, 30075494, 30049821, 30084843,
                                         50047663, 50055426, 50004406, 50009886, 60001384, 60017422,
                                         50008558, 50087201),
                         testing::PrintToStringParamName());

TEST(RandomShowTest, ShortArenaShowPasses) {
  const auto coverage = run_arena_show(1, 10s, nullptr);
  ASSERT_TRUE(coverage) << coverage.error().message;
  EXPECT_GE(coverage->acknowledgement_count, 200);
}

}  // namespace
}  // namespace cuelock::sim
