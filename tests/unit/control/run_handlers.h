#pragma once

#include <boost/asio/io_context.hpp>

#include "control/control_hub.h"

namespace cuelock {

/// Runs the handlers that are ready, for a test without a ControlThread.
inline void run_handlers(ControlHub& hub) {
  hub.get_io_context().restart();
  hub.get_io_context().poll();
}

}  // namespace cuelock
