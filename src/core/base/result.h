#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace cuelock {

/// A failure caused by input or by the environment. `message` names the file, field or value.
struct Error {
  std::string message;
};

template <typename Value = void>
using Result = tl::expected<Value, Error>;

template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_error(fmt::format_string<Arguments...> format,
                                               Arguments&&... arguments) {
  return tl::unexpected<Error>(Error{fmt::format(format, std::forward<Arguments>(arguments)...)});
}

/// The value of `result`. An error is thrown as std::runtime_error.
template <typename Value>
Value unwrap_result(Result<Value>&& result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<Value>) return *std::move(result);
}

}  // namespace cuelock
