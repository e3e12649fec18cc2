#include "adapter/midi_parser.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "support/protocol_fixtures.h"

namespace cuelock {
namespace {

using Messages = std::vector<MidiMessage>;

Messages parse_midi(const std::string& hex) {
  return MidiParser().parse_bytes(parse_hex(hex));
}

TEST(MidiParser, SkipsRunningStatusAndRealTimeBytes) {
  EXPECT_EQ(parse_midi("12 90 3C 7F 3D F8 7F F0 7F FE 01 F7 3E 7F F1 F8 24 25 B0 07 64"),
            (Messages{{0xf0, 0x7f, 0x01, 0xf7}, {0xf1, 0x24}}));
}

TEST(MidiParser, DropsInterruptedMessages) {
  EXPECT_EQ(parse_midi("F0 7F 31 90 3C 7F F7 F1 F7 F0 01 F0 02 F7"), (Messages{{0xf0, 2, 0xf7}}));
}

TEST(MidiParser, DropsSysExAboveTheLimit) {
  EXPECT_EQ(parse_midi("F0" + std::string(2 * (kMaxSysExBytes - 2), '1') + "F7").size(), 1);
  EXPECT_EQ(parse_midi("F0" + std::string(2 * (kMaxSysExBytes - 1), '1') + "F7").size(), 0);
}

RC_GTEST_PROP(MidiParser, FindsAMessageAfterAnyNoiseWithClockBytesInside,
              (const std::string& noise, const std::vector<std::uint8_t>& piece_sizes)) {
  const auto message = parse_hex("F0 7F 01 02 01 01 31 00 31 F7");
  MidiParser parser;
  std::ignore = parser.parse_bytes(noise);
  auto small_sizes = piece_sizes;
  for (auto& size : small_sizes) size %= 4;
  Messages messages;
  for (const auto& piece : split_bytes(message, small_sizes))
    std::ranges::move(parser.parse_bytes(piece + '\xf8'), std::back_inserter(messages));
  RC_ASSERT(messages == Messages{MidiMessage(message.begin(), message.end())});
}

}  // namespace
}  // namespace cuelock
