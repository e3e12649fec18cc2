#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "support/protocol_fixtures.h"
#include "timecode/artnet_codec.h"
#include "timecode/mtc_decoder.h"

namespace cuelock {
namespace {

using Frames = std::vector<MtcFrame>;

constexpr Timecode kExample{TimecodeRate::k25, 3620 * 25};

/// Sends the messages in `hex` a quarter frame apart from time 0, at the speed of a MIDI cable.
Frames decode_mtc(const std::string& hex, Duration period = 40ms) {
  MtcDecoder decoder;
  Frames frames;
  for (int index = 0; const auto& message : MidiParser().parse_bytes(parse_hex(hex)))
    std::ranges::copy(decoder.decode_message(message, LocalTime((period * index++ / 4) + 640us)),
                      std::back_inserter(frames));
  return frames;
}

auto decode_artnet_body(const std::string& hex, int stream_id = 0) {
  return decode_artnet_timecode("Art-Net" + parse_hex("00" + hex), stream_id);
}

TEST(ArtNet, DecodesOnlyTheTimecodeOfItsStream) {
  EXPECT_EQ(decode_artnet_body("0097 000e 00 00 00 14 00 01 01").value(), kExample);
  EXPECT_EQ(decode_artnet_body("0097 000e 00 02 00 14 00 01 01 00", 2).value(), kExample);
  for (const auto* hex : {"0097 000e 00 02 00 14 00 01 01", "0050 000e 00 00 00 14 00 01 01",
                          "0097 000e 00 00 00 14 00 01"})
    EXPECT_EQ(decode_artnet_body(hex).value(), std::nullopt) << hex;
  EXPECT_FALSE(decode_artnet_body("0097 000e 00 00 19 14 00 01 01").has_value());
  EXPECT_FALSE(decode_artnet_body("0097 000e 00 00 00 14 00 01 04").has_value());
}

TEST(Mtc, AFullFrameStandsStill) {
  EXPECT_EQ(decode_mtc("F0 7F 7F 01 01 21 00 14 00 F7"),
            (Frames{{kExample, LocalTime(640us), false}}));
}

TEST(Mtc, EightQuarterFramesGiveTwoFramesFromTheFirstPiece) {
  EXPECT_EQ(decode_mtc("F161 F172 F100 F110 F124 F131 F140 F150 F161 F172"),
            (Frames{{kExample, LocalTime(20ms)},
                    {{kExample.rate, kExample.frame_number + 1}, LocalTime(60ms)}}));
}

TEST(Mtc, WrapsAtMidnight) {
  EXPECT_EQ(decode_mtc("F108 F111 F12B F133 F14B F153 F167 F173").at(1).timecode.frame_number, 0);
}

TEST(Mtc, DiscardsIncompleteReversedAndStaleSequences) {
  EXPECT_EQ(decode_mtc("F100 F110 F124 F140 F150 F161 F172"), Frames());
  EXPECT_EQ(decode_mtc("F172 F161 F150 F140 F131 F124 F110 F100"), Frames());
  EXPECT_EQ(decode_mtc("F100 F110 F124 F131 F140 F150 F161 F172", 1s), Frames());
  EXPECT_EQ(decode_mtc("F100 F110 F124 F131 F07F7F010122000000F7 F140 F150 F162 F172").size(), 1);
}

RC_GTEST_PROP(ArtNetAndMtc, DecodeAnyLabelAtAnyRate, ()) {
  const auto type = *rc::gen::resize(100, rc::gen::inRange(0, 4));
  const Timecode timecode{static_cast<TimecodeRate>(type),
                          *rc::gen::resize(100, rc::gen::inRange(0, 24 * 86'400))};
  const auto [hours, minutes, seconds, frames] = timecode.get_label();
  const auto body = fmt::format("0097 000e 0000 {:02x}{:02x}{:02x}{:02x}{:02x}", frames, seconds,
                                minutes, hours, type);
  RC_ASSERT(decode_artnet_body(body).value().value() == timecode);
  std::string pieces;
  for (int index = 0; const int byte : {frames, seconds, minutes, hours + (type * 32)}) {
    pieces += fmt::format("F1{:x}{:x} F1{:x}{:x}", index, byte % 16, index + 1, byte / 16);
    index += 2;
  }
  RC_ASSERT(decode_mtc(pieces, get_frame_rate(timecode.rate).get_period()).at(0) ==
            MtcFrame{timecode});
}

}  // namespace
}  // namespace cuelock
