#pragma once

#include <filesystem>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>

#include "api/http_response.h"
#include "base/result.h"
#include "base/time.h"
#include "system/address.h"

namespace cuelock {

struct HttpCall {
  /// One per network.
  std::vector<std::string> hosts;
  /// Those of `hosts`. An error is the result of the call.
  Result<HostAddresses> addresses;
  std::string_view path;
  std::string_view token;
  /// The method is POST with a body and GET without.
  std::optional<std::string> body;
  /// From connecting to the last byte of the response.
  Duration timeout{};
  /// If set, the call uses TLS and trusts only the certificates in this file.
  std::optional<std::filesystem::path> tls_authority;
  /// A stop request ends the call with an error.
  std::stop_token stop;
};

/// Sends one request on a new connection and blocks for the response. After an error, the server
/// may or may not have received the request.
[[nodiscard]] Result<HttpResponse> send_http_request(const HttpCall& call);

}  // namespace cuelock
