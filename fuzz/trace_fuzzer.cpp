#include "daemon/trace_format.h"
#include "fuzz_target.h"

void cuelock::fuzz_input(std::string_view bytes) {
  if (const auto trace = decode_trace(bytes))
    CUELOCK_INVARIANT(encode_trace(trace->message_types, trace->records) == bytes);
}
