#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

namespace cuelock {

using SharedText = std::shared_ptr<const std::string>;

struct HttpResponse {
  unsigned status = 200;
  std::string body;
  /// Additional header lines, each ending in CRLF.
  std::string headers;
  /// Follows `body`. Any number of responses may share it.
  SharedText shared_body;
  std::string_view content_type = "application/json";

  [[nodiscard]] std::size_t get_body_size() const {
    return body.size() + (shared_body ? shared_body->size() : 0);
  }
};

/// Sends the response to one request. It must be called once, on the control thread.
using Responder = std::function<void(HttpResponse)>;

/// Refuses a whole HTTP request. That says nothing about other attempts, so it is not final.
[[nodiscard]] HttpResponse make_refusal_response(unsigned status, std::string_view reason_code,
                                                 std::string_view message,
                                                 std::string headers = {});
[[nodiscard]] HttpResponse make_oversize_response(std::size_t max_body_bytes);

}  // namespace cuelock
