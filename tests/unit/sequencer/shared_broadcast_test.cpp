// Every voter submits the datagrams to `control.broadcast_addresses`.

#include <random>

#include "sequencer/stamping.h"
#include "support/voter_state_machine_fixture.h"

namespace cuelock::fixtures {
namespace {

struct SharedBroadcastTest : StateMachineFixture {
  using enum RefusalReason;
  using Reasons = std::vector<RefusalReason>;

  MediaTable media_table{context};
  SnapshotBuilder snapshots{context, log};
  ShowFrame frame{100};
  int request_count = 0;

  void SetUp() override {
    Show show{.lists = {{.name = "main", .cues = {{.number = "1"}, {.number = "2"}}}}};
    show.console_groups = {{.name = "desks", .consoles = {"main", "backup"}}};
    append_operation(StampedRequest{{"load", "foh", ShowPart{0, 0, true, show}}});
  }
  static Command make_go(std::string cue_number = {}) {
    return TransportCommand{{{TransportVerb::kGo, "", std::move(cue_number)}}};
  }
  RefusalReason submit_copy(const Command& command, std::size_t voter,
                            const std::string& console = "desk", std::int64_t age_frames = 0) {
    const auto datagram = std::to_string(compute_fingerprint(Request{.command = command}));
    const auto prefix =
        format_broadcast_prefix(console, datagram, NodeId(voter), kSharedOscIdPrefix);
    const auto operation = stamp_request(
        {fmt::format("{}-process-{}", prefix, ++request_count), console, command},
        {frame - age_frames},
        {rig, state_machine, rig.frame_rate.get_frame_start(frame), {}, media_table, snapshots});
    append_operation(operation);
    const auto* refused = std::get_if<RefusedRequest>(&operation);
    return refused == nullptr ? kNone : refused->refusal.reason;
  }
  Reasons submit_datagram(const Command& command, const std::string& console = "desk") {
    return {submit_copy(command, 0, console), submit_copy(command, 1, console),
            submit_copy(command, 2, console)};
  }
  static Reasons expect_one(RefusalReason reason) {
    return {reason, kBroadcastCopy, kBroadcastCopy};
  }
};

TEST_F(SharedBroadcastTest, EveryKindOfCommandRunsOncePerDatagram) {
  const std::vector<Action> stop{{ActionType::kStop, SurfaceSet{SurfaceId(0)}, 0}};
  const std::vector<Command> commands{
      make_go("1"), Cue{stop}, TransportCommand{{{TransportVerb::kPanic}}},
      TransportCommand{
          {{TransportVerb::kPause}, {.verb = TransportVerb::kActions, .actions = stop}}}};
  for (const auto& command : commands) {
    EXPECT_EQ(submit_datagram(command), expect_one(kNone));
    EXPECT_EQ(submit_datagram(command), expect_one(kNone));
  }
}

TEST_F(SharedBroadcastTest, RefusedCommandHasOneResult) {
  EXPECT_EQ(submit_datagram(make_go("9")), expect_one(kUnknownCue));
  EXPECT_EQ(submit_datagram(make_go()), expect_one(kNone));
  EXPECT_EQ(submit_datagram(make_go()), expect_one(kDuplicateGo));
}

TEST_F(SharedBroadcastTest, GroupedConsolesFireOnce) {
  EXPECT_EQ(submit_datagram(make_go("1"), "main"), expect_one(kNone));
  EXPECT_EQ(submit_datagram(make_go("1"), "backup"), expect_one(kDuplicateGo));
}

TEST_F(SharedBroadcastTest, VoterThatMissedAGoLosesNoLaterOne) {
  EXPECT_EQ(submit_copy(make_go(), 0), kNone);
  frame = frame + 12;
  EXPECT_EQ(submit_copy(make_go(), 1), kBroadcastCopy);
  EXPECT_EQ(submit_copy(make_go(), 0), kNone);
}

TEST_F(SharedBroadcastTest, CopyAfterAStallMatchesByItsArrival) {
  EXPECT_EQ(submit_copy(make_go("1"), 0), kNone);
  frame = frame + 100;
  EXPECT_EQ(submit_copy(make_go("1"), 1), kNone);
  EXPECT_EQ(submit_copy(make_go("1"), 2, "desk", 100), kBroadcastCopy);
  EXPECT_EQ(submit_copy(make_go("1"), 2), kBroadcastCopy);
}

TEST_F(SharedBroadcastTest, EqualDatagramsFireOnceEachWhileOneVoterLosesSomeAndLags) {
  constexpr int kDatagramCount = 30;
  for (unsigned seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    frame = frame + 100;
    // The frame of the stamp, the voter and the frame of the arrival.
    std::multimap<ShowFrame, std::pair<std::size_t, ShowFrame>> copies;
    std::array<ShowFrame, 3> stamp_frames{};
    auto arrival = frame;
    for (int index = 0; index < kDatagramCount; ++index) {
      arrival = arrival + static_cast<std::int64_t>(random() % 40);
      for (std::size_t voter = 0; voter < stamp_frames.size(); ++voter) {
        const bool is_faulty = voter == seed % 3;
        if (is_faulty && random() % 3 == 0) continue;
        const auto delay_frames = static_cast<std::int64_t>(random() % (is_faulty ? 60 : 2));
        stamp_frames.at(voter) = std::max(stamp_frames.at(voter), arrival + delay_frames);
        copies.emplace(stamp_frames.at(voter), std::pair(voter, arrival));
      }
    }
    int fired_count = 0;
    for (const auto& [stamp_frame, copy] : copies) {
      frame = stamp_frame;
      const auto reason = submit_copy(make_go("1"), copy.first, "desk", frame - copy.second);
      ASSERT_TRUE(reason == kNone || reason == kBroadcastCopy) << "seed " << seed;
      fired_count += reason == kNone ? 1 : 0;
    }
    EXPECT_EQ(fired_count, kDatagramCount) << "seed " << seed;
  }
}

}  // namespace
}  // namespace cuelock::fixtures
