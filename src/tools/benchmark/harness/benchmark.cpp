#include "benchmark/harness/benchmark.h"

#include <algorithm>

#include "config/cluster_file.h"
#include "deploy/collect_logs.h"
#include "system/clock.h"
#include "verify/checks/stall_index.h"
#include "verify/recording/evidence_files.h"
#include "verify/recording/recording.h"

namespace cuelock {
namespace {

constexpr Duration kMaxClockOffset = 1000h;
/// A trace takes the show time and the idle round trip from clock probes, which are 250 ms apart.
constexpr Duration kTraceSettlingTime = 2s;
/// Each part of a long load is planned half of this before its start.
constexpr Duration kLoadPartDuration = 20s;
constexpr Duration kSpoolInterval = 1s;
constexpr Duration kUnhealthyStatusTimeout = 60s;

std::vector<Duration> draw_clock_offsets(const Rig& rig, const BenchmarkOptions& options) {
  std::vector<Duration> offsets(rig.get_node_count());
  if (!options.clock_offsets) return offsets;
  std::mt19937_64 generator(options.seed);
  std::uniform_int_distribution<Duration::rep> distribution(1, kMaxClockOffset.count());
  std::ranges::generate(offsets, [&] { return Duration(distribution(generator)); });
  return offsets;
}

bool is_undecided(const ClientAttempt& attempt) {
  return !attempt.reply || (!is_decided(*attempt.reply) && attempt.reply->log_index == LogIndex());
}

void shift_times(Duration offset, auto&... times) {
  ((times += offset), ...);
}

}  // namespace

Benchmark::Benchmark(ClusterConfig config, BenchmarkOptions options,
                     const TerminationSignal& termination, ProgressDisplay& progress)
    : options_(std::move(options)),
      progress_(progress),
      clock_offsets_(draw_clock_offsets(config.rig, options_)),
      cluster_(std::move(config), {.clock_offsets = clock_offsets_}, options_.uses_running_rig(),
               termination, progress, [this] { return load_generator_.count_acknowledgements(); }),
      workload_(get_rig(), options_.seed,
                options_.uses_running_rig() ? generate_request_prefix() : ""),
      load_generator_(get_config(), options_.console_count) {}

void Benchmark::start_show() {
  if (!options_.uses_running_rig()) cluster_.start_all_nodes();
  first_status_ = cluster_.wait_until_healthy();
  if (options_.uses_running_rig()) {
    for (const NodeId sink : get_rig().list_sinks())
      clock_samplers_.emplace_back(get_config(), sink);
    if (options_.traces_nodes) {
      rig_tracer_.emplace(get_config());
      cluster_.sleep_for(kTraceSettlingTime);
    }
    stage_guard_.emplace(get_config());
  }
  reconnect_consoles();
  start_load(kWarmUpLoad);
  for (const auto& attempt : wait_for_replies()) exclude_from_statistics(attempt.request);
  initial_status_ = cluster_.wait_until_healthy();
  cluster_.reset_cpu_meters();
}

BenchmarkResult Benchmark::finish_show(const TickObserver& tick_observer,
                                       const RequestObserver& request_observer) {
  const auto status = wait_for_last_cue();
  cues_.add_attempts(history_.attempts);
  const auto recording = options_.uses_running_rig() ? leave_running_rig(status) : stop_cluster();
  write_evidence_files(recording);
  // A displayed tick has the first sink's time, which is extrapolated while that sink is down.
  std::optional<LocalTime> measured_start;
  const auto observe_outputs = [&](const DisplayedTick& displayed) {
    measured_start.reset();
    for (const SinkTick& output : displayed.outputs) {
      if (measured_start || output.tick.tick != displayed.tick.tick) continue;
      measured_start = recording.sink_clocks.at(get_rig().get_sink_index(output.sink))
                           .to_local_time(output.tick.presented_at - output.tick.lateness);
    }
  };
  const auto observe_tick = [&](const ClosedTick& tick) {
    auto& summary = ticks_[tick.tick] = summarize_tick(tick, get_rig(), excluded_surface_);
    summary.nominal_start =
        measured_start.value_or(recording.sink_clocks.front().to_local_time(summary.nominal_start));
    evidence_.observe_tick(summary.nominal_start + tick.lateness, tick.records);
    if (tick_observer) tick_observer(tick);
  };
  const auto report =
      unwrap_result(verify_recording(recording.config, {.observe_tick = observe_tick,
                                                        .observe_displayed_tick = observe_outputs,
                                                        .observe_request = request_observer,
                                                        .range = recording.range}));
  const auto log = read_latest_log(recording.config);
  const auto term_starts = list_term_starts(log, initial_status_.release_index);
  const auto exclusions = list_exclusions(log, initial_status_.release_index, ticks_);
  for (auto& description : list_missing_exclusions(exclusions, faults_, get_rig()))
    evidence_.report_missing(std::move(description));
  const auto is_spurious = [&](const Exclusion& exclusion) {
    return std::ranges::none_of(faults_, [&](const InjectedFault& fault) {
      return exclusion.is_caused_by(fault, get_rig().frame_rate.get_period());
    });
  };
  return {
      .report = report,
      .strict = options_.strict,
      .missing_evidence = evidence_.list_missing(report),
      .cues = compute_cue_statistics(list_cues(), ticks_, get_rig()),
      .election_count = status.term - initial_status_.term,
      .reschedule_count = count_reschedules(log, initial_status_.release_index),
      .spurious_election_costs =
          list_spurious_election_costs(term_starts, faults_, cues_.list_cues(), ticks_, get_rig()),
      .duration = (status.show_frame.value() - initial_status_.show_frame.value()) *
                  get_rig().frame_rate.get_period(),
      .stall_duration = verify::StallIndex(stalls_).measure_overlap({kDistantPast, kDistantFuture}),
      .real_time_priority = stall_probe_.has_real_time_priority(),
      .usage = recording.usage,
      .clock = options_.uses_running_rig()
                   ? std::optional(compute_clock_accuracy(recording.sink_clocks))
                   : std::nullopt,
      .exclusions =
          get_rig().has_sink_pairs()
              ? std::optional(ExclusionCounts{std::ssize(exclusions),
                                              std::ranges::count_if(exclusions, is_spurious)})
              : std::nullopt};
}

ClusterStatus Benchmark::wait_for_last_cue() {
  ShowFrame last_cue_frame;
  for (const auto& attempt : wait_for_replies()) {
    last_cue_frame =
        std::max(last_cue_frame, get_acknowledged_frame(attempt).value_or(ShowFrame()));
  }
  const auto is_after_cue = [&](const ClusterStatus& status) {
    return status.show_frame > last_cue_frame + 1;
  };
  try {
    auto status = cluster_.wait_until_healthy();
    for (; !is_after_cue(status); status = cluster_.wait_until_healthy())
      cluster_.sleep_for(SupervisedCluster::kPollInterval);
    return status;
  } catch (const std::runtime_error& error) {
    // A node that stays down must not cost the figures of a long run.
    if (!options_.uses_running_rig()) throw;
    evidence_.report_missing(fmt::format("a healthy rig after the load: {}", error.what()));
    return unwrap_result(
        ClusterClient(get_config()).wait_until(is_after_cue, kUnhealthyStatusTimeout));
  }
}

std::vector<CueTimes> Benchmark::list_cues(const CueTable::IdPredicate& predicate) const {
  return cues_.list_cues([&](const std::string& request_id) {
    return !excluded_ids_.contains(request_id) && (!predicate || predicate(request_id));
  });
}

CueStatistics Benchmark::compute_statistics(const AttemptPredicate& predicate) const {
  std::vector<ClientAttempt> attempts;
  std::ranges::copy_if(history_.attempts, std::back_inserter(attempts), predicate);
  return compute_cue_statistics(attempts, excluded_ids_, ticks_, get_rig());
}

TimeInterval Benchmark::start_load(const LoadPattern& pattern) {
  return start_submissions(plan_load(pattern, get_rig().frame_rate.get_period(), workload_));
}

TimeInterval Benchmark::start_submissions(std::vector<Submission> submissions) {
  const auto first_offset = submissions.at(0).offset;
  const auto last_offset = submissions.back().offset;
  const auto start = load_generator_.start_load(std::move(submissions));
  return {.start = start + first_offset, .end = start + last_offset};
}

TimeInterval Benchmark::run_load(Duration duration, const LoadPlanner& plan_part) {
  auto first_part = plan_part(std::min(duration, kLoadPartDuration));
  const auto first_offset = first_part.at(0).offset;
  auto interval = start_submissions(std::move(first_part));
  const LocalTime start = interval.start - first_offset;
  // A status has tens of packets, which would delay the sink's other traffic.
  progress_.postpone_status(start + duration);
  for (Duration offset = kLoadPartDuration; offset < duration; offset += kLoadPartDuration) {
    while (read_slewed_clock() < start + offset - (kLoadPartDuration / 2)) {
      cluster_.sleep_for(kSpoolInterval);
      spool_attempts();
    }
    auto part = plan_part(std::min(duration - offset, kLoadPartDuration));
    interval.end = start + offset + part.back().offset;
    load_generator_.return_to_assigned_voters();
    load_generator_.start_load(std::move(part), start + offset);
    progress_.print_event(
        fmt::format("{} acknowledgements", load_generator_.count_acknowledgements()));
  }
  return interval;
}

void Benchmark::spool_attempts() {
  if (spool_path_.empty()) {
    spool_path_ = fmt::format("{}-{}", options_.keep_directory.string(), kHistoryFileName);
    create_directories(absolute(spool_path_).parent_path());
    write_history_file(spool_path_, {.complete = history_.complete}, get_rig());
  }
  ClientHistory part{load_generator_.take_attempts()};
  cues_.add_attempts(part.attempts);
  // An overloaded rig causes any number of these, and no check of an incomplete history uses them.
  if (!history_.complete) std::erase_if(part.attempts, is_undecided);
  const ClockOffset clock = list_sink_clocks().front();
  for (auto& attempt : part.attempts) {
    shift_times(clock.get_offset(attempt.intended_at), attempt.intended_at, attempt.sent_at,
                attempt.replied_at);
  }
  append_history_file(spool_path_, part, get_rig());
}

std::size_t Benchmark::run_unrecorded_load(const LoadPattern& pattern) {
  const auto interval = start_load(pattern);
  return std::ranges::count_if(
      remove_attempts([&](const auto& attempt) { return interval.contains(attempt.intended_at); }),
      [](const auto& attempt) { return get_acknowledged_frame(attempt).has_value(); });
}

std::vector<ClientAttempt> Benchmark::remove_attempts(const AttemptPredicate& predicate) {
  wait_for_replies();
  const auto tail = std::ranges::partition(history_.attempts, std::not_fn(predicate));
  std::vector<ClientAttempt> removed(std::move_iterator(tail.begin()),
                                     std::move_iterator(tail.end()));
  history_.attempts.erase(tail.begin(), tail.end());
  history_.complete = history_.complete && removed.empty();
  return removed;
}

const std::vector<ClientAttempt>& Benchmark::wait_for_replies() {
  while (!load_generator_.is_idle()) cluster_.sleep_for(SupervisedCluster::kPollInterval);
  std::ranges::move(load_generator_.take_attempts(), std::back_inserter(history_.attempts));
  return history_.attempts;
}

ShowFrame Benchmark::submit_cue(const Request& cue) {
  // A host stall can leave a cue refused or unconfirmed. An operator would then fire it again.
  constexpr int kMaxRequestCount = 5;
  auto request = cue;
  for (int count = 1; count <= kMaxRequestCount; ++count) {
    start_submissions({{.cues = {request}}});
    for (const auto& attempt : wait_for_replies()) {
      const auto frame = get_acknowledged_frame(attempt);
      if (frame && attempt.request.request_id == request.request_id) return *frame;
    }
    request.request_id = fmt::format("{}-repeat-{}", cue.request_id, count);
  }
  throw std::runtime_error(fmt::format("{} was not acknowledged", cue.request_id));
}

void Benchmark::reconnect_consoles(const std::vector<NodeId>& voters) {
  load_generator_.open_connections(options_.burst_size, voters);
  wait_for_replies();
}

ClusterStatus Benchmark::expect_election(Term previous_term) {
  auto status = cluster_.wait_until_healthy();
  if (status.term <= previous_term) {
    evidence_.report_missing(
        fmt::format("an election after the fault in term {}", previous_term.value));
  }
  return status;
}

SurfaceId Benchmark::draw_fault_surface() {
  const auto surface = workload_.draw_surface();
  if (surface != exempt_surface_) return surface;
  return SurfaceId((surface.value + 1) % get_rig().surfaces.size());
}

std::vector<ClockOffset> Benchmark::list_sink_clocks() const {
  std::vector<ClockOffset> clocks;
  for (const NodeId sink : get_rig().list_sinks()) {
    clocks.push_back(
        options_.uses_running_rig()
            ? clock_samplers_.at(get_rig().get_sink_index(sink)).get_offset()
            : ClockOffset({{.offset = clock_offsets_.at(get_rig().get_node_index(sink))}}));
  }
  return clocks;
}

Benchmark::Recording Benchmark::stop_cluster() {
  const auto player_peak_rss_kb = read_player_peak_rss_kb(cluster_);
  progress_.print_event("Stopping the cluster and verifying every recorded frame");
  cluster_.stop_all_nodes();
  for (const auto& [start, end] : stall_probe_.list_stalls()) stalls_.emplace_back(start, end);
  return {.config = get_config(),
          .sink_clocks = list_sink_clocks(),
          .usage = ProcessUsage{.player_peak_rss_kb = player_peak_rss_kb,
                                .player_cpu_share = read_player_cpu_share(cluster_),
                                .leader_cpu_share = cluster_.get_leader_cpu_share(),
                                .sink_cpu_shares = cluster_.list_sink_cpu_shares()}};
}

/// This machine's stalls are not those of the rig, so they exempt no tick.
Benchmark::Recording Benchmark::leave_running_rig(const ClusterStatus& final_status) {
  for (auto& sampler : clock_samplers_) sampler.finish_sampling();
  progress_.print_event(stage_guard_.value().clear_stage());
  progress_.print_event("Collecting the logs and verifying every frame of this run");
  for (const auto& [name, byte_count, is_former_host] :
       unwrap_result(collect_logs(get_config(), options_.keep_directory))) {
    if (!byte_count && !is_former_host)
      evidence_.report_missing(fmt::format("the logs of {}", byte_count.error().message));
  }
  progress_.print_event("Collected the logs");
  auto config = unwrap_result(load_cluster_config(options_.keep_directory));
  if (rig_tracer_) rig_tracer_->write_traces(config);
  return {.config = std::move(config),
          .sink_clocks = list_sink_clocks(),
          .range = RecordedPerformance{.start_frame = first_status_.show_frame.value(),
                                       .start_index = first_status_.release_index + 1,
                                       .end_frame = final_status.show_frame,
                                       .end_index = final_status.release_index + 1}};
}

/// The files hold readings of the first sink's clock. A history can be too large to convert in a
/// copy.
void Benchmark::write_evidence_files(const Recording& recording) {
  std::vector<Duration> offsets;
  offsets.reserve(history_.attempts.size());
  for (const auto& attempt : history_.attempts)
    offsets.push_back(recording.sink_clocks.front().get_offset(attempt.intended_at));
  // Only a cluster on this machine has cut-offs and stalls, and its offset is constant.
  const Duration constant_offset = recording.sink_clocks.front().get_offset({});
  const auto shift_evidence = [&](int sign) {
    for (auto offset = offsets.begin(); auto& attempt : history_.attempts)
      shift_times(sign * *offset++, attempt.intended_at, attempt.sent_at, attempt.replied_at);
    for (auto& [voters, interval] : history_.cut_offs)
      shift_times(sign * constant_offset, interval.start, interval.end);
    for (auto& stall : stalls_) shift_times(sign * constant_offset, stall.start, stall.end);
  };
  shift_evidence(1);
  const auto history_path = recording.config.directory / kHistoryFileName;
  if (spool_path_.empty()) {
    write_history_file(history_path, history_, get_rig());
  } else {
    append_history_file(spool_path_, history_, get_rig());
    rename(spool_path_, history_path);
  }
  write_stalls_file(recording.config.directory / kStallsFileName, stalls_);
  shift_evidence(-1);
}

ClockAccuracy Benchmark::compute_clock_accuracy(std::span<const ClockOffset> sink_clocks) const {
  Duration error_bound{};
  for (const auto& clock : sink_clocks)
    error_bound = std::max(error_bound, clock.get_error_bound());
  const auto cues = list_cues();
  const auto compute_on_time_percent = [&](Duration error) {
    TickSummaries ticks = ticks_;
    for (auto& [frame, tick] : ticks) tick.nominal_start += error;
    return compute_cue_statistics(cues, ticks, get_rig()).get_on_time_percent();
  };
  return {.error_bound = error_bound,
          .min_on_time_percent = compute_on_time_percent(error_bound),
          .max_on_time_percent = compute_on_time_percent(-error_bound)};
}

}  // namespace cuelock
