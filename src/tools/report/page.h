#pragma once

#include <string>

#include "report/cue_labels.h"
#include "report/performance_summary.h"

namespace cuelock::report {

/// A complete HTML document, with no script and no reference to another file.
[[nodiscard]] std::string render_page(const PerformanceSummary& summary,
                                      const VerificationReport& verification,
                                      const CueLabels& labels, const Rig& rig);

}  // namespace cuelock::report
