#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace cuelock {

struct HttpResponse {
  unsigned status = 200;
  /// JSON.
  std::string body;
  /// Additional header lines, each ending in CRLF.
  std::string headers;
};

/// Sends the response to one request. It must be called once, on the server's thread.
using Responder = std::function<void(HttpResponse)>;

/// Refuses a whole HTTP request. That says nothing about other attempts, so it is not final.
[[nodiscard]] HttpResponse make_refusal_response(unsigned status, std::string_view reason_code,
                                                 std::string_view message,
                                                 std::string headers = {});

}  // namespace cuelock
