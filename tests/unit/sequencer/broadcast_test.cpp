// Several voters submit one MSC broadcast, and the show has no console group.

#include "sequencer/stamping.h"
#include "support/voter_state_machine_fixture.h"

namespace cuelock::fixtures {
namespace {

struct BroadcastTest : StateMachineFixture {
  MediaTable media_table{context};
  SnapshotBuilder snapshots{context, log};
  ShowFrame frame{100};
  int request_count = 0;

  void SetUp() override {
    const Show show{.lists = {{.name = "main", .cues = {{.number = "1"}}}}};
    append_operation(StampedRequest{{"load", "foh", ShowPart{0, 0, true, show}}});
  }
  bool fires_go(std::string_view sender, std::size_t voter, const std::string& console) {
    const auto prefix = format_broadcast_prefix(sender, "GO 1", NodeId(voter));
    const Request request{fmt::format("{}-process-{}", prefix, ++request_count), console,
                          TransportCommand{{{TransportVerb::kGo, "", "1"}}}};
    const auto operation = stamp_request(
        request, {frame},
        {rig, state_machine, rig.frame_rate.get_frame_start(frame), {}, media_table, snapshots});
    append_operation(operation);
    return is_timed(operation);
  }
};

TEST_F(BroadcastTest, EachDatagramFiresOnce) {
  for (const bool has_names : {true, false}) {
    frame = frame + 100;
    for (int datagram = 0; datagram < 2; ++datagram) {
      for (std::size_t voter = 0; voter < 3; ++voter)
        EXPECT_EQ(fires_go("desk", voter, has_names ? std::to_string(voter) : "desk"), voter == 0);
    }
  }
}

TEST_F(BroadcastTest, DatagramsOfOtherSendersOrTimesAreNoCopies) {
  EXPECT_TRUE(fires_go("lighting", 0, "left"));
  EXPECT_TRUE(fires_go("sound", 1, "right"));
  frame = frame + 100;
  EXPECT_TRUE(fires_go("lighting", 1, "right"));
}

}  // namespace
}  // namespace cuelock::fixtures
