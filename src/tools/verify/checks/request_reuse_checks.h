#pragma once

#include <span>

#include "verify/evidence.h"
#include "verify/log_interpreter.h"

namespace cuelock::verify {

/// The show clock during a series of ticks. It changes when a new era loses or skips time.
struct SinkClock {
  /// When voters may have used it: from the tick before the series to the one after it.
  TimeInterval interval;
  /// The start of frame 0.
  LocalTime origin;
};

/// Checks the request ids that clients sent in several performances: an answered request's id must
/// not get that answer again, and an unanswered request must not run again.
void check_request_reuse(const VerifierInput& evidence, const LogInterpreter& interpreter,
                         std::span<const SinkClock> sink_clocks, VerificationReport& report);

}  // namespace cuelock::verify
