#include "model/media_table.h"

#include <gtest/gtest.h>

namespace cuelock {
namespace {

struct MediaTableTest : testing::Test {
  Rig rig{.voter_count = 1, .surfaces = decltype(Rig::surfaces)(48)};
  NodeContext context{rig};
  MediaTable table{context};
  std::vector<NodeId> players = rig.list_nodes(Role::kPlayer);
};

TEST_F(MediaTableTest, SendsEachListOfVersionsOncePerPage) {
  constexpr std::size_t kVersionCount = 1000;
  for (const NodeId player : players) {
    MediaStatus status{.verified_bytes = static_cast<std::int64_t>(player.value)};
    for (MediaVersion version; version.value < kVersionCount; ++version) {
      status.staged_versions.push_back(version);
    }
    if (player == players[5]) status.staged_versions.pop_back();
    if (player == players[7]) status.staged_versions.clear();
    table.merge_report({{{player, status}}});
  }
  table.send_pages(rig.list_nodes(Role::kVoter), 0);

  MediaTable voter_table(context);
  std::size_t sent_version_count = 0;
  for (const OutgoingMessage& outgoing : context.outbox) {
    const auto& report = std::get<MediaReport>(*outgoing.message);
    voter_table.merge_report(report);
    for (const auto& row : report.players) sent_version_count += row.status.staged_versions.size();
  }
  EXPECT_LT(sent_version_count, 7 * kVersionCount);
  EXPECT_TRUE(std::ranges::equal(voter_table.list_players(), table.list_players(), {},
                                 &PlayerMedia::status, &PlayerMedia::status));
}

TEST_F(MediaTableTest, HasNoReportOfAPlayerThatIsStillListingItsVersions) {
  const std::array player{players[0]};
  EXPECT_FALSE(table.has_reports(player));
  table.merge_report({{{players[0], {MediaVersion(1)}}}});
  EXPECT_FALSE(table.has_reports(player));
  table.merge_report({{{players[0], {MediaVersion(1), MediaPhase::kMissing}}}});
  EXPECT_TRUE(table.has_reports(player));
}

}  // namespace
}  // namespace cuelock
