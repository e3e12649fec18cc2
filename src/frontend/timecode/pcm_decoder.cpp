#include "timecode/pcm_decoder.h"

#include <bit>
#include <cmath>
#include <ranges>

namespace cuelock {
namespace {

constexpr std::size_t kSignatureBytes = 12;
constexpr std::size_t kChunkHeaderBytes = 8;
constexpr std::size_t kBasicFormatBytes = 16;
/// Includes the first two bytes of the subformat, which are a format tag.
constexpr std::size_t kExtensibleFormatBytes = 26;

std::uint32_t load_little_endian(std::string_view bytes) {
  std::uint32_t value = 0;
  for (const std::uint8_t byte : std::views::reverse(bytes)) value = (value << 8U) | byte;
  return value;
}

}  // namespace

Result<std::vector<std::uint8_t>> PcmDecoder::decode_bytes(std::string_view bytes) {
  std::string_view input = pending_bytes_.append(bytes);
  if (const auto result = read_header(input); !result) return tl::unexpected(result.error());
  std::vector<std::uint8_t> samples;
  const auto frame_bytes = format_.channel_count * sample_bytes_;
  for (; section_ == Section::kSamples && input.size() >= frame_bytes;
       input.remove_prefix(frame_bytes))
    samples.push_back(
        convert_sample(input.substr(format_.channel_index * sample_bytes_, sample_bytes_)));
  pending_bytes_.erase(0, pending_bytes_.size() - input.size());
  return samples;
}

Result<> PcmDecoder::read_header(std::string_view& input) {
  if (section_ == Section::kSignature && input.size() >= kSignatureBytes) {
    const bool is_wav =
        (input.starts_with("RIFF") || input.starts_with("RF64")) && input.substr(8, 4) == "WAVE";
    section_ = is_wav ? Section::kChunks : Section::kSamples;
    skipped_bytes_ = kSignatureBytes;
  }
  while (section_ == Section::kChunks) {
    const auto byte_count = std::min(skipped_bytes_, input.size());
    skipped_bytes_ -= byte_count;
    input.remove_prefix(byte_count);
    if (input.size() < kChunkHeaderBytes) break;
    const std::size_t chunk_bytes = load_little_endian(input.substr(4, 4));
    if (input.starts_with("data")) {
      // Its size is not used, because a recorder that writes to a pipe cannot know it.
      input.remove_prefix(kChunkHeaderBytes);
      section_ = Section::kSamples;
    } else if (input.starts_with("fmt ")) {
      const auto format_bytes = std::min(chunk_bytes, kExtensibleFormatBytes);
      if (input.size() < kChunkHeaderBytes + format_bytes) break;
      if (auto result = read_format_chunk(input.substr(kChunkHeaderBytes, format_bytes)); !result)
        return result;
    }
    skipped_bytes_ = kChunkHeaderBytes + chunk_bytes + (chunk_bytes % 2);
  }
  return {};
}

Result<> PcmDecoder::read_format_chunk(std::string_view chunk) {
  constexpr std::uint32_t kIntegerTag = 1;
  constexpr std::uint32_t kFloatTag = 3;
  constexpr std::uint32_t kExtensibleTag = 0xfffe;
  if (chunk.size() < kBasicFormatBytes)
    return make_error("the WAV format chunk has only {} bytes", chunk.size());
  auto tag = load_little_endian(chunk.substr(0, 2));
  if (tag == kExtensibleTag && chunk.size() == kExtensibleFormatBytes)
    tag = load_little_endian(chunk.substr(24));
  format_.channel_count = load_little_endian(chunk.substr(2, 2));
  format_.sample_rate = load_little_endian(chunk.substr(4, 4));
  const auto bit_count = load_little_endian(chunk.substr(14, 2));
  sample_bytes_ = (bit_count + 7) / 8;
  is_float_ = tag == kFloatTag;
  if (is_float_ ? bit_count != 32 : tag != kIntegerTag || bit_count < 8 || bit_count > 32) {
    return make_error(
        "the WAV format is {} with {} bits; it must be integer PCM with 8 to 32 bits, or 32-bit "
        "float",
        tag, bit_count);
  }
  if (format_.sample_rate < kMinSampleRate || format_.sample_rate > kMaxSampleRate) {
    return make_error("the WAV sample rate is {}; it must be from {} to {}", format_.sample_rate,
                      kMinSampleRate, kMaxSampleRate);
  }
  if (format_.channel_count <= format_.channel_index || format_.channel_count > kMaxChannelCount) {
    return make_error("the WAV channel count is {}; with channel = {} it must be from {} to {}",
                      format_.channel_count, format_.channel_index + 1, format_.channel_index + 1,
                      kMaxChannelCount);
  }
  return {};
}

std::uint8_t PcmDecoder::convert_sample(std::string_view sample) const {
  if (is_float_) {
    // Unlike std::clamp, these two functions replace a NaN.
    const float value =
        std::fmin(std::fmax(std::bit_cast<float>(load_little_endian(sample)), -1.0F), 1.0F);
    return static_cast<std::uint8_t>(128.5F + (value * 127));
  }
  // 8-bit samples are unsigned, and all others signed.
  return static_cast<std::uint8_t>(sample.back() + (sample.size() == 1 ? 0 : 128));
}

}  // namespace cuelock
