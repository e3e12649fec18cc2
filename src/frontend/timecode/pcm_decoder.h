#pragma once

#include "base/result.h"
#include "config/control_config.h"

namespace cuelock {

/// Extracts one channel of an audio stream, as the unsigned 8-bit samples that libltc works on. A
/// stream that starts with a WAV header describes itself; any other is signed 16-bit little-endian.
/// It takes the stream in pieces of any size and never seeks, so the stream may be a pipe.
class PcmDecoder {
 public:
  explicit PcmDecoder(const AudioConfig& config) : format_(config) {}

  /// After an error the decoder is unusable.
  [[nodiscard]] Result<std::vector<std::uint8_t>> decode_bytes(std::string_view bytes);
  /// Final once a sample has been decoded.
  [[nodiscard]] std::int64_t get_sample_rate() const { return format_.sample_rate; }

 private:
  enum class Section : std::uint8_t { kSignature, kChunks, kSamples };

  /// Consumes as much of the header as `input` has.
  [[nodiscard]] Result<> read_header(std::string_view& input);
  [[nodiscard]] Result<> read_format_chunk(std::string_view chunk);
  [[nodiscard]] std::uint8_t convert_sample(std::string_view sample) const;

  AudioConfig format_;
  std::size_t sample_bytes_ = 2;
  bool is_float_ = false;
  Section section_ = Section::kSignature;
  /// What remains of the current chunk.
  std::size_t skipped_bytes_ = 0;
  /// An incomplete chunk header, format chunk or sample frame.
  std::string pending_bytes_;
};

}  // namespace cuelock
