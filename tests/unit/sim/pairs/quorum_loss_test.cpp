// The loss of the voters alone blanks no display, at whichever step of a round it comes.

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

class PairQuorumLossTest : public Scenario {
 protected:
  void SetUp() override { start_cluster(make_rig(3, 2, 2)); }

  static bool has_open_proposal(const Message& message) {
    const auto* update = std::get_if<MemberUpdate>(&message);
    return update != nullptr && update->state.proposal > update->state.release &&
           !update->state.is_closed;
  }

  /// Kills the voters at the next message that matches.
  void kill_voters_at(MessagePredicate predicate) {
    simulation_->get_triggers().run_after_message(std::move(predicate),
                                                  [this](NodeId) { kill_nodes(voters_); });
  }

  void expect_pictures_without_voters() {
    advance_time(400ms);
    EXPECT_FALSE(simulation_->get_triggers().has_pending_triggers());
    EXPECT_EQ(blank_count_, 0);
  }
};

TEST_F(PairQuorumLossTest, WitnessLatchesAProposalThatArrivesWithTheSeal) {
  drop_messages(nodes_, {get_witness()}, has_open_proposal, 100ms);
  // A seal reaches the witness, if one is sent, before the arbiter's close.
  cluster_->get_network().add_fault(
      nodes_, {get_witness()}, {.fixed_delay = 1ms, .filter = is_message<MemberUpdate>}, 100ms);
  kill_voters_at([](const Message& message) {
    const auto* update = std::get_if<MemberUpdate>(&message);
    return update != nullptr && update->state.is_sealed;
  });
  cluster_->submit_request(get_leader(), make_cue());
  expect_pictures_without_voters();
}

TEST_F(PairQuorumLossTest, NewLeaderLeavesTheWitnessUnsealed) {
  const auto is_proposal = [](const Message& message) {
    const auto* update = std::get_if<MemberUpdate>(&message);
    return update != nullptr && update->state.proposal > update->state.release;
  };
  drop_messages(nodes_, {get_witness()}, is_proposal, 150ms);
  auto& triggers = simulation_->get_triggers();
  triggers.run_after_message(is_proposal, [this](NodeId) { kill_nodes({get_leader()}); });
  triggers.run_after_message(
      [](const Message& message) {
        const auto* request = std::get_if<ReleaseRequest>(&message);
        return request != nullptr && request->sealed_round;
      },
      // The leader first sends its requests to the other sinks.
      [this](NodeId) {
        cluster_->get_scheduler().schedule_task(0s, [this] { kill_nodes(voters_); });
      });
  cluster_->submit_request(get_leader(), make_scheduled_cue(15));
  expect_pictures_without_voters();
}

TEST_F(PairQuorumLossTest, ArbiterAdoptsTheRoundOfAMemberInDoubt) {
  const auto arbiter = get_arbiter();
  const auto round = cluster_->get_sink_round().position;
  // The arbiter hears of no new round from the voters, and of no hold in this one.
  drop_messages(voters_, {arbiter}, [](const Message& message) {
    const auto* request = std::get_if<ReleaseRequest>(&message);
    return request != nullptr && request->sink_round;
  });
  drop_messages(nodes_, {arbiter}, [=](const Message& message) {
    const auto* update = std::get_if<MemberUpdate>(&message);
    return update != nullptr && update->round == round;
  });
  kill_voters_at([=](const Message& message) {
    const auto* update = std::get_if<MemberUpdate>(&message);
    return update != nullptr && update->round > round && !update->state.doubts.steps.empty();
  });
  cluster_->submit_request(get_leader(), make_cue());
  expect_pictures_without_voters();
  // The arbiter's picture would hide a lasting doubt of the witness.
  kill_nodes({arbiter});
  expect_pictures_without_voters();
}

TEST_F(PairQuorumLossTest, WitnessStaysInDoubtAboutAProposalThatItHasMissed) {
  const auto witness = get_witness();
  simulation_->get_triggers().run_after_message(
      [](const Message& message) {
        const auto* update = std::get_if<MemberUpdate>(&message);
        return update != nullptr && !update->state.doubts.steps.empty();
      },
      [=, this](NodeId /*sender*/) {
        cluster_->get_network().add_fault(exclude_nodes(nodes_, players_), {witness}, kLinkDown,
                                          300ms);
      });
  kill_voters_at(has_open_proposal);
  const auto cue_sequence = presented_record_.cue_sequence;
  cluster_->submit_request(get_leader(), make_cue());
  advance_time(200ms);
  EXPECT_GT(blank_count_, 0);
  advance_time(200ms);
  EXPECT_EQ(presented_record_.cue_sequence, cue_sequence + 1);
}

TEST_F(PairQuorumLossTest, WitnessThatHasLostItsMarkerLatchesNothing) {
  const auto witness = get_witness();
  const auto release_index = get_status(witness).release_index;
  drop_messages(nodes_, {witness}, has_open_proposal, 10ms);
  simulation_->get_triggers().run_after_message(has_open_proposal, [=, this](NodeId /*sender*/) {
    kill_nodes(voters_);
    cut_power({witness});
  });
  cluster_->submit_request(get_leader(), make_cue());
  advance_time(20ms);
  ASSERT_FALSE(simulation_->get_triggers().has_pending_triggers());
  // Its predecessor may have been sealed, and the leader may have logged that nothing is released.
  start_nodes({witness});
  advance_time(500ms);
  EXPECT_EQ(get_status(witness).release_index, release_index);
}

using PairLateReleaseTest = Scenario;

TEST_F(PairLateReleaseTest, ReleaseAfterTheLastRepairReachesBothPlayers) {
  auto rig = make_rig(3, 2, 2);
  rig.frame_rate = {24, 1};
  start_cluster(rig);
  kill_nodes({rig.get_player(kSurface0, rig.get_sink_index(get_witness()))});
  cut_links({get_arbiter()}, players_);
  advance_time(300ms);
  // The witness would ask the player of an addressed surface for its confirmation.
  auto cue = make_cue(SurfaceSet{kSurface1});
  cue.at_frame = cluster_->get_show_frame(cluster_->get_time()) + 5;
  const auto is_proposal = [](const Message& message) {
    const auto* update = std::get_if<MemberUpdate>(&message);
    return update != nullptr && update->state.proposal > update->state.release;
  };
  const auto delay =
      rig.frame_rate.get_frame_start(*cue.at_frame) - cluster_->get_show_time(cluster_->get_time());
  cluster_->get_network().add_fault(nodes_, {get_witness()},
                                    {.clogged = true, .filter = is_proposal}, delay - 4ms);
  simulation_->get_triggers().run_after_message(is_proposal,
                                                [this](NodeId) { kill_nodes(voters_); });
  blank_count_ = 0;
  cluster_->submit_request(get_leader(), cue);
  advance_time(delay + 200ms);
  EXPECT_EQ(presented_record_.cue_sequence, 1);
  EXPECT_EQ(blank_count_, 0);
}

}  // namespace
}  // namespace cuelock::sim
