#include "timecode/mtc_decoder.h"

namespace cuelock {
namespace {

/// Two bytes of 10 bits at 31,250 bit/s.
constexpr Duration kQuarterFrameTransmitTime = 640us;
/// Pieces that are further apart may be from before and after a stop.
constexpr Duration kMaxSequenceDuration = 200ms;

/// `hour_byte` is 0rrhhhhh. The unused upper bits of the other bytes are reserved.
Result<Timecode> decode_time(int hour_byte, int minutes, int seconds, int frames) {
  return make_timecode({hour_byte % 32, minutes % 64, seconds % 64, frames % 32},
                       static_cast<TimecodeRate>(hour_byte / 32 % 4));
}

/// F0 7F device 01 01 hh mm ss ff F7
bool is_full_frame(const MidiMessage& message) {
  return message.size() == 10 && message[1] == kUniversalRealTime && message[3] == 1 &&
         message[4] == 1;
}

}  // namespace

std::vector<MtcFrame> MtcDecoder::decode_message(const MidiMessage& message, LocalTime arrival) {
  if (message.front() == kQuarterFrame) return add_quarter_frame(message.back(), arrival);
  if (!is_full_frame(message)) return {};
  next_piece_index_ = 0;
  const auto timecode = decode_time(message[5], message[6], message[7], message[8]);
  if (!timecode) return {};
  return {{*timecode, arrival, false}};
}

std::vector<MtcFrame> MtcDecoder::add_quarter_frame(std::uint8_t data, LocalTime arrival) {
  const int piece_index = data / 16;
  next_piece_index_ = piece_index == 0 || piece_index == next_piece_index_ ? piece_index + 1 : 0;
  nibbles_.at(piece_index) = data % 16;
  arrivals_.at(piece_index) = arrival;
  if (next_piece_index_ < kPieceCount || arrival - arrivals_.front() > kMaxSequenceDuration)
    return {};

  const auto get_byte = [&](int index) { return nibbles_[index] + (nibbles_[index + 1] * 16); };
  const auto timecode = decode_time(get_byte(6), get_byte(4), get_byte(2), get_byte(0));
  if (!timecode) return {};
  const auto period = get_frame_rate(timecode->rate).get_period();
  auto start = kDistantFuture;
  for (int index = 0; index < kPieceCount; ++index)
    start = std::min(start, arrivals_[index] - kQuarterFrameTransmitTime - (period * index / 4));
  return {{*timecode, start}, {timecode->add_frames(1), start + period}};
}

}  // namespace cuelock
