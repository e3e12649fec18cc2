#pragma once

#include <utf8proc.h>

#include <memory>
#include <string>

namespace cuelock {

/// Converts to NFC, the form that keyboards produce; macOS stores file names decomposed. Returns
/// invalid UTF-8 unchanged.
[[nodiscard]] inline std::string normalize_unicode(const std::string& text) {
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> result(
      utf8proc_NFC(reinterpret_cast<const utf8proc_uint8_t*>(text.c_str())), &std::free);
  return result ? reinterpret_cast<const char*>(result.get()) : text;
}

}  // namespace cuelock
