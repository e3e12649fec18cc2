#include "control/background_thread.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <deque>

#include "system/notifier.h"

namespace cuelock {

/// The queue belongs to the control thread, which passes one job at a time through `running_job`.
struct BackgroundThread::State {
  struct Job {
    std::function<void()> work;
    std::function<void()> finish;
  };

  explicit State(boost::asio::io_context& io_context)
      : finish_descriptor(io_context, finish_notifier.get_descriptor()) {}

  void start_next_job() {
    running_job = &jobs.front();
    start_notifier.notify();
    wait_for_job();
  }

  void wait_for_job() {
    const auto on_readable = [this](boost::system::error_code) {
      finish_notifier.consume_notifications();
      if (running_job != nullptr) return wait_for_job();
      jobs.front().finish();
      jobs.pop_front();
      if (!jobs.empty()) start_next_job();
    };
    finish_descriptor.async_wait(boost::asio::posix::descriptor_base::wait_read, on_readable);
  }

  void run_jobs() {
    while (!stopping) {
      wait_until_readable(start_notifier.get_descriptor(), 1h);
      if (!start_notifier.consume_notifications() || stopping) continue;
      running_job.load()->work();
      running_job = nullptr;
      finish_notifier.notify();
    }
  }

  Notifier start_notifier;
  Notifier finish_notifier;
  boost::asio::posix::stream_descriptor finish_descriptor;
  std::deque<Job> jobs;
  std::atomic<const Job*> running_job = nullptr;
  std::atomic<bool> stopping = false;
  std::thread thread;
};

BackgroundThread::BackgroundThread(ControlHub& hub, const char* name)
    : state_(std::make_unique<State>(hub.get_io_context())) {
  state_->thread = std::thread([&state = *state_] { state.run_jobs(); });
  const sched_param parameters{};
  ::pthread_setschedparam(state_->thread.native_handle(), SCHED_OTHER, &parameters);
  ::pthread_setname_np(state_->thread.native_handle(), name);
}

BackgroundThread::~BackgroundThread() {
  state_->stopping = true;
  state_->start_notifier.notify();
  state_->thread.join();
  state_->finish_descriptor.release();
}

void BackgroundThread::post_job(std::function<void()> work, std::function<void()> finish) {
  state_->jobs.push_back({std::move(work), std::move(finish)});
  if (state_->jobs.size() == 1) state_->start_next_job();
}

std::size_t BackgroundThread::get_job_count() const {
  return state_->jobs.size();
}

}  // namespace cuelock
