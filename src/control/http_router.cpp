#include "control/http_router.h"

#include <fmt/format.h>
#include <sodium/utils.h>

#include <array>
#include <boost/algorithm/string/predicate.hpp>

#include "control/http_api.h"

namespace cuelock {
namespace {

/// Indexed by Route.
constexpr std::array kPaths{kStatusPath,  kCuesPath,  kCancelPath,
                            kServicePath, kMediaPath, kRecoverPath};

/// The time taken depends only on the lengths, which are not secret.
bool is_same_token(std::string_view actual, std::string_view expected) {
  return !expected.empty() && actual.size() == expected.size() &&
         sodium_memcmp(actual.data(), expected.data(), expected.size()) == 0;
}

}  // namespace

Access HttpRouter::authenticate_client(std::string_view authorization) const {
  constexpr std::string_view kScheme = "Bearer ";
  if (!boost::istarts_with(authorization, kScheme)) return Access::kNone;
  const auto token = authorization.substr(kScheme.size());
  if (is_same_token(token, operator_token)) return Access::kOperator;
  return is_same_token(token, viewer_token) ? Access::kViewer : Access::kNone;
}

tl::expected<Route, HttpResponse> HttpRouter::find_route(std::string_view method,
                                                         std::string_view target,
                                                         Access access) const {
  if (access == Access::kNone) {
    return tl::unexpected(make_refusal_response(
        401, "unauthorized",
        "The token is missing or wrong. Send `Authorization: Bearer TOKEN` with the contents of "
        "this cluster's operator.token or viewer.token.",
        "WWW-Authenticate: Bearer\r\n"));
  }
  const auto* path = std::ranges::find(kPaths, target.substr(0, target.find('?')));
  if (path == kPaths.end()) {
    return tl::unexpected(make_refusal_response(
        404, "not_found", fmt::format("The path must be one of {}.", fmt::join(kPaths, ", "))));
  }
  const auto route = static_cast<Route>(path - kPaths.begin());
  if (const auto* allowed = route == Route::kStatus ? "GET" : "POST"; method != allowed) {
    return tl::unexpected(make_refusal_response(
        405, "method_not_allowed", fmt::format("The method for {} must be {}.", *path, allowed),
        fmt::format("Allow: {}\r\n", allowed)));
  }
  if (route == Route::kStatus) return route;
  if (access != Access::kOperator) {
    return tl::unexpected(make_refusal_response(
        403, "forbidden", "The viewer token may only read. Use operator.token."));
  }
  if (role != Role::kVoter) {
    return tl::unexpected(make_refusal_response(
        404, "not_found", "The sink serves only its status. Send this request to a voter."));
  }
  return route;
}

}  // namespace cuelock
