#include "deploy/preflight.h"

#include <gmock/gmock.h>

#include "config/cluster_file.h"
#include "maintenance/host_inspection.h"

namespace cuelock {
namespace {

using enum PreflightCheck;

constexpr NodeId kSink{3};
constexpr NodeId kOnAir{4};
constexpr NodeId kStandby{5};

/// A rig without any problem.
class Preflight : public testing::Test {
 protected:
  Preflight() {
    for (NodeId id; id <= kStandby; ++id)
      config_.nodes.push_back(make_default_node(config_.rig, id));
    inspections_.assign(config_.nodes.size(),
                        HostInspection{.program_version = std::string(get_program_version()),
                                       .settings_hash = hash_settings(config_),
                                       .has_real_time_priority = true,
                                       .socket_buffer_bytes = 8 << 20,
                                       .clock_error_us = 100,
                                       .links = {{"sink", 16, 0, 150}},
                                       .median_sync_us = 500,
                                       .free_disk_bytes = 5000 * kMegabyte,
                                       .media_versions = {format_media_version({})}});
  }

  [[nodiscard]] std::vector<PreflightFinding> judge_observations(
      const boost::json::array& alarms = {}) const {
    return judge_rig(
        config_,
        {NodeStatus{status_, NodeId(), boost::json::object{{"alarms", alarms}}}, inspections_});
  }

  [[nodiscard]] std::vector<PreflightCheck> list_findings() const {
    std::vector<PreflightCheck> checks;
    for (const auto& finding : judge_observations()) {
      EXPECT_NE(finding.fix, "");
      checks.push_back(finding.check);
    }
    return checks;
  }

  ClusterConfig config_{.rig = {.voter_count = 3, .surfaces = {{"wall"}}}};
  ClusterStatus status_{.ready = true,
                        .redundant = true,
                        .presenting = true,
                        .leader = NodeId(),
                        .healthy_voters = 0b111,
                        .standing = Standing::kAdmitted,
                        .surfaces = {{.on_air = kOnAir, .standby = kStandby}}};
  std::vector<Result<HostInspection>> inspections_;
};

TEST_F(Preflight, EachDefectOfAHostHasOneFinding) {
  EXPECT_THAT(list_findings(), testing::IsEmpty());
  const std::vector<std::pair<PreflightCheck, void (*)(HostInspection&)>> cases{
      {kVersions, [](auto& host) { host.program_version = "0.0.0"; }},
      {kVersions, [](auto& host) { ++host.settings_hash; }},
      {kSecrets, [](auto& host) { host.exposed_secrets = {"cluster.key"}; }},
      {kScheduling, [](auto& host) { host.has_real_time_priority = false; }},
      {kScheduling, [](auto& host) { host.socket_buffer_bytes = 212'992; }},
      {kClocks, [](auto& host) { host.clock_error_us.reset(); }},
      {kClocks, [](auto& host) { host.clock_error_us = 3001; }},
      {kLinks, [](auto& host) { host.links[0].lost_count = 1; }},
      {kLinks, [](auto& host) { host.links[0].min_round_trip_us = 2001; }},
      {kSyncTime, [](auto& host) { host.median_sync_us = 8001; }},
      {kDiskSpace, [](auto& host) { host.free_disk_bytes = 999 * kMegabyte; }},
      {kDiskSpace, [](auto& host) { host.disk_error = "Read-only file system"; }},
      {kMedia, [](auto& host) { host.media_versions.clear(); }}};
  for (const auto& [expected, add_defect] : cases) {
    add_defect(*(inspections_[kOnAir.value] = inspections_[0]));
    EXPECT_THAT(list_findings(), testing::ElementsAre(expected));
  }
}

TEST_F(Preflight, DeadHostIsNotAlsoReportedByItsPeers) {
  inspections_[kSink.value] = make_error("timeout");
  inspections_[0]->links[0].lost_count = 16;
  EXPECT_THAT(list_findings(), testing::ElementsAre(kHosts));
}

TEST_F(Preflight, JudgesVerificationAndRedundancy) {
  status_.players = {{kOnAir, {.phase = MediaPhase::kVerifying}}};
  status_.redundant = false;
  EXPECT_THAT(list_findings(), testing::ElementsAre(kMedia, kRedundancy));
}

TEST_F(Preflight, MissingAssetOfTheShowFailsARedundantRig) {
  const boost::json::object alarm{{"code", "show_asset_missing"}, {"message", "Activate it."}};
  const auto findings = judge_observations(boost::json::array(1, alarm));
  ASSERT_EQ(findings.size(), 1);
  EXPECT_EQ(findings[0].check, kMedia);
  EXPECT_EQ(findings[0].severity, Severity::kFailure);
}

}  // namespace
}  // namespace cuelock
