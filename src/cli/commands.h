#pragma once

#include "cli/command.h"

namespace cuelock {

// Rehearsal

// Cluster setup

// Operation

// Audit

}  // namespace cuelock
