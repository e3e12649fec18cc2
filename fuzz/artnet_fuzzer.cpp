#include "fuzz_target.h"
#include "timecode/artnet_codec.h"

void cuelock::fuzz_input(std::string_view bytes) {
  const auto timecode = decode_artnet_timecode(bytes, 0).value_or(std::nullopt);
  CUELOCK_INVARIANT(!timecode || make_timecode(timecode->get_label(), timecode->rate) == *timecode);
}
