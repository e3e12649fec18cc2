#include "api/request_json.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <boost/json/serialize.hpp>

#include "api/fixtures.h"
#include "api/json_reader.h"

namespace cuelock {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

Result<Request> parse_request(std::string_view text) {
  return cuelock::parse_request(text, kControlNames);
}

/// Decodes `action` as the second action of a cue.
Result<Action> parse_action(std::string_view action) {
  return parse_request(fmt::format(R"({{"request_id": "a", "actions": [
                                      {{"type": "stop", "surfaces": "all", "layer": 0}}, {}]}})",
                                   action))
      .map([](const Request& request) { return std::get<Cue>(request.command).actions.at(1); });
}

std::int64_t draw_integer(std::int64_t maximum) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<std::int64_t>(0, maximum + 1));
}

std::string draw_identifier() {
  return *rc::gen::container<std::string>(1 + draw_integer(kMaxIdentifierBytes - 1),
                                          rc::gen::elementOf(std::string("a-\"\\/\n\t\x01 9")));
}

Action draw_action() {
  Action action{.type = static_cast<ActionType>(draw_integer(6)),
                .layer = static_cast<std::size_t>(draw_integer(kLayerCount - 1))};
  for (auto count = draw_integer(20); count >= 0; --count) {
    action.surfaces.insert(SurfaceId(draw_integer(47)));
  }
  if (action.type == ActionType::kPlay) {
    action.asset = AssetId(draw_integer(3));
    action.loop = draw_integer(1) == 1;
    action.position_frames = draw_integer(599);
    action.duration_frames = draw_integer(2);
    if (draw_integer(1) == 1) action.region = make_region(draw_integer(6), 1, 1, 1, 7, 3);
  } else if (action.type == ActionType::kSeek) {
    action.position_frames = draw_integer(kMaxFrameCount);
  } else if (action.type == ActionType::kFade) {
    action.opacity = draw_integer(kFullOpacity);
    action.duration_frames = draw_integer(kMaxFrameCount);
  } else if (action.type == ActionType::kLevel) {
    action.opacity = draw_integer(kFullOpacity);
  }
  return action;
}

TransportOperation draw_operation() {
  using enum TransportVerb;
  TransportOperation operation{TransportVerb(draw_integer(static_cast<int>(kDisarmChase)))};
  const auto verb = operation.verb;
  if (uses_list(verb) && draw_integer(1) == 0) operation.list = draw_identifier();
  if (verb <= kGoto || verb == kSetPlayhead || verb == kStopCue) {
    operation.cue_number = fmt::format("{}.5", draw_integer(999));
  }
  if (verb == kActions) operation.actions = {draw_action()};
  return operation;
}

Request draw_request() {
  Request request{.request_id = draw_identifier()};
  if (draw_integer(1) == 0) request.console = draw_identifier();
  if (draw_integer(5) == 0) {
    request.command = ServiceChange{SurfaceId(draw_integer(47)), draw_integer(1) == 1};
    return request;
  }
  if (draw_integer(3) == 0) {
    request.command = TransportCommand{{draw_operation(), draw_operation()}};
    return request;
  }
  const auto timing = draw_integer(2);
  if (timing == 1) request.at_frame = ShowFrame(draw_integer(kMaxFrameCount));
  if (timing == 2) request.delay_frames = draw_integer(3);
  request.max_delay_frames = 30 * draw_integer(3);
  Cue cue{std::vector<Action>(draw_integer(4))};
  std::ranges::generate(cue.actions, draw_action);
  request.command = cue.actions.empty() ? Command(Cancel{draw_identifier()}) : cue;
  return request;
}

RC_GTEST_PROP(RequestJson, RoundTripsEveryValidRequest, ()) {
  const auto request = draw_request();
  RC_ASSERT(parse_request(serialize(encode_request(request, kControlRig))) == request);
}

RC_GTEST_PROP(RequestJson, GivesAValidRequestOrAPrintableErrorForCorruptedText, ()) {
  auto text = serialize(encode_request(draw_request(), kControlRig));
  text.at(draw_integer(std::ssize(text) - 1)) = static_cast<char>(draw_integer(255));
  if (const auto request = parse_request(text)) {
    RC_ASSERT(validate_request(*request, kControlRig).has_value());
  } else {
    RC_ASSERT(parse_json(serialize(boost::json::string(request.error().message))).has_value());
  }
}

