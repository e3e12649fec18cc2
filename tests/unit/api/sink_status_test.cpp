#include "api/sink_status.h"

#include <gmock/gmock.h>

#include "api/fixtures.h"
#include "api/status_json.h"

namespace cuelock {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;

/// Pair 1 serves only the last surface.
class SinkStatusTest : public testing::Test {
 protected:
  SinkStatusTest() {
    rig_.sink_count = 4;
    rig_.surfaces.back().pair = 1;
    status_.arbiter = rig_.get_sink(1);
    for (const NodeId sink : rig_.list_sinks())
      status_.sinks.push_back(
          {sink, true, true, true, rig_.get_pair_surfaces(rig_.get_pair(sink))});
  }

  bool is_redundant() {
    status_.derive_readiness(rig_, true);
    return status_.redundant;
  }
  [[nodiscard]] std::vector<Alarm> get_alarms() const {
    return list_alarms(status_, NodeId(), rig_);
  }

  Rig rig_ = make_control_rig();
  ClusterStatus status_ = make_healthy_status(rig_);
};

TEST_F(SinkStatusTest, HealthyPairsAreRedundant) {
  EXPECT_TRUE(is_redundant());
  EXPECT_THAT(get_alarms(), IsEmpty());
}

TEST_F(SinkStatusTest, UnreachableSinkEndsRedundancyWhileItsSurfacesAreInService) {
  status_.sinks[3].reachable = false;
  EXPECT_FALSE(is_redundant());
  EXPECT_TRUE(status_.ready);
  EXPECT_THAT(get_alarms(), ElementsAre(FieldsAre("sink_down", HasSubstr("from sink-3."))));
  status_.out_of_service = rig_.get_pair_surfaces(1);
  EXPECT_TRUE(is_redundant());
}

TEST_F(SinkStatusTest, DarkSurfaceOfAFailedPairDoesNotBlameItsPlayers) {
  status_.sinks[2].reachable = status_.sinks[3].reachable = false;
  status_.surfaces.back().dark = true;
  EXPECT_THAT(get_alarms().at(0),
              FieldsAre("surface_dark", AllOf(HasSubstr("No sink is working for"),
                                              testing::Not(HasSubstr("player")))));
}

TEST_F(SinkStatusTest, ExcludedSinkEndsRedundancy) {
  status_.sinks[0].member = false;
  EXPECT_FALSE(is_redundant());
  EXPECT_THAT(get_alarms(), ElementsAre(FieldsAre("sink_excluded", HasSubstr(": sink."))));
}

TEST_F(SinkStatusTest, SinkThatWaitsForASilentMemberAdvisesRecovery) {
  status_.sinks[0].member = false;
  status_.sinks[1].reachable = false;
  EXPECT_THAT(get_alarms().back(),
              FieldsAre("sink_excluded", testing::ContainsRegex("for sink-1.*recover --force")));
}

TEST_F(SinkStatusTest, SurfaceThatOnlyOneSinkPresentsEndsRedundancy) {
  status_.sinks[1].presented_surfaces.erase(SurfaceId(7));
  EXPECT_FALSE(is_redundant());
  EXPECT_THAT(get_alarms(),
              ElementsAre(FieldsAre("sink_lacks_surfaces",
                                    AllOf(HasSubstr("sink-1"), HasSubstr("surface-7")))));
}

TEST_F(SinkStatusTest, DiskAlarmNamesTheSink) {
  status_.frame_log_failing = status_.sinks[2].frame_log_failing = true;
  EXPECT_THAT(get_alarms(),
              ElementsAre(FieldsAre("frame_log_failing", HasSubstr("Affected: sink-2."))));
}

TEST_F(SinkStatusTest, RoundTripsThroughJson) {
  status_.sinks[0] = {.sink = rig_.get_sink(0), .reachable = true, .cue_log_failing = true};
  status_.sinks[1].presented_surfaces.erase(SurfaceId(7));
  const auto decoded =
      decode_status(encode_status(status_, NodeId(), rig_), NameIndex(rig_)).value();
  EXPECT_EQ(decoded.sinks, status_.sinks);
  EXPECT_EQ(decoded.arbiter, status_.arbiter);
}

}  // namespace
}  // namespace cuelock
