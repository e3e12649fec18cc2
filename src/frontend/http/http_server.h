#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "api/http_api.h"
#include "config/tls_files.h"
#include "control/control_hub.h"

namespace cuelock {

struct NodeUrl {
  std::string name;
  Role role = Role::kVoter;
  std::vector<std::string> urls;  ///< One per network.
};

struct HttpServerOptions {
  /// An IPv4 address or a name.
  std::string host;
  /// The same on the second network, or empty.
  std::string second_host;
  /// Further IPv4 addresses, which this host need not have yet.
  std::vector<std::string> floating_hosts;
  /// 0 selects a free port.
  std::uint16_t port = 0;
  std::string operator_token;
  std::string viewer_token;
  /// The voters and the sink. Only their web pages may use this server.
  std::vector<NodeUrl> node_urls;
  /// The voters' URLs on the floating addresses. Their web pages may use this server too.
  std::vector<std::string> floating_urls;
  std::optional<TlsFiles> tls;
  std::size_t max_connection_count = kMaxConnectionCount;
  Duration receive_timeout = kReceiveTimeout;
};

/// The hub's adapter for HTTP and WebSocket, on a voter or the sink.
class HttpServer {
 public:
  /// Listens, or throws std::runtime_error.
  HttpServer(ControlHub& hub, const HttpServerOptions& options);
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  ~HttpServer();

  [[nodiscard]] std::uint16_t get_port() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace cuelock
