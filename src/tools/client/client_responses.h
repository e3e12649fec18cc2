#pragma once

// What the source files of ClusterClient share.

#include "api/http_response.h"
#include "client/status_poller.h"

namespace cuelock {

inline constexpr Duration kGetTimeout = 500ms;
inline constexpr Duration kRetryInterval = 20ms;

/// The body of a successful response, or else the server's message as an error.
[[nodiscard]] Result<boost::json::value> parse_successful_response(const HttpResponse& response);

/// From a healthy voter that knows a leader and hears a presenting sink.
[[nodiscard]] bool is_complete(const StatusResponse& response);
[[nodiscard]] bool is_presenting(const StatusResponse& response);
/// The responding sink itself has a picture, whatever the other sinks do.
[[nodiscard]] bool is_working_sink(const StatusResponse& response);
/// The first of those that know the most about the cluster. `responses` must not be empty.
[[nodiscard]] const StatusResponses::value_type& select_best_response(
    const StatusResponses& responses);

}  // namespace cuelock
