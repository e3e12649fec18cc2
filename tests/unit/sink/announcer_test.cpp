#include "sink/release_publisher.h"

#include <gtest/gtest.h>

#include "support/core_fixtures.h"

namespace cuelock::fixtures {
namespace {

TEST(ReleasePublisher, AnnouncementToAllPlayersIsUrgentOnlyNearTheCutoffOfACue) {
  const Rig rig = make_rig();
  for (const auto& [margin, expected] :
       {std::pair(7ms, Delivery::kUrgent), std::pair(12ms, Delivery::kDeferred)}) {
    NodeContext context{rig, rig.get_sink()};
    PlayerTable players(context);
    players.observe_record({rig.get_player(SurfaceId(), 0), Incarnation(1), context.now}, true);
    const OutputRegisters registers;
    const Switcher switcher(context, registers);
    const ConfirmationTracker confirmations;
    ReleasePublisher announcer(context, players, switcher, confirmations);

    const LogPosition release{Term(1), LogIndex(1)};
    const LocalTime cutoff = context.now + margin;
    announcer.observe_released_cue(cutoff);
    announcer.poll(release, release, {}, cutoff);
    context.outbox.clear();
    context.now += 6ms;
    announcer.poll(release, release, {}, cutoff);
    ASSERT_EQ(context.outbox.size(), 1);
    EXPECT_EQ(context.outbox[0].delivery, expected);
  }
}

}  // namespace
}  // namespace cuelock::fixtures
