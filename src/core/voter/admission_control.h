#pragma once

#include <map>

#include "model/node.h"

namespace cuelock {

/// Refuses requests past the rate that the rig can play, before they cost the leader anything.
///
/// All voters share one pool without talking about it, because each charges its copy with the
/// growth of the log. Each console also has a small allowance, which no other can exhaust.
class AdmissionControl {
 public:
  explicit AdmissionControl(const NodeContext& context) : context_(context) {}

  /// Whether the pool has room, if `unlogged_count` admitted requests are not in the log yet.
  [[nodiscard]] bool has_capacity(std::size_t unlogged_count) const;
  /// Falls back on the allowance of `console`, which is a hash of its name.
  [[nodiscard]] bool admit_request(std::uint64_t console, std::size_t unlogged_count);
  void observe_log(std::size_t request_count, std::size_t undecided_count);

 private:
  const NodeContext& context_;
  std::size_t request_count_ = 0;
  LocalTime observation_time_ = context_.now;
  /// One request at a time is timed from its entry to its decision.
  std::size_t sampled_count_ = 0;
  LocalTime sample_time_;
  bool congested_ = false;
  /// When the requests so far would end, if they were spaced at the permitted rate.
  LocalTime pool_time_ = kDistantPast;
  std::map<std::uint64_t, LocalTime> console_times_;
};

}  // namespace cuelock
