// Faults of sink pairs that random seeds have found; journal/sink-pair-simulation.md lists them.

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

class PairRegressionTest : public Scenario {
 protected:
  void SetUp() override {
    auto rig = make_rig(3, 2, 2);
    rig.snapshot_interval = 1;
    rig.lead_frames = 2;
    rig.render_window = 6ms;
    start_cluster(rig);
  }

  void advance_to_next_tick() {
    const auto frame = cluster_->get_show_frame(cluster_->get_time());
    advance_until([&] { return cluster_->get_show_frame(cluster_->get_time()) > frame; }, 20ms);
  }

  /// `handler` runs as the arbiter sends its next proposal.
  void run_at_proposal(const std::function<void()>& handler) {
    simulation_->get_triggers().run_after_message(
        [arbiter = get_arbiter()](const Message& message) {
          const auto* update = std::get_if<MemberUpdate>(&message);
          return update != nullptr && update->sender == arbiter &&
                 update->state.proposal > update->state.release;
        },
        [handler](NodeId /*sender*/) { handler(); });
  }
};

TEST_F(PairRegressionTest, SinkRepeatsALateReleaseToThePlayerOfItsPartner) {
  const auto& rig = cluster_->get_rig();
  kill_nodes({rig.get_player(kSurface0, rig.get_sink_index(get_witness()))});
  cut_links({get_arbiter()}, list_players(kSurface0));
  advance_time(300ms);
  advance_to_next_tick();
  // The release follows the next tick, and precedes the render start of the one after it.
  advance_time(16ms);
  run_at_proposal([&] { cut_links(voters_, list_players(kSurface0)); });
  blank_count_ = 0;
  const auto release_index = get_status(get_witness()).release_index;
  cluster_->submit_request(get_leader(), make_cue(SurfaceSet{kSurface1}));
  advance_time(150ms);
  EXPECT_GT(get_status(get_witness()).release_index, release_index);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(PairRegressionTest, SinkRepeatsAReleaseThatArrivesWithATick) {
  const auto& rig = cluster_->get_rig();
  kill_nodes({rig.get_player(kSurface0, rig.get_sink_index(get_witness()))});
  cut_links({get_arbiter()}, list_players(kSurface0));
  advance_time(300ms);
  advance_to_next_tick();
  const auto resume_time = cluster_->get_time() + rig.frame_rate.get_period() + 100us;
  advance_time(10ms);
  run_at_proposal([&] {
    cut_links(voters_, list_players(kSurface0));
    cluster_->get_host(get_witness()).pause_process(resume_time - cluster_->get_time());
  });
  blank_count_ = 0;
  EXPECT_THAT(send_request(make_cue(SurfaceSet{kSurface1})), is_on_time());
  advance_time(150ms);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(PairRegressionTest, AnswersToDelayedRequestsDoNotSilenceTheLeader) {
  const auto leader = get_leader();
  const auto sink = get_witness();
  const auto request = std::make_shared<const Message>(ReleaseRequest());
  for (auto delay = 0ms; delay < 300ms; delay += 10ms) {
    cluster_->get_host(sink).enqueue_message(cluster_->get_time() + delay, leader,
                                             cluster_->get_host(leader).get_incarnation(), request,
                                             Delivery::kUrgent);
  }
  advance_time(290ms);
  EXPECT_TRUE(get_status(sink).ready);
}

TEST_F(PairRegressionTest, DelayedStatusOfAnEndedSinkIsIgnored) {
  const auto sink = get_witness();
  cluster_->get_network().add_fault(
      {sink}, voters_, {.fixed_delay = 700ms, .filter = is_message<SinkStatus>}, 200ms);
  advance_time(200ms);
  cut_power({sink});
  start_nodes({sink});
  advance_time(450ms);
  for (auto elapsed = 0ms; elapsed < 300ms; elapsed += 5ms) {
    ASSERT_TRUE(get_status(get_leader()).redundant);
    advance_time(5ms);
  }
}

TEST_F(PairRegressionTest, DelayedObservationsRaiseNoSuspicion) {
  cluster_->get_network().add_fault(
      voters_, voters_, {.fixed_delay = 700ms, .filter = is_message<SinkObservation>}, 100ms);
  cluster_->get_host(get_witness()).pause_process(80ms);
  advance_time(600ms);
  auto expected_counts = simulation_->get_coverage().event_counts;
  advance_time(300ms);
  auto counts = simulation_->get_coverage().event_counts;
  EXPECT_EQ(counts["sink_suspected"], expected_counts["sink_suspected"]);
}

TEST_F(PairRegressionTest, MemberRestoresASnapshotBeyondItsHold) {
  const auto sink = get_witness();
  ASSERT_THAT(send_request(make_cue()), is_acknowledged());
  cut_links({sink}, exclude_nodes(nodes_, players_));
  for (int count = 0; count < 40; ++count) {
    ASSERT_THAT(send_request(make_cue()), is_acknowledged());
    advance_time(10ms);
  }
  kill_nodes({sink});
  get_disk(sink).replace_content({});
  start_nodes({sink});
  advance_time(300ms);
  EXPECT_GT(simulation_->get_coverage().event_counts.at("snapshot_installed"), 0);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(PairRegressionTest, CancelThatIsKeptAcrossErasIsUnconfirmed) {
  const auto target = make_scheduled_cue(10);
  ASSERT_THAT(send_request(target), is_acknowledged());
  cut_links(sinks_, voters_, 400ms);
  const auto cancel = make_request(Cancel{target.request_id});
  cluster_->submit_request(get_leader(), cancel);
  advance_time(400ms);
  cut_power(nodes_);
  // The sinks know that they presented the target.
  for (const auto sink : sinks_) get_disk(sink).replace_content({});
  start_nodes(nodes_);
  advance_time(kRecoveryTimeout);
  EXPECT_EQ(send_request(cancel).status, ReplyStatus::kUnconfirmed);
}

TEST_F(PairRegressionTest, OldestForwardedRequestIsRepeatedWithoutABackoff) {
  const auto follower = list_followers().front();
  drop_messages({follower}, voters_, is_message<ForwardedRequests>, 170ms);
  const auto& attempt = cluster_->submit_request(follower, make_cue());
  ASSERT_THAT(wait_for_reply(attempt), is_acknowledged());
  EXPECT_LE((attempt.replied_at - attempt.sent_at) / 1ms, 195);
}

}  // namespace
}  // namespace cuelock::sim
