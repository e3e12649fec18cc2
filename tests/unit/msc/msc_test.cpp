#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "msc/msc_translator.h"
#include "support/protocol_fixtures.h"

namespace cuelock {
namespace {

using Cases = std::initializer_list<std::pair<const char*, const char*>>;

/// `hex` is a message for device 1 or group 2.
Result<ConsoleCommand> translate_hex(const std::string& hex, MscProfile profile) {
  const auto show = make_protocol_show();
  NameIndex names(make_protocol_rig());
  names.set_surface_groups(show.surface_groups);
  const auto message = decode_msc_message(MidiParser().parse_bytes(parse_hex(hex)).at(0)).value();
  return translate_msc_message(
      message, {.device_id = 1, .group_id = 2, .faders = {{130, "wall", 3}}}, profile, show, names);
}

std::string describe_hex(const std::string& hex, MscProfile profile = MscProfile::kStandard) {
  return translate_hex(hex, profile).map(describe_command).value_or("ignored");
}

TEST(MscCodec, DecodesTheExamplesOfTheSpecificationAndOfEos) {
  EXPECT_EQ(decode_msc_cue(parse_hex("32 33 35 2E 36 00 33 36 2E 36 00 35 39")).value(),
            (MscCue{"235.6", "36.6", "59"}));
  EXPECT_EQ(decode_msc_cue(parse_hex("35 35 2E 36 00 31 30")).value(), (MscCue{"55.6", "10"}));
  EXPECT_EQ(decode_msc_cue(parse_hex("00 33")).value(), (MscCue{"", "3"}));
  EXPECT_EQ(decode_msc_cue(parse_hex("31 00")).value(), MscCue{"1"});
}

TEST(MscCodec, SkipsOtherMidiMessages) {
  for (const auto* hex : {"F1 24", "F0 F7", "F0 7F 01 02 01 F7", "F0 7F 7F 01 01 21 00 14 00 F7",
                          "F0 43 01 02 01 01 F7"})
    EXPECT_FALSE(decode_msc_message(MidiParser().parse_bytes(parse_hex(hex)).at(0))) << hex;
}

TEST(MscCodec, RemovesTheGrandMaHeaderWhateverItsLength) {
  const auto bytes = parse_hex("474D4100 4D534300 F0000000 F0 F7");
  std::string_view datagram = bytes;
  EXPECT_TRUE(remove_grandma_header(datagram));
  EXPECT_EQ(datagram, "\xf0\xf7");
  EXPECT_FALSE(remove_grandma_header(datagram));
}

RC_GTEST_PROP(MscCodec, ToleratesExtraDelimitersAndDots,
              (unsigned whole, unsigned fraction, unsigned list)) {
  const auto repeat_byte = [](char byte, int minimum) {
    return std::string(*rc::gen::inRange(minimum, 4), byte);
  };
  const auto data = fmt::format("{}{}{}{}{}{}", whole, repeat_byte('.', 1), fraction,
                                repeat_byte(0, 1), list, repeat_byte(0, 0));
  RC_ASSERT(decode_msc_cue(data).value() ==
            (MscCue{fmt::format("{}.{}", whole, fraction), std::to_string(list)}));
}

TEST(MscTranslator, TranslatesStandardCommands) {
  for (const auto& [command, expected] : Cases{{"01", "go main/"},
                                               {"01 31 00 31", "go main/1"},
                                               {"01 00 32", "go 2/"},
                                               {"01 35 35 2E 36 30 00 32", "go 2/55.6"},
                                               {"01 36", "ignored"},
                                               {"01 35 00 33", "ignored"},
                                               {"01 41", "ignored"},
                                               {"01 2E", "ignored"},
                                               {"02", "pause"},
                                               {"02 36 00 31", "ignored"},
                                               {"03 35", "resume"},
                                               {"04 20 00 35 00 00 35", "go main/5"},
                                               {"04 20 00", "ignored"},
                                               {"05 32 30", "set_playhead main/20"},
                                               {"05", "ignored"},
                                               {"06 02 01", "ignored"},
                                               {"06 00 00 7F 7F", ""},
                                               {"07 01", "ignored"},
                                               {"08", "mute"},
                                               {"09", "restore"},
                                               {"0A", "stop, set_playhead main/, set_playhead 2/"},
                                               {"0B 35", "stop_cue main/5"},
                                               {"11 32", "next_playhead 2/"},
                                               {"12", "previous_playhead main/"},
                                               {"22", "ignored"}}) {
    EXPECT_EQ(describe_hex(fmt::format("F0 7F 01 02 01 {} F7", command)), expected) << command;
  }
}

TEST(MscTranslator, TranslatesTheGrandMaProfile) {
  for (const auto& [command, expected] :
       Cases{{"01 35 2E 30 30 30", "go main/5"},
             {"01 35 2E 31 30 30 00 31 2E 31", "go main/5.1"},
             {"01 35 2E 30 30 30 00 32 20 31", "go 2/5"},
             {"01 35 2E 30 30 30 00 32 00 31", "go 2/5"},
             {"01 35 2E 30 30 30 00 31 2E 32", "ignored"},
             {"01 35 2E 30 30 30 00 31 2E 31 30", "ignored"},
             {"02 30 2E 30 30 30 00 31 2E 31", "pause"},
             {"0A 30 2E 30 30 30 00 31 2E 31", "ignored"},
             {"0A 35 2E 30 30 30 00 31 2E 31", "stop_cue main/5"}}) {
    EXPECT_EQ(describe_hex(fmt::format("F0 7F 7F 02 7F {} F7", command), MscProfile::kGrandMa),
              expected)
        << command;
  }
}

TEST(MscTranslator, ObeysOnlyItsDeviceGroupAndFormats) {
  for (const auto* header : {"01 02 01", "71 02 02", "7F 02 30", "01 02 40", "01 02 7F"})
    EXPECT_EQ(describe_hex(fmt::format("F0 7F {} 01 F7", header)), "go main/") << header;
  for (const auto* header : {"00 02 01", "70 02 01", "01 02 10", "01 02 61", "01 02 00"})
    EXPECT_EQ(describe_hex(fmt::format("F0 7F {} 01 F7", header)), "ignored") << header;
}

TEST(MscTranslator, SetMovesTheConfiguredFader) {
  const auto command =
      translate_hex("F0 7F 01 02 01 06 02 01 7F 7F F7", MscProfile::kGrandMa).value();
  EXPECT_THAT(command.operations.at(0).actions,
              testing::ElementsAre(Action{.type = ActionType::kLevel,
                                          .surfaces = {SurfaceId(0), SurfaceId(1)},
                                          .layer = 3,
                                          .opacity = kFullOpacity}));
}

}  // namespace
}  // namespace cuelock
