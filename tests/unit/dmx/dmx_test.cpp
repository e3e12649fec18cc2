#include <gmock/gmock.h>

#include "dmx/dmx_translator.h"
#include "dmx/source_selector.h"
#include "parsing/table_reader.h"
#include "support/protocol_fixtures.h"

namespace cuelock {
namespace {

using enum SourceSelector::Verdict;
using testing::HasSubstr;

/// Universe 258, priority 100, sequence 7, and the channels 1, 2 and 3.
std::string make_sacn_packet() {
  return parse_hex("0010 0000 4153432d45312e3137000000 7071 00000004") + std::string(16, 'c') +
         parse_hex("705b 00000002") + std::string(64, '\0') +
         parse_hex("64 0000 07 00 0102 700e 02 a1 0000 0001 0004 00 010203");
}

TEST(DmxCodecTest, DecodesArtDmxAndRejectsEveryTruncation) {
  const auto bytes = "Art-Net" + parse_hex("00 0050 000e 09 00 02 01 0002 0aff");
  const auto packet = decode_artnet_dmx(bytes).value();
  EXPECT_EQ(packet.universe, 258);
  EXPECT_EQ(packet.sequence, 9);
  EXPECT_EQ(packet.channels, "\x0a\xff");
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(decode_artnet_dmx(bytes.substr(0, size))) << size;
}

TEST(DmxCodecTest, DecodesOnlyLiveSacnLevels) {
  constexpr std::size_t kOptionsOffset = 112;
  constexpr std::size_t kStartCodeOffset = 125;
  const auto bytes = make_sacn_packet();
  const auto packet = decode_sacn(bytes).value();
  EXPECT_EQ(std::tuple(packet.universe, packet.priority, packet.sequence), std::tuple(258, 100, 7));
  EXPECT_EQ(packet.channels, "\1\2\3");
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(decode_sacn(bytes.substr(0, size))) << size;
  const auto replace_byte = [&](std::size_t offset, char value) {
    return std::string(bytes).replace(offset, 1, 1, value);
  };
  EXPECT_FALSE(decode_sacn(replace_byte(kOptionsOffset, '\x80')));
  EXPECT_FALSE(decode_sacn(replace_byte(kStartCodeOffset, '\xdd')));
  EXPECT_TRUE(decode_sacn(replace_byte(kOptionsOffset, '\x40')).value().is_terminated);
}

TEST(SourceSelectorTest, LostPacketOrTimeoutIsAGap) {
  SourceSelector selector(2500ms);
  const auto classify_sequence = [&](std::uint8_t sequence, Duration time) {
    return selector.classify_packet({.sequence = sequence}, LocalTime(time));
  };
  EXPECT_EQ(classify_sequence(254, 0ms), kAfterGap);
  EXPECT_EQ(classify_sequence(255, 1000ms), kContinuous);
  EXPECT_EQ(classify_sequence(255, 1001ms), kIgnored);
  EXPECT_EQ(classify_sequence(1, 1020ms), kContinuous);
  EXPECT_EQ(classify_sequence(3, 1060ms), kAfterGap);
  EXPECT_EQ(classify_sequence(2, 1061ms), kIgnored);
  EXPECT_EQ(classify_sequence(5, 1070ms), kAfterGap) << "a second, equal loss";
  // One counter for eight universes.
  for (int count = 1; count <= 10; ++count)
    EXPECT_EQ(classify_sequence(5 + (count * 8), 1100ms), count < 8 ? kAfterGap : kContinuous);
  EXPECT_EQ(classify_sequence(86, 5000ms), kAfterGap);
}

TEST(SourceSelectorTest, FollowsThePriorityAndThenTheLowerId) {
  SourceSelector selector(2500ms);
  const auto classify_source = [&](std::uint64_t id, std::uint8_t priority, Duration time) {
    return selector.classify_packet({.priority = priority, .source_id = id}, LocalTime(time));
  };
  EXPECT_EQ(classify_source(2, 100, 0ms), kAfterGap);
  EXPECT_EQ(classify_source(3, 100, 1ms), kIgnored);
  EXPECT_EQ(classify_source(1, 100, 2ms), kAfterGap);
  EXPECT_EQ(classify_source(3, 101, 3ms), kAfterGap);
  EXPECT_EQ(classify_source(3, 101, 3ms), kContinuous);
  EXPECT_EQ(classify_source(1, 100, 2500ms), kIgnored);
  EXPECT_EQ(classify_source(1, 100, 2503ms), kAfterGap);
  EXPECT_EQ(selector.classify_packet({.source_id = 1, .is_terminated = true}, LocalTime(2504ms)),
            kIgnored);
  EXPECT_EQ(classify_source(2, 50, 2505ms), kAfterGap);
}

TEST(DmxTranslatorTest, FindsAClipByTheNumberInItsName) {
  const Rig rig{.assets = {{"song-12", 1},
                           {"012_intro", 1},
                           {"a3", 1},
                           {"b3", 1},
                           {"120", 1},
                           {"loop-4", 1},
                           {"4_removed", 0}}};
  EXPECT_EQ(find_clip(12, rig).value(), AssetId(1));
  EXPECT_EQ(find_clip(4, rig).value(), AssetId(5));
  EXPECT_THAT(find_clip(3, rig).error().message, HasSubstr("both a3 and b3"));
  EXPECT_FALSE(find_clip(1, rig));
}

TEST(DmxTranslatorTest, TranslatesEachChangeOfTheChannels) {
  using enum ActionType;
  const NameIndex names({.surfaces = {{"left"}}, .assets = {{"1", 600}, {"2", 600}}});
  const DmxFixture fixture{1, "left", 3};
  const SurfaceSet left{SurfaceId(0)};
  FixtureState previous;
  for (const auto& [channels, expected] : std::vector<std::pair<const char*, std::vector<Action>>>{
           {"ff ffff 0001", {{kPlay, left, 3, AssetId(0), true}}},
           {"ff 0000 0001 54 ff 0a", {}},
           {"ff 0000 0001 55 ff 0a", {{kPause, left, 3}}},
           {"ff 0000 0002 55 ff 0a",
            {{kPlay, left, 3, AssetId(1), false, 0, 0, 60}, {kPause, left, 3}}},
           {"ff 0000 0002 00", {{kResume, left, 3}}},
           {"ff 0000 0002 aa 00 05", {{kStop, left, 3, {}, false, 0, 0, 30}}},
           {"ff 0000 0001 aa", {}},
           {"ff 0000 0009 00", {{kStop, left, 3}}}}) {
    DmxTranslator translator(names);
    const auto state = read_fixture(fixture, parse_hex(channels));
    translator.add_clip_change(fixture, std::exchange(previous, state), state);
    EXPECT_EQ(translator.get_actions(), expected) << channels;
  }
}

TEST(DmxConfigTest, ErrorsNameTheKey) {
  for (const auto& [keys, expected] : std::vector<std::array<const char*, 2>>{
           {"universe = 0, address = 100", "dmx[1].universe"},
           {"universe = 1, address = 14", "dmx[1].address overlaps the fixture at 8"},
           {"universe = 1, address = 507", "past 512"},
           {"universe = 2, address = 1, layer = 15, layer_count = 2", "dmx[1].layer_count"},
           {"universe = 2, address = 1, master = true, layer = 1", "layer"}}) {
    const auto text = fmt::format(
        "version = 1\ndmx = [{{{0}, universe = 1, address = 1, layer_count = 2}}, {{{0}, {1}}}]",
        "protocol = 'sACN', surfaces = 'all'", keys);
    const auto result = read_toml_text(text, "cluster.toml", 1, [](const TableReader& root) {
      std::ignore = read_dmx_config(root);
    });
    ASSERT_FALSE(result) << keys;
    EXPECT_THAT(result.error().message, HasSubstr(expected));
  }
}

}  // namespace
}  // namespace cuelock
