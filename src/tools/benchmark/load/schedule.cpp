#include "benchmark/load/schedule.h"

#include <algorithm>
#include <numeric>

namespace cuelock {

std::vector<Duration> list_send_offsets(std::size_t count, Duration min_interval, Duration period) {
  if (count == 0) return {};
  // In units of period / count, the multiples of a step that is coprime to count visit every phase.
  const auto phase_count = static_cast<std::int64_t>(count);
  auto step = ((min_interval * phase_count) + period - 1ns) / period;
  while (std::gcd(step, phase_count) != 1) ++step;

  std::vector<Duration> offsets;
  for (std::int64_t index = 0; index < phase_count; ++index) {
    const auto units = index * step;
    offsets.push_back((period * (units / phase_count)) +
                      (period * (units % phase_count) / phase_count));
  }
  return offsets;
}

std::vector<Submission> plan_load(const LoadPattern& pattern, Duration period, Workload& workload) {
  std::vector<Submission> submissions;
  for (auto offset : list_send_offsets(pattern.burst_count, pattern.burst_interval, period)) {
    for (std::size_t index = 0; index < pattern.burst_size; ++index) {
      const bool starts_array =
          index * pattern.array_count % pattern.burst_size < pattern.array_count;
      if (starts_array || !pattern.as_array) submissions.push_back({.offset = offset});
      submissions.back().cues.push_back(workload.generate_cue());
      offset += pattern.cue_interval;
    }
  }
  return submissions;
}

std::vector<Submission> plan_stream(std::size_t cue_count, Duration duration, Workload& workload) {
  std::vector<Submission> submissions(
      std::min<std::size_t>(cue_count, kMaxStreamRequestRate * duration / 1s));
  for (auto& submission : submissions) submission.offset = workload.draw_duration(0s, duration);
  std::ranges::sort(submissions, {}, &Submission::offset);
  for (std::size_t index = 0; index < cue_count; ++index)
    submissions.at(index * submissions.size() / cue_count).cues.push_back(workload.generate_cue());
  return submissions;
}

std::vector<Submission> disable_retries(std::vector<Submission> submissions) {
  for (auto& submission : submissions) submission.max_retry_count = 0;
  return submissions;
}

}  // namespace cuelock
