#include "client/text_format.h"

#include <gmock/gmock.h>

#include "api/fixtures.h"
#include "api/status_json.h"

namespace cuelock {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

std::string format_voter_status(const ClusterStatus& status, const Rig& rig) {
  return format_status({status, NodeId(0), encode_status(status, NodeId(0), rig)}, rig);
}

TEST(TextFormat, PrintsTheShowWithoutControlCharacters) {
  const auto rig = make_control_rig();
  auto status = make_healthy_status(rig);
  status.show = make_show_status();
  EXPECT_THAT(format_voter_status(status, rig),
              HasSubstr("Performance 1\n"
                        "Show        \"Arena\", chase armed\n"
                        "List        main: next is cue 2 \"Encore\\x1b\"\n"
                        "Timecode    house: 00:00:02:00 at 25 fps, rolling, from voter-1\n"));
}

TEST(TextFormat, ReportsDeferralsSkippedSurfacesAndRefusals) {
  const auto rig = make_control_rig();
  auto reply = make_acknowledgement();
  EXPECT_EQ(format_reply(reply, rig), "acknowledged for frame 4023");
  reply.assigned_frame = ShowFrame(4025);
  reply.skipped_surfaces = {SurfaceId(7)};
  EXPECT_EQ(format_reply(reply, rig),
            "acknowledged for frame 4025, deferred from 4023; out of service: surface-7");
  EXPECT_THAT(format_reply(make_refusal(RefusalReason::kTooLate), rig),
              StartsWith("refused (too_late). No frame"));
  EXPECT_THAT(format_reply(make_refusal(RefusalReason::kNoQuorum), rig),
              HasSubstr("at least 2 of the 3 voters"));
}

TEST(TextFormat, PrintsSurfacesThenSummaryThenAlarms) {
  auto rig = make_control_rig();
  rig.surfaces.resize(3);
  auto status = make_healthy_status(rig);
  status.surfaces[1].standby.reset();
  status.out_of_service = {SurfaceId(2)};
  status.derive_readiness(rig, true);
  EXPECT_THAT(format_voter_status(status, rig),
              StartsWith("SURFACE      ON AIR       STANDBY        EPOCH  STATE\n"
                         "surface-0    surface-0-a  surface-0-b        1  ok\n"
                         "surface-1    surface-1-a  none               1  NO STANDBY\n"
                         "surface-2    surface-2-a  surface-2-b        1  out of service\n"
                         "\n"
                         "Cluster     ready, NOT REDUNDANT\n"
                         "Leader      voter-2 (3 of 3 voters healthy)\n"
                         "Show frame  4020 at 60 fps\n"
                         "Source      voter-0 (follower)\n"
                         "\n"
                         "ALARM no_standby: No standby is ready for surface-1."));
}

TEST(TextFormat, ShowsVerificationProgress) {
  const auto rig = make_control_rig();
  auto status = make_healthy_status(rig);
  status.players = {{rig.get_player(SurfaceId(0), 0),
                     {.verified_bytes = 3, .total_bytes = 4, .remaining_time = 1s}},
                    {rig.get_player(SurfaceId(0), 1),
                     {.verified_bytes = 1, .total_bytes = 4, .remaining_time = 2500ms}}};
  EXPECT_THAT(format_voter_status(status, rig),
              HasSubstr("Verifying   surface-0-b (25%, 3 s left) and 1 more\n"));
  EXPECT_THAT(format_media_status(status, rig), HasSubstr("verifying  75%, 1 s left"));
  EXPECT_THAT(format_media_status(status, rig), HasSubstr("surface-47-b  no report\n"));
}

}  // namespace
}  // namespace cuelock
