#include "api/status_json.h"

#include <gmock/gmock.h>

#include "api/alarms.h"
#include "api/fixtures.h"
#include "api/json_reader.h"

namespace cuelock {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

class StatusJson : public testing::Test {
 public:
  const Rig rig = make_control_rig();
  const NodeId voter{0};
  ClusterStatus status = make_healthy_status(rig);
};

auto match_alarm(std::string_view code, const std::string& message_part) {
  return FieldsAre(code, HasSubstr(message_part));
}

TEST_F(StatusJson, EncodesAHealthyCluster) {
  auto json = encode_status(status, voter, rig);
  json.at("surfaces").as_array().resize(1);
  EXPECT_EQ(json, parse_json(R"({"node": "voter-0", "ready": true, "redundant": true,
      "muted": false, "mute_reason": null, "release_margin_ns": null,
      "presenting": true, "leader": "voter-2", "show_frame": 4020,
      "clock_error_ns": 0, "term": 0, "last_index": 0, "release_index": 0,
      "frame_log_failing": false, "state": "follower", "standing": "admitted",
      "healthy_voters": ["voter-0", "voter-1", "voter-2"], "alarms": [],
      "arbiter": "sink",
      "sinks": [{"name": "sink", "pair": 0, "reachable": true, "member": true, "presenting": true,
                 "blank_surfaces": [], "frame_log_failing": false, "cue_log_failing": false}],
      "media_version": null, "previous_media_version": null, "players": [],
      "surfaces": [{"name": "surface-0", "epoch": 1, "on_air": "surface-0-a",
                    "standby": "surface-0-b", "takeover_frame": 1, "dark": false,
                    "in_service": true, "content_differs": false, "blocks_cues": false,
                    "drained": [], "output": null}]})")
                      .value());
  EXPECT_EQ(get_voter_state(status, NodeId(2)), "leader");
}

TEST_F(StatusJson, RoundTripsHealthyAndDegradedClusters) {
  ClusterStatus degraded{.frame_log_failing = true,
                         .healthy_voters = 0b010,
                         .recovery_state = RecoveryState::kUnverified,
                         .term = Term(1LL << 40),
                         .last_index = LogIndex(9),
                         .release_index = LogIndex(7),
                         .clock_error = 3us,
                         .out_of_service = {SurfaceId(5)},
                         .surfaces = status.surfaces};
  degraded.surfaces[3] = {.takeover_frame = ShowFrame(8), .dark = true, .content_differs = true};
  degraded.surfaces[4].drained = rig.get_player(SurfaceId(4), 1);
  degraded.mute = MuteState::kAfterRestart;
  status.release_margin = 9ms;
  status.outputs = {FrameRecord{ShowFrame(4019), Epoch(1), 7, UINT64_MAX, 0xabc}};
  for (const auto& original : {status, degraded}) {
    const auto json = encode_status(original, voter, rig);
    const auto decoded = decode_status(json, NameIndex(rig)).value();
    EXPECT_EQ(decoded.surfaces, original.surfaces);
    EXPECT_EQ(decoded.out_of_service, original.out_of_service);
    EXPECT_EQ(encode_status(decoded, voter, rig), json);
  }
}

TEST_F(StatusJson, RejectsTheStatusOfAnotherRig) {
  auto other_rig = rig;
  other_rig.surfaces.pop_back();
  const auto decoded = decode_status(encode_status(status, voter, rig), NameIndex(other_rig));
  EXPECT_THAT(get_error_message(decoded), HasSubstr("surfaces[47].name"));
}

TEST_F(StatusJson, SuggestsRecoveryOnlyOnARecoveringVoterWithoutALeader) {
  status.recovery_state = RecoveryState::kEmpty;
  status.healthy_voters = 0b110;
  EXPECT_EQ(get_voter_state(status, voter), "recovering");
  EXPECT_THAT(list_alarms(status, voter, rig),
              ElementsAre(match_alarm("voter_unhealthy", ": voter-0.")));
  status.leader.reset();
  EXPECT_THAT(list_alarms(status, voter, rig),
              ElementsAre(match_alarm("no_quorum", "cuelock recover")));
  status.recovery_state = RecoveryState::kAdmitted;
  EXPECT_THAT(list_alarms(status, voter, rig),
              ElementsAre(FieldsAre("no_quorum", Not(HasSubstr("recover")))));
}

TEST_F(StatusJson, RaisesAlarmsForSurfacesInService) {
  status.surfaces[1] = status.surfaces[2] = {.dark = true};
  status.out_of_service = {SurfaceId(2)};
  status.surfaces[3].content_differs = true;
  status.surfaces[4].standby.reset();
  status.frame_log_failing = true;
  EXPECT_THAT(
      list_alarms(status, voter, rig),
      ElementsAre(match_alarm("surface_dark", "for surface-1."),
                  match_alarm("content_differs", "surface-3"),
                  match_alarm("no_standby", "for surface-4. Start or reconnect surface-4-b."),
                  match_alarm("frame_log_failing", "disk")));
}

