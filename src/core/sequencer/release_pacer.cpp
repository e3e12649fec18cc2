#include "sequencer/release_pacer.h"

#include <algorithm>

namespace cuelock {
namespace {

/// A miss adds this, and a share of the budget. A small budget thus tolerates 5 misses per second,
/// which cost fewer cues than a deferral would. A large one, whose misses exceed 90 ms, allows 1.5.
constexpr Duration kMinBudgetStep = 2ms;
constexpr std::int64_t kBudgetStepDivisor = 8;
/// The budget loses 10 ms per second.
constexpr std::int64_t kDecayDivisor = 100;
/// The failure of a sink causes up to two misses, and starts no pacing.
constexpr Duration kMinPacedBudget = 4500us;
/// With the largest budget and advance, a cue that meets its cutoff runs within 90 ms.
constexpr Duration kMaxPacedBudget = 42ms;
constexpr Duration kMaxPacedAdvance = 10ms;
/// The last cues of a frame have about this time in any case. Half of the excess is advanced.
constexpr Duration kUndeferredBudget = 12ms;

}  // namespace

Duration ReleasePacer::get_remaining_budget() const {
  auto zero_time = zero_time_;
  // On a LAN the misses are due to a fault, and no cue may be deferred once that has ended.
  if (context_.is_on_lan())
    zero_time = std::min(zero_time, miss_time_ + (kUndeferredBudget * kDecayDivisor));
  return (std::max(zero_time, context_.now) - context_.now) / kDecayDivisor;
}

void ReleasePacer::observe_miss() {
  if (!context_.rig.has_sink_pairs()) return;
  const auto budget = get_remaining_budget();
  const auto raised = budget + kMinBudgetStep + (budget / kBudgetStepDivisor);
  miss_time_ = context_.now;
  zero_time_ = context_.now + (std::min(raised, kMaxPacedBudget) * kDecayDivisor);
}

std::optional<Duration> ReleasePacer::get_budget() const {
  const auto budget = get_remaining_budget();
  return budget >= kMinPacedBudget ? std::optional(budget) : std::nullopt;
}

Duration ReleasePacer::get_cutoff_advance() const {
  // Each change costs a request to every sink.
  const Duration advance = std::chrono::floor<std::chrono::milliseconds>(
      (get_remaining_budget() - kUndeferredBudget) / 2);
  return std::clamp(advance, Duration(), kMaxPacedAdvance);
}

}  // namespace cuelock
