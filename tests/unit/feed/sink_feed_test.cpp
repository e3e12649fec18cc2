#include "feed/sink_feed.h"

#include <gmock/gmock.h>

namespace cuelock {
namespace {

/// Each sink has one feeder, which is the leader or a member that the leader feeds.
void expect_feed_tree(const Rig& rig, const SinkRound& round, std::size_t max_fan_out) {
  const auto roots = list_fed_sinks(rig, round, NodeId());
  EXPECT_LE(roots.size(), max_fan_out);
  auto fed_sinks = roots;
  for (const auto sink : rig.list_sinks()) {
    const auto children = list_fed_sinks(rig, round, sink);
    const bool is_root = std::ranges::count(roots, sink) == 1;
    EXPECT_EQ(is_fed_by_leader(rig, round, sink), is_root);
    EXPECT_TRUE(children.empty() || (is_root && round.find_member(sink) != nullptr));
    EXPECT_LE(children.size(), max_fan_out);
    fed_sinks.insert(fed_sinks.end(), children.begin(), children.end());
  }
  EXPECT_THAT(fed_sinks, testing::UnorderedElementsAreArray(rig.list_sinks()));
}

TEST(SinkFeedTest, EverySinkHasOneFeeder) {
  for (std::size_t sink_count = 2; sink_count <= kMaxSinkCount; sink_count += 2) {
    const Rig rig{.sink_count = sink_count};
    SinkRound round;
    expect_feed_tree(rig, round, sink_count);
    for (const auto sink : rig.list_sinks()) round.members.push_back({sink});
    expect_feed_tree(rig, round, 8);
    std::erase_if(round.members, [&](const SinkMember& member) {
      return rig.get_sink_index(member.sink) % 3 == 0;
    });
    expect_feed_tree(rig, round, 8);
  }
}

}  // namespace
}  // namespace cuelock
