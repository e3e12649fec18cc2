#pragma once

// docs/results/benchmarks.md defines each figure. All times must be readings of one clock.

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "model/frame_record.h"
#include "verify/evidence.h"

namespace cuelock {

/// The assigned frame, if `attempt` was acknowledged.
[[nodiscard]] std::optional<ShowFrame> get_acknowledged_frame(const ClientAttempt& attempt);

/// The earliest times over all attempts of one cue.
struct CueTimes {
  LocalTime intended_at = kDistantFuture;
  LocalTime sent_at = kDistantFuture;
  LocalTime acknowledged_at = kDistantFuture;
  std::optional<ShowFrame> assigned_frame;
  bool is_deferred = false;
  /// The request has `delay_frames`.
  bool has_delay = false;
  std::vector<Duration> refusal_latencies;
};

/// What the figures need of the attempts, in a small fraction of their memory.
class CueTable {
 public:
  using IdPredicate = std::function<bool(const std::string& request_id)>;

  explicit CueTable(std::span<const ClientAttempt> attempts = {}) { add_attempts(attempts); }

  void add_attempts(std::span<const ClientAttempt> attempts);
  /// In any order.
  [[nodiscard]] std::vector<CueTimes> list_cues(const IdPredicate& is_selected = {}) const;

 private:
  std::unordered_map<std::string, CueTimes> cues_;
};

/// By the nearest-rank method. All are 0 without samples.
struct Percentiles {
  Duration p50{};
  Duration p99{};
  Duration max{};
};

[[nodiscard]] Percentiles compute_percentiles(std::vector<Duration> samples);

struct TickSummary {
  LocalTime nominal_start;
  /// A surface was blank, or the sink closed the tick more than a frame late. Every other defect
  /// violates a promise and fails the whole run.
  bool defective = false;
  std::int64_t blank_count = 0;
  Duration lateness{};
  LogIndex release_index;
};

using TickSummaries = std::map<ShowFrame, TickSummary>;

/// A blank on `ignored_surface` is not a defect.
[[nodiscard]] TickSummary summarize_tick(const ClosedTick& tick, const Rig& rig,
                                         std::optional<SurfaceId> ignored_surface = {});

/// A cue is on time if its frame starts at most this long after its intended send time.
[[nodiscard]] Duration get_on_time_limit(const Rig& rig);

struct CueStatistics {
  std::int64_t cue_count = 0;
  std::int64_t acknowledged_count = 0;
  std::int64_t on_time_count = 0;
  /// Acknowledged for a later frame than the requested one.
  std::int64_t deferred_count = 0;
  /// Never acknowledged, and refused at least once.
  std::int64_t refused_count = 0;
  /// Over the acknowledged cues.
  double max_cue_to_screen_frames = 0;
  /// Cues with the same intended send time are one sample, that of the last acknowledgement.
  Percentiles acknowledgement_latency;
  /// From the intended to the actual send time of each first attempt.
  Percentiles send_delay;
  /// Of attempts, so it includes refusals that a retry overcame.
  std::int64_t refusal_count = 0;
  Percentiles refusal_latency;

  /// Of `cue_count`, rounded down to two decimals, so that 100.00 means every cue.
  [[nodiscard]] double compute_percent(std::int64_t count) const;
  [[nodiscard]] double get_on_time_percent() const { return compute_percent(on_time_count); }
};

[[nodiscard]] CueStatistics compute_cue_statistics(
    std::span<const ClientAttempt> attempts, const std::unordered_set<std::string>& excluded_ids,
    const TickSummaries& ticks, const Rig& rig);
[[nodiscard]] CueStatistics compute_cue_statistics(std::span<const CueTimes> cues,
                                                   const TickSummaries& ticks, const Rig& rig);

/// The longest time without an acknowledgement of a cue whose intended send time is in `interval`,
/// from the start of `interval` to its end or the last such acknowledgement, whichever is later.
[[nodiscard]] Duration find_longest_gap(std::span<const ClientAttempt> attempts,
                                        TimeInterval interval);

}  // namespace cuelock
