#include "sequencer/round_planner.h"

#include <gtest/gtest.h>

#include "support/core_fixtures.h"

namespace cuelock::fixtures {
namespace {

LogPosition make_position(std::int64_t index) {
  return {Term(1), LogIndex(index)};
}

/// Two pairs, all members of the round at index 5. Sink 0 is the arbiter, and sink 3 the witness.
struct RoundPlannerTest : testing::Test {
  Rig rig = [] {
    auto paired = make_rig();
    paired.sink_count = 4;
    paired.surfaces[1].pair = 1;
    return paired;
  }();
  NodeContext context{rig, NodeId(0), Incarnation(100)};
  SinkRound previous{.position = make_position(5),
                     .arbiter = rig.get_sink(0),
                     .witness = rig.get_sink(3),
                     .epochs = {make_position(1), make_position(1)},
                     .release = make_position(4),
                     .era = make_position(1)};
  SinkReportTable reports{context};
  SinkEvidence evidence;
  HostTable hosts;
  SurfaceSet out_of_service;

  RoundPlannerTest() {
    for (std::size_t index = 0; index < rig.sink_count; ++index) {
      previous.members.push_back({rig.get_sink(index), Incarnation(index + 1), make_position(1)});
      add_report(index, [](MemberReport&) {});
    }
  }
  void add_report(std::size_t index, const std::function<void(MemberReport&)>& change,
                  Outcome outcome = {}) {
    MemberReport member{.id = Incarnation(index + 1),
                        .round = previous.position,
                        .can_hold = true,
                        .asserted_epoch = make_position(1)};
    change(member);
    reports.add_report({.outcome = std::move(outcome), .sink_index = index, .member = member});
  }
  void lose_marker(std::size_t index) {
    add_report(index, [](MemberReport& member) { member.id = Incarnation(99); });
  }
  [[nodiscard]] RoundInputs get_inputs() const {
    return {rig, context.now, previous, {}, reports, evidence, hosts, out_of_service};
  }
  [[nodiscard]] SinkRound plan_next_round() const {
    return plan_round(make_position(9), get_inputs());
  }
};

TEST_F(RoundPlannerTest, SilentArbiterIsReplacedByTheSealedWitness) {
  EXPECT_EQ(find_round_change(get_inputs()), RoundChange::kNone);
  evidence.verdict.silent_sinks = 0b0001;
  EXPECT_EQ(find_round_change(get_inputs()), RoundChange::kSuspicion);
  EXPECT_FALSE(needs_seal(rig.get_sink(0), get_inputs()));
  EXPECT_TRUE(needs_seal(rig.get_sink(3), get_inputs()));
  EXPECT_FALSE(find_seal_result(get_inputs()));
  const auto round = plan_next_round();
  EXPECT_EQ(round.arbiter, rig.get_sink(3));
  EXPECT_EQ(round.witness, rig.get_sink(1));
  EXPECT_EQ(round.epochs, (std::vector{make_position(9), make_position(1)}));
}

TEST_F(RoundPlannerTest, ProposalOfAnEarlierRoundIsNotReleased) {
  add_report(0, [](MemberReport& member) {
    member.round = make_position(1);
    member.promised_round = make_position(5);
    member.is_sealed = true;
    member.proposal = make_position(7);
  });
  EXPECT_EQ(find_seal_result(get_inputs()).value().release, make_position(4));
}

TEST_F(RoundPlannerTest, LostRolesKeepTheLeastHoldOfAllOtherMembers) {
  lose_marker(0);
  lose_marker(3);
  for (const std::size_t index : {1, 2}) {
    EXPECT_FALSE(find_seal_result(get_inputs()));
    add_report(index, [&](MemberReport& member) {
      member.is_sealed = true;
      member.held = make_position(5 + static_cast<std::int64_t>(index));
    });
  }
  EXPECT_EQ(find_seal_result(get_inputs()).value().release_limit, LogIndex(6));
}

TEST_F(RoundPlannerTest, SilentPairStaysUntilItsSurfacesAreOutOfService) {
  evidence.verdict.silent_sinks = 0b1100;
  context.now += 100ms;
  EXPECT_EQ(plan_next_round().members.size(), 4);
  out_of_service = {SurfaceId(1)};
  EXPECT_EQ(plan_next_round().members.size(), 2);
  add_report(2, [](MemberReport&) {});
  EXPECT_EQ(plan_next_round().members.size(), 4);
}

TEST_F(RoundPlannerTest, SinkJoinsOnlyAfterItsPartnerHasAssertedTheEpoch) {
  lose_marker(1);
  previous = plan_next_round();
  EXPECT_EQ(previous.find_member(rig.get_sink(1)), nullptr);
  EXPECT_EQ(find_round_change(get_inputs()), RoundChange::kNone);
  add_report(0, [](MemberReport& member) { member.asserted_epoch = make_position(9); });
  const auto round = plan_round(make_position(12), get_inputs());
  EXPECT_EQ(round.members.at(1), (SinkMember{rig.get_sink(1), Incarnation(99), make_position(12)}));
  EXPECT_EQ(round.epochs.at(0), make_position(9));
}

TEST_F(RoundPlannerTest, SilentSoleMemberIsReplacedByItsPartnerInTwoRounds) {
  evidence.verdict.silent_sinks = 0b0010;
  previous = plan_next_round();
  evidence.verdict.silent_sinks = 0b0001;
  EXPECT_EQ(find_round_change(get_inputs()), RoundChange::kRequired);
  previous = plan_round(make_position(12), get_inputs());
  EXPECT_EQ(previous.members.size(), 4);
  const auto round = plan_round(make_position(13), get_inputs());
  EXPECT_EQ(round.find_member(rig.get_sink(0)), nullptr);
  EXPECT_NE(round.find_member(rig.get_sink(1)), nullptr);
  EXPECT_EQ(round.epochs.at(0), make_position(13));
}

TEST_F(RoundPlannerTest, CueIsUnconfirmedOnlyIfBothMembersSaySo) {
  const auto set_outcome = [&](std::size_t index, Outcome outcome) {
    add_report(index, [](MemberReport&) {}, std::move(outcome));
  };
  const Outcome unconfirmed{LogIndex(8), {{LogIndex(7), {SurfaceId(0)}}}};
  set_outcome(0, unconfirmed);
  EXPECT_EQ(reports.merge_outcomes(previous, {}), Outcome());
  set_outcome(2, {LogIndex(8)});
  EXPECT_EQ(reports.merge_outcomes(previous, {}), Outcome{LogIndex(6)});
  set_outcome(1, unconfirmed);
  EXPECT_EQ(reports.merge_outcomes(previous, {}), unconfirmed);
  set_outcome(1, {LogIndex(8)});
  EXPECT_EQ(reports.merge_outcomes(previous, {}), Outcome{LogIndex(8)});
}

}  // namespace
}  // namespace cuelock::fixtures
