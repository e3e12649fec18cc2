#pragma once

// Each NAME_fuzzer.cpp includes this header once and defines fuzz_input.

#include <string_view>

#include "base/invariant.h"

namespace cuelock {

void fuzz_input(std::string_view bytes);

}  // namespace cuelock

// NOLINTNEXTLINE(readability-identifier-naming,misc-definitions-in-headers)
extern "C" int LLVMFuzzerTestOneInput(const unsigned char* data, std::size_t size) {
  cuelock::fuzz_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
