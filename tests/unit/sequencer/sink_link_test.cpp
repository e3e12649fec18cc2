#include "sequencer/sink_link.h"

#include <gtest/gtest.h>

#include "support/core_fixtures.h"

namespace cuelock::fixtures {
namespace {

/// A link whose round trip of 6 ms is measured.
struct SinkLinkTest : testing::Test {
  static constexpr Duration kRoundTrip = 6ms;

  Rig rig = make_rig();
  NodeContext context{rig, NodeId(0), Incarnation(100)};
  SinkLink link{context};
  ReleaseRequest request{.round = {Term(1), 1}};

  SinkLinkTest() {
    for (int index = 0; index < 10; ++index) answer_request(send_new_limit());
  }
  ReleaseRequest send_new_limit() {
    ++request.limit.index;
    link.send_request(request, true);
    return take_messages<ReleaseRequest>(context).at(0);
  }
  void answer_request(const ReleaseRequest& sent) {
    context.now += kRoundTrip;
    link.observe_report(rig.get_first_sink(),
                        {.round = sent.round, .request_sequence = sent.sequence});
  }
  /// Returns the number of messages sent in `duration`.
  std::size_t advance_time(Duration duration) {
    for (const auto end = context.now + duration; context.now < end;) {
      context.now += 1ms;
      link.send_request(request, true);
    }
    return take_messages<ReleaseRequest>(context).size();
  }
};

TEST_F(SinkLinkTest, RepeatsARequestAfterItsRoundTripAndRelaysTheSecondCopy) {
  send_new_limit();
  EXPECT_EQ(advance_time(kRoundTrip), 0);
  EXPECT_EQ(advance_time(kRoundTrip), 1);
  EXPECT_EQ(advance_time(kRoundTrip), rig.voter_count);
}

TEST_F(SinkLinkTest, ReportForAnEarlierRequestDoesNotHideALoss) {
  const auto first = send_new_limit();
  send_new_limit();
  answer_request(first);
  EXPECT_EQ(advance_time(2ms), 1);
}

TEST_F(SinkLinkTest, DecisionWaitsForTheNextRequest) {
  request.decided_index = request.limit.index;
  EXPECT_EQ(advance_time(kRoundTrip), 0);
  EXPECT_EQ(send_new_limit().decided_index, request.decided_index);
}

TEST_F(SinkLinkTest, AsksAgainForAResultThatMayBeLost) {
  EXPECT_EQ(advance_time(20ms), 1);
}

}  // namespace
}  // namespace cuelock::fixtures
