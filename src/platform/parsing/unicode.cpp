#include "parsing/unicode.h"

#include <iconv.h>
#include <utf8proc.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <memory>

namespace cuelock {
namespace {

const utf8proc_uint8_t* get_bytes(const std::string& text) {
  return reinterpret_cast<const utf8proc_uint8_t*>(text.data());
}

std::string compose_text(const std::string& text, unsigned options) {
  utf8proc_uint8_t* bytes = nullptr;
  const auto size =
      utf8proc_map(get_bytes(text), std::ssize(text), &bytes,
                   static_cast<utf8proc_option_t>(options | UTF8PROC_STABLE | UTF8PROC_COMPOSE));
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner(bytes, &std::free);
  return size < 0 ? text : std::string(reinterpret_cast<const char*>(bytes), size);
}

}  // namespace

std::string normalize_unicode(const std::string& text) {
  return compose_text(text, 0);
}

std::string fold_case(const std::string& text) {
  return compose_text(text, UTF8PROC_CASEFOLD | UTF8PROC_COMPAT);
}

Result<std::string> decode_text(std::string_view bytes, std::string encoding) {
  if (bytes.starts_with("\xFF\xFE") || bytes.starts_with("\xFE\xFF")) encoding = "UTF-16";
  constexpr std::size_t kMaxExpansion = 3;
  std::string input(bytes);
  std::string text(kMaxExpansion * input.size(), '\0');
  iconv_t converter = iconv_open("UTF-8", encoding.c_str());
  if (reinterpret_cast<std::intptr_t>(converter) == -1) {
    return make_error("the encoding \"{}\" is unknown", encoding);
  }
  char* source = input.data();
  char* target = text.data();
  std::size_t source_bytes = input.size();
  std::size_t target_bytes = text.size();
  iconv(converter, &source, &source_bytes, &target, &target_bytes);
  iconv_close(converter);
  text.resize(text.size() - target_bytes);
  if (source_bytes != 0) {
    return make_error("line {} is not valid {}", std::ranges::count(text, '\n') + 1, encoding);
  }
  // iconv passes code points above U+10FFFF.
  if (utf8proc_decompose(get_bytes(text), std::ssize(text), nullptr, 0, UTF8PROC_STABLE) < 0) {
    return make_error("the text is not valid {}", encoding);
  }
  return text;
}

std::string_view skip_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

std::string remove_invalid_utf8(std::string_view text) {
  return boost::locale::conv::utf_to_utf<char>(text.data(), text.data() + text.size());
}

}  // namespace cuelock
