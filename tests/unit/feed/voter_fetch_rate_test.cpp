#include <gtest/gtest.h>

#include "feed/feed_server.h"
#include "support/core_fixtures.h"

namespace cuelock::fixtures {
namespace {

/// The sink's answers in one step, in which each of `voter_count` voters has ten fetches queued.
std::size_t count_messages_per_step(std::size_t voter_count) {
  Rig rig = make_rig();
  rig.voter_count = 5;
  NodeContext context{rig, rig.get_first_sink()};
  Log log;
  for (int index = 0; index < 1000; ++index)
    log.append_entry({Term(1), false, SharedBytes(std::string(200, 'x'))});
  const SnapshotBuilder snapshots(context, log);
  FeedServer server(context, log, snapshots);
  for (std::size_t index = 0; index < 10 * voter_count; ++index)
    server.serve_fetch(NodeId(index % voter_count), {}, log.get_last_position());
  return context.outbox.size();
}

TEST(VoterFetchRateTest, AllVotersTogetherGetOneBatchPerStep) {
  EXPECT_EQ(count_messages_per_step(1), kMaxBatchDatagramCount);
  EXPECT_EQ(count_messages_per_step(5), kMaxBatchDatagramCount);
}

}  // namespace
}  // namespace cuelock::fixtures
