#include "api/reply_json.h"

#include <gmock/gmock.h>

#include "api/fixtures.h"
#include "api/json_reader.h"

namespace cuelock {
namespace {

using testing::HasSubstr;

TEST(ReplyJson, EncodesAnAcknowledgement) {
  auto reply = make_acknowledgement();
  reply.skipped_surfaces = {SurfaceId(7)};
  const auto json = encode_reply("foh-17", reply, kControlRig);
  EXPECT_EQ(json, parse_json(R"({"request_id": "foh-17", "status": "acknowledged",
      "log_index": 812, "received_frame": 4020, "requested_frame": 4023, "assigned_frame": 4023,
      "skipped_surfaces": ["surface-7"]})")
                      .value());
  EXPECT_EQ(get_http_status(reply), 200);
  EXPECT_EQ(decode_reply(json, kControlNames), reply);
}

TEST(ReplyJson, UsesStatus503ExactlyForRefusalsThatAreNotFinal) {
  for (int value = 1; value <= static_cast<int>(RefusalReason::kOverloaded); ++value) {
    const auto reason = static_cast<RefusalReason>(value);
    if (reason > RefusalReason::kShowLoadInterrupted && reason < RefusalReason::kNoQuorum) continue;
    const auto reply = make_refusal(reason);
    const auto json = encode_reply("a", reply, kControlRig);
    EXPECT_EQ(json.at("final"), is_final(reply.reason));
    EXPECT_EQ(get_http_status(reply) / 100 == 4, is_final(reply.reason));
    EXPECT_EQ(get_http_status(reply) == 503, !is_final(reply.reason));
    EXPECT_EQ(decode_reply(json, kControlNames), reply);
  }
}

TEST(ReplyJson, NamesDarkSurfacesAndOmitsTheFrameOfARefusal) {
  auto reply = make_refusal(RefusalReason::kSurfaceDark);
  reply.failed_surfaces = kControlRig.get_all_surfaces().to_vector();
  reply.assigned_frame = ShowFrame(9);
  const auto json = encode_reply("a", reply, kControlRig);
  EXPECT_EQ(json.at("dark_surfaces").at(47), "surface-47");
  EXPECT_FALSE(json.contains("assigned_frame"));
  EXPECT_THAT(explain_reply(reply, kControlRig), HasSubstr("surface-7 and 40 more"));
}

TEST(ReplyJson, NamesUnconfirmedSurfaces) {
  auto reply = make_acknowledgement();
  reply.status = ReplyStatus::kUnconfirmed;
  reply.failed_surfaces = {SurfaceId(3)};
  const auto json = encode_reply("a", reply, kControlRig);
  EXPECT_EQ(json.at("unconfirmed_surfaces").at(0), "surface-3");
  EXPECT_EQ(get_http_status(reply), 504);
  EXPECT_EQ(decode_reply(json, kControlNames), reply);
}

TEST(ReplyJson, DecodesARefusalByTheServerAsAnError) {
  const auto json = encode_refusal("invalid_request", "layer is 99", true);
  EXPECT_EQ(get_error_message(decode_reply(json, kControlNames)), "layer is 99");
}

TEST(ReplyJson, NamesPlayersWithoutTheMediaVersion) {
  auto reply = make_refusal(RefusalReason::kMediaMissing);
  reply.failed_players = {kControlRig.get_player(SurfaceId(0), 1),
                          kControlRig.get_player(SurfaceId(9), 0)};
  const auto json = encode_reply("a", reply, kControlRig);
  EXPECT_EQ(json.at("players_without_media").at(1), "surface-9-a");
  EXPECT_THAT(explain_reply(reply, kControlRig), HasSubstr("surface-0-b, surface-9-a"));
  EXPECT_EQ(decode_reply(json, kControlNames), reply);
}

TEST(ReplyJson, EscapesTextAndRoundTripsTheResolvedCue) {
  auto reply = make_acknowledgement();
  reply.list = "main";
  reply.cue_number = "12.5";
  const auto json = encode_reply("\"\\\n\x01é\xff", reply, kControlRig);
  EXPECT_EQ(json.at("request_id"), "\"\\\n\x01é");
  EXPECT_EQ(decode_reply(json, kControlNames), reply);
}

}  // namespace
}  // namespace cuelock
