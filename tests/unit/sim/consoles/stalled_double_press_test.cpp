// Two GOs of one console have the same time, because they waited in one stalled stream.

#include <gtest/gtest-spi.h>

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class StalledDoublePressTest : public ShowScenario {
 protected:
  /// Returns the reply to the second GO.
  Reply send_two_gos(Duration uncertainty, const std::string& second_console = "main") {
    load_list(make_list(4));
    advance_time(1s);
    cluster_->submit_request(get_leader(), make_transport(TransportVerb::kGo, {}, "main"),
                             uncertainty);
    return wait_for_reply(cluster_->submit_request(
        get_leader(), make_transport(TransportVerb::kGo, {}, second_console), uncertainty));
  }
};

TEST_F(StalledDoublePressTest, IsAmbiguousIfTheGosMayBeOver100MsApart) {
  EXPECT_FALSE(send_two_gos(90ms).is_ambiguous_go);
  EXPECT_FALSE(send_two_gos(300ms, "backup").is_ambiguous_go);
  EXPECT_TRUE(send_two_gos(300ms).is_ambiguous_go);
}

using KnownBugStalledDoublePressTest = StalledDoublePressTest;

TEST_F(KnownBugStalledDoublePressTest, GosThatWere300MsApartBothFire) {
  send_two_gos(300ms);
  constexpr auto kJournalPath = "journal/bugs/stalled-gos-count-as-double-press.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_playhead(), 2) << kJournalPath, kJournalPath);
}

}  // namespace
}  // namespace cuelock::sim
