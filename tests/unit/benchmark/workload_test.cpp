#include "benchmark/load/workload.h"

#include <gtest/gtest.h>

#include <set>

#include "benchmark/test_rig.h"

namespace cuelock {
namespace {

std::vector<Request> generate_cues(const Rig& rig, std::uint64_t seed) {
  Workload workload(rig, seed);
  std::vector<Request> cues(1000);
  std::ranges::generate(cues, [&] { return workload.generate_cue(); });
  return cues;
}

TEST(Workload, DependsOnlyOnTheSeed) {
  const auto rig = make_test_rig(48);
  EXPECT_EQ(generate_cues(rig, 1), generate_cues(rig, 1));
  EXPECT_NE(generate_cues(rig, 1), generate_cues(rig, 2));
}

TEST(Workload, GeneratesValidCuesWithUniqueIds) {
  for (const auto surface_count : {std::size_t{1}, kMaxSurfaceCount}) {
    const auto rig = make_test_rig(surface_count);
    std::set<std::string> request_ids;
    for (const auto& cue : generate_cues(rig, 3)) {
      const auto result = validate_request(cue, rig);
      ASSERT_TRUE(result) << result.error().message;
      EXPECT_TRUE(request_ids.insert(cue.request_id).second);
    }
  }
}

TEST(Workload, AddressesAllSurfacesInAQuarterOfTheCues) {
  const auto rig = make_test_rig(48);
  EXPECT_EQ(
      std::ranges::count(generate_cues(rig, 4), rig.get_all_surfaces(), get_addressed_surfaces),
      250);
}

TEST(Workload, UsesEveryActionTypeAndLayer) {
  std::set<ActionType> types;
  std::set<std::size_t> layers;
  for (const auto& cue : generate_cues(make_test_rig(48), 5)) {
    for (const auto& action : std::get<Cue>(cue.command).actions) {
      types.insert(action.type);
      layers.insert(action.layer);
    }
  }
  EXPECT_EQ(types.size(), 6);
  EXPECT_EQ(layers.size(), kLayerCount);
}

std::vector<int> count_draws(std::uint64_t seed) {
  std::mt19937_64 generator(seed);
  ZipfSampler sampler(4, generator);
  std::vector<int> counts(4);
  for (int draw = 0; draw < 25'000; ++draw) ++counts.at(sampler.draw_index(generator));
  return counts;
}

TEST(ZipfSampler, FrequencyIsInverselyProportionalToRank) {
  auto counts = count_draws(6);
  std::ranges::sort(counts, std::greater());
  for (int rank = 1; rank <= 4; ++rank) EXPECT_NEAR(counts.at(rank - 1), 12'000.0 / rank, 400);
}

TEST(ZipfSampler, MostFrequentIndexDependsOnTheSeed) {
  std::set<std::ptrdiff_t> indexes;
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    const auto counts = count_draws(seed);
    indexes.insert(std::ranges::max_element(counts) - counts.begin());
  }
  EXPECT_GT(indexes.size(), 1);
}

TEST(Workload, NoCueAddressesAnExcludedSurface) {
  Workload workload(make_test_rig(3), 1);
  workload.exclude_surface(SurfaceId(1));
  SurfaceSet surfaces;
  for (int count = 0; count < 100; ++count)
    surfaces = surfaces | get_addressed_surfaces(workload.generate_cue());
  EXPECT_EQ(surfaces, (SurfaceSet{SurfaceId(0), SurfaceId(2)}));
}

}  // namespace
}  // namespace cuelock
