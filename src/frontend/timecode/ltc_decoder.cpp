#include "timecode/ltc_decoder.h"

#include <ltc.h>

namespace cuelock {
namespace {

/// Each bit takes at least one sample, so the queue holds all the frames of one block.
constexpr std::size_t kBlockSampleCount = 1024;
constexpr int kQueueFrameCount = 32;
/// Noise can move libltc's estimate of the bit length so far that it never finds a signal again.
/// This is more than the two frames that a new decoder may need.
constexpr Duration kResetTimeout = 100ms;
/// Frames at 29.97 and 30 fps differ by less than two samples, so their length is averaged.
constexpr std::size_t kMinAveragedFrameCount = 8;
constexpr std::size_t kMaxAveragedFrameCount = 64;

}  // namespace

LtcDecoder::LtcDecoder(const AudioConfig& config)
    : pcm_decoder_(config), decoder_(nullptr, &ltc_decoder_free) {}

Result<std::vector<LtcFrame>> LtcDecoder::decode_bytes(std::string_view bytes) {
  auto samples = pcm_decoder_.decode_bytes(bytes);
  if (!samples) return tl::unexpected(samples.error());
  std::vector<LtcFrame> frames;
  const auto sample_rate = pcm_decoder_.get_sample_rate();
  const std::int64_t timeout_sample_count = sample_rate * kResetTimeout / 1s;
  for (std::size_t offset = 0; offset < samples->size();) {
    if (sample_count_ == reset_sample_index_) {
      // libltc needs only a first estimate of the frame length.
      decoder_.reset(ltc_decoder_create(static_cast<int>(sample_rate / 27), kQueueFrameCount));
      reset_sample_index_ += timeout_sample_count;
    }
    const auto block_size =
        std::min({kBlockSampleCount, samples->size() - offset,
                  static_cast<std::size_t>(reset_sample_index_ - sample_count_)});
    ltc_decoder_write(decoder_.get(), &(*samples)[offset], block_size, sample_count_);
    offset += block_size;
    sample_count_ += static_cast<std::int64_t>(block_size);
    for (LTCFrameExt decoded{}; ltc_decoder_read(decoder_.get(), &decoded) != 0;) {
      const auto frame = convert_frame(decoded);
      if (!frame) continue;
      frames.push_back(*frame);
      reset_sample_index_ =
          std::max<std::int64_t>(decoded.off_end + timeout_sample_count, sample_count_);
    }
  }
  return frames;
}

std::optional<LtcFrame> LtcDecoder::convert_frame(LTCFrameExt& frame) {
  const auto rate = infer_rate(frame);
  if (!rate || frame.reverse != 0) return std::nullopt;
  SMPTETimecode time{};
  ltc_frame_to_time(&time, &frame.ltc, 0);
  const auto timecode = make_timecode({time.hours, time.mins, time.secs, time.frame}, *rate);
  if (!timecode) return std::nullopt;
  // The end is the sync word, which is exact also in the first frame after silence.
  return LtcFrame{*timecode,
                  get_sample_time(frame.off_end + 1) - get_frame_rate(*rate).get_period()};
}

std::optional<TimecodeRate> LtcDecoder::infer_rate(const LTCFrameExt& frame) {
  if (!frame_ends_.empty() && frame.off_start != frame_ends_.back() + 1) frame_ends_.clear();
  if (frame_ends_.size() > kMaxAveragedFrameCount) frame_ends_.pop_front();
  frame_ends_.push_back(frame.off_end);

  const auto sample_rate = static_cast<double>(pcm_decoder_.get_sample_rate());
  const double frames_per_second =
      sample_rate / static_cast<double>(frame.off_end + 1 - frame.off_start);
  // A source that is winding is not chased.
  if (frames_per_second < 23 || frames_per_second > 31.5) return std::nullopt;
  if (frames_per_second < 27.5)
    return frames_per_second < 24.5 ? TimecodeRate::k24 : TimecodeRate::k25;
  if (frame.ltc.dfbit != 0) return TimecodeRate::k2997Drop;
  if (const auto frame_count = frame_ends_.size() - 1; frame_count >= kMinAveragedFrameCount) {
    const auto length = static_cast<double>(frame_ends_.back() - frame_ends_.front());
    is_pulled_down_ = sample_rate * static_cast<double>(frame_count) / length < 29.985;
  }
  return is_pulled_down_ ? TimecodeRate::k2997 : TimecodeRate::k30;
}

Duration LtcDecoder::get_sample_time(std::int64_t sample_index) const {
  return FrameRate{pcm_decoder_.get_sample_rate(), 1}
      .get_frame_start(ShowFrame(sample_index))
      .time_since_epoch();
}

}  // namespace cuelock
