#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <bit>
#include <bitset>
#include <random>

#include "support/protocol_fixtures.h"
#include "timecode/ltc_decoder.h"

namespace cuelock {
namespace {

using enum TimecodeRate;

constexpr int kFrameCount = 20;
constexpr Duration kInitialSilence = 100ms;

/// The frame layout of SMPTE 12M. Encoding without libltc makes these tests independent of it.
std::bitset<80> encode_frame(Timecode timecode) {
  const auto [hours, minutes, seconds, frames] = timecode.get_label();
  std::bitset<80> bits(0b1011'1111'1111'1100);
  for (const int field : {hours, minutes, seconds, frames})
    bits = (bits << 16) | std::bitset<80>((field / 10 * 256) + (field % 10));
  return bits.set(10, timecode.rate == k2997Drop);
}

/// Silence, then biphase mark code with noise at a tenth of `amplitude`.
std::vector<float> generate_signal(Timecode first, int sample_rate, float amplitude = 0.3F) {
  const auto [numerator, denominator] = get_frame_rate(first.rate);
  std::minstd_rand generator;
  std::uniform_real_distribution<float> noise(0.9F, 1.1F);
  std::vector<float> samples;
  for (std::int64_t half_bit = 0; half_bit < (kFrameCount * 160) + 2; ++half_bit) {
    if (half_bit % 2 == 0 ||
        encode_frame({first.rate, first.frame_number + (half_bit / 160)})[half_bit / 2 % 80])
      amplitude = -amplitude;
    while (std::ssize(samples) * 160 * numerator < (half_bit + 1) * sample_rate * denominator)
      samples.push_back(amplitude * noise(generator));
  }
  samples.insert(samples.begin(), sample_rate * kInitialSilence / 1s, 0);
  return samples;
}

std::string encode_integer(std::uint32_t value, std::size_t byte_count) {
  std::string bytes;
  for (; bytes.size() < byte_count; value >>= 8U) bytes += static_cast<char>(value);
  return bytes;
}

/// The signal is in the last channel.
std::string encode_samples(const std::vector<float>& samples, int bit_count = 16,
                           bool is_float = false, int channel_count = 1) {
  std::string bytes;
  for (const float sample : samples) {
    const auto integer =
        std::lround(std::ldexp(sample, bit_count - 1)) + (bit_count == 8 ? 128 : 0);
    bytes.append((channel_count - 1) * bit_count / 8, '\x55');
    bytes +=
        encode_integer(is_float ? std::bit_cast<std::uint32_t>(sample) : integer, bit_count / 8);
  }
  return bytes;
}

/// Stereo, with a metadata chunk of odd size.
std::string make_wav_header(int tag, int bit_count, bool is_extensible, int sample_rate = 44'100) {
  auto format = encode_integer(is_extensible ? 0xfffe : tag, 2) + encode_integer(2, 2) +
                encode_integer(sample_rate, 4) + encode_integer(sample_rate * bit_count / 4, 4) +
                encode_integer(bit_count / 4, 2) + encode_integer(bit_count, 2);
  if (is_extensible) format += encode_integer(22, 8) + encode_integer(tag, 16);
  return "RIFF\xff\xff\xff\xffWAVEbext" + encode_integer(5, 4) + "data.." + "fmt " +
         encode_integer(format.size(), 4) + format + "data\xff\xff\xff\xff";
}

void expect_frames(const std::vector<LtcFrame>& frames, Timecode first) {
  // The decoder may need the first frame to find the bit clock.
  ASSERT_THAT(frames.size(), testing::AnyOf(kFrameCount, kFrameCount - 1));
  for (auto index = kFrameCount - std::ssize(frames); const auto& frame : frames) {
    EXPECT_EQ(frame.timecode.get_label(),
              (Timecode{first.rate, first.frame_number + index}.get_label()));
    const auto expected_start = kInitialSilence + Timecode{first.rate, index++}.get_elapsed_time();
    EXPECT_LE(abs(frame.start - expected_start) / 1us, 100);
  }
  EXPECT_EQ(frames.back().timecode.rate, first.rate);
}

TEST(Ltc, InfersEachRateAndFindsEachFrameStart) {
  for (const auto rate : {k24, k25, k2997Drop, k30, k2997}) {
    for (const int sample_rate : {32'000, 44'100, 48'000, 192'000}) {
      for (const float amplitude : {0.9F, -0.03F}) {
        SCOPED_TRACE(fmt::format("{} fps, {} Hz, amplitude {}", get_rate_name(rate), sample_rate,
                                 amplitude));
        const auto first = parse_timecode("01:00:59:20", rate).value();
        const auto bytes = encode_samples(generate_signal(first, sample_rate, amplitude));
        expect_frames(LtcDecoder({sample_rate}).decode_bytes(bytes).value(), first);
      }
    }
  }
}

TEST(Ltc, FindsTheSignalAfterNoise) {
  std::minstd_rand generator;
  for (const auto rate : {k24, k25, k30}) {
    // From -50 to -10 dBFS.
    for (const float amplitude : {0.003F, 0.03F, 0.3F}) {
      for (int noise_ms = 250; noise_ms < 350; noise_ms += 7) {
        SCOPED_TRACE(fmt::format("{} fps, {} ms at {}", get_rate_name(rate), noise_ms, amplitude));
        std::normal_distribution<float> noise(0, amplitude);
        std::vector<float> samples(48 * static_cast<std::size_t>(noise_ms));
        for (float& sample : samples) sample = noise(generator);
        const auto signal = generate_signal({rate, 1000}, 48'000);
        samples.insert(samples.end(), signal.begin() + (48 * (kInitialSilence / 1ms)),
                       signal.end());
        const auto frames = LtcDecoder({48'000}).decode_bytes(encode_samples(samples)).value();
        ASSERT_GE(frames.size(), kFrameCount - 4);
        // The first frame may begin in the noise. The chase needs three that agree.
        for (int index = 1; index < std::ssize(frames); ++index) {
          EXPECT_EQ(frames[index].timecode,
                    (Timecode{rate, 1000 + kFrameCount - std::ssize(frames) + index}));
        }
      }
    }
  }
}

TEST(Ltc, IgnoresReversePlayAndWinding) {
  auto samples = generate_signal({k25}, 48'000);
  EXPECT_TRUE(LtcDecoder({96'000}).decode_bytes(encode_samples(samples)).value().empty());
  std::ranges::reverse(samples);
  EXPECT_TRUE(LtcDecoder({48'000}).decode_bytes(encode_samples(samples)).value().empty());
}

TEST(Ltc, ReadsOneChannelOfEachWavFormat) {
  const Timecode first{k25, 90'000};
  const auto samples = generate_signal(first, 44'100);
  for (const auto& [tag, bit_count] : {std::pair{1, 8}, {1, 16}, {1, 24}, {1, 32}, {3, 32}}) {
    for (const bool is_extensible : {false, true}) {
      const auto bytes = make_wav_header(tag, bit_count, is_extensible) +
                         encode_samples(samples, bit_count, tag == 3, 2);
      expect_frames(LtcDecoder({.channel_index = 1}).decode_bytes(bytes).value(), first);
    }
  }
}

TEST(Ltc, NamesWhatAWavHeaderHasWrong) {
  const auto get_error = [](const std::string& header, std::size_t channel_index = 0) {
    const auto samples =
        PcmDecoder({.channel_count = 8, .channel_index = channel_index}).decode_bytes(header);
    return samples ? "" : samples.error().message;
  };
  EXPECT_THAT(get_error(make_wav_header(0x55, 16, false)), testing::HasSubstr("format is 85"));
  EXPECT_THAT(get_error(make_wav_header(1, 16, false, 0)), testing::HasSubstr("sample rate is 0"));
  EXPECT_THAT(get_error(make_wav_header(1, 16, false), 2), testing::HasSubstr("channel = 3"));
}

RC_GTEST_PROP(Ltc, GivesTheSameFramesForAnyPieces, (const std::vector<std::uint8_t>& piece_sizes)) {
  static const auto bytes =
      make_wav_header(1, 24, true) + encode_samples(generate_signal({k30}, 44'100), 24, false, 2);
  LtcDecoder decoder({.channel_index = 1});
  std::vector<LtcFrame> frames;
  const auto split_offset = *rc::gen::inRange<std::size_t>(0, bytes.size());
  for (const auto& part : {bytes.substr(0, split_offset), bytes.substr(split_offset)}) {
    for (const auto& piece : split_bytes(part, piece_sizes))
      std::ranges::copy(decoder.decode_bytes(piece).value(), std::back_inserter(frames));
  }
  RC_ASSERT(!frames.empty());
  RC_ASSERT(frames == LtcDecoder({.channel_index = 1}).decode_bytes(bytes).value());
}

}  // namespace
}  // namespace cuelock
