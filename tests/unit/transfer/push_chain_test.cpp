#include "transfer/push_chain.h"

#include <gtest/gtest.h>

namespace cuelock {
namespace {

class PushChainTest : public testing::Test {
 protected:
  /// -1 denotes the operator.
  int select_source(int endpoint, bool has_source_failed = false) {
    const auto source = chain.select_source(NodeId(endpoint), has_source_failed);
    return source ? static_cast<int>(source->value) : -1;
  }
  void set_state(int endpoint, PushState state) { chain.update_host(NodeId(endpoint), state, {}); }

  PushChain chain{{NodeId(0), NodeId(1), NodeId(2), NodeId(3)}};
};

TEST_F(PushChainTest, GivesEachSourceOneReceiver) {
  for (int endpoint = 3; endpoint >= 0; --endpoint)
    EXPECT_EQ(select_source(endpoint), endpoint - 1);
}

TEST_F(PushChainTest, BypassesHostsThatCannotSupply) {
  set_state(0, PushState::kUnreachable);
  set_state(2, PushState::kFailed);
  EXPECT_EQ(select_source(1), -1);
  EXPECT_EQ(select_source(3), 1);
}

TEST_F(PushChainTest, AppendsAHostThatReturns) {
  set_state(0, PushState::kUnreachable);
  set_state(1, PushState::kWaiting);
  set_state(1, PushState::kInstalling);
  set_state(0, PushState::kInstalling);
  EXPECT_EQ(select_source(2), -1);
  EXPECT_EQ(select_source(1), 3);
  EXPECT_EQ(select_source(0), 1);
}

TEST_F(PushChainTest, AvoidsAFailedLinkOnlyForItsReceiver) {
  EXPECT_EQ(select_source(2), 1);
  EXPECT_EQ(select_source(2, true), 0);
  EXPECT_EQ(select_source(2), 0);
  EXPECT_EQ(select_source(2, true), -1);
  EXPECT_EQ(select_source(1), 0);
}

}  // namespace
}  // namespace cuelock
