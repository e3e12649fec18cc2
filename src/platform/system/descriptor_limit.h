#pragma once

#include <cstddef>

namespace cuelock {

/// Raises the soft RLIMIT_NOFILE to the hard limit, and returns it. Throws std::system_error.
std::size_t raise_descriptor_limit();

}  // namespace cuelock
