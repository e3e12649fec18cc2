#pragma once

#include <exception>

namespace cuelock {

/// The user ended the benchmark, by a signal or by closing its output. The cluster has not failed.
class BenchmarkInterrupted : public std::exception {
 public:
  [[nodiscard]] const char* what() const noexcept override { return "interrupted"; }
};

}  // namespace cuelock
