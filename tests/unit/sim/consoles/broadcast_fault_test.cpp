// Every voter submits a desk's broadcasts, and the leader fails at different times after the first.

#include "model/broadcast_id.h"
#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class BroadcastFaultTest : public ShowScenario,
                           public testing::WithParamInterface<std::tuple<bool, int>> {
 protected:
  void broadcast_go() {
    for (const NodeId voter : voters_) {
      if (voter == dead_voter_) continue;
      auto go = make_transport(TransportVerb::kGo, {}, "desk");
      go.request_id.insert(0,
                           format_broadcast_prefix("desk", "/go", voter, kSharedOscIdPrefix) + "-");
      attempts_.push_back(&cluster_->submit_request(voter, go));
    }
  }

  std::optional<NodeId> dead_voter_;
  std::vector<const Attempt*> attempts_;
};

TEST_P(BroadcastFaultTest, EachGoFiresOnce) {
  const auto [is_isolated, delay_index] = GetParam();
  load_list(make_list(8));
  advance_time(1s);
  const auto leader = get_leader();
  const auto follower = list_followers().front();
  broadcast_go();
  advance_time(delay_index * 300us);
  if (is_isolated) {
    isolate_nodes({leader}, 400ms);
  } else {
    kill_nodes({leader});
    dead_voter_ = leader;
  }
  for (int count = 0; count < 2; ++count) {
    advance_time(200ms);
    broadcast_go();
  }
  advance_time(3s);

  EXPECT_EQ(get_status(follower).show->lists.at(0).playhead_index, 3);
  const auto result_count = std::ranges::count_if(attempts_, [](const Attempt* attempt) {
    return attempt->reply && attempt->reply->log_index != LogIndex() &&
           attempt->reply->reason != RefusalReason::kBroadcastCopy;
  });
  // The result of the first GO may have been for the failed leader.
  EXPECT_THAT(result_count, testing::AnyOf(2, 3));
  for (const NodeId voter : voters_) {
    if (voter == dead_voter_) continue;
    EXPECT_FALSE(get_status(voter).show->refused_go) << "voter " << voter.value;
  }
}

INSTANTIATE_TEST_SUITE_P(Phases, BroadcastFaultTest,
                         testing::Combine(testing::Bool(), testing::Range(0, 12)));

}  // namespace
}  // namespace cuelock::sim
