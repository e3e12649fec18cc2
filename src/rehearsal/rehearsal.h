#pragma once

#include <filesystem>
#include <functional>
#include <random>
#include <unordered_set>

#include "client/cluster_client.h"
#include "config/initialize_cluster.h"
#include "rehearsal/fault_evidence.h"
#include "rehearsal/incidents.h"
#include "rehearsal/load_generator.h"
#include "rehearsal/progress.h"
#include "rehearsal/rehearsal_result.h"
#include "rehearsal/resource_usage.h"
#include "runtime/stall_probe.h"
#include "system/notifier.h"
#include "verify/verifier.h"

namespace cuelock {

struct RehearsalOptions;

/// The cluster of a recovery scenario. Its players start without a verification pass, and its media
/// is deleted even if the cluster directory is kept.
struct RecoverySetup {
  /// 0 selects the smallest sample media, whatever RehearsalOptions::media_bytes is.
  std::uint64_t default_media_bytes = 0;
  bool sparse_media = false;
  /// If set, it changes the files of the cluster before any node starts.
  void (*prepare_cluster)(const ClusterConfig&, const RehearsalOptions&) = nullptr;
};

struct RehearsalOptions {
  InitOptions cluster;
  std::size_t console_count = 6;
  /// Overrides each scenario's number of bursts or trials.
  std::optional<std::size_t> burst_count;
  std::size_t burst_size = 200;
  std::size_t history_cue_count = 8000;
  std::size_t show_cue_count = 30'000;
  /// Override the defaults of each scenario. The rate is in cues per second.
  std::optional<std::int64_t> duration_seconds;
  std::optional<std::int64_t> cue_rate;
  std::optional<RecoverySetup> recovery;
  /// Overrides RecoverySetup::default_media_bytes.
  std::optional<std::uint64_t> media_bytes;
  std::uint64_t seed = std::random_device()();
  /// Runs each node in a time namespace with its own offset of the monotonic clock.
  bool clock_offsets = false;
  /// Defective ticks outside host stalls fail the run.
  bool strict = false;
  /// The cluster directory. If empty, it is a temporary directory that is kept only on failure.
  std::filesystem::path keep_directory;
  /// If set, the media is in a temporary directory below this one.
  std::filesystem::path media_parent;

  [[nodiscard]] Duration get_duration() const { return duration_seconds.value() * 1s; }
};

/// A show on a cluster of real processes: the operations from which the demo and the benchmark
/// scenarios are written. Times are readings of this process's monotonic clock. Every method that
/// waits throws RehearsalInterrupted after SIGINT or SIGTERM, and std::runtime_error on a timeout
/// or if a node has exited by itself.
class Rehearsal {
 public:
  using TickObserver = std::function<void(const ClosedTick&)>;
  using AttemptPredicate = std::function<bool(const ClientAttempt&)>;

  Rehearsal(ClusterConfig config, RehearsalOptions options, const TerminationSignal& termination,
            ProgressDisplay& progress);
  /// Stops the nodes and removes their markers.
  ~Rehearsal();

  /// Starts the nodes, opens the consoles' connections and sends unmeasured warm-up cues.
  void start_show();
  /// Waits for every reply, stops the nodes, writes the history and verifies the recording.
  [[nodiscard]] RehearsalResult finish_show(const TickObserver& tick_observer = {},
                                            const RequestObserver& request_observer = {});
  /// The ticks that `finish_show` has read, including the one that it is passing to its observer.
  [[nodiscard]] const TickSummaries& get_ticks() const { return ticks_; }
  /// Both require `finish_show`.
  [[nodiscard]] CueStatistics compute_statistics(const AttemptPredicate& predicate) const;
  [[nodiscard]] std::vector<std::string> list_defects() const {
    return describe_defects(ticks_, faults_, stalls_, get_rig().frame_rate.get_period());
  }

  /// Returns at once, with the intended send times of the first and the last submission.
  TimeInterval start_load(const LoadPattern& pattern);
  /// The same for submissions in ascending order of offset.
  TimeInterval start_submissions(std::vector<Submission> submissions);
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
  /// Spreads the consoles over the voters again, with connections for one burst.
  void reconnect_consoles() { reconnect_consoles(get_rig().list_nodes(Role::kVoter)); }
  void reconnect_consoles(const std::vector<NodeId>& voters);

