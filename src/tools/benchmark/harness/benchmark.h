#pragma once

#include <deque>
#include <functional>
#include <unordered_set>

#include "benchmark/harness/benchmark_options.h"
#include "benchmark/harness/rig_tracer.h"
#include "benchmark/harness/running_rig.h"
#include "benchmark/harness/sink_clock_sampler.h"
#include "benchmark/harness/supervised_cluster.h"
#include "benchmark/load/load_generator.h"
#include "benchmark/results/benchmark_result.h"
#include "benchmark/results/fault_evidence.h"
#include "benchmark/results/incidents.h"
#include "runtime/stall_probe.h"
#include "verify/verifier.h"

namespace cuelock {

/// A show on a cluster of real processes: the operations from which the demo and the benchmark
/// scenarios are written. Times are readings of this process's monotonic clock. Methods that wait
/// throw as those of SupervisedCluster do.
class Benchmark {
 public:
  using TickObserver = std::function<void(const ClosedTick&)>;
  using AttemptPredicate = std::function<bool(const ClientAttempt&)>;
  /// Returns submissions for this duration, in ascending order of offset.
  using LoadPlanner = std::function<std::vector<Submission>(Duration)>;

  Benchmark(ClusterConfig config, BenchmarkOptions options, const TerminationSignal& termination,
            ProgressDisplay& progress);

  /// Starts the nodes, opens the consoles' connections and sends unmeasured warm-up cues.
  void start_show();
  /// Waits for every reply, stops the nodes, writes the history and verifies the recording. On a
  /// running rig it empties the stage and collects the logs instead, and verifies only this run.
  [[nodiscard]] BenchmarkResult finish_show(const TickObserver& tick_observer = {},
                                            const RequestObserver& request_observer = {});
  /// The ticks that `finish_show` has read, including the one that it is passing to its observer.
  [[nodiscard]] const TickSummaries& get_ticks() const { return ticks_; }
  /// These three require `finish_show`. Only `list_cues` covers a long `run_load`.
  [[nodiscard]] std::vector<CueTimes> list_cues(const CueTable::IdPredicate& predicate = {}) const;
  [[nodiscard]] CueStatistics compute_statistics(const AttemptPredicate& predicate) const;
  [[nodiscard]] std::vector<std::string> list_defects() const {
    return describe_defects(ticks_, faults_, stalls_, get_rig().frame_rate.get_period());
  }

  /// Returns at once, with the intended send times of the first and the last submission.
  TimeInterval start_load(const LoadPattern& pattern);
  /// The same for submissions in ascending order of offset.
  TimeInterval start_submissions(std::vector<Submission> submissions);
  /// Sends a load of any length, which it plans a part at a time. Returns when the last part has
  /// started. The attempts of earlier parts leave the history in memory for a file.
  TimeInterval run_load(Duration duration, const LoadPlanner& plan_part);
  /// Sends `pattern` and returns the number of acknowledged cues. The attempts are discarded, so
  /// the statistics omit these cues, and the verifier checks their execution but not their replies.
  [[nodiscard]] std::size_t run_unrecorded_load(const LoadPattern& pattern);
  /// Calls `wait_for_replies`, then removes attempts from the history, with the same effect.
  [[nodiscard]] std::vector<ClientAttempt> remove_attempts(const AttemptPredicate& predicate);
  /// For a script with clients of its own. The verifier checks only the execution of their cues.
  void permit_unrecorded_requests() { history_.complete = false; }
  /// Returns every attempt so far.
  const std::vector<ClientAttempt>& wait_for_replies();
  /// Sends `cue`, calls `wait_for_replies` and returns the acknowledged frame.
  [[nodiscard]] ShowFrame submit_cue(const Request& cue);
  /// The verifier still checks `cue`.
  void exclude_from_statistics(const Request& cue) { excluded_ids_.insert(cue.request_id); }
  /// Its blanks do not make a cue late. The verifier still checks `surface`.
  void exclude_from_statistics(SurfaceId surface) { excluded_surface_ = surface; }
  /// Spreads the consoles over the voters again, with connections for one burst.
  void reconnect_consoles() { reconnect_consoles(get_rig().list_nodes(Role::kVoter)); }
  void reconnect_consoles(const std::vector<NodeId>& voters);
  /// The same with two voters per console, which Submission::has_copy requires.
  void reconnect_consoles_redundantly(std::optional<std::size_t> request_count = {}) {
    load_generator_.open_redundant_connections(request_count.value_or(options_.burst_size));
    wait_for_replies();
  }

