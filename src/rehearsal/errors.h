#pragma once

#include <stdexcept>
#include <type_traits>

#include "base/result.h"

namespace cuelock {

/// The user ended the rehearsal, by a signal or by closing its output. The cluster has not failed.
class RehearsalInterrupted : public std::exception {
 public:
  [[nodiscard]] const char* what() const noexcept override { return "interrupted"; }
};

/// The value of `result`. An error is thrown as std::runtime_error, which aborts the rehearsal.
template <typename Value>
Value unwrap_result(Result<Value>&& result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<Value>) return *std::move(result);
}

}  // namespace cuelock
