#pragma once

#include "verify/evidence.h"
#include "verify/report.h"

namespace cuelock::verify {

/// The performances that the released entries of the authoritative log delimit, in order.
[[nodiscard]] std::vector<RecordedPerformance> list_performances(const ClusterLogs& logs);

}  // namespace cuelock::verify
