#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace cuelock {

/// Runs tasks in order on one thread. The caller bounds the number of pending tasks. Declare it
/// after the members that its tasks use, so that it is destroyed before them.
class WorkerThread {
 public:
  /// `name` appears in `top -H`; it has at most 15 characters.
  explicit WorkerThread(const char* name);
  /// Runs the pending tasks, then joins the thread.
  ~WorkerThread();

  /// `task` must not throw.
  void post_task(std::function<void()> task);

 private:
  void run_tasks();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> tasks_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace cuelock
