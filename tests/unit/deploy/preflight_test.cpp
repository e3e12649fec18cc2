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
                                       .receive_buffer_bytes = 8 << 20,
                                       .send_buffer_bytes = 8 << 20,
                                       .max_neighbour_count = 1024,
                                       .clock_error_us = 100,
                                       .links = {{"sink", 16, 0, 150}},
                                       .median_sync_us = 500,
                                       .free_disk_bytes = 5000 * kMegabyte,
                                       .media_versions = {format_media_version({})}});
  }

  [[nodiscard]] std::vector<PreflightFinding> evaluate_observations(
      const boost::json::array& alarms = {}) const {
    return evaluate_rig(
        config_,
        {NodeStatus{status_, NodeId(), boost::json::object{{"alarms", alarms}}}, inspections_});
  }

  [[nodiscard]] std::vector<PreflightCheck> list_findings() const {
    std::vector<PreflightCheck> checks;
    for (const auto& finding : evaluate_observations()) {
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
                        .recovery_state = RecoveryState::kAdmitted,
                        .surfaces = {{.on_air = kOnAir, .standby = kStandby}}};
  std::vector<Result<HostInspection>> inspections_;
};

TEST_F(Preflight, FailsAHostOfTheFirstReleases) {
  inspections_[0] = decode_inspection(R"({"program_version": "0.1.0"})");
  EXPECT_THAT(list_findings(), testing::ElementsAre(kVersions));
}

