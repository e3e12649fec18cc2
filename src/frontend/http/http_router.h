#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

#include "api/http_response.h"
#include "http/http_server.h"

namespace cuelock {

/// In ascending order of privilege.
enum class Access : std::uint8_t { kNone, kViewer, kOperator };
inline constexpr std::size_t kAccessLevelCount = 3;

/// The parts of a request's header that the server uses. An absent field is empty.
struct HttpHeader {
  std::string method;
  /// Without the query.
  std::string path;
  std::string authorization;
  std::string origin;
  bool expects_continue = false;
  bool requests_websocket = false;
  std::string websocket_key;
  std::string websocket_version;
};

/// An element of kRoutes, or the response that ends the request.
using RouteResult = tl::expected<const Route*, HttpResponse>;

/// Decides from the header alone whether a request is permitted.
class HttpRouter {
 public:
  HttpRouter(Role role, const HttpServerOptions& options);

  [[nodiscard]] Access authenticate_token(std::string_view token) const;
  /// `authorization` is the value of the Authorization header.
  [[nodiscard]] Access authenticate_client(std::string_view authorization) const;
  [[nodiscard]] RouteResult find_route(std::string_view method, std::string_view path,
                                       Access access) const;
  /// Checks the origin, and answers CORS preflights and requests for the console's files. Lets a
  /// WebSocket handshake pass without a token, and applies find_route to any other request.
  [[nodiscard]] RouteResult route_request(const HttpHeader& header, Access access) const;
  /// Empty unless `origin` belongs to the cluster.
  [[nodiscard]] std::string format_cors_headers(std::string_view origin) const;

 private:
  [[nodiscard]] bool is_own_origin(std::string_view origin) const;

  Role role_;
  std::string operator_token_;
  std::string viewer_token_;
  std::vector<std::string> origins_;
  std::string web_headers_;
};

}  // namespace cuelock
