#pragma once

#include <vector>

#include "base/time.h"
#include "model/reply.h"
#include "model/request.h"

namespace cuelock {

struct ControlAttempt {
  AttemptId id;
  /// Has passed validate_request.
  Request request;
  /// When the kernel received the last bytes of the request.
  LocalTime arrival;
};

/// What clients ask of the protocol thread. On the sink only `status_requested` is ever set.
struct ControlInput {
  std::vector<ControlAttempt> attempts;
  bool status_requested = false;
  bool recovery_requested = false;
};

}  // namespace cuelock
