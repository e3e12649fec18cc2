#pragma once

#include "sequencer/stamping.h"

namespace cuelock {

/// Whether `request` starts or schedules something that a later panic would end.
[[nodiscard]] bool is_ended_by_panic(const Request& request);

/// Refuses a delayed request that would reverse the order in which a panic and playback arrived.
[[nodiscard]] RefusalReason check_panic_order(const StampedRequest& stamped,
                                              const ForwardedRequests& source,
                                              const StampInputs& inputs);

}  // namespace cuelock
