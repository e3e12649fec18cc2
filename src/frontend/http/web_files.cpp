#include "http/web_files.h"

#include <fmt/core.h>

#include <map>

namespace cuelock {

std::optional<WebFile> find_web_file(std::string_view path) {
  static const std::map<std::string_view, std::string_view> kContentByName{
#include "web_files.inc"
  };
  static const std::map<std::string_view, std::string_view> kContentTypeByExtension{
      {".css", "text/css; charset=utf-8"},
      {".html", "text/html; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".svg", "image/svg+xml"}};

  if (!path.starts_with('/')) return std::nullopt;
  const auto name = path == "/" ? "index.html" : path.substr(1);
  const auto file = kContentByName.find(name);
  if (file == kContentByName.end()) return std::nullopt;
  return WebFile{.content_type = kContentTypeByExtension.at(name.substr(name.rfind('.'))),
                 .content = file->second};
}

std::string format_web_headers(std::span<const std::string> voter_urls) {
  constexpr std::string_view kSchemePrefix = "http";
  std::string origins;
  for (const auto& url : voter_urls)
    origins += fmt::format(" {} ws{}", url, url.substr(kSchemePrefix.size()));
  return fmt::format(
      "Content-Security-Policy: default-src 'none'; script-src 'self'; style-src 'self'; "
      "img-src 'self'; connect-src 'self'{}; base-uri 'none'; form-action 'none'; "
      "frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'\r\n"
      "X-Content-Type-Options: nosniff\r\n"
      "Referrer-Policy: no-referrer\r\n"
      "Cache-Control: no-cache\r\n",
      origins);
}

}  // namespace cuelock