RC_GTEST_PROP(RequestJson, DecodesSurfacesInAnyOrderAndWithRepeats, ()) {
  SurfaceSet expected;
  boost::json::array names;
  for (auto count = draw_integer(80), index = draw_integer(47); count >= 0; --count) {
    expected.insert(SurfaceId(index));
    names.emplace_back(kControlRig.surfaces.at(index).name);
    index = draw_integer(3) == 0 ? draw_integer(47) : (index + 1) % 48;
  }
  const boost::json::object action{{"layer", 0}, {"surfaces", names}, {"type", "stop"}};
  RC_ASSERT(parse_action(serialize(action)).value().surfaces == expected);
}

RC_GTEST_PROP(RequestJson, RejectsEveryTruncatedRequest, ()) {
  const auto text = serialize(encode_request(draw_request(), kControlRig));
  const auto request = parse_request(text.substr(0, draw_integer(std::ssize(text) - 1)));
  RC_ASSERT(get_error_message(request).starts_with("invalid JSON at line 1"));
}

TEST(RequestJsonTest, RefusesMalformedCanvasesRegionsAndMasters) {
  for (const auto& [fields, expected] : std::vector<std::array<const char*, 2>>{
           {R"("canvas": [])", "actions[1].canvas"},
           {R"("canvas": [["surface-0", "surface-1"], ["surface-2"]])", "actions[1].canvas"},
           {R"("canvas": [["surface-0", "surface-0"]])", "actions[1].canvas"},
           {R"("canvas": [["all"]])", "actions[1].canvas"},
           {R"("canvas": [["surface-0"]], "surfaces": "all")", "surfaces"},
           {R"("surfaces": "all", "region": [0.5, 0, 0.5, 1])", "actions[1].region"}}) {
    const auto action = parse_action(
        fmt::format(R"({{"type": "play", "layer": 0, "asset": "asset-0", {}}})", fields));
    ASSERT_FALSE(action) << fields;
    EXPECT_THAT(action.error().message, HasSubstr(expected));
  }
  EXPECT_FALSE(parse_action(R"({"type": "level", "surfaces": "all", "layer": 16, "level": 1})"));
  EXPECT_FALSE(parse_action(R"({"type": "stop", "surfaces": "all", "layer": "master"})"));
}

TEST(RequestJson, NormalizesCueNumbers) {
  for (const auto* number : {"5", "5.0", R"("05")", R"(" 5.000")"}) {
    const auto request = parse_request(fmt::format(
        R"({{"request_id": "a", "operations": [{{"verb": "go", "cue_number": {}}}]}})", number));
    EXPECT_EQ(std::get<TransportCommand>(request.value().command).operations.at(0).cue_number, "5");
  }
}

TEST(RequestJson, DecodesTheDocumentedCue) {
  const Request expected{
      .request_id = "foh-17",
      .console = "foh",
      .command =
          Cue{{{.surfaces = {SurfaceId(0), SurfaceId(1)}, .layer = 2, .asset = AssetId(3)}}}};
  EXPECT_EQ(parse_request(R"({"request_id": "foh-17", "console": "foh", "at_frame": null,
      "actions": [{"type": "play", "surfaces": ["surface-0", "surface-1"], "layer": 2,
                   "asset": "asset-3"}]})"),
            expected);
}

TEST(RequestJson, AcceptsAllSurfacesAndIntegralFractions) {
  const Action expected{.type = ActionType::kSeek,
                        .surfaces = kControlRig.get_all_surfaces(),
                        .layer = 3,
                        .position_frames = 100};
  EXPECT_EQ(
      parse_action(R"({"type": "seek", "surfaces": "all", "layer": 3.0, "position_frames": 1e2})"),
      expected);
}

TEST(RequestJson, RoundsOpacityHalvesUp) {
  const std::map<std::string, std::int64_t> cases{
      {"0", 0},       {"0.1", 6554},    {"0.25", 16384}, {"0.3", 19661}, {"0.5", 32768},
      {"0.7", 45875}, {"0.700", 45875}, {"7e-1", 45875}, {"0.9", 58982}, {"1", 65535}};
  for (const auto& [text, expected] : cases) {
    const auto action = parse_action(
        R"({"type": "fade", "surfaces": "all", "layer": 0, "duration_frames": 1, "opacity": )" +
        text + "}");
    EXPECT_EQ(action.value().opacity, expected) << text;
    EXPECT_EQ(encode_actions({{*action}}, kControlRig).at(0).at("opacity"), std::stod(text));
  }
}

