#include "fuzz_target.h"
#include "timecode/ltc_decoder.h"

void cuelock::fuzz_input(std::string_view bytes) {
  LtcDecoder decoder(AudioConfig{});
  const auto split_offset = bytes.size() % 61;
  for (const auto piece : {bytes.substr(0, split_offset), bytes.substr(split_offset)}) {
    const auto frames = decoder.decode_bytes(piece);
    if (!frames) return;
    for (const auto& frame : *frames) CUELOCK_INVARIANT(frame.start < decoder.get_position());
  }
}
