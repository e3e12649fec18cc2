#pragma once

#include <string>
#include <vector>

#include "benchmark/results/statistics.h"
#include "verify/report.h"

namespace cuelock {

struct Figure {
  std::string key;
  /// A decimal number.
  std::string value;
};

struct ProcessUsage {
  std::int64_t player_peak_rss_kb = 0;
  double player_cpu_share = 0;
  double leader_cpu_share = 0;
  std::vector<double> sink_cpu_shares;  ///< By Rig::get_sink_index.
};

/// Of the estimate of the show clock, and so of every cue-to-screen time.
struct ClockAccuracy {
  Duration error_bound{};
  /// The share on time at the two ends of that bound.
  double min_on_time_percent = 0;
  double max_on_time_percent = 0;
};

/// Of the members that rounds have removed.
struct ExclusionCounts {
  std::int64_t total_count = 0;
  /// No injected fault affected that sink.
  std::int64_t spurious_count = 0;
};

struct BenchmarkResult {
  VerificationReport report;
  /// Whether defective ticks outside host stalls fail the run.
  bool strict = false;
  /// Expected effects of injected faults that the recording lacks.
  std::vector<std::string> missing_evidence;
  CueStatistics cues;
  /// The increase of the Raft term, so it includes failed elections.
  std::int64_t election_count = 0;
  std::int64_t reschedule_count = 0;
  /// See list_spurious_election_costs.
  std::vector<std::int64_t> spurious_election_costs;
  /// From the end of the warm-up to the stop of the cluster.
  Duration duration{};
  Duration stall_duration{};
  bool real_time_priority = false;
  /// Set for a cluster that the benchmark has started.
  std::optional<ProcessUsage> usage;
  /// Set for a running rig.
  std::optional<ClockAccuracy> clock;
  /// Set for a rig with sink pairs.
  std::optional<ExclusionCounts> exclusions;
  std::vector<Figure> scenario_figures;

  void add_figures(const std::vector<Figure>& figures) {
    scenario_figures.insert(scenario_figures.end(), figures.begin(), figures.end());
  }
  [[nodiscard]] bool has_passed() const {
    return report.has_passed() && (!strict || report.ticks.defects_outside_stalls.any == 0) &&
           missing_evidence.empty();
  }
};

[[nodiscard]] Figure make_figure(std::string_view key, std::int64_t count);
/// In milliseconds.
[[nodiscard]] Figure make_figure(std::string_view key, Duration duration);
[[nodiscard]] Figure make_decimal_figure(std::string_view key, double value, int decimal_count);
/// The longest time from the intended send time of one of `cues` to its frame, in milliseconds.
[[nodiscard]] Figure make_worst_time_figure(std::string_view key, const CueStatistics& cues,
                                            const Rig& rig);
/// In MiB.
[[nodiscard]] Figure make_memory_figure(std::string_view key, std::int64_t size_kb);
/// Appends `takeovers` and `max_blank_ticks` to the scenario's figures.
void add_takeover_figures(BenchmarkResult& result);
/// The keys and their order are a stable interface: runs of different versions are compared by
/// them.
[[nodiscard]] std::vector<Figure> list_figures(const BenchmarkResult& result);
/// " key=value" for each figure.
[[nodiscard]] std::string format_figures(const std::vector<Figure>& figures);

/// "fail" unless `result` has passed. Otherwise "degraded" if a tick was defective outside host
/// stalls, or if a cue was not acknowledged without `faults_injected`; else "pass".
[[nodiscard]] std::string_view classify_result(const BenchmarkResult& result, bool faults_injected);

/// One line per promise, every cause of failure, the headline figures and `result_name`.
[[nodiscard]] std::string format_summary(const BenchmarkResult& result,
                                         std::string_view result_name);

}  // namespace cuelock
