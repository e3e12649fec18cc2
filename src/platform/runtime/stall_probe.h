#pragma once

#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "base/time.h"

namespace cuelock {

/// An interval in which one core did not run a thread that was ready.
struct HostStall {
  LocalTime start;
  LocalTime end;
};

/// Detects host stalls, such as a hypervisor descheduling a core. One thread per allowed core only
/// sleeps, above the priority of every node, and records when it wakes late.
class StallProbe {
 public:
  StallProbe();

  /// The stalls that have ended so far. Those of different cores may overlap.
  [[nodiscard]] std::vector<HostStall> list_stalls() const;
  /// If false, the probe competes with the nodes, so its stalls include their own CPU contention.
  [[nodiscard]] bool has_real_time_priority() const { return real_time_priority_; }

 private:
  void probe_core(int core, const std::stop_token& stop_token);

  mutable std::mutex mutex_;
  std::vector<HostStall> stalls_;
  std::atomic<bool> real_time_priority_ = true;
  std::vector<std::jthread> threads_;
};

}  // namespace cuelock
