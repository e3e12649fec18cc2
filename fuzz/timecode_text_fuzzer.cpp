#include "base/timecode.h"
#include "fuzz_target.h"

void cuelock::fuzz_input(std::string_view bytes) {
  std::ignore = parse_timecode_rate(bytes);
  using enum TimecodeRate;
  for (const auto rate : {k24, k25, k2997Drop, k30, k2997}) {
    const auto timecode = parse_timecode(bytes, rate);
    CUELOCK_INVARIANT(!timecode || parse_timecode(format_timecode(*timecode), rate) == *timecode);
  }
}