TEST_F(Preflight, EachDefectOfAHostHasOneFinding) {
  EXPECT_THAT(list_findings(), testing::IsEmpty());
  const std::vector<std::pair<PreflightCheck, void (*)(HostInspection&)>> cases{
      {kVersions, [](auto& host) { host.program_version = "0.0.0"; }},
      {kVersions, [](auto& host) { ++host.settings_hash; }},
      {kSecrets, [](auto& host) { host.exposed_secrets = {"cluster.key"}; }},
      {kScheduling, [](auto& host) { host.has_real_time_priority = false; }},
      {kScheduling, [](auto& host) { host.receive_buffer_bytes = 212'992; }},
      {kScheduling, [](auto& host) { host.send_buffer_bytes = 212'992; }},
      {kInputs, [](auto& host) { host.input_errors = {"cannot read ltc.fifo"}; }},
      {kMedia, [](auto& host) { host.media_error = "Read-only file system"; }},
      {kClocks, [](auto& host) { host.clock_error_us.reset(); }},
      {kClocks, [](auto& host) { host.clock_error_us = 3001; }},
      {kLinks, [](auto& host) { host.links[0].lost_count = 1; }},
      {kLinks, [](auto& host) { host.links[0].min_round_trip_us = 3001; }},
      {kSyncTime, [](auto& host) { host.median_sync_us = 8001; }},
      {kDiskSpace, [](auto& host) { host.free_disk_bytes = 999 * kMegabyte; }},
      {kDiskSpace, [](auto& host) { host.disk_error = "Read-only file system"; }},
      {kHosts, [](auto& host) { host.foreign_directories = {"data/spare-0/sink.1"}; }},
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

TEST_F(Preflight, NamesOnlyTheHostsThatLackTheSecondNetwork) {
  for (NodeConfig& node : config_.nodes) node.second_host = node.id == kOnAir ? "" : node.name;
  for (auto& inspection : inspections_) {
    inspection->settings_hash = hash_settings(config_);
    inspection->links.push_back({"sink", 16, 16, 0, 1});
    if (&inspection != &inspections_[kSink.value])
      inspection->links.push_back({"voter-0", 16, 0, 150, 1});
  }
  const auto findings = evaluate_observations();
  ASSERT_EQ(findings.size(), 2);
  EXPECT_EQ(findings[0].subject + " " + findings[0].problem,
            "sink reaches no host on network 2, from sink");
  EXPECT_EQ(findings[0].severity, Severity::kFailure);
  EXPECT_EQ(findings[1].subject + " " + findings[1].problem, "wall-a has no address on network 2");
  EXPECT_EQ(findings[1].severity, Severity::kWarning);
}

TEST_F(Preflight, JudgesVerificationAndRedundancy) {
  status_.players = {{kOnAir, {.phase = MediaPhase::kVerifying}}};
  status_.redundant = false;
  EXPECT_THAT(list_findings(), testing::ElementsAre(kMedia, kRedundancy));
}

TEST_F(Preflight, MissingAssetOfTheShowFailsARedundantRig) {
  const boost::json::object alarm{{"code", "show_asset_missing"}, {"message", "Activate it."}};
  const auto findings = evaluate_observations(boost::json::array(1, alarm));
  ASSERT_EQ(findings.size(), 1);
  EXPECT_EQ(findings[0].check, kMedia);
  EXPECT_EQ(findings[0].severity, Severity::kFailure);
}

TEST_F(Preflight, NetworkLimitsDependOnTheNumberOfHosts) {
  for (NodeConfig& node : config_.nodes) node.host = node.name;
  for (auto& inspection : inspections_) inspection->settings_hash = hash_settings(config_);
  inspections_[0]->max_neighbour_count = 134;
  EXPECT_THAT(list_findings(), testing::IsEmpty());
  inspections_[0]->max_neighbour_count = 133;
  inspections_[1]->send_buffer_bytes = 212'992;
  EXPECT_THAT(list_findings(), testing::ElementsAre(kLinks, kLinks));
  for (const auto& finding : evaluate_observations())
    EXPECT_EQ(finding.severity, Severity::kFailure);
}

TEST_F(Preflight, AlarmOfAnyNodeFailsUnlessItIsAdvisory) {
  for (const auto& [code, expected] :
       {std::pair("unknown_code", Severity::kFailure), std::pair("muted", Severity::kFailure),
        std::pair("frame_log_failing", Severity::kWarning)}) {
    const boost::json::array alarms(1, boost::json::object{{"code", code}, {"message", "Fix."}});
    const auto findings = evaluate_rig(
        config_, {NodeStatus{status_, NodeId(), boost::json::object()},
                  inspections_,
                  {NodeStatus{status_, kSink, boost::json::object{{"alarms", alarms}}}}});
    ASSERT_EQ(findings.size(), 1);
    EXPECT_EQ(findings[0].subject, "sink");
    EXPECT_THAT(findings[0].problem, testing::HasSubstr(code));
    EXPECT_EQ(findings[0].severity, expected);
  }
}

TEST(PreflightInputs, FindsMscInputsThatFireAGoTwice) {
  std::vector<MscInputConfig> inputs{{.console = "main"}, {.console = "backup"}};
  const auto find_severity = [&](const std::vector<ConsoleGroup>& groups) {
    const auto findings = evaluate_msc_inputs(inputs, groups);
    return findings.empty() ? std::nullopt : std::optional(findings[0].severity);
  };
  const std::vector<ConsoleGroup> one_group{{"desk", {"main", "backup"}}};
  const std::vector<ConsoleGroup> two_groups{{"lighting", {"main"}}, {"sound", {"backup"}}};
  EXPECT_EQ(find_severity({}), Severity::kFailure);
  EXPECT_EQ(find_severity(one_group), std::nullopt);
  EXPECT_EQ(find_severity(two_groups), std::nullopt);
  inputs[1].device_id = 1;
  EXPECT_EQ(find_severity({}), std::nullopt);
  for (auto& input : inputs) input.endpoint.broadcast_address = Ipv4Address(UINT32_MAX);
  EXPECT_EQ(find_severity(two_groups), Severity::kFailure);
  EXPECT_EQ(find_severity(one_group), std::nullopt);
  inputs = {{.console = "main"}, {.console = "main"}};
  EXPECT_EQ(find_severity(one_group), Severity::kFailure);
  inputs[0].console.clear();
  EXPECT_EQ(find_severity(one_group), Severity::kWarning);
}

TEST(LoadedLinks, PassUpToTheLimitsOfTheSupportedNetwork) {
  const auto evaluate_links = [](std::int64_t lost_count, std::int64_t round_trip_us) {
    return evaluate_loaded_links({23'000, lost_count, 48, round_trip_us}).value_or("");
  };
  EXPECT_EQ(evaluate_links(23, 3960), "");
  EXPECT_EQ(evaluate_links(24, 100), "lost 24 of 23000 probes under load");
  EXPECT_THAT(evaluate_links(0, 3961), testing::HasSubstr("the limit is 3960"));
  EXPECT_EQ(evaluate_loaded_links({.fan_out = 48}), "reaches no player");
}

}  // namespace
}  // namespace cuelock
