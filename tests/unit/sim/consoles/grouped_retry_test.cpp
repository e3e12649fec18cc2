// A console of a group retries its copy of a GO through an outage of the whole cluster.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class GroupedRetryTest : public ShowScenario {
 protected:
  void SetUp() override {
    ShowScenario::SetUp();
    load_list(make_list(8));
    advance_time(1s);
    ASSERT_THAT(send_request(make_transport(TransportVerb::kGo, {}, "main")), is_acknowledged());
  }

  /// Sends the backup's GO until the log has answered it.
  Reply retry_copy(NodeId voter) {
    const auto copy = make_transport(TransportVerb::kGo, {}, "backup");
    while (true) {
      advance_time(100ms);
      auto reply = send_request(copy, voter);
      if (reply.log_index != LogIndex()) return reply;
    }
  }

  void separate_voters(Duration duration) {
    cluster_->get_network().add_fault(voters_, voters_, kLinkDown, duration);
  }
};

TEST_F(GroupedRetryTest, RetryAfterALossOfQuorumIsADuplicate) {
  const auto follower = list_followers().front();
  separate_voters(750ms);
  EXPECT_THAT(retry_copy(follower), is_refused(RefusalReason::kDuplicateGo));
}

TEST_F(GroupedRetryTest, RetryIsADuplicateAlthoughAVoterStaysDown) {
  const auto followers = list_followers();
  kill_nodes({followers[0]});
  separate_voters(1500ms);
  advance_time(100ms);
  const auto copy = make_transport(TransportVerb::kGo, {}, "backup");
  ASSERT_THAT(send_request(copy, followers[1]), is_refused(RefusalReason::kNoQuorum));
  advance_time(2500ms);
  EXPECT_THAT(send_request(copy, followers[1]), is_refused(RefusalReason::kDuplicateGo));
}

TEST_F(GroupedRetryTest, RetryAfterAnOutageOfTheSinkIsADuplicate) {
  isolate_nodes({sink_}, 1500ms);
  advance_time(300ms);
  EXPECT_THAT(retry_copy(voters_[0]), is_refused(RefusalReason::kDuplicateGo));
}

TEST_F(GroupedRetryTest, RetryAfterASecondOutageIsADuplicate) {
  for (int count = 0; count < 2; ++count) {
    separate_voters(750ms);
    advance_time(1500ms);
  }
  EXPECT_THAT(retry_copy(voters_[0]), is_refused(RefusalReason::kDuplicateGo));
}

TEST_F(GroupedRetryTest, GoFromLongBeforeTheOutageHasNoLateCopy) {
  advance_time(600ms);
  separate_voters(750ms);
  EXPECT_THAT(retry_copy(voters_[0]), is_acknowledged());
}

TEST_F(GroupedRetryTest, CopyFromAStalledStreamCountsFromTheStartOfTheStall) {
  using enum RefusalReason;
  // The last command of a TCP backlog has an exact time.
  const std::vector<std::tuple<Duration, std::string, bool, RefusalReason>> cases{
      {550ms, "osc-", true, kDuplicateGo},
      {550ms, "msc-", false, kDuplicateGo},
      {550ms, "osc-", false, kNone},
      {950ms, "osc-", true, kNone}};
  for (const auto& [age, id_prefix, has_later_input, expected] : cases) {
    advance_time(age);
    auto copy = make_transport(TransportVerb::kGo, {}, "backup");
    copy.request_id.insert(0, id_prefix);
    const auto& attempt =
        cluster_->submit_request(list_followers()[0], copy, 380ms, has_later_input);
    EXPECT_EQ(wait_for_reply(attempt).reason, expected);
    advance_time(1s);
    send_request(make_transport(TransportVerb::kGo, {}, "main"));
  }
}

}  // namespace
}  // namespace cuelock::sim
