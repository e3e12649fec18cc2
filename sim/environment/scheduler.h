#pragma once

#include <algorithm>
#include <functional>
#include <map>

#include "base/time.h"

namespace cuelock::sim {

struct GlobalTimeScale {};
/// True time since the start of the simulation. No node can read it.
using GlobalTime = std::chrono::time_point<GlobalTimeScale, Duration>;

/// Longer than any simulation.
inline constexpr Duration kForever = 1000h;
inline constexpr GlobalTime kNever{kForever};

/// Simulated time and the tasks that wait for it. Tasks with equal times run in FIFO order.
class Scheduler {
 public:
  using Task = std::function<void()>;

  [[nodiscard]] GlobalTime get_time() const { return now_; }
  void set_time(GlobalTime time) { now_ = time; }

  void schedule_task(Duration delay, Task task) {
    tasks_.emplace(now_ + std::max(delay, Duration()), std::move(task));
  }

  [[nodiscard]] GlobalTime get_next_task_time() const {
    return tasks_.empty() ? kNever : tasks_.begin()->first;
  }

  void run_next_task() { tasks_.extract(tasks_.begin()).mapped()(); }

 private:
  GlobalTime now_;
  std::multimap<GlobalTime, Task> tasks_;
};

}  // namespace cuelock::sim
