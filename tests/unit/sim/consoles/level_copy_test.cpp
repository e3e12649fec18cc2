// The receivers of a large copy of fader moves.

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

class LargeLevelCopyTest : public Scenario {
 protected:
  void SetUp() override {
    start_cluster(make_rig(5, 8));
    sender_ = list_followers().front();
  }

  /// Moves every fader. Returns the number of copies that were sent until the reply.
  std::int64_t count_copies(std::int64_t opacity) {
    const auto copy_count = std::make_shared<std::int64_t>();
    for (const auto voter : exclude_nodes(voters_, {sender_})) {
      drop_messages({sender_}, {voter}, [=](const Message& message) {
        if (std::holds_alternative<LevelCopy>(message)) ++*copy_count;
        return false;
      });
    }
    Action move{.type = ActionType::kLevel, .opacity = opacity};
    for (const auto surface : cluster_->get_rig().get_all_surfaces().to_vector()) {
      move.surfaces = {surface};
      for (move.layer = 0; move.layer < kLayerCount; ++move.layer)
        cluster_->submit_level(sender_, move);
    }
    move.layer = 0;
    // The checker identifies a move by its level.
    move.opacity += 100;
    const auto& attempt = cluster_->submit_level(sender_, move, true);
    advance_until([&] { return attempt.is_accepted; }, 15ms);
    const auto count = *copy_count;
    // The levels reach the surfaces.
    advance_time(200ms);
    return count;
  }

  NodeId sender_;
};

TEST_F(LargeLevelCopyTest, GoesOnlyToAMajority) {
  EXPECT_EQ(count_copies(1), 2);
}

TEST_F(LargeLevelCopyTest, AvoidsAVoterThatHasNotAnswered) {
  drop_messages(
      exclude_nodes(voters_, {sender_, voters_.back(), get_leader()}), {sender_},
      [](const Message& message) { return std::holds_alternative<LevelCopyReply>(message); });
  std::ignore = count_copies(1);
  EXPECT_EQ(count_copies(2), 2);
}

}  // namespace
}  // namespace cuelock::sim
