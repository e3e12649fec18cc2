#include "fuzz_target.h"
#include "timecode/mtc_decoder.h"

void cuelock::fuzz_input(std::string_view bytes) {
  MtcDecoder decoder;
  for (const auto& message : MidiParser().parse_bytes(bytes)) {
    for (const auto& [timecode, start, rolling] : decoder.decode_message(message, {}))
      CUELOCK_INVARIANT(make_timecode(timecode.get_label(), timecode.rate) == timecode);
  }
}
