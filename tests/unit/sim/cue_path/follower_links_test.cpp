// Links that the cluster needs only once its leader has failed.

#include <gtest/gtest-spi.h>

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

using KnownBugFollowerLinksTest = Scenario;

TEST_F(KnownBugFollowerLinksTest, FollowersThatCannotElectALeaderAreNotRedundant) {
  start_cluster(make_rig(3, 1));
  const auto leader = get_leader();
  const auto followers = list_followers();
  cut_links({followers[0]}, {followers[1]});
  advance_time(3s);
  const bool was_redundant = get_status(leader).redundant;
  kill_nodes({leader});
  advance_time(1s);
  ASSERT_FALSE(cluster_->find_leader());
  constexpr auto kJournalPath = "journal/bugs/cut-followers-count-as-redundant.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(was_redundant) << kJournalPath, kJournalPath);
}

}  // namespace
}  // namespace cuelock::sim