  void sleep_until(LocalTime deadline);
  void sleep_for(Duration duration);
  /// Waits until every voter is healthy and every surface has a standby.
  /// In the result, the leader and term are a voter's and the frame and surfaces the sink's.
  ClusterStatus wait_until_healthy();
  /// The same, but evidence is missing unless the term is above `previous_term`.
  ClusterStatus expect_election(Term previous_term);
  [[nodiscard]] ClusterStatus fetch_sink_status() const;
  /// The last report of `player` to the sink, or a default value if there is no recent one.
  [[nodiscard]] MediaStatus fetch_media_status(NodeId player) const;
  /// Indexed by SurfaceId. Calls `wait_until_healthy` if a surface has no standby.
  [[nodiscard]] std::vector<NodeId> fetch_standbys();
  [[nodiscard]] NodeId draw_standby() {
    return fetch_standbys().at(workload_.draw_surface().value);
  }
  [[nodiscard]] SurfaceId draw_fault_surface();
  /// `draw_fault_surface` no longer returns `surface`. The rig must have another one.
  void exempt_from_faults(SurfaceId surface) { exempt_surface_ = surface; }
  /// Sends SIGKILL at `time`, even if the nodes keep every core busy.
  void kill_node_at(NodeId node, LocalTime time);
  /// Kills `player` and waits until no status or tick can still show one of its records.
  void kill_player(NodeId player);
  void clear_data_directory(NodeId node) const;
  void record_fault(InjectedFault fault) { faults_.push_back(std::move(fault)); }
  void record_cut_off(const CutOff& cut_off) { history_.cut_offs.push_back(cut_off); }

  [[nodiscard]] const RehearsalOptions& get_options() const { return options_; }
  [[nodiscard]] std::size_t get_burst_count(std::size_t default_count) const {
    return options_.burst_count.value_or(default_count);
  }
  [[nodiscard]] const ClusterConfig& get_config() const { return cluster_.get_config(); }
  [[nodiscard]] const Rig& get_rig() const { return get_config().rig; }
  [[nodiscard]] LocalCluster& get_cluster() { return cluster_; }
  [[nodiscard]] Workload& get_workload() { return workload_; }
  [[nodiscard]] FaultEvidence& get_evidence() { return evidence_; }
  [[nodiscard]] ProgressDisplay& get_progress() { return progress_; }

 private:
  void poll_cluster();
  void print_status();
  [[nodiscard]] Result<ClusterStatus> check_health() const;
  void shift_evidence_times(Duration offset);
  void write_evidence_files();

  const RehearsalOptions options_;
  const TerminationSignal& termination_;
  ProgressDisplay& progress_;
  const std::vector<Duration> clock_offsets_;  ///< Indexed by NodeId.
  LocalCluster cluster_;
  const ClusterClient client_;
  Workload workload_;
  LoadGenerator load_generator_;
  StallProbe stall_probe_;

  ClientHistory history_{.complete = true};
  std::unordered_set<std::string> excluded_ids_;
  FaultEvidence evidence_;
  std::vector<InjectedFault> faults_;
  std::optional<SurfaceId> exempt_surface_;
  /// Both are set by `finish_show`.
  TickSummaries ticks_;
  std::vector<TimeInterval> stalls_;
  /// As of the last `wait_until_healthy`.
  NodeId leader_;
  /// At the end of the warm-up.
  ClusterStatus initial_status_;
  CpuMeter leader_cpu_;
  CpuMeter sink_cpu_;
};

/// Runs after `start_show`, and returns the result of `finish_show`.
using RehearsalScript = std::function<RehearsalResult(Rehearsal&)>;

/// Runs `script` on a new cluster. An error means that `options` are invalid.
[[nodiscard]] Result<RehearsalResult> run_rehearsal(const RehearsalOptions& options,
                                                    const TerminationSignal& termination,
                                                    ProgressDisplay& progress,
                                                    const RehearsalScript& script);

}  // namespace cuelock
