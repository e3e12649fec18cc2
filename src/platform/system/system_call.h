#pragma once

#include <cerrno>
#include <concepts>
#include <string>
#include <string_view>
#include <system_error>

namespace cuelock {

/// Returns `result`, or throws std::system_error with `errno` and `operation` if it is negative.
template <std::signed_integral Integer>
Integer check_system_call(Integer result, std::string_view operation) {
  if (result >= 0) return result;
  const int error = errno;
  throw std::system_error(error, std::generic_category(), std::string(operation));
}

/// The text of `errno`, such as "No such file or directory".
[[nodiscard]] inline std::string describe_errno() {
  return std::generic_category().message(errno);
}

}  // namespace cuelock
