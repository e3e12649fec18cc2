#include "storage/frame_log_format.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include <sstream>

namespace cuelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct DecodedLog {
  std::vector<RecordedTick> ticks;
  std::vector<std::string> errors;
};

std::string encode_log(const std::vector<RecordedTick>& ticks) {
  std::string bytes = make_frame_log_header();
  FrameLogContext context;
  for (const auto& tick : ticks) encode_tick(tick, context, bytes);
  return bytes;
}

DecodedLog decode_log(const std::string& bytes) {
  std::istringstream input(bytes);
  FrameLogDecoder decoder(input);
  DecodedLog decoded;
  for (auto result = decoder.read_tick(); !result || *result; result = decoder.read_tick()) {
    if (result) {
      decoded.ticks.push_back(result->value_or(RecordedTick()));
    } else {
      decoded.errors.push_back(result.error().message);
    }
  }
  return decoded;
}

std::vector<RecordedTick> make_steady_ticks(int tick_count, int surface_count = 2) {
  std::vector<RecordedTick> ticks;
  for (int index = 0; index < tick_count; ++index) {
    ClosedTick tick{ShowFrame(600'000 + index), LocalTime(100h + index * 17ms), 60us, LogIndex(9)};
    for (int player = 0; player < 2 * surface_count; ++player) {
      tick.records.push_back({NodeId(6 + player),
                              Incarnation(~player),
                              {tick.tick, Epoch(1 + (player % 2)), 2500, 0xfeedface,
                               0x9e3779b97f4a7c15 * (1 + index + (player / 2))},
                              player % 2 == 0 ? Verdict::kPresented : Verdict::kStandby});
    }
    ticks.push_back({tick});
  }
  return ticks;
}

/// Half of the values repeat, so that predictions both succeed and fail.
std::int64_t draw_integer() {
  return *rc::gen::oneOf(rc::gen::element<std::int64_t>(0, 1, INT64_MIN, INT64_MAX),
                         rc::gen::arbitrary<std::int64_t>());
}

RecordedTick draw_tick() {
  ClosedTick tick{ShowFrame(draw_integer()), LocalTime(Duration(draw_integer())),
                  Duration(draw_integer()), LogIndex(draw_integer())};
  tick.downtime = {draw_integer(), *rc::gen::arbitrary<bool>()};
  tick.sink_epoch = {Term(draw_integer()), LogIndex(draw_integer())};
  tick.muted = *rc::gen::arbitrary<bool>();
  tick.is_in_doubt = *rc::gen::arbitrary<bool>();
  if (*rc::gen::arbitrary<bool>()) tick.healthy_voters = *rc::gen::arbitrary<std::uint8_t>();
  if (*rc::gen::inRange(0, 4) == 0)
    return {.assertion = EpochAssertion{tick.sink_epoch, tick.tick}};
  tick.records.resize(*rc::gen::inRange(0, 12));
  for (auto& classified : tick.records) {
    classified = {NodeId(draw_integer()),
                  Incarnation(draw_integer()),
                  {ShowFrame(draw_integer()), Epoch(draw_integer()), draw_integer()},
                  static_cast<Verdict>(*rc::gen::inRange(0, 6))};
    classified.record.history_hash = draw_integer();
    classified.record.content_hash = draw_integer();
    classified.record.is_sink_silent = *rc::gen::arbitrary<bool>();
  }
  return {tick, draw_integer()};
}

TEST(FrameLogFormat, RoundTripsArbitraryTicks) {
  EXPECT_TRUE(rc::check([] {
    std::vector<RecordedTick> ticks(*rc::gen::inRange(0, 8));
    std::ranges::generate(ticks, draw_tick);
    const auto decoded = decode_log(encode_log(ticks));
    RC_ASSERT(decoded.errors.empty());
    RC_ASSERT(decoded.ticks == ticks);
  }));
}

TEST(FrameLogFormat, StoresASteadyArenaTickInUnder550Bytes) {
  const auto ticks = make_steady_ticks(2500, 48);
  const auto bytes = encode_log(ticks);
  EXPECT_LT(bytes.size(), 550 * ticks.size());
  EXPECT_TRUE(decode_log(bytes).ticks == ticks);
}

TEST(FrameLogFormat, ToleratesTruncationAtEveryByte) {
  const auto bytes = encode_log(make_steady_ticks(3));
  int whole_count = 0;
  for (std::size_t size = 0; size <= bytes.size(); ++size) {
    if (size == encode_log(make_steady_ticks(whole_count + 1)).size()) ++whole_count;
    const auto decoded = decode_log(bytes.substr(0, size));
    EXPECT_THAT(decoded.errors, IsEmpty()) << size;
    EXPECT_EQ(decoded.ticks, make_steady_ticks(whole_count)) << size;
  }
}

TEST(FrameLogFormat, ToleratesZerosAfterATornBlock) {
  const auto bytes = encode_log(make_steady_ticks(3));
  const auto decoded = decode_log(bytes.substr(0, bytes.size() - 20) + std::string(4096, '\0'));
  EXPECT_THAT(decoded.errors, IsEmpty());
  EXPECT_EQ(decoded.ticks, make_steady_ticks(2));
}

TEST(FrameLogFormat, ReportsAFlippedBitInAnyByte) {
  const auto bytes = encode_log(make_steady_ticks(3));
  // A larger size in the last block cannot be distinguished from a torn write.
  const auto last_size_offset = encode_log(make_steady_ticks(2)).size() + 4;
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    if (offset >= last_size_offset && offset < last_size_offset + 4) continue;
    auto damaged = bytes;
    damaged[offset] ^= 1;
    EXPECT_EQ(decode_log(damaged).errors.size(), 1) << offset;
  }
}

TEST(FrameLogFormat, ResumesAtTheKeyBlockAfterDamage) {
  auto ticks = make_steady_ticks(kKeyBlockInterval + 5);
  auto bytes = encode_log(ticks);
  const auto block_offset = encode_log(make_steady_ticks(10)).size();
  bytes[block_offset + 12] ^= 1;
  const auto decoded = decode_log(bytes);
  EXPECT_THAT(decoded.errors, ElementsAre(HasSubstr(fmt::format("bytes {} to", block_offset))));
  ticks.erase(ticks.begin() + 10, ticks.begin() + kKeyBlockInterval);
  EXPECT_EQ(decoded.ticks, ticks);
}

TEST(FrameLogFormat, ReportsARemovedBlock) {
  const auto last_block =
      encode_log(make_steady_ticks(3)).substr(encode_log(make_steady_ticks(2)).size());
  const auto decoded = decode_log(encode_log(make_steady_ticks(1)) + last_block);
  EXPECT_THAT(decoded.errors, ElementsAre(HasSubstr("damaged")));
  EXPECT_EQ(decoded.ticks, make_steady_ticks(1));
}

TEST(FrameLogFormat, RejectsAnotherVersion) {
  auto bytes = encode_log(make_steady_ticks(1));
  bytes[8] = 5;
  const auto decoded = decode_log(bytes);
  EXPECT_THAT(decoded.errors, ElementsAre(HasSubstr("version is 5")));
  EXPECT_THAT(decoded.ticks, IsEmpty());
}

}  // namespace
}  // namespace cuelock
