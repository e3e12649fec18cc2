#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "benchmark/load/workload.h"

namespace cuelock {

inline constexpr Duration kBurstInterval = 250ms;

[[nodiscard]] inline std::string get_console_name(std::size_t console_index) {
  return "console-" + std::to_string(console_index);
}

/// One HTTP request, with its retries.
struct Submission {
  /// The intended send time, from the start of its load.
  Duration offset{};
  /// More than one cue is sent as an array.
  std::vector<Request> cues;
  /// Overrides the console's current voter for the first attempt.
  std::optional<NodeId> first_voter;
  /// By default the consoles take submissions in turn.
  std::optional<std::size_t> console_index;
  std::size_t max_retry_count = SIZE_MAX;
  /// While its console has this many unanswered requests, it is not sent and stays unacknowledged.
  std::size_t max_unanswered_count = SIZE_MAX;
  /// The console also sends it, with the same request ids, to its second voter.
  bool has_copy = false;
};

/// A stream of single cues is a pattern with a `burst_size` of 1.
struct LoadPattern {
  std::size_t burst_count = 1;
  std::size_t burst_size = 1;
  Duration burst_interval{};
  /// The time between the cues of one burst, unless they are sent as an array.
  Duration cue_interval{};
  bool as_array = false;
  /// With `as_array`, each burst is divided into this many simultaneous arrays.
  std::size_t array_count = 1;
};

/// Precedes every scenario, and is not measured.
inline constexpr LoadPattern kWarmUpLoad{.burst_count = 30, .burst_interval = 10ms};

/// `count` equidistant offsets from 0 whose phases divide `period` into `count` equal parts. Their
/// distance is the smallest one of at least `min_interval` with that property. A cue's time budget
/// depends on its tick phase, so an interval that is a multiple of `period` would bias the results.
[[nodiscard]] std::vector<Duration> list_send_offsets(std::size_t count, Duration min_interval,
                                                      Duration period);

[[nodiscard]] std::vector<Submission> plan_load(const LoadPattern& pattern, Duration period,
                                                Workload& workload);

/// Each unanswered request occupies a connection, and an overloaded rig answers after up to 2 s.
inline constexpr std::int64_t kMaxStreamRequestRate = 1400;

/// Requests at independent, uniformly random times: a Poisson process. Each has one cue, or above
/// kMaxStreamRequestRate cues per second an equal share of `cue_count`.
[[nodiscard]] std::vector<Submission> plan_stream(std::size_t cue_count, Duration duration,
                                                  Workload& workload);

/// Retries would raise the offered rate and move a console to another voter.
[[nodiscard]] std::vector<Submission> disable_retries(std::vector<Submission> submissions);

}  // namespace cuelock
