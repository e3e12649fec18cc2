#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace cuelock {

/// Converts to NFC, the form that keyboards produce; macOS stores file names decomposed. Returns
/// invalid UTF-8 unchanged.
[[nodiscard]] std::string normalize_unicode(const std::string& text);
/// The same, and also removes differences of letter case and width.
[[nodiscard]] std::string fold_case(const std::string& text);

/// Converts to UTF-8 from the iconv `encoding`, or from UTF-16 after its byte-order mark. The error
/// names the line.
[[nodiscard]] Result<std::string> decode_text(std::string_view bytes, std::string encoding);

[[nodiscard]] std::string_view skip_byte_order_mark(std::string_view text);
/// Other protocols may put any bytes in a name, but JSON must be UTF-8.
[[nodiscard]] std::string remove_invalid_utf8(std::string_view text);

}  // namespace cuelock
