#pragma once

namespace cuelock {

/// Throws std::logic_error, which ends a node and fails a simulated seed.
[[noreturn]] void fail_invariant(const char* condition, const char* file, int line);

}  // namespace cuelock

/// Checks for a defect in this program, in every build type. Never use it on input.
#define CUELOCK_INVARIANT(condition) \
  ((condition) ? void() : ::cuelock::fail_invariant(#condition, __FILE__, __LINE__))
