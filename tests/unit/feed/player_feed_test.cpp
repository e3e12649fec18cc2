#include "feed/player_feed.h"

#include <gmock/gmock.h>

#include "support/core_fixtures.h"
#include "wire/operation_codec.h"

namespace cuelock::fixtures {
namespace {

/// Feeds one player of each of two surfaces. Every cue plays on surface 0.
struct PlayerFeedTest : testing::Test {
  Rig rig = make_rig();
  NodeContext context{rig, rig.get_first_sink(), Incarnation(7)};
  Log log;
  std::vector<SurfaceStatus> statuses{rig.surfaces.size()};
  PlayerFeed feed{context, log, statuses, 100, 100};
  NodeId addressed_player = rig.get_player(SurfaceId(0), 0);
  NodeId other_player = rig.get_player(SurfaceId(1), 0);

  PlayerFeedTest() {
    // A player on air would be asked for the hold that every release needs.
    statuses[1].on_air = rig.get_partner(other_player);
  }

  void append_cues(int count) {
    for (; count > 0; --count) log.append_entry(encode_entry(Term(1), make_stamped_cue("cue", 50)));
  }
  /// By receiver, the index after which its entries start.
  std::map<NodeId, std::int64_t> push_entries() {
    if (feed.has_new_entries()) feed.publish_entries({addressed_player, other_player}, {});
    std::map<NodeId, std::int64_t> indexes;
    for (const auto& outgoing : std::exchange(context.outbox, {}))
      indexes[outgoing.destination] =
          std::get<FeedUpdate>(*outgoing.message).slice.previous.index.value;
    return indexes;
  }
  void omit_first_cue() {
    feed.observe_announcement({});
    append_cues(1);
    ASSERT_THAT(push_entries(), testing::ElementsAre(testing::Pair(addressed_player, 0)));
  }
};

TEST_F(PlayerFeedTest, FeedWithoutAnnouncementsOmitsNobody) {
  append_cues(1);
  EXPECT_EQ(push_entries().size(), 2);
}

TEST_F(PlayerFeedTest, AnnouncementEndsAnOmission) {
  omit_first_cue();
  feed.observe_announcement(log.get_last_position());
  context.now += 1s;
  EXPECT_THAT(push_entries(), testing::IsEmpty());
}

TEST_F(PlayerFeedTest, OmittedEntriesFollowWithinTwoTicksWithoutARelease) {
  omit_first_cue();
  context.now += rig.frame_rate.get_period();
  EXPECT_THAT(push_entries(), testing::IsEmpty());
  context.now += rig.frame_rate.get_period();
  EXPECT_THAT(push_entries(), testing::Contains(testing::Pair(other_player, 0)));
}

TEST_F(PlayerFeedTest, LargePushIncludesTheOmittedEntries) {
  omit_first_cue();
  append_cues(200);
  EXPECT_THAT(push_entries(), testing::Contains(testing::Pair(other_player, 0)));
  // An announcement would start before the large push, and have no room for this cue.
  append_cues(1);
  EXPECT_THAT(push_entries(), testing::Contains(testing::Pair(other_player, 201)));
}

}  // namespace
}  // namespace cuelock::fixtures
