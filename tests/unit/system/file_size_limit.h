#pragma once

#include <sys/resource.h>

#include <csignal>

#include "system/system_call.h"

namespace cuelock {

/// While it exists, writes beyond `max_bytes` of any file fail, as they do on a full disk.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t max_bytes) {
    std::signal(SIGXFSZ, SIG_IGN);
    check_system_call(::getrlimit(RLIMIT_FSIZE, &previous_), "getrlimit");
    const rlimit limit{max_bytes, previous_.rlim_max};
    check_system_call(::setrlimit(RLIMIT_FSIZE, &limit), "setrlimit");
  }
  FileSizeLimit(const FileSizeLimit&) = delete;
  FileSizeLimit& operator=(const FileSizeLimit&) = delete;
  ~FileSizeLimit() { ::setrlimit(RLIMIT_FSIZE, &previous_); }

 private:
  rlimit previous_{};
};

}  // namespace cuelock
