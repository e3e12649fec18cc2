#include "http/request_dispatcher.h"

#include <gmock/gmock.h>

#include "api/fixtures.h"
#include "http/test_server.h"

namespace cuelock {
namespace {

using testing::HasSubstr;

constexpr MediaVersion kVersion{0xabc};
constexpr std::string_view kActivation =
    R"({"request_id": "a", "media_version": "0000000000000abc"})";

class DispatchTest : public testing::Test {
 protected:
  /// The request that reaches the voter. Without one, `response` is the refusal.
  std::optional<Request> post_body(Endpoint endpoint, std::string_view body) {
    dispatcher.dispatch_text(get_route(endpoint), std::string(body), {},
                             [this](HttpResponse actual) { response = std::move(actual); });
    run_handlers(hub);
    input = hub.take_input();
    const auto& attempts = input.attempts;
    return attempts.empty() ? std::nullopt : std::optional(attempts.front().request.to_request());
  }

  std::optional<Request> post_play(std::string_view asset, int position) {
    return post_body(Endpoint::kCues, fmt::format(R"({{"request_id": "a", "actions": [{{
        "type": "play", "surfaces": "all", "layer": 0, "asset": "{}", "position_frames": {}}}]}})",
                                                  asset, position));
  }

  const Rig rig = make_control_rig();
  const std::vector<Asset> assets{
      {"asset-0", 0}, {"asset-1", 10}, {"asset-2", 600}, {"asset-3", 600}, {"encore", 90}};
  bool staged = false;
  HttpResponse response;
  ControlInput input;
  ControlHub hub{
      rig,
      NodeId(0),
      {[] {}, [this] { return std::vector<StagedMedia>(staged ? 1 : 0, {kVersion, assets}); }}};
  DocumentService documents{hub, {}};
  RequestDispatcher dispatcher{hub, documents};
};

TEST_F(DispatchTest, BuildsTheSwitchOnceTheManifestIsStaged) {
  EXPECT_FALSE(post_body(Endpoint::kMedia, kActivation));
  EXPECT_EQ(response.status, 503);
  EXPECT_THAT(response.body, HasSubstr("no manifest of media version 0000000000000abc"));
  staged = true;
  Request expected{
      "a", "",
      MediaSwitch{
          kVersion, {0, 10, 600, 600, 90}, rig.get_all_surfaces(), hash_asset_names(assets)}};
  expected.protects_layers = true;
  EXPECT_TRUE(post_body(Endpoint::kMedia, kActivation) == expected);
}

TEST_F(DispatchTest, OnlyItsOwnConsoleWaitsForALargeBody) {
  const auto dispatch_request = [&](Endpoint endpoint, std::string_view request_id,
                                    std::string_view console, std::string_view fields) {
    dispatcher.dispatch_text(
        get_route(endpoint),
        fmt::format(R"({{"request_id": "{}", "console": "{}", {}}})", request_id, console, fields),
        {}, [](const HttpResponse&) {});
  };
  const auto large_cue = R"("actions": [{"type": "stop", "surfaces": "all", "layer": 0}])" +
                         std::string(kMaxInlineBodyBytes, ' ');
  constexpr auto kStop = R"("operations": [{"verb": "stop"}])";
  dispatch_request(Endpoint::kCues, "first", "foh", large_cue);
  dispatch_request(Endpoint::kTransport, "second", "foh", kStop);
  dispatch_request(Endpoint::kCues, "third", R"(f\u006fh)", large_cue);
  dispatch_request(Endpoint::kTransport, "panic", "foh", R"("operations": [{"verb": "panic"}])");
  dispatch_request(Endpoint::kTransport, "fourth", "foh", kStop);
  std::vector<std::string> request_ids;
  const auto wait_for_requests = [&](std::size_t count) {
    while (request_ids.size() < count && hub.get_io_context().run_one_for(10s) > 0) {
      for (const auto& attempt : hub.take_input().attempts)
        request_ids.push_back(attempt.request.to_request().request_id);
    }
    hub.get_io_context().restart();
    return std::exchange(request_ids, {});
  };
  EXPECT_THAT(wait_for_requests(5),
              testing::ElementsAre("panic", "first", "second", "third", "fourth"));
  dispatch_request(Endpoint::kCues, "large", "foh", large_cue);
  dispatch_request(Endpoint::kTransport, "small", "stage", kStop);
  EXPECT_THAT(wait_for_requests(2), testing::ElementsAre("small", "large"));
}

TEST_F(DispatchTest, RejectsAMalformedVersion) {
  EXPECT_FALSE(post_body(Endpoint::kMedia, R"({"request_id": "a", "media_version": "abc"})"));
  EXPECT_EQ(response.status, 400);
  EXPECT_THAT(response.body, HasSubstr("16 hexadecimal digits"));
}

TEST_F(DispatchTest, ResolvesAnAddedAssetBeforeThisVoterLearnsOfTheSwitch) {
  EXPECT_FALSE(post_play("encore", 0));
  staged = true;
  EXPECT_TRUE(post_play("encore", 89));
  EXPECT_FALSE(post_play("encore", 90));
}

