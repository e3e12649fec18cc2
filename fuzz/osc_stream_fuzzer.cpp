#include "fuzz_target.h"
#include "osc/osc_framer.h"

void cuelock::fuzz_input(std::string_view bytes) {
  OscFramer framer;
  std::ignore = framer.read_packets(bytes, [&](std::string_view packet) {
    std::string copy;
    CUELOCK_INVARIANT(
        OscFramer()
            .read_packets(framer.frame_packet(packet), [&](auto read) { copy += read; })
            .has_value());
    CUELOCK_INVARIANT(copy == packet);
  });
}
