#pragma once

#include <array>

#include "adapter/midi_parser.h"
#include "base/timecode.h"

namespace cuelock {

struct MtcFrame {
  Timecode timecode;
  LocalTime start;
  /// False for a full-frame message, after which time stands still.
  bool rolling = true;
  bool operator==(const MtcFrame&) const = default;
};

/// MIDI Time Code. Eight quarter frames carry the label of the frame in which the first was sent,
/// and take two frames. The last one therefore yields two frames, which are 1.75 and 0.75 frames
/// old. Reverse play yields none.
class MtcDecoder {
 public:
  [[nodiscard]] std::vector<MtcFrame> decode_message(const MidiMessage& message, LocalTime arrival);

 private:
  static constexpr int kPieceCount = 8;

  std::vector<MtcFrame> add_quarter_frame(std::uint8_t data, LocalTime arrival);

  int next_piece_index_ = 0;
  std::array<int, kPieceCount> nibbles_{};
  std::array<LocalTime, kPieceCount> arrivals_{};
};

}  // namespace cuelock
