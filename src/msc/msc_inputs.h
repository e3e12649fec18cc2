#pragma once

#include "adapter/adapter_host.h"

namespace cuelock {

/// Listens on the MSC inputs that are configured for the voter of `host`. Throws std::system_error
/// if a port cannot be bound.
void open_msc_inputs(AdapterHost& host);

}  // namespace cuelock