  /// Waits until the cluster is healthy. VerifierInput is missing unless the term is above
  /// `previous_term`.
  ClusterStatus expect_election(Term previous_term);
  [[nodiscard]] NodeId draw_standby() {
    return cluster_.fetch_standbys().at(workload_.draw_surface().value);
  }
  [[nodiscard]] SurfaceId draw_fault_surface();
  /// `draw_fault_surface` no longer returns `surface`. The rig must have another one.
  void exempt_from_faults(SurfaceId surface) { exempt_surface_ = surface; }
  void record_fault(InjectedFault fault) { faults_.push_back(std::move(fault)); }
  void record_cut_off(const CutOff& cut_off) {
    history_.cut_offs.push_back(cut_off);
    evidence_.expect_cut_off_reply();
  }

  [[nodiscard]] const BenchmarkOptions& get_options() const { return options_; }
  [[nodiscard]] std::size_t get_burst_count(std::size_t default_count) const {
    return options_.burst_count.value_or(default_count);
  }
  [[nodiscard]] const ClusterConfig& get_config() const { return cluster_.get_config(); }
  [[nodiscard]] const Rig& get_rig() const { return get_config().rig; }
  [[nodiscard]] SupervisedCluster& get_cluster() { return cluster_; }
  [[nodiscard]] Workload& get_workload() { return workload_; }
  [[nodiscard]] FaultEvidence& get_evidence() { return evidence_; }
  [[nodiscard]] ProgressDisplay& get_progress() { return progress_; }

 private:
  struct Recording {
    ClusterConfig config;
    std::vector<ClockOffset> sink_clocks;  ///< By Rig::get_sink_index.
    /// Unset if the whole recording belongs to this run.
    std::optional<RecordedPerformance> range;
    std::optional<ProcessUsage> usage;
  };

  /// Returns a status from after the frame of the last cue.
  [[nodiscard]] ClusterStatus wait_for_last_cue();
  [[nodiscard]] std::vector<ClockOffset> list_sink_clocks() const;
  /// Moves the attempts that have ended to `cues_` and `spool_path_`.
  void spool_attempts();
  [[nodiscard]] Recording stop_cluster();
  [[nodiscard]] Recording leave_running_rig(const ClusterStatus& final_status);
  void write_evidence_files(const Recording& recording);
  [[nodiscard]] ClockAccuracy compute_clock_accuracy(
      std::span<const ClockOffset> sink_clocks) const;

  const BenchmarkOptions options_;
  ProgressDisplay& progress_;
  const std::vector<Duration> clock_offsets_;  ///< Indexed by Rig::get_node_index.
  SupervisedCluster cluster_;
  /// These three are for a running rig. The consoles stop before the guard acts.
  std::deque<SinkClockSampler> clock_samplers_;
  std::optional<RigTracer> rig_tracer_;
  std::optional<StageGuard> stage_guard_;
  Workload workload_;
  LoadGenerator load_generator_;
  StallProbe stall_probe_;

  ClientHistory history_{.complete = !options_.uses_running_rig()};
  /// The history file of a long load, until the recording has a directory. It survives an abort.
  std::filesystem::path spool_path_;
  /// Of the spooled attempts, and after `finish_show` of all.
  CueTable cues_;
  std::unordered_set<std::string> excluded_ids_;
  std::optional<SurfaceId> excluded_surface_;
  FaultEvidence evidence_;
  std::vector<InjectedFault> faults_;
  std::optional<SurfaceId> exempt_surface_;
  /// Both are set by `finish_show`.
  TickSummaries ticks_;
  std::vector<TimeInterval> stalls_;
  /// At the start and the end of the warm-up.
  ClusterStatus first_status_;
  ClusterStatus initial_status_;
};

}  // namespace cuelock
