#include "sink/release_rule.h"

#include <gtest/gtest.h>

#include "support/core_fixtures.h"
#include "wire/operation_codec.h"

namespace cuelock::fixtures {
namespace {

/// Entry 1 is the round's Reschedule. Entries 2 and 3 play on surface 0, which is ready.
struct ReleaseRuleTest : testing::Test {
  Rig rig = make_rig();
  NodeContext context{rig, rig.get_first_sink(), Incarnation(7)};
  Log log;
  std::vector<TimedRequest> unreleased;
  ReleaseRequest request{.sink_incarnation = Incarnation(7), .reschedule_index = LogIndex(1)};
  PlayerTable players{context};
  SurfaceSet dark_surfaces;
  SurfaceSet ready_surfaces{SurfaceId(0)};
  bool is_presenting = true;
  ShowTime now = rig.get_cutoff(ShowFrame(10)) - 1ns;

  ReleaseRuleTest() {
    log.append_entry(encode_entry(Term(1), Reschedule{}));
    add_cue(ActionType::kPlay, 50);
    add_cue(ActionType::kPlay, 10);
  }

  void add_cue(ActionType type, std::int64_t frame = 50) {
    auto stamped = make_stamped_cue("cue", frame);
    std::get<Cue>(stamped.request.command).actions.front().type = type;
    append_request(stamped);
  }
  void append_request(const StampedRequest& stamped) {
    log.append_entry(encode_entry(Term(1), stamped));
    request.limit = log.get_last_position();
    unreleased.push_back(make_timed_request(request.limit, stamped));
  }
  void hold_entries(int surface, LogPosition held, bool ready = true) {
    const Origin origin{rig.get_player(SurfaceId(surface), 0), Incarnation(surface + 1)};
    players.observe_record(origin, ready);
    players.observe_report(origin, {.held = held});
  }
  void hold_everywhere() {
    hold_entries(0, request.limit);
    hold_entries(1, request.limit);
  }
  ReleaseDecision make_decision() {
    const FeedFollower feed(context, log);
    UnheldEntries unheld_entries(rig, feed);
    return decide_release(
        {rig,
         context.incarnation,
         now,
         request,
         log,
         LogIndex(),
         unreleased,
         {players, is_presenting ? &unheld_entries : nullptr, dark_surfaces, ready_surfaces}});
  }
  std::int64_t find_release_index() {
    return make_decision().position.value_or(LogPosition()).index.value;
  }
};

TEST_F(ReleaseRuleTest, StopsBeforeTheFirstEntryPastItsCutoff) {
  hold_everywhere();
  EXPECT_EQ(find_release_index(), 3);
  now += 1ns;
  EXPECT_EQ(find_release_index(), 2);
  request.reschedule_index = LogIndex(3);
  EXPECT_EQ(find_release_index(), 0);
}

TEST_F(ReleaseRuleTest, IgnoresARequestForAnotherIncarnation) {
  hold_everywhere();
  ++request.sink_incarnation;
  EXPECT_EQ(find_release_index(), 0);
}

TEST_F(ReleaseRuleTest, StartingSinkWaitsForAReadyPlayerOfAnUnaddressedSurfaceUnlessItIsDark) {
  is_presenting = false;
  hold_entries(0, request.limit);
  hold_entries(1, request.limit, false);
  EXPECT_EQ(find_release_index(), 0);
  dark_surfaces.insert(SurfaceId(1));
  EXPECT_EQ(find_release_index(), 3);
}

TEST_F(ReleaseRuleTest, AddressedDarkSurfaceMustHoldTheEntriesOfThisTerm) {
  hold_entries(0, make_position(2, 3));
  hold_entries(1, request.limit);
  dark_surfaces.insert(SurfaceId(0));
  EXPECT_EQ(find_release_index(), 1);
}

TEST_F(ReleaseRuleTest, SkipsAnUnaddressedSurfaceOnlyWhileItLacksAtMostOneDatagram) {
  hold_entries(0, request.limit);
  EXPECT_EQ(find_release_index(), 0) << "the position of surface 1 is unknown";
  hold_entries(1, {});
  EXPECT_EQ(find_release_index(), 3);

  for (int count = 0; count < 1000; ++count) add_cue(ActionType::kStop);
  hold_entries(0, request.limit);
  const auto decision = make_decision();
  const LogProjector projector(rig, log, LogIndex(), decision.position.value().index);
  EXPECT_LE(projector.get_max_size(), kDatagramPayloadBudget);
  EXPECT_GT(projector.get_max_size(), kDatagramPayloadBudget - 8);
  EXPECT_EQ(decision.blocking_surfaces, SurfaceSet{SurfaceId(1)});
}

TEST_F(ReleaseRuleTest, AddressedSurfaceMustHoldEachCueThatNeedsMedia) {
  add_cue(ActionType::kFade);
  hold_entries(0, make_position(1, 2));
  hold_entries(1, request.limit);
  const auto decision = make_decision();
  EXPECT_EQ(decision.position, make_position(1, 2));
  EXPECT_EQ(decision.blocked_frame, ShowFrame(10));
  EXPECT_EQ(decision.blocking_surfaces, SurfaceSet{SurfaceId(0)});
}

TEST_F(ReleaseRuleTest, SkipsTheHoldOfAFadeOnlyOnAReadySurface) {
  hold_everywhere();
  add_cue(ActionType::kFade);
  hold_entries(1, request.limit);
  EXPECT_EQ(find_release_index(), 4);
  ready_surfaces = {};
  EXPECT_EQ(find_release_index(), 3);
}

TEST_F(ReleaseRuleTest, SkipsTheHoldOfOnlyTheActionsThatNeedNoMedia) {
  using enum ActionType;
  for (const auto type : {kPlay, kStop, kPause, kResume, kSeek, kFade, kLevel}) {
    hold_everywhere();
    add_cue(type);
    hold_entries(1, request.limit);
    const bool needs_media = type == kPlay || type == kResume || type == kSeek;
    EXPECT_EQ(find_release_index(), request.limit.index.value - (needs_media ? 1 : 0))
        << "action type " << static_cast<int>(type);
  }
}

TEST_F(ReleaseRuleTest, DarkOrOutOfServiceSurfaceMustHoldAFadeThatAddressesIt) {
  hold_everywhere();
  add_cue(ActionType::kFade);
  hold_entries(1, request.limit);
  dark_surfaces.insert(SurfaceId(0));
  EXPECT_EQ(find_release_index(), 3);
  request.out_of_service = std::exchange(dark_surfaces, {});
  EXPECT_EQ(find_release_index(), 3);
}

TEST_F(ReleaseRuleTest, UnaddressedSurfaceMustHoldACueThatAffectsAFollow) {
  hold_everywhere();
  auto stamped = make_stamped_cue("cue", 50);
  stamped.affects_follows = true;
  append_request(stamped);
  hold_entries(0, request.limit);
  EXPECT_EQ(find_release_index(), 3);
  hold_entries(1, request.limit);
  EXPECT_EQ(find_release_index(), 4);
}

TEST_F(ReleaseRuleTest, SomePlayerMustHoldTheRelease) {
  hold_everywhere();
  add_cue(ActionType::kFade);
  EXPECT_EQ(find_release_index(), 3);
}

TEST_F(ReleaseRuleTest, RescheduledCueMustBeHeldAgain) {
  hold_everywhere();
  log.append_entry(encode_entry(Term(1), Reschedule{}));
  request.limit = log.get_last_position();
  request.reschedule_index = unreleased.back().stamp_index = request.limit.index;
  hold_entries(1, request.limit);
  EXPECT_EQ(find_release_index(), 0);
  hold_entries(0, request.limit);
  EXPECT_EQ(find_release_index(), 4);
}

TEST_F(ReleaseRuleTest, EntriesForAPlayerStartAtItsReleaseIfItsHoldIsOfAnEarlierTerm) {
  const FeedFollower feed(context, log);
  UnheldEntries unheld_entries(rig, feed);
  const PlayerTable::Process process{.held = make_position(1, 2), .release = make_position(1, 1)};
  EXPECT_EQ(unheld_entries.find_projector(process, request.limit)->get_previous(), process.held);
  EXPECT_EQ(unheld_entries.find_projector(process, make_position(3, 3))->get_previous(),
            process.release);
}

}  // namespace
}  // namespace cuelock::fixtures
