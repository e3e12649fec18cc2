#include "sink/round_member.h"

#include <gtest/gtest.h>

#include "support/core_fixtures.h"
#include "wire/operation_codec.h"

namespace cuelock::fixtures {
namespace {

constexpr LogPosition kRoundPosition{Term(1), LogIndex(1)};
constexpr LogPosition kCuePosition{Term(1), LogIndex(2)};
constexpr ShowFrame kCueFrame{50};

Rig make_pair_rig() {
  auto rig = make_rig();
  rig.sink_count = 2;
  return rig;
}

/// A sink whose log has the round's Reschedule and one cue.
struct MemberProcess {
  NodeContext context;
  SinkLog log;
  RoundMember member{context, log,
                     [this](LogPosition release) { log.advance_release(release, {}); }};

  MemberProcess(const Rig& rig, NodeId id, Incarnation incarnation, Disk& disk)
      : context{rig, id, incarnation}, log(context, disk) {
    append_operation({}, Reschedule{});
    append_operation(kRoundPosition, make_stamped_cue("cue", kCueFrame.value));
  }
  void append_operation(LogPosition previous, const Operation& operation) {
    log.receive_update(NodeId(0), {{previous, {encode_entry(Term(1), operation)}}});
    log.follow_log();
  }
  [[nodiscard]] const MemberState& get_state() const { return member.get_marker().state; }
  [[nodiscard]] bool is_in_doubt() const {
    return get_state().doubts.find_first_frame().has_value();
  }
  void send_updates(MemberProcess& receiver) {
    member.flush({});
    for (const auto& update : take_messages<MemberUpdate>(context))
      receiver.member.receive_update(update.sender, update);
  }
};

/// Both members have held the cue, and the arbiter knows that.
struct RoundMemberTest : testing::Test {
  Rig rig = make_pair_rig();
  ManualDisk arbiter_disk;
  ManualDisk witness_disk;
  MemberProcess arbiter{rig, rig.get_sink(0), Incarnation(7), arbiter_disk};
  MemberProcess witness{rig, rig.get_sink(1), Incarnation(9), witness_disk};
  SinkRound round{.position = kRoundPosition,
                  .members = {{rig.get_sink(0), Incarnation(7)}, {rig.get_sink(1), Incarnation(9)}},
                  .arbiter = rig.get_sink(0),
                  .witness = rig.get_sink(1),
                  .epochs = {kRoundPosition}};
  ShowTime cutoff = rig.get_cutoff(kCueFrame);

  RoundMemberTest() {
    witness.member.adopt_round(round);
    witness.member.hold_entries(kCueFrame);
    witness.member.permit_release(kCuePosition.index);
    witness.send_updates(arbiter);
    arbiter.member.hold_entries(kCueFrame);
  }
  void propose_cue() { arbiter.member.arbitrate_round(kCuePosition, cutoff - 1ns); }
};

TEST_F(RoundMemberTest, ProposalIsReleasedOnlyByTheLatch) {
  propose_cue();
  EXPECT_EQ(arbiter.get_state().release, LogPosition());
  EXPECT_TRUE(arbiter.is_in_doubt());
  arbiter.send_updates(witness);
  witness.send_updates(arbiter);
  EXPECT_EQ(arbiter.log.store.get_release(), kCuePosition);
  EXPECT_FALSE(arbiter.is_in_doubt() || witness.is_in_doubt());
}

TEST_F(RoundMemberTest, MissedCutoffEndsTheDoubtOfBoth) {
  arbiter.member.arbitrate_round(kCuePosition, cutoff);
  arbiter.send_updates(witness);
  EXPECT_EQ(witness.get_state().release.index, LogIndex(1));
  EXPECT_FALSE(arbiter.is_in_doubt() || witness.is_in_doubt());
}

TEST_F(RoundMemberTest, UncommittedHoldIsClosedAfterATimeout) {
  arbiter.member.arbitrate_round({}, ShowTime());
  EXPECT_FALSE(arbiter.get_state().is_closed);
  arbiter.context.now += 50ms;
  arbiter.member.arbitrate_round({}, ShowTime(50ms));
  EXPECT_FALSE(arbiter.is_in_doubt());
}

TEST_F(RoundMemberTest, SealedWitnessMakesTheArbiterWithdraw) {
  propose_cue();
  witness.member.seal_round(kRoundPosition);
  arbiter.send_updates(witness);
  EXPECT_TRUE(witness.is_in_doubt());
  witness.send_updates(arbiter);
  arbiter.send_updates(witness);
  EXPECT_EQ(witness.get_state().release, LogPosition());
  EXPECT_FALSE(arbiter.is_in_doubt() || witness.is_in_doubt());
}

TEST_F(RoundMemberTest, WithdrawalDoesNotProposeTheReleaseOfAnEarlierRound) {
  propose_cue();
  arbiter.send_updates(witness);
  round.position = {Term(1), LogIndex(3)};
  round.kept = kCuePosition;
  witness.member.adopt_round(round);
  witness.member.seal_round(round.position);
  witness.send_updates(arbiter);
  EXPECT_TRUE(arbiter.get_state().is_closed);
  EXPECT_EQ(arbiter.get_state().proposal, round.release);
}

TEST_F(RoundMemberTest, SealedArbiterKeepsItsProposal) {
  propose_cue();
  arbiter.member.seal_round(kRoundPosition);
  witness.member.seal_round(kRoundPosition);
  witness.send_updates(arbiter);
  EXPECT_EQ(arbiter.get_state().proposal, kCuePosition);
}

TEST_F(RoundMemberTest, PromiseTakesEffectOnlyOnAdoption) {
  round.position = {Term(1), LogIndex(3)};
  witness.member.seal_round(round.position);
  propose_cue();
  arbiter.send_updates(witness);
  EXPECT_EQ(witness.get_state().release, kCuePosition);
  witness.member.adopt_round(round);
  EXPECT_TRUE(witness.get_state().is_sealed);
}

TEST_F(RoundMemberTest, UncommittedRescheduleMovesNoDoubtAndPermitsNoProposal) {
  arbiter.append_operation(kCuePosition, Reschedule{.frame = kCueFrame + 10});
  arbiter.member.hold_entries(kCueFrame);
  propose_cue();
  EXPECT_EQ(arbiter.get_state().proposal, LogPosition());
  EXPECT_EQ(arbiter.get_state().doubts.find_first_frame(), kCueFrame);
}

TEST_F(RoundMemberTest, RestartKeepsTheHoldOnlyWithTheMarker) {
  const MemberProcess restarted(rig, rig.get_sink(1), Incarnation(11), witness_disk);
  EXPECT_TRUE(restarted.member.is_member() && restarted.is_in_doubt());
  witness_disk.write_marker(std::nullopt);
  MemberProcess rebooted(rig, rig.get_sink(1), Incarnation(13), witness_disk);
  propose_cue();
  arbiter.send_updates(rebooted);
  rebooted.member.adopt_round(round);
  EXPECT_FALSE(rebooted.member.is_member());
  EXPECT_EQ(rebooted.get_state().release, LogPosition());
}

}  // namespace
}  // namespace cuelock::fixtures
