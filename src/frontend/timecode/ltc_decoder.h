#pragma once

#include <deque>
#include <memory>

#include "base/timecode.h"
#include "timecode/pcm_decoder.h"

struct LTCDecoder;
struct LTCFrameExt;

namespace cuelock {

struct LtcFrame {
  Timecode timecode;
  /// From the first sample of the stream.
  Duration start{};
  bool operator==(const LtcFrame&) const = default;
};

/// Linear timecode in an audio stream. The signal marks drop-frame but does not state its rate, so
/// that is inferred from the length of its frames. Reverse play yields no frame.
class LtcDecoder {
 public:
  explicit LtcDecoder(const AudioConfig& config);

  /// `bytes` is the next piece of a stream for PcmDecoder. After an error the decoder is unusable.
  [[nodiscard]] Result<std::vector<LtcFrame>> decode_bytes(std::string_view bytes);
  /// The duration of the samples so far.
  [[nodiscard]] Duration get_position() const { return get_sample_time(sample_count_); }

 private:
  [[nodiscard]] std::optional<LtcFrame> convert_frame(LTCFrameExt& frame);
  [[nodiscard]] std::optional<TimecodeRate> infer_rate(const LTCFrameExt& frame);
  [[nodiscard]] Duration get_sample_time(std::int64_t sample_index) const;

  PcmDecoder pcm_decoder_;
  /// Null until the sample rate is known.
  std::unique_ptr<LTCDecoder, int (*)(LTCDecoder*)> decoder_;
  std::int64_t sample_count_ = 0;
  /// `decoder_` is replaced at this sample, unless it yields a frame before.
  std::int64_t reset_sample_index_ = 0;
  /// The last sample of each recent frame, since the last gap in the signal.
  std::deque<std::int64_t> frame_ends_;
  /// Whether 30 labels per second last measured as 29.97 fps.
  bool is_pulled_down_ = false;
};

}  // namespace cuelock
