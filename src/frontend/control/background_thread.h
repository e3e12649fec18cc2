#pragma once

#include <functional>
#include <memory>

#include "control/control_hub.h"

namespace cuelock {

/// Runs the control thread's long jobs in order, at normal priority. The two threads share no lock,
/// and jobs are created and destroyed on the control thread, so a preempted job cannot block it.
class BackgroundThread {
 public:
  /// `name` appears in `top -H`; it has at most 15 characters.
  BackgroundThread(ControlHub& hub, const char* name);
  /// Waits for the running job and discards the others. The control thread must have stopped.
  ~BackgroundThread();

  /// Runs `work` in the background, then `finish` on the control thread. The caller bounds the
  /// number of jobs.
  void post_job(std::function<void()> work, std::function<void()> finish);
  /// Passes the result of `compute` to `consume`.
  template <typename Compute, typename Consume>
  void post_computation(Compute compute, Consume consume) {
    const auto result = std::make_shared<std::optional<std::invoke_result_t<Compute>>>();
    post_job([result, compute = std::move(compute)] { result->emplace(compute()); },
             [result, consume = std::move(consume)] { consume(std::move(**result)); });
  }
  /// Includes the running job.
  [[nodiscard]] std::size_t get_job_count() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace cuelock