TEST(RequestJson, RoundTripsEveryOpacity) {
  for (std::int64_t opacity = 0; opacity <= kFullOpacity; ++opacity) {
    const Action action{.type = ActionType::kFade, .surfaces = {SurfaceId(0)}, .opacity = opacity};
    ASSERT_EQ(parse_action(serialize(encode_actions({{action}}, kControlRig).at(0))), action)
        << opacity;
  }
}

TEST(RequestJson, NamesTheFieldAndValueOfAnInvalidAction) {
  const auto check_error = [](const boost::json::object& changes, std::string_view expected) {
    boost::json::object action{{"type", "stop"}, {"surfaces", "all"}, {"layer", 0}};
    for (const auto& [key, value] : changes) action[key] = value;
    EXPECT_THAT(get_error_message(parse_action(serialize(action))),
                StartsWith(fmt::format("actions[1].{}", expected)));
  };
  using Array = boost::json::array;
  check_error({{"type", "Play"}}, R"(type is "Play"; it must be one of play, stop,)");
  check_error({{"type", "play"}}, "asset is missing");
  check_error({{"type", "play"}, {"asset", "intro"}}, R"(asset is "intro")");
  check_error({{"type", "play"}, {"asset", std::string(999, 'a')}}, "asset is a string of 999");
  check_error({{"type", "play"}, {"asset", "asset-0"}, {"loop", 1}}, "loop is 1");
  check_error({{"type", "play"}, {"asset", "asset-0"}, {"position_frames", 600}},
              "position_frames is 600; it must be from 0 to 599");
  check_error({{"type", "fade"}, {"opacity", 1.000001}}, "opacity is 1.000001; it must be from");
  check_error({{"type", "fade"}, {"opacity", 1}}, "duration_frames is missing");
  check_error({{"surfaces", Array{"surface-0", "wall"}}}, R"(surfaces[1] is "wall")");
  check_error({{"surfaces", Array{0, 1}}}, "surfaces[0] is 0");
  check_error({{"surfaces", Array()}}, "surfaces is empty");
  check_error({{"surfaces", "wall"}}, R"(surfaces is "wall"; it must be an array)");
  check_error({{"layer", -1}}, "layer is -1");
  check_error({{"layer", 16}}, "layer is 16");
  check_error({{"layer", 1.5}}, "layer is 1.5");
  check_error({{"layer", 1e30}}, "layer is 1e+30");
  check_error({{"layer", UINT64_MAX}}, "layer is 18446744073709551615");
  check_error({{"layer", "0"}}, R"(layer is "0")");
  check_error({{"layer", true}}, "layer is true");
  check_error({{"loop", true}}, R"("loop" is an unknown field; the fields are type, surfaces,)");
  EXPECT_EQ(get_error_message(parse_action("7")), "actions[1] is 7; it must be an object");
}

TEST(RequestJson, NamesTheFieldOfAnInvalidRequest) {
  const std::map<std::string, std::string> cases{
      {"null", "the value is null; it must be an object"},
      {R"({"request_id": "a"})", "actions is missing"},
      {R"({"request_id": "a", "actions": []})", "actions has 0 elements"},
      {R"({"target_request_id": "a"})", "request_id is missing"},
      {R"({"target_request_id": "a", "request_id": 17})", "request_id is 17"},
      {R"({"target_request_id": "a", "request_id": "b", "delay": 1})", R"("delay" is an unknown)"},
      {R"({"target_request_id": "a", "request_id": "b", "at_frame": 1, "delay_frames": 1})",
       "mutually exclusive"},
      {R"({"request_id": "a", "surface": "wall", "in_service": true})", R"(surface is "wall")"},
      {"{\n  \"request_id\": 'a'}", "line 2, column 17"},
      {R"({"operations": [{"verb": "go", "cue_number": " "}]})",
       R"(operations[0].cue_number is " ")"},
      {R"({"operations": [{"verb": "anchor"}]})", "it must be one of go, start,"},
      {R"({"operations": [{"verb": "panic", "list": "main"}]})", R"("list" is an unknown field)"},
      {R"({"at_frame": 99999999999999999999})", "does not fit in 64 bits"},
      {std::string(16, '[') + "1" + std::string(16, ']'), "the value is an array"},
      {std::string(17, '[') + "1" + std::string(17, ']'), "nesting exceeds 16 levels"},
      {"{} {}", "extra data"},
      {"", "incomplete"},
      {std::string(100'000, '['), "nesting exceeds 16 levels"}};
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(get_error_message(parse_request(text)), HasSubstr(expected));
  }
}

}  // namespace
}  // namespace cuelock
