#pragma once

#include <string>

namespace cuelock {

struct HttpResponse {
  unsigned status = 200;
  /// JSON.
  std::string body;
};

}  // namespace cuelock
