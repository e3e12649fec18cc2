#include "benchmark/results/phase_table.h"

#include <gmock/gmock.h>

#include "benchmark/test_rig.h"

namespace cuelock {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

/// The cue with index 7 is sent at 100 ms, released at 110 ms and acknowledged at 120 ms.
struct PhaseTableTest : testing::Test {
  PhaseTableTest() {
    add_record(leader, TraceEvent::kRoundTrip, 50ms, Duration(2ms).count());
    add_record(leader, TraceEvent::kRoundTrip, 105ms, Duration(9ms).count());
    add_record(leader, TraceEvent::kRoundTrip, 106ms, Duration(9ms).count());
    add_record(NodeId(0), TraceEvent::kSync, 104ms, Duration(1ms).count());
    add_record(leader, TraceEvent::kStamped, 101ms, 6);
    add_record(leader, TraceEvent::kStamped, 102ms, 8);
    add_record(sink, TraceEvent::kReleased, 110ms, 7);
  }

  void add_record(NodeId node, TraceEvent event, Duration time, std::int64_t value,
                  std::size_t subject = 0) {
    const std::vector<std::string> types{"FrameRecord", "Other"};
    const std::array records{
        TraceRecord{ShowTime(time), value, event, static_cast<std::uint32_t>(subject)}};
    traces.add_trace(node, decode_trace(encode_trace(types, records)).value());
  }

  void add_hold(int surface, std::size_t slot, Duration time) {
    add_record(sink, TraceEvent::kHoldReceived, time, 7,
               rig.get_player(SurfaceId(surface), slot).value);
  }

  [[nodiscard]] Result<std::string> format_table(LogIndex index = LogIndex(7)) const {
    return format_phase_table(rig, traces,
                              std::array{PhaseSample{ShowTime(100ms), ShowTime(120ms), index}});
  }

  const Rig rig = make_test_rig(3);
  const NodeId leader{1};
  const NodeId sink = rig.get_first_sink();
  RigTrace traces;
};

TEST_F(PhaseTableTest, LimitsUseTheRoundTripBeforeTheLoad) {
  const auto table = format_table().value();
  EXPECT_THAT(table, ContainsRegex("Stamped +2.0 +2.0 +2.0 +1.0 +1\n"));
  EXPECT_THAT(table, ContainsRegex("Released +10.0 +10.0 +10.0 +4.0 +1\n"));
  EXPECT_THAT(table, ContainsRegex("Acknowledged +20.0 +20.0 +20.0 +7.0 +1\n"));
}

TEST_F(PhaseTableTest, CountsTheFirstHoldOfEachSurfaceBeforeTheRelease) {
  add_hold(0, 0, 104ms);
  add_hold(0, 1, 109ms);
  add_hold(1, 1, 106ms);
  add_hold(2, 0, 111ms);
  const auto table = format_table().value();
  EXPECT_THAT(table, ContainsRegex("Held by half +4.0 "));
  EXPECT_THAT(table, ContainsRegex("Held by the last +6.0 "));
  EXPECT_THAT(table, HasSubstr("2 surfaces on average; 1 were ever last, " + rig.surfaces[1].name));
}

TEST_F(PhaseTableTest, ACueIsOnAllPlayersOnceTheLastHasAdoptedItsRelease) {
  const auto players = rig.list_nodes(Role::kPlayer);
  for (const NodeId player : players)
    add_record(player, TraceEvent::kAdopted, 111ms, player == players.back() ? 6 : 7);
  EXPECT_THAT(format_table().value(), Not(HasSubstr("On all players")));
  add_record(players.back(), TraceEvent::kAdopted, 125ms, 8);
  EXPECT_THAT(format_table().value(), ContainsRegex("On all players +25.0 +25.0 +25.0 +5.0 +1\n"));
}

TEST_F(PhaseTableTest, WithoutHoldsTheSharesCoverTheTimeUntilTheRelease) {
  add_record(sink, TraceEvent::kSending, 103ms, Duration(2ms).count());
  add_record(sink, TraceEvent::kSending, 111ms, Duration(5ms).count());
  const auto table = format_table().value();
  EXPECT_THAT(table, Not(HasSubstr("Held by")));
  EXPECT_THAT(table, ContainsRegex("sink +0 +0 +20 +80\n"));
}

TEST_F(PhaseTableTest, CountsDatagramsDuringTheLoad) {
  add_record(sink, TraceEvent::kDatagramsReceived, 90ms, 100);
  add_record(sink, TraceEvent::kDatagramsReceived, 110ms, 6);
  EXPECT_THAT(format_table().value(), HasSubstr("sink 6.0/0.0: FrameRecord 6.0/0.0\n"));
}

TEST_F(PhaseTableTest, FailsIfNoReleaseIsTraced) {
  EXPECT_FALSE(format_table(LogIndex(8)));
}

TEST(TraceFormat, RejectsAnotherVersionAndAnIncompleteRecord) {
  EXPECT_TRUE(decode_trace("cuelock-trace 1\nOther\n"));
  EXPECT_FALSE(decode_trace("cuelock-trace 2\nOther\n"));
  EXPECT_FALSE(decode_trace("cuelock-trace 1\nOther\nx"));
}

}  // namespace
}  // namespace cuelock
