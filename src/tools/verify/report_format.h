#pragma once

#include <string>

#include "model/rig.h"
#include "verify/report.h"

namespace cuelock {

/// One line per promise, examples of each violation, the figures, and the result.
[[nodiscard]] std::string format_report_text(const VerificationReport& report, bool strict = false);

/// One JSON object; docs/operating/verification.md lists its fields.
[[nodiscard]] std::string format_report_json(const VerificationReport& report, const Rig& rig,
                                             bool strict = false);

}  // namespace cuelock
