#pragma once

#include "rehearsal/harness/rehearsal.h"

namespace cuelock {

/// Runs after `start_show`, and returns the result of `finish_show`.
using RehearsalScript = std::function<RehearsalResult(Rehearsal&)>;

/// Runs `script` on a new cluster. An error means that `options` are invalid.
[[nodiscard]] Result<RehearsalResult> run_rehearsal(const RehearsalOptions& options,
                                                    const TerminationSignal& termination,
                                                    ProgressDisplay& progress,
                                                    const RehearsalScript& script);

}  // namespace cuelock
