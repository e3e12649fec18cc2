#include <gtest/gtest.h>

#include "model/rig.h"

namespace cuelock {
namespace {

TEST(NodeTable, KeepsTheIdsThatTheLogsStore) {
  const Rig rig{.voter_count = 3, .surfaces = {{"wall"}, {"side"}}};
  std::vector<std::string> names;
  for (const NodeId node : rig.list_nodes()) names.push_back(rig.get_node_name(node));
  EXPECT_EQ(names, (std::vector<std::string>{"voter-0", "voter-1", "voter-2", "sink", "wall-a",
                                             "wall-b", "side-a", "side-b"}));
  EXPECT_EQ(rig.get_mute_register(), NodeId(3));
  EXPECT_TRUE(rig.is_player(NodeId(7)));
  EXPECT_FALSE(rig.is_player(NodeId(8)));
}

TEST(NodeTable, NumbersSinksAndSparesAboveTheLargestRig) {
  const Rig rig{.surfaces = std::vector<Surface>(kMaxSurfaceCount)};
  EXPECT_LT(rig.list_nodes(Role::kPlayer).back(), kSecondSinkId);
  EXPECT_FALSE(rig.has_node(kFirstSpareId));
}

}  // namespace
}  // namespace cuelock
