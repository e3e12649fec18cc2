#pragma once

#include "model/log.h"
#include "model/operation.h"

namespace cuelock {

[[nodiscard]] LogEntry encode_entry(Term term, const Operation& operation);

/// Entries come only from `encode_entry`, through authenticated datagrams and checksummed records,
/// so a malformed one violates an invariant.
[[nodiscard]] Operation decode_entry(const LogEntry& entry);

}  // namespace cuelock
