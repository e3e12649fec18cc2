#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/time.h"

namespace cuelock {

struct SpawnOptions {
  /// The first element is the path of the executable.
  std::vector<std::string> arguments;
  /// Standard output and standard error are appended to this file.
  std::filesystem::path output_path;
  /// If nonzero, the child runs in a time namespace that adds this to CLOCK_MONOTONIC.
  Duration clock_offset{};
};

/// Starts a child in a new process group, and returns after its exec. The kernel kills the child
/// when the calling thread ends. Throws std::system_error with the step that failed.
[[nodiscard]] pid_t spawn_process(SpawnOptions options);

/// Waits up to `timeout` for a child to end, kills it if it has not, and reaps it.
void reap_process(pid_t pid, Duration timeout);

}  // namespace cuelock
