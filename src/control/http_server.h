#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "control/control_input.h"
#include "control/http_api.h"
#include "model/status.h"

namespace cuelock {

class NameIndex;

struct HttpServerOptions {
  /// An IPv4 address or a name.
  std::string host;
  /// 0 selects a free port.
  std::uint16_t port = 0;
  std::string operator_token;
  std::string viewer_token;
  /// Runs first on the server's thread, for example to set its priority.
  std::function<void()> on_thread_start = [] {};
  /// Runs on the server's thread after each batch of input. It must not block, and must cause the
  /// protocol thread to call take_input.
  std::function<void()> on_input;
  /// Runs on the server's thread, and adds the media versions that were staged since the last call.
  std::function<void(NameIndex&)> add_staged_media = [](NameIndex&) {};
  std::size_t max_connection_count = kMaxConnectionCount;
  Duration receive_timeout = kReceiveTimeout;
};

/// Serves the HTTP interface of a voter, or only the status of the sink, on its own thread. All
/// parsing and encoding happens there. Every method is thread-safe and does no I/O on connections.
class HttpServer {
 public:
  /// Listens and starts the thread, or throws std::runtime_error. `rig` must outlive the server.
  HttpServer(const Rig& rig, NodeId node, HttpServerOptions options);
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  /// Stops the thread and closes every connection.
  ~HttpServer();

  [[nodiscard]] std::uint16_t get_port() const;

  /// The input since the last call. Cheap enough to call before every poll.
  [[nodiscard]] ControlInput take_input();
  /// Each attempt needs exactly one reply. An empty vector costs nothing.
  void deliver_replies(std::vector<AttemptReply> replies);
  /// Answers every waiting status query.
  void deliver_status(ClusterStatus status);
  /// Reports a media version that the log has activated, now or earlier.
  void deliver_media_version(MediaVersion version);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace cuelock
