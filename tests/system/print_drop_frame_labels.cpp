// Prints the label of every frame of a day at 29.97 fps drop-frame, for external_clients.py.

#include "base/timecode.h"

int main() {
  for (cuelock::Timecode timecode{cuelock::TimecodeRate::k2997Drop};
       timecode.get_label().hours < 24; ++timecode.frame_number)
    fmt::print("{}\n", format_timecode(timecode));
}
