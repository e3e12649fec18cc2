// What the sink sends to players whose hold it has skipped.

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

/// Keeps, by release, when and how the sink first announced it to `player`.
class AnnouncementRecorder final : public Observer {
 public:
  AnnouncementRecorder(Cluster& cluster, NodeId player) : player_(player) {
    cluster.add_observer(*this);
  }

  void observe_delivery(NodeId receiver, const DeliveredMessage& delivered) override {
    const auto* update = std::get_if<FeedUpdate>(delivered.message.get());
    if (receiver == player_ && update != nullptr && update->sent_at)
      announcements.try_emplace(update->release.index, *update->sent_at, delivered.delivery);
  }

  std::map<LogIndex, std::pair<ShowTime, Delivery>> announcements;

 private:
  NodeId player_;
};

class AnnouncementTest : public Scenario {
 protected:
  std::optional<AnnouncementRecorder> recorder_;
};

TEST_F(AnnouncementTest, CarriesTheEntriesOfASurfaceThatNoVoterReaches) {
  start_cluster();
  cut_links(voters_, list_players(kSurface1));
  drop_messages(list_players(kSurface1), nodes_, is_message<FetchRequest>);
  for (int count = 0; count < 20; ++count) {
    EXPECT_THAT(send_request(make_cue({{kSurface0}})), is_on_time());
    advance_time(7ms);
  }
  advance_time(100ms);
  EXPECT_EQ(blank_count_, 0);
  EXPECT_EQ(verdict_counts_[Verdict::kMismatch], 0);
}

TEST_F(AnnouncementTest, ReleaseWaitsWhileASurfaceLacksMoreThanOneDatagram) {
  start_cluster();
  ASSERT_THAT(send_request(make_cue()), is_on_time());
  // Until the requested frame has passed, surface 1 gets one datagram of entries per 5 ms.
  const auto players = list_players(kSurface1);
  cut_links(voters_, players, 60ms);
  drop_messages(players, nodes_, is_message<FetchRequest>, 60ms);
  cluster_->get_network().add_fault({sink_}, players,
                                    {.fixed_delay = 5ms, .filter = is_message<FeedUpdate>}, 60ms);
  // No fade needs a hold, but the projection of each cue takes more than half a datagram.
  const Action fade{.type = ActionType::kFade,
                    .surfaces = {{kSurface1}},
                    .opacity = kFullOpacity,
                    .duration_frames = 1};
  const Cue cue{std::vector(kDatagramPayloadBudget / 8, fade)};
  std::vector<const Attempt*> attempts(12);
  for (auto& attempt : attempts)
    attempt = &cluster_->submit_request(get_leader(), make_request(cue));
  for (const auto* attempt : attempts) EXPECT_THAT(wait_for_reply(*attempt), is_acknowledged());
  EXPECT_THAT(*attempts.back()->reply, is_deferred());
  advance_time(100ms);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(AnnouncementTest, ReachesASurfaceThatWasDisconnectedAtTheRelease) {
  start_cluster();
  isolate_nodes(list_players(kSurface0), 500ms);
  advance_time(300ms);
  auto cue = make_cue({{kSurface1}});
  cue.delay_frames = 300;
  ASSERT_THAT(send_request(cue), is_on_time());
  advance_time(200ms + kRecoveryTimeout);
  EXPECT_FALSE(get_surface_status(kSurface0).dark);
  EXPECT_THAT(send_request(make_cue()), is_on_time());
}

TEST_F(AnnouncementTest, StandbyThatWasDisconnectedAtTheReleaseLoadsTheMediaOfAScheduledCue) {
  start_cluster();
  const auto on_air = get_on_air_player(kSurface0);
  const auto standby = cluster_->get_rig().get_partner(on_air);
  isolate_nodes({standby}, 500ms);
  advance_time(300ms);
  ASSERT_THAT(send_request(make_scheduled_cue(120)), is_on_time());
  advance_time(1s);
  cluster_->get_host(standby).get_media().delay_loads(60ms, 60ms, 3s);
  kill_nodes({on_air});
  advance_time(2s);
  EXPECT_EQ(blank_count_, 0);
}

TEST_F(AnnouncementTest, WakesAnUnaddressedPlayerOnlyNearTheCutoffOfACue) {
  start_cluster();
  const auto& rig = cluster_->get_rig();
  auto& recorder = recorder_.emplace(*cluster_, get_on_air_player(kSurface1));
  std::map<Delivery, int> counts;
  // The slow link moves some releases close to their cutoff.
  cluster_->get_network().add_fault(voters_, {sink_}, {.delay_percent = 100, .max_delay = 14ms});
  for (int count = 0; count < 200; ++count) {
    const auto reply = send_request(make_cue({{kSurface0}}));
    advance_time(51ms);
    const auto [time, delivery] = recorder.announcements.lower_bound(reply.log_index)->second;
    const auto margin = rig.get_render_start(reply.assigned_frame) - time;
    EXPECT_EQ(delivery, margin < 5ms ? Delivery::kUrgent : Delivery::kDeferred);
    ++counts[delivery];
  }
  EXPECT_GT(counts[Delivery::kUrgent], 0);
  EXPECT_GT(counts[Delivery::kDeferred], 0);
}

}  // namespace
}  // namespace cuelock::sim
