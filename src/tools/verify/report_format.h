#pragma once

#include <string>

#include "model/rig.h"
#include "verify/report.h"

namespace cuelock {

/// Its duration, in total and by cause.
[[nodiscard]] std::string describe_blackout(const Blackout& blackout);

[[nodiscard]] std::string describe_pair(const PairFigures& pair);
[[nodiscard]] std::string describe_exclusion(const SinkExclusion& exclusion);

/// For example "passed" or "INTERRUPTED: black for 18.4 s".
[[nodiscard]] std::string format_result(const VerificationReport& report, bool strict = false);

/// One line per promise, examples of each violation, the figures, and the result.
[[nodiscard]] std::string format_report_text(const VerificationReport& report, bool strict = false);

/// One JSON object; docs/operating/verification.md lists its fields.
[[nodiscard]] std::string format_report_json(const VerificationReport& report, const Rig& rig,
                                             bool strict = false);

}  // namespace cuelock
