#pragma once

#include "http/client_connection.h"

namespace cuelock {

/// Serves the messages of docs/websocket.md. `access` is that of the handshake.
[[nodiscard]] std::unique_ptr<Session> make_websocket_session(ClientConnection& connection,
                                                              Access access);

}  // namespace cuelock
