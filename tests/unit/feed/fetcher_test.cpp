#include "feed/fetcher.h"

#include <gtest/gtest.h>

#include "support/core_fixtures.h"

namespace cuelock::fixtures {
namespace {

TEST(FetcherTest, NewAnnouncerIsQueriedBeforeTheFirstIsQueriedAgain) {
  const Rig rig = make_rig();
  NodeContext context{rig, rig.get_player(SurfaceId(0), 0)};
  const Log log;
  Fetcher fetcher(context, log, rig.list_nodes(Role::kVoter));
  for (const auto announcer : {NodeId(0), rig.get_first_sink()}) {
    fetcher.announce_position(announcer, {Term(1), LogIndex(1)});
    fetcher.poll({}, false);
    ASSERT_EQ(context.outbox.size(), 1);
    EXPECT_EQ(context.outbox.front().destination, announcer);
    context.outbox.clear();
    context.now += 10ms;
  }
}

}  // namespace
}  // namespace cuelock::fixtures
