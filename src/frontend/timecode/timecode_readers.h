#pragma once

#include <list>

#include "adapter/adapter_context.h"

namespace cuelock {

/// Runs the timecode readers that are configured for one voter. It must outlive the ControlThread.
class TimecodeReaders {
 public:
  /// Throws std::system_error if a port cannot be bound.
  explicit TimecodeReaders(AdapterContext& context);
  ~TimecodeReaders();

 private:
  class Reader;
  std::list<Reader> readers_;
};

}  // namespace cuelock
