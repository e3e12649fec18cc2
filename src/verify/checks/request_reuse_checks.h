#pragma once

#include <span>

#include "verify/evidence.h"
#include "verify/log_interpreter.h"

namespace cuelock::verify {

/// The show clock of one run of the sink. A run that starts a new era can lose time.
struct SinkClock {
  /// When voters may have used it: from the last tick of the previous run to the first of the next.
  TimeInterval interval;
  /// The start of frame 0.
  LocalTime origin;
};

/// Checks the request ids that clients sent in several performances: an answered request's id must
/// not get that answer again, and an unanswered request must not run again.
void check_request_reuse(const Evidence& evidence, const LogInterpreter& interpreter,
                         std::span<const SinkClock> sink_clocks, VerificationReport& report);

}  // namespace cuelock::verify
