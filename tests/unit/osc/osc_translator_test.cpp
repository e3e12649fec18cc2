#include "osc/osc_translator.h"

#include <gmock/gmock.h>

#include <cmath>

#include "osc/osc_feedback.h"
#include "support/protocol_fixtures.h"

namespace cuelock {
namespace {

using Cases = std::vector<std::pair<OscMessage, std::string>>;
using testing::HasSubstr;

/// The tests' wall clock shows the start of 1970.
OscTimeTag make_time_tag(std::chrono::seconds delay) {
  return static_cast<OscTimeTag>(2'208'988'800 + delay.count()) << 32U;
}

Result<OscTranslation> translate_messages(const std::vector<OscMessage>& messages,
                                          const Show& show = make_protocol_show()) {
  NameIndex names(make_protocol_rig());
  names.set_surface_groups(show.surface_groups);
  return translate_osc_messages(messages, show, names, {});
}

std::string describe_translation(const std::vector<OscMessage>& messages,
                                 const Show& show = make_protocol_show()) {
  const auto translation = translate_messages(messages, show);
  if (!translation) return "error " + translation.error().message;
  std::vector<std::string> batches;
  for (const auto& batch : translation->batches) batches.push_back(describe_command(batch.command));
  return fmt::format("{}", fmt::join(batches, "; "));
}

TransportOperation translate_operation(const OscMessage& message) {
  return translate_messages({message}).value().batches.at(0).command.operations.at(0);
}

TEST(OscTranslator, NoFadeTimePreventsAPanic) {
  for (const auto& [seconds, expected_frames] : std::vector<std::pair<double, std::int64_t>>{
           {3, 180}, {0.5, 30}, {-1, 0}, {1e30, kMaxPanicFrames}}) {
    const auto panic = translate_operation({"/panicInTime", {seconds}});
    EXPECT_EQ(panic.verb, TransportVerb::kPanic);
    EXPECT_EQ(panic.duration_frames, expected_frames);
  }
}

TEST(OscTranslator, TranslatesMastersAndCrossfades) {
  const SurfaceSet floor{SurfaceId(2)};
  for (const auto& [message, expected] : std::vector<std::pair<OscMessage, Action>>{
           {{"/master", {0.0}},
            {ActionType::kLevel, make_protocol_rig().get_all_surfaces(), kMasterLayer}},
           {{"/surface/floor/master", {0.0}}, {ActionType::kLevel, floor, kMasterLayer}},
           {{"/surface/floor/layer/0/crossfadeLoop", {"song", 30}},
            {.surfaces = floor, .asset = AssetId(1), .loop = true, .duration_frames = 30}},
           {{"/surface/floor/layer/0/fadeOut", {9}},
            {.type = ActionType::kStop, .surfaces = floor, .duration_frames = 9}}}) {
    EXPECT_EQ(translate_operation(message).actions, std::vector{expected}) << message.address;
  }
}

TEST(OscTranslator, TranslatesTransportAddresses) {
  for (const auto& [address, expected] : std::initializer_list<std::pair<const char*, const char*>>{
           {"/go", "go /"},
           {"/go/53", "go /53"},
           {"/cue/53/go", "go /53"},
           {"/workspace/AB-12/go", "go /"},
           {"/cue/20.000/start", "start /20"},
           {"/cue/a7/stop", "stop_cue /A7"},
           {"/cue/5/panic", "stop_cue /5"},
           {"/cue/5/load", ""},
           {"/list/2/go", "go 2/"},
           {"/list/2/cue/5/goto", "goto 2/5"},
           {"/goto/5", "goto /5"},
           {"/back", "back /"},
           {"/playhead/53", "set_playhead /53"},
           {"/playhead/top", "set_playhead /"},
           {"/playhead/next", "next_playhead /"},
           {"/playhead/previous", "previous_playhead /"},
           {"/panic", "panic"},
           {"/stop", "stop"},
           {"/hardStop", "stop"},
           {"/pause", "pause"},
           {"/resume", "resume"},
           {"/reset", "stop, set_playhead main/, set_playhead 2/"},
           {"/chase/arm", "arm_chase"},
           {"/chase/disarm", "disarm_chase"},
           {"/mute", "mute"},
           {"/restore", "restore"},
           {"/cue/5/start", "start /5"},
           {"/cue/{1,5}/start", "start main/1, start main/5, start 2/5"},
           {"/list/2/cue/*/stop", "stop_cue 2/5, stop_cue 2/55.6"},
           {"/surface/all/layer/0/stop", "actions"}}) {
    SCOPED_TRACE(address);
    EXPECT_EQ(describe_translation({{address}}), expected);
    EXPECT_EQ(describe_translation({{address, {1.0F}}}), expected) << "a button's press";
    EXPECT_EQ(describe_translation({{address, {0.0F}}}), "") << "a button's release";
    EXPECT_EQ(describe_translation({{address, {0}}}), "") << "a button's release";
  }
}

TEST(OscTranslator, TakesCueNumbersAsArguments) {
  for (const auto& [message, expected] : Cases{{{"/go", {"5.000"}}, "go /5"},
                                               {{"/go", {"5", 0}}, ""},
                                               {{"/cue/5/go", {"1"}}, "go /5"},
                                               {{"/cue/5/go", {"0"}}, ""},
                                               {{"/goto", {5}}, "goto /5"},
                                               {{"/goto", {5.1F}}, "goto /5.1"},
                                               {{"/playhead", {5.1}}, "set_playhead /5.1"},
                                               {{"/panicInTime", {0}}, "panic"}}) {
    EXPECT_EQ(describe_translation({message}), expected);
  }
}

TEST(OscTranslator, OnlyAnEosFireEventForACueOfTheShowTriggers) {
  EXPECT_EQ(describe_translation({{"/eos/out/event/cue/1/5.10/fire", {"Blackout"}}}),
            "go main/5.1");
  EXPECT_EQ(describe_translation({{"/eos/out/event/cue/2/5/fire"}}), "go 2/5");
  for (const auto* address :
       {"/eos/out/event/cue/1/6/fire", "/eos/out/event/cue/3/5/fire", "/eos/out/event/cue/1//fire",
        "/eos/out/event/cue/1/5/stop", "/eos/out/active/cue/1/5", "/eos/out/pending/cue/1/5",
        "/eos/out/cmd", "/reply/go", "/cuelock/ready"}) {
    EXPECT_EQ(describe_translation({{address, {1.0F}}}), "") << address;
  }
  EXPECT_EQ(describe_translation({{"/eos/out/event/cue/1/5/fire"}}, Show()), "go /5")
      << "a voter without a show must refuse it";
}

TEST(OscTranslator, ErrorsNameTheAddressAndTheCause) {
  for (const auto& [message, expected] :
       Cases{{{"/gone"}, "unknown"},
             {{"/*"}, "unknown"},
             {{"/stop/5"}, "unknown"},
             {{"/list/2/panic"}, "unknown"},
             {{"/go", {53}}, "must be a string"},
             {{"/go", {""}}, "empty string"},
             {{"/stop", {"5"}}, "unexpected argument"},
             {{"/goto"}, "needs a cue number"},
             {{"/cue//go"}, "needs a cue number"},
             {{"/cue/*/go"}, "only start and stop"},
             {{"/cue/9*/start"}, "no cue matches"},
             {{"/surface/roof/layer/0/stop"}, "\"roof\""},
             {{"/surface/all/layer/16/stop"}, "from 0 to 15"},
             {{"/surface/all/layer/0/play", {"outro"}}, "\"outro\""},
             {{"/surface/all/layer/0/seek", {1.5F}}, "integer"},
             {{"/surface/all/layer/0/level", {100}}, "from 0 to 1"},
             {{"/surface/all/layer/0/level", {NAN}}, "from 0 to 1"}}) {
    EXPECT_THAT(
        describe_translation({message}),
        testing::AllOf(testing::StartsWith("error " + message.address), HasSubstr(expected)));
  }
}

TEST(OscTranslator, ABundleOfActionsIsOneOperation) {
  const auto batches = translate_messages({{"/surface/wall/layer/1/loop", {"song"}},
                                           {"/surface/left/layer/1/seek", {30}},
                                           {"/surface/*t/layer/1/fade", {0.0F, 60}},
                                           {"/surface/floor/layer/1[45]/level", {0.5F}}})
                           .value()
                           .batches;
  const SurfaceSet wall{SurfaceId(0), SurfaceId(1)};
  const std::vector<Action> expected{
      {.type = ActionType::kPlay, .surfaces = wall, .layer = 1, .asset = AssetId(1), .loop = true},
      {.type = ActionType::kSeek, .surfaces = {SurfaceId(0)}, .layer = 1, .position_frames = 30},
      {.type = ActionType::kFade, .surfaces = wall, .layer = 1, .duration_frames = 60},
      {.type = ActionType::kLevel, .surfaces = {SurfaceId(2)}, .layer = 14, .opacity = 32768},
      {.type = ActionType::kLevel, .surfaces = {SurfaceId(2)}, .layer = 15, .opacity = 32768}};
  ASSERT_EQ(batches.size(), 1);
  EXPECT_EQ(batches[0].command,
            (ConsoleCommand{
                {{.verb = TransportVerb::kActions, .actions = expected}}, {}, {{0, {"wall"}}}}));
}

TEST(OscTranslator, ABundleIsRefusedAsAWhole) {
  EXPECT_EQ(describe_translation({{"/cue/1/stop"}, {"/eos/out/cmd"}, {"/go"}}),
            "stop_cue /1, go /");
  EXPECT_THAT(describe_translation({{"/go"}, {"/typo"}}), HasSubstr("error /typo"));
  EXPECT_THAT(describe_translation({{"/go"}, {"/mute"}}), HasSubstr("error mute and restore"));
}

TEST(OscTranslator, SchedulesEachTimeTagUpToTheHorizon) {
  const auto batches =
      translate_messages({{"/go", {}, make_time_tag(-5s)}, {"/go", {}, make_time_tag(60s)}})
          .value()
          .batches;
  ASSERT_EQ(batches.size(), 2);
  EXPECT_EQ(batches[0].delay, 0s);
  EXPECT_EQ(batches[1].delay, 60s);
  EXPECT_THAT(describe_translation({{"/go", {}, make_time_tag(61s)}}), HasSubstr("61 s ahead"));
  EXPECT_THAT(describe_translation({{"/mute", {}, make_time_tag(1s)}}), HasSubstr("no time tag"));
}

TEST(OscTranslator, BatchesOfASharedPacketDoNotDependOnTheWallClock) {
  const NameIndex names(make_protocol_rig());
  const auto count_batches = [&](std::chrono::milliseconds unix_time, bool is_shared) {
    return translate_osc_messages({{"/go/1"}, {"/go/5", {}, make_time_tag(1s)}},
                                  make_protocol_show(), names,
                                  std::chrono::system_clock::time_point(unix_time), is_shared)
        .value()
        .batches.size();
  };
  EXPECT_EQ(count_batches(999ms, true), 2);
  EXPECT_EQ(count_batches(1001ms, true), 2);
  EXPECT_EQ(count_batches(999ms, false), 2);
  EXPECT_EQ(count_batches(1001ms, false), 1);
}

TEST(OscTranslator, PanicAndMuteIgnoreASlightlyFutureTimeTag) {
  const auto quarter_second = make_time_tag(0s) + (1U << 30U);
  for (const auto& [address, expected] :
       {std::pair("/panic", 0ms), std::pair("/mute", 0ms), std::pair("/go", 250ms)}) {
    const auto translation = translate_messages({{address, {}, quarter_second}});
    ASSERT_TRUE(translation) << address;
    EXPECT_EQ(translation->batches.at(0).delay, expected) << address;
  }
}

TEST(OscTranslator, GroupReferencesCountTheActionsOfTheWholeBundle) {
  const auto translation = translate_messages(
      {{"/surface/all/layer/[01]/stop"}, {"/go"}, {"/surface/wall/layer/[01]/stop"}});
  EXPECT_EQ(translation.value().batches.at(0).command.group_references,
            (std::vector<GroupReference>{{2, {"wall"}}, {3, {"wall"}}}));
}

TEST(OscTranslator, BoundsTheWorkOfPatterns) {
  Show show{.lists = {{"main"}}};
  for (int number = 0; number < 30'000; ++number)
    show.lists[0].cues.push_back({std::to_string(number)});
  EXPECT_EQ(describe_translation({{"/cue/[78]/start"}}, show), "start main/7, start main/8");
  EXPECT_THAT(describe_translation(std::vector<OscMessage>(10, {"/cue/[78]/start"}), show),
              HasSubstr("too many names"));
}

TEST(FeedbackTracker, SendsChangesInBoundedBatchesAndRepeatsEveryValueInTurn) {
  FeedbackValues values;
  for (int index = 0; index < 40; ++index) values[fmt::format("/{:02}", index)] = index;
  FeedbackTracker tracker;
  EXPECT_EQ(tracker.select_messages(values).size(), kMaxFeedbackPerUpdate);
  EXPECT_EQ(tracker.select_messages(values).size(), values.size() - kMaxFeedbackPerUpdate + 1);
  values["/20"] = "changed";
  EXPECT_THAT(tracker.select_messages(values),
              testing::ElementsAre(testing::_, OscMessage{"/20", {"changed"}}));
  std::set<std::string> repeated;
  for (std::size_t count = 0; count < values.size(); ++count)
    repeated.insert(tracker.select_messages(values).at(0).address);
  EXPECT_EQ(repeated.size(), values.size());
}

}  // namespace
}  // namespace cuelock
