#pragma once

// The operator console's files, embedded from web/. They hold no secret, so they need no token.

#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace cuelock {

struct WebFile {
  std::string_view content_type;
  std::string_view content;
};

/// `path` is that of a URL, without its query. "/" is the page.
[[nodiscard]] std::optional<WebFile> find_web_file(std::string_view path);

/// The header lines to send with each file, each ending in CRLF. Their Content-Security-Policy
/// permits no inline code, no HTML from strings, and no connection except to the page's own origin
/// and the HTTP and WebSocket interfaces of `voter_urls`, which start with "http://" or "https://".
[[nodiscard]] std::string format_web_headers(std::span<const std::string> voter_urls);

}  // namespace cuelock
