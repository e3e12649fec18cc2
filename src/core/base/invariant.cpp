#include "base/invariant.h"

#include <fmt/core.h>

#include <stdexcept>

namespace cuelock {

void fail_invariant(const char* condition, const char* file, int line) {
  throw std::logic_error(fmt::format("{}:{}: invariant violated: {}", file, line, condition));
}

}  // namespace cuelock
