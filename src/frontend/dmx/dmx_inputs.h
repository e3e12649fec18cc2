#pragma once

#include "adapter/adapter_context.h"

namespace cuelock {

/// Listens for the universes of `control.dmx`. Throws std::system_error if it cannot bind a port.
void open_dmx_inputs(AdapterContext& context);

}  // namespace cuelock