TEST_F(StatusJson, NamesASurfaceThatHoldsNothingAndEachMissedCue) {
  status.surfaces[1].dark = status.surfaces[1].blocks_cues = true;
  status.misses = {1, {{ShowFrame(7), LogIndex(3), "", "main", "2", {SurfaceId(1)}}}};
  EXPECT_THAT(list_alarms(status, voter, rig),
              ElementsAre(match_alarm("surface_dark", "surface-1"),
                          match_alarm("surface_blocks_cues", "surface-1"),
                          match_alarm("cue_missed", "cue 2 of main at frame 7 on surface-1")));
}

TEST_F(StatusJson, NamesEachUnverifiedCue) {
  status.misses = {.unverified_count = 1,
                   .unverified_cues = {{ShowFrame(7), LogIndex(3), "a", "", "", {SurfaceId(1)}}}};
  EXPECT_THAT(list_alarms(status, voter, rig),
              ElementsAre(match_alarm("cue_unverified", "request \"a\" at frame 7")));
}

TEST_F(StatusJson, SuppressesSurfaceAlarmsWithoutTheSink) {
  status.presenting = false;
  status.surfaces[1] = {.dark = true};
  EXPECT_THAT(list_alarms(status, voter, rig),
              ElementsAre(match_alarm("sink_unreachable", "voter-0")));
  EXPECT_THAT(list_alarms(status, rig.get_first_sink(), rig),
              ElementsAre(match_alarm("sink_not_presenting", "voters")));
}

TEST_F(StatusJson, ReportsMediaProgressAndAlarms) {
  const MediaVersion version(0xabc);
  status.media_version = version;
  status.previous_media_version = MediaVersion(5);
  status.players = {
      {rig.get_player(SurfaceId(0), 0),
       {version, MediaPhase::kVerifying, 25, 100, 1, 0, 3s, {version}}},
      {rig.get_player(SurfaceId(0), 1), {version, MediaPhase::kMissing}},
      {rig.get_player(SurfaceId(1), 0), {version, MediaPhase::kRepairing, 0, 100, 0, 2}}};
  const auto json = encode_status(status, voter, rig);
  EXPECT_EQ(json.at("media_version"), "0000000000000abc");
  EXPECT_EQ(json.at("players").at(0).at("progress"), 0.25);
  const auto decoded = decode_status(json, NameIndex(rig)).value();
  EXPECT_EQ(decoded.players, status.players);
  EXPECT_EQ(decoded.previous_media_version, MediaVersion(5));
  EXPECT_THAT(list_alarms(status, voter, rig),
              ElementsAre(match_alarm("media_missing", "surface-0-b"),
                          match_alarm("media_damaged", "surface-1-a")));
}

TEST_F(StatusJson, RaisesAlarmsForTheMuteAndTheShow) {
  status.mute = MuteState::kRequested;
  status.show = make_show_status();
  EXPECT_THAT(list_alarms(status, voter, rig),
              ElementsAre(match_alarm("muted", "cuelock restore")));
  status.mute = MuteState::kAfterRestart;
  status.show->lists[0].rate_mismatch = true;
  status.show->refused_go = {"a", "desk\xff", TransportVerb::kGo,
                             make_refusal(RefusalReason::kEndOfList)};
  EXPECT_THAT(list_alarms(status, voter, rig),
              ElementsAre(match_alarm("muted_after_restart", "cuelock performance start"),
                          match_alarm("go_refused", "cuelock playhead"),
                          match_alarm("timecode_rate_mismatch", "25 fps of the list main")));
  EXPECT_EQ(encode_status(status, voter, rig).at("refused_go").at("console"), "desk");
}

TEST_F(StatusJson, OnlyAFinalRefusalDeniesThatTheGoFired) {
  status.show = make_show_status();
  for (const auto& [reply, expected] :
       {std::pair(Reply(), "may have fired"),
        std::pair(make_refusal(RefusalReason::kNoQuorum), "Check the playhead"),
        std::pair(make_refusal(RefusalReason::kTooLate), "the playhead has not moved")}) {
    status.show->refused_go = {"a", "desk", TransportVerb::kGo, reply};
    EXPECT_THAT(list_alarms(status, voter, rig),
                testing::Contains(match_alarm("go_refused", expected)));
  }
}

TEST_F(StatusJson, NamesTheFirstCueOfEachMissingAsset) {
  const Action play{.asset = AssetId(1), .position_frames = 10};
  const Show show{.lists = {{"main",
                             {{"1", "", {{.type = ActionType::kStop}}},
                              {"2", "", {play}},
                              {"3", "", {play, {.asset = AssetId(4)}}}}}}};
  const auto find_alarms = [&](const std::vector<std::int64_t>& frame_counts) {
    return list_alarms(status, voter, rig,
                       find_asset_alarm(show, {.frame_counts = frame_counts}, rig.assets));
  };
  EXPECT_TRUE(find_alarms({0, 11, 0, 0, 1}).empty());
  EXPECT_THAT(find_alarms({0, 10, 0, 0, 1}),
              ElementsAre(match_alarm("show_asset_missing",
                                      "lacks frame 10 of \"asset-1\" (cue 2 of main), so")));
  EXPECT_THAT(
      find_alarms({}),
      ElementsAre(match_alarm(
          "show_asset_missing",
          "lacks \"asset-1\" (cue 2 of main), the asset with index 4 (cue 3 of main), so")));
}

}  // namespace
}  // namespace cuelock