TEST_F(DispatchTest, ForwardsRetriesOfRemovedAndShortenedAssetsUnchanged) {
  const auto removed = post_play("asset-0", 0);
  const auto shortened = post_play("asset-1", 599);
  ASSERT_TRUE(removed && shortened);
  staged = true;
  hub.deliver_media_version(kVersion);
  run_handlers(hub);
  EXPECT_TRUE(post_play("asset-0", 0) == removed);
  EXPECT_TRUE(post_play("asset-1", 599) == shortened);
}

TEST_F(DispatchTest, GivesNoFinalRefusalWithoutTheActiveManifest) {
  hub.deliver_media_version(kVersion);
  run_handlers(hub);
  EXPECT_TRUE(post_play("asset-2", 0));
  EXPECT_FALSE(post_play("encore", 0));
  EXPECT_THAT(response.body, HasSubstr(R"("reason":"manifest_missing","final":false)"));
}

TEST_F(DispatchTest, NeedsNoManifestOfAFormerlyActiveVersion) {
  for (const auto version : {kVersion, rig.media_version}) hub.deliver_media_version(version);
  run_handlers(hub);
  EXPECT_FALSE(post_play("encore", 0));
  EXPECT_THAT(response.body, HasSubstr("invalid_request"));
}

TEST_F(DispatchTest, DoesNotAcceptALevelOfUnknownAge) {
  dispatcher.dispatch_text(get_route(Endpoint::kLevels),
                           R"({"surfaces": "all", "layer": 0, "level": 1})",
                           {.arrival = {LocalTime(), 1s}},
                           [this](HttpResponse actual) { response = std::move(actual); });
  run_handlers(hub);
  hub.deliver_replies({{hub.take_input().level_attempts.at(0), {ReplyStatus::kAcknowledged}}});
  run_handlers(hub);
  EXPECT_EQ(response.status, 504);
}

TEST_F(DispatchTest, GivesNoFinalRefusalBeforeThisVoterLearnsOfTheSwitch) {
  for (const auto& [asset, position] : {std::pair("encore", 0), std::pair("asset-2", 600)}) {
    EXPECT_FALSE(post_play(asset, position));
    EXPECT_THAT(response.body, HasSubstr(R"("reason":"invalid_request","final":false)"));
  }
}

TEST_F(DispatchTest, GivesNoFinalRefusalForAGroupThatThisVoterDoesNotKnow) {
  constexpr std::string_view kCue =
      R"({"request_id": "a", "actions": [{"type": "stop", "surfaces": ["wall"], "layer": 99}]})";
  const auto answer_show_attempt = [&](const Reply& reply) {
    hub.deliver_replies({{input.show_attempts.at(0), reply}});
    run_handlers(hub);
  };
  EXPECT_FALSE(post_body(Endpoint::kCues, kCue));
  answer_show_attempt({ReplyStatus::kAcknowledged});
  EXPECT_THAT(response.body, HasSubstr(R"("reason":"invalid_request","final":false)"));
  EXPECT_FALSE(post_body(Endpoint::kCues, kCue));
  answer_show_attempt({ReplyStatus::kRefused, RefusalReason::kNoQuorum});
  EXPECT_THAT(response.body, HasSubstr(R"("reason":"no_quorum","final":false)"));
  EXPECT_FALSE(post_body(Endpoint::kCues, kCue));
  hub.deliver_show(make_show_status().show);
  answer_show_attempt({ReplyStatus::kAcknowledged});
  EXPECT_THAT(response.body, HasSubstr(R"("reason":"recovering","final":false)"));
  EXPECT_FALSE(post_body(Endpoint::kCues, kCue));
  EXPECT_THAT(response.body, HasSubstr(R"("final":false,"message":"actions[0].layer)"));
}

TEST_F(DispatchTest, CueForAGroupCanBeExpandedWithALaterShow) {
  const auto post_with_group = [&](SurfaceId member) {
    hub.deliver_show(std::make_shared<Show>(Show{.surface_groups = {{"wall", {member}}}}));
    run_handlers(hub);
    return post_body(Endpoint::kTransport, R"({"request_id": "a", "operations": [
        {"verb": "actions", "actions": [{"type": "stop", "surfaces": "all", "layer": 0}]},
        {"verb": "go"},
        {"verb": "actions", "actions": [
          {"type": "stop", "surfaces": ["surface-0", "wall"], "layer": 1},
          {"type": "stop", "surfaces": "wall", "layer": 2}]}]})")
        .value();
  };
  auto outdated = post_with_group(SurfaceId(0));
  const auto expected = post_with_group(SurfaceId(1));
  EXPECT_EQ(compute_fingerprint(outdated), compute_fingerprint(expected));
  EXPECT_TRUE(expand_groups(outdated, hub.get_show()->surface_groups));
  EXPECT_TRUE(outdated == expected);
}

}  // namespace
}  // namespace cuelock
