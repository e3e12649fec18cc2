#include "system/worker_thread.h"

#include <pthread.h>

namespace cuelock {

WorkerThread::WorkerThread(const char* name) : thread_([this] { run_tasks(); }) {
  ::pthread_setname_np(thread_.native_handle(), name);
}

WorkerThread::~WorkerThread() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

void WorkerThread::post_task(std::function<void()> task) {
  {
    const std::scoped_lock lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  changed_.notify_one();
}

void WorkerThread::run_tasks() {
  while (true) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return stopping_ || !tasks_.empty(); });
    if (tasks_.empty()) return;
    const auto task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace cuelock
