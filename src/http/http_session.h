#pragma once

#include "http/client_connection.h"

namespace cuelock {

/// Serves pipelined HTTP/1.1 requests, and answers them in order.
[[nodiscard]] std::unique_ptr<Session> make_http_session(ClientConnection& connection);

}  // namespace cuelock
