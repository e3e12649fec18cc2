#include "osc/osc_codec.h"

#include <fnmatch.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "osc/osc_framer.h"
#include "osc/osc_pattern.h"
#include "support/protocol_fixtures.h"

namespace cuelock {
namespace {

using Messages = std::vector<OscMessage>;
using Packets = std::vector<std::string>;

std::string make_bundle(OscTimeTag time_tag, const Packets& elements) {
  auto bytes = "#bundle" + parse_hex(fmt::format("00{:016x}", time_tag));
  for (const auto& element : elements)
    bytes += parse_hex(fmt::format("{:08x}", element.size())) + element;
  return bytes;
}

/// Throws if the stream is refused.
Packets read_stream(const std::vector<std::string>& pieces) {
  OscFramer framer;
  Packets packets;
  for (const auto& piece : pieces) {
    if (!framer.read_packets(piece, [&](auto packet) { packets.emplace_back(packet); }))
      throw std::length_error("refused");
  }
  return packets;
}

TEST(OscCodec, MatchesTheExamplesOfTheSpecification) {
  for (const auto& [hex, message] : std::vector<std::pair<std::string, OscMessage>>{
           {"2f6f7363 696c6c61 746f722f 342f6672 65717565 6e637900 2c660000 43dc0000",
            {"/oscillator/4/frequency", {440.0F}}},
           {"2f666f6f 00000000 2c696973 66660000 000003e8 ffffffff 68656c6c 6f000000 3f9df3b6 "
            "40b5b22d",
            {"/foo", {1000, -1, "hello", 1.234F, 5.678F}}}}) {
    EXPECT_EQ(decode_osc_packet(parse_hex(hex)).value(), Messages{message});
    EXPECT_EQ(encode_osc_message(message), parse_hex(hex));
  }
}

TEST(OscCodec, AcceptsMissingTypeTagsAndConvertsOtherTypes) {
  EXPECT_EQ(decode_osc_packet(parse_hex("2f676f00")).value(), Messages{{"/go"}});
  EXPECT_EQ(decode_osc_packet(parse_hex("2f676f00 2c544649 68000000 00000000 00000007")).value(),
            (Messages{{"/go", {1, 0, std::monostate(), 7.0}}}));
}

TEST(OscCodec, RefusesMalformedPackets) {
  for (const auto* hex :
       {"", "2f676f", "676f0000", "2f676f6f", "2f676f00 69000000", "2f676f00 2c690000",
        "2f676f00 2c620000", "2f676f00 2c780000", "2f676f00 2c730000 61616161",
        "2362756e 646c6500 00000000", "2362756e 646c6500 00000000 00000001 ffffffff 2f676f00"}) {
    EXPECT_FALSE(decode_osc_packet(parse_hex(hex)).has_value()) << hex;
  }
}

TEST(OscCodec, FlattensNestedBundlesWithinTheLimits) {
  const auto go = encode_osc_message({"/go"});
  EXPECT_EQ(
      decode_osc_packet(make_bundle(5, {go, make_bundle(9, {go}), make_bundle(2, {go})})).value(),
      (Messages{{"/go", {}, 5}, {"/go", {}, 9}, {"/go", {}, 5}}));
  EXPECT_TRUE(decode_osc_packet(make_bundle(1, Packets(kMaxOscMessageCount, go))));
  EXPECT_FALSE(decode_osc_packet(make_bundle(1, Packets(kMaxOscMessageCount + 1, go))));
  auto nested = go;
  for (int depth = 0; depth < kMaxOscBundleDepth; ++depth) nested = make_bundle(1, {nested});
  EXPECT_TRUE(decode_osc_packet(nested));
  EXPECT_FALSE(decode_osc_packet(make_bundle(1, {nested})));
}

RC_GTEST_PROP(OscCodec, RoundTripsABundleAndRefusesEachTruncation,
              (std::int32_t integer, float number, const std::string& text)) {
  const OscMessage message{"/cue", {integer, text, number}, 7};
  const auto packet = make_bundle(7, {encode_osc_message(message)});
  RC_ASSERT(decode_osc_packet(packet).value() == Messages{message});
  for (auto size = make_bundle(7, {}).size() + 1; size < packet.size(); ++size)
    RC_ASSERT(!decode_osc_packet(packet.substr(0, size)).has_value());
}

TEST(OscCodec, ConvertsTimeTagsAcrossTheWrapIn2036) {
  const std::chrono::system_clock::time_point before_wrap(2'085'978'495s + 250ms);
  EXPECT_EQ(get_time_tag_delay(0xffffffff'80000000, before_wrap), 250ms);
  EXPECT_EQ(get_time_tag_delay(0x00000002'00000000, before_wrap), 2750ms);
  EXPECT_EQ(get_time_tag_delay(0xfffffff0'00000000, before_wrap), 0s);
  EXPECT_EQ(get_time_tag_delay(kImmediateTimeTag, before_wrap), 0s);
}

TEST(OscFramer, ReadsTheLengthPrefixOfEos) {
  EXPECT_EQ(read_stream({parse_hex("00000010 2f656f73 2f70696e 67000000 2c000000")}),
            Packets{encode_osc_message({"/eos/ping"})});
}

TEST(OscFramer, ReadsSlipWithSingleAndDoubleEndInOneWriteAndByteByByte) {
  for (const auto* hex : {"c0 2f dbdc c0 c0 2f dbdd dc c0", "2f dbdc c0 2f dbdd dc c0"}) {
    const Packets expected{"/\xc0", "/\xdb\xdc"};
    EXPECT_EQ(read_stream({parse_hex(hex)}), expected);
    EXPECT_EQ(read_stream(split_bytes(parse_hex(hex), std::vector<std::uint8_t>(16, 1))), expected);
  }
}

TEST(OscFramer, RefusesAPacketAboveTheLimit) {
  EXPECT_EQ(read_stream({std::string(kMaxOscPacketBytes, '/'), "\xc0"}).size(), 1);
  EXPECT_THROW(read_stream({std::string(kMaxOscPacketBytes + 1, '/')}), std::length_error);
  EXPECT_THROW(read_stream({parse_hex("00010001")}), std::length_error);
}

TEST(OscFramer, RefusesAnotherProtocol) {
  EXPECT_FALSE(OscFramer().read_packets("POST / HTTP/1.1", {}).has_value());
}

RC_GTEST_PROP(OscFramer, ReadsItsOwnFramesInAnyPieces,
              (Packets packets, bool has_length_prefix,
               const std::vector<std::uint8_t>& piece_sizes)) {
  std::erase(packets, "");
  OscFramer sender;
  RC_ASSERT(sender.read_packets(parse_hex(has_length_prefix ? "00" : "c0"), {}).has_value());
  std::string stream;
  for (const auto& packet : packets) stream += sender.frame_packet(packet);
  RC_ASSERT(read_stream(split_bytes(stream, piece_sizes)) == packets);
}

TEST(OscPattern, MatchesNothingWithAnUnclosedBracketAndDoesNotBacktrack) {
  EXPECT_FALSE(match_osc_pattern("[1", "1"));
  EXPECT_FALSE(match_osc_pattern("{1", "1"));
  std::string pattern;
  for (int count = 0; count < 30; ++count) pattern += "*a";
  EXPECT_TRUE(match_osc_pattern(pattern, std::string(64, 'a')));
  EXPECT_FALSE(match_osc_pattern(pattern + "b", std::string(64, 'a')));
}

RC_GTEST_PROP(OscPattern, AgreesWithFnmatch, ()) {
  using Spellings = std::pair<std::string, std::string>;
  const std::vector<Spellings> elements{{"a", "a"},       {"b", "b"},           {"*", "*([a-z-])"},
                                        {"?", "?"},       {"[a-b]", "[a-b]"},   {"[!a]", "[!a]"},
                                        {"[c-]", "[c-]"}, {"{ab,c}", "@(ab|c)"}};
  std::string pattern;
  std::string glob;
  for (auto count = *rc::gen::resize(100, rc::gen::inRange(0, 5)); count > 0; --count) {
    const auto element = *rc::gen::elementOf(elements);
    pattern += element.first;
    glob += element.second;
  }
  for (const auto* name : {"", "a", "b", "c", "-", "ab", "ba", "abc", "cab", "abab", "a-cb"})
    RC_ASSERT(match_osc_pattern(pattern, name) ==
              (::fnmatch(glob.c_str(), name, FNM_EXTMATCH) == 0));
}

}  // namespace
}  // namespace cuelock
