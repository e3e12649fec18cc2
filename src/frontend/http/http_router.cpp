#include "http/http_router.h"

#include <fmt/format.h>
#include <sodium/utils.h>

#include <boost/beast/core/string.hpp>

#include "http/web_files.h"

namespace cuelock {
namespace {

using boost::beast::iequals;

/// The time taken depends only on the lengths, which are not secret.
bool is_same_token(std::string_view actual, std::string_view expected) {
  return !expected.empty() && actual.size() == expected.size() &&
         sodium_memcmp(actual.data(), expected.data(), expected.size()) == 0;
}

/// Browsers omit the default port.
std::string make_origin(const std::string& url) {
  const bool has_default_port = url.ends_with(url.starts_with("https:") ? ":443" : ":80");
  return has_default_port ? url.substr(0, url.rfind(':')) : url;
}

bool is_served_by_sink(const Route& route) {
  using enum Endpoint;
  constexpr std::array kEndpoints{kStatus, kMetrics, kRig, kOpenApi, kWebSocket};
  return route.is_sink_command() || std::ranges::count(kEndpoints, route.endpoint) > 0;
}

HttpResponse explain_missing_route(std::string_view path) {
  std::vector<std::string_view> methods;
  for (const auto& route : kRoutes) {
    if (route.path == path) methods.push_back(route.get_method());
  }
  if (methods.empty()) {
    return make_refusal_response(404, "not_found",
                                 "The path is unknown. GET /v1/openapi.json lists the paths.");
  }
  return make_refusal_response(
      405, "method_not_allowed",
      fmt::format("The method for {} must be {}.", path, fmt::join(methods, " or ")),
      fmt::format("Allow: {}\r\n", fmt::join(methods, ", ")));
}

}  // namespace

HttpRouter::HttpRouter(Role role, const HttpServerOptions& options)
    : role_(role), operator_token_(options.operator_token), viewer_token_(options.viewer_token) {
  for (const auto& node : options.node_urls) {
    for (const auto& url : node.urls) origins_.push_back(make_origin(url));
  }
  std::ranges::transform(options.floating_urls, std::back_inserter(origins_), make_origin);
  web_headers_ = format_web_headers(origins_);
}

Access HttpRouter::authenticate_token(std::string_view token) const {
  if (is_same_token(token, operator_token_)) return Access::kOperator;
  return is_same_token(token, viewer_token_) ? Access::kViewer : Access::kNone;
}

Access HttpRouter::authenticate_client(std::string_view authorization) const {
  constexpr std::string_view kScheme = "Bearer ";
  if (!iequals(authorization.substr(0, kScheme.size()), kScheme)) return Access::kNone;
  return authenticate_token(authorization.substr(kScheme.size()));
}

RouteResult HttpRouter::find_route(std::string_view method, std::string_view path,
                                   Access access) const {
  if (access == Access::kNone) {
    return tl::unexpected(make_refusal_response(
        401, "unauthorized",
        "The token is missing or wrong. Send `Authorization: Bearer TOKEN` with the contents of "
        "this cluster's operator.token or viewer.token.",
        "WWW-Authenticate: Bearer\r\n"));
  }
  const auto* route = std::ranges::find_if(kRoutes, [&](const Route& candidate) {
    return candidate.path == path && candidate.get_method() == method;
  });
  if (route == kRoutes.end()) return tl::unexpected(explain_missing_route(path));
  if (route->changes_state() && access != Access::kOperator) {
    return tl::unexpected(make_refusal_response(
        403, "forbidden", "The viewer token may only read. Use operator.token."));
  }
  if (role_ != Role::kVoter && !is_served_by_sink(*route)) {
    return tl::unexpected(make_refusal_response(
        404, "not_found", "The sink does not serve this path. Send the request to a voter."));
  }
  return route;
}

RouteResult HttpRouter::route_request(const HttpHeader& header, Access access) const {
  if (header.method == "GET") {
    // Before the Origin check, so that a page opened under another name can explain the refusal.
    if (const auto file = find_web_file(header.path)) {
      return tl::unexpected(HttpResponse{.body = std::string(file->content),
                                         .headers = web_headers_,
                                         .content_type = file->content_type});
    }
  }
  if (!header.origin.empty() && !is_own_origin(header.origin)) {
    return tl::unexpected(make_refusal_response(
        403, "forbidden_origin",
        "The Origin is not a node of this cluster. Open an address that `cuelock nodes` prints."));
  }
  if (!header.origin.empty() && header.method == "OPTIONS") {
    return tl::unexpected(
        HttpResponse{.body = "{}",
                     .headers = "Access-Control-Allow-Methods: GET, POST\r\n"
                                "Access-Control-Allow-Headers: Authorization, Content-Type\r\n"
                                "Access-Control-Max-Age: 86400\r\n"});
  }
  // A browser cannot set this header on a WebSocket, so it sends the token in a message.
  if (header.authorization.empty() && header.path == get_route(Endpoint::kWebSocket).path) {
    return find_route(header.method, header.path, Access::kViewer);
  }
  return find_route(header.method, header.path, access);
}

std::string HttpRouter::format_cors_headers(std::string_view origin) const {
  if (!is_own_origin(origin)) return {};
  return fmt::format("Access-Control-Allow-Origin: {}\r\nVary: Origin\r\n", origin);
}

bool HttpRouter::is_own_origin(std::string_view origin) const {
  return std::ranges::any_of(origins_, [&](const auto& own) { return iequals(own, origin); });
}

}  // namespace cuelock
