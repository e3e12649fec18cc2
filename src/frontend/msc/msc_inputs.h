#pragma once

#include "adapter/adapter_context.h"

namespace cuelock {

/// Listens on the MSC inputs that are configured for the voter of `context`. Throws
/// std::system_error if a port cannot be bound.
void open_msc_inputs(AdapterContext& context);

}  // namespace cuelock
