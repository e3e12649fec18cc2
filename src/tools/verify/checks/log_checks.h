#pragma once

#include <set>

// The checks that need only the logs.

#include "verify/evidence.h"
#include "verify/log_interpreter.h"

namespace cuelock::verify {

/// The most up-to-date log. By Raft's leader completeness it has every committed entry.
[[nodiscard]] const Log& select_authoritative_log(const ClusterLogs& logs);

/// Sinks store only released entries.
[[nodiscard]] LogIndex find_last_sink_index(const ClusterLogs& logs);

/// The highest release that the logs prove. The sink's last ticks may prove a higher one.
[[nodiscard]] LogIndex find_stored_release(const ClusterLogs& logs);

/// The last index up to which a majority of the voters has the authoritative log.
[[nodiscard]] LogIndex find_majority_index(const ClusterLogs& logs);

void check_log_agreement(const VerifierInput& evidence, VerificationReport& report);

/// Checks each request's stamp and storage, and fills `report.cues`. `sink_run_starts` lacks those
/// from `first_omitted_tick` on.
void check_logged_requests(const VerifierInput& evidence, const LogInterpreter& interpreter,
                           const std::set<ShowFrame>& sink_run_starts, ShowFrame first_omitted_tick,
                           LogIndex majority_index, VerificationReport& report);

}  // namespace cuelock::verify
