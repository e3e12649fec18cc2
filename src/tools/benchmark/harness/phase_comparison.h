#pragma once

#include "benchmark/harness/benchmark.h"

namespace cuelock {

/// Runs phases under one load, and compares treatment phases with control phases. A phase consists
/// of whole batches of kBatchBurstCount bursts. docs/results/recovery-benchmarks.md defines the
/// figures.
class PhaseComparison {
 public:
  static constexpr std::size_t kBatchBurstCount = 4;

  /// The actions of one phase. It waits with the methods of this class, which continue the load.
  using PhaseScript = std::function<void()>;

  /// `default_burst_count` is the length of the control, unless the options override it.
  PhaseComparison(Benchmark& benchmark, std::size_t default_burst_count);

  /// Alternates `treatment` with control phases of the same length.
  void run_alternating(const PhaseScript& treatment);
  /// Runs `treatment` once, between the two halves of the control.
  void run_between_controls(const PhaseScript& treatment);
  /// Runs the whole control, then repeats `treatment`. For a treatment whose effect persists.
  void run_after_control(const PhaseScript& treatment);
  /// Runs a phase that is neither control nor treatment.
  void run_uncompared(const PhaseScript& script);

  // For use in a PhaseScript.
  /// Returns the time at which `condition` was first true. Throws std::runtime_error on a timeout.
  LocalTime wait_until(std::string_view description, Duration timeout,
                       const std::function<bool()>& condition);
  /// Kills `players`, empties their data directories, calls `before_start`, and starts them just
  /// before a burst. Returns the time of the first start.
  LocalTime restart_players(const std::vector<NodeId>& players,
                            const std::function<void()>& before_start = {});
  /// Returns when every surface has a standby, and not before the end of the current batch.
  void wait_for_standbys();
  [[nodiscard]] LocalTime get_batch_end() const { return phase_batches_.back().end; }

  /// Benchmark::finish_show, with the comparison, the restart times and `figures`.
  [[nodiscard]] BenchmarkResult finish_show(const std::vector<Figure>& figures = {});

 private:
  /// In ascending order.
  using Batches = std::vector<TimeInterval>;

  void run_treatment(const PhaseScript& script);
  /// Runs a control phase until the run has `batch_count` control batches.
  void extend_control(std::size_t batch_count);
  void start_batch();
  void sleep_until(LocalTime deadline);
  void observe_tick(const ClosedTick& tick);

  Benchmark& benchmark_;
  SupervisedCluster& cluster_ = benchmark_.get_cluster();
  const std::size_t control_batch_count_;
  Batches phase_batches_;
  Batches control_batches_;
  Batches treatment_batches_;
  /// The intended send times of the current batch.
  std::vector<LocalTime> burst_times_;

  std::vector<std::pair<NodeId, LocalTime>> starts_without_record_;
  std::vector<Duration> first_record_delays_;
};

}  // namespace cuelock
