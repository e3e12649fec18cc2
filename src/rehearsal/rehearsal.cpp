#include "rehearsal/rehearsal.h"

#include <algorithm>
#include <cstdlib>

#include "rehearsal/errors.h"
#include "rehearsal/media_arrangement.h"
#include "runtime/scheduling.h"
#include "system/clock.h"
#include "system/temporary_directory.h"
#include "verify/evidence_files.h"
#include "verify/recording.h"
#include "verify/stall_index.h"

namespace cuelock {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kMinHealthTimeout = 30s;
constexpr Duration kHealthTimeoutPerSurface = 200ms;
constexpr LoadPattern kWarmUpLoad{.burst_count = 30, .burst_interval = 10ms};
constexpr Duration kMaxClockOffset = 1000h;
/// A record is sent one tick early and stays in the status for one tick; the rest is margin.
constexpr int kRecordExpiryTicks = 6;

std::vector<Duration> draw_clock_offsets(const Rig& rig, const RehearsalOptions& options) {
  std::vector<Duration> offsets(rig.get_node_count());
  if (!options.clock_offsets) return offsets;
  std::mt19937_64 generator(options.seed);
  std::uniform_int_distribution<Duration::rep> distribution(1, kMaxClockOffset.count());
  std::ranges::generate(offsets, [&] { return Duration(distribution(generator)); });
  return offsets;
}

std::size_t count_standbys(const ClusterStatus& status) {
  return std::ranges::count_if(
      status.surfaces, [](const auto& surface) { return surface.on_air && surface.standby; });
}

/// /tmp is often memory-backed, which would make every sync free.
std::filesystem::path get_temporary_parent() {
  return std::getenv("TMPDIR") != nullptr ? std::filesystem::temp_directory_path() : "/var/tmp";
}

/// Deletes the media of a cluster on destruction.
class MediaGuard {
 public:
  explicit MediaGuard(ClusterConfig config) : config_(std::move(config)) {}
  MediaGuard(const MediaGuard&) = delete;
  MediaGuard& operator=(const MediaGuard&) = delete;
  ~MediaGuard() { remove_media(config_); }

 private:
  ClusterConfig config_;
};

Result<ClusterConfig> create_cluster(const std::filesystem::path& directory,
                                     const RehearsalOptions& options,
                                     const std::optional<TemporaryDirectory>& media_directory,
                                     std::optional<MediaGuard>& media_guard) {
  auto init_options = options.cluster;
  if (media_directory) init_options.media_link_target = absolute(media_directory->get_path());
  if (!options.recovery) return initialize_cluster(directory, init_options);
  const auto [default_bytes, sparse, prepare_cluster] = *options.recovery;
  const auto media_bytes = default_bytes == 0 ? 0 : options.media_bytes.value_or(default_bytes);
  init_options.media_bytes = sparse ? 0 : media_bytes;
  auto config = initialize_cluster(directory, init_options);
  if (!config) return config;
  media_guard.emplace(*config);
  if (sparse) write_sparse_media(*config, media_bytes);
  select_verifying_player(*config, std::nullopt);
  if (prepare_cluster != nullptr) prepare_cluster(*config, options);
  return load_cluster_config(config->directory);
}

}  // namespace

Rehearsal::Rehearsal(ClusterConfig config, RehearsalOptions options,
                     const TerminationSignal& termination, ProgressDisplay& progress)
    : options_(std::move(options)),
      termination_(termination),
      progress_(progress),
      clock_offsets_(draw_clock_offsets(config.rig, options_)),
      cluster_(std::move(config), {.clock_offsets = clock_offsets_}),
      client_(get_config()),
      workload_(get_rig(), options_.seed),
      load_generator_(get_config(), options_.console_count) {}

Rehearsal::~Rehearsal() {
  cluster_.stop_all_nodes();
  cluster_.remove_markers();
}

void Rehearsal::start_show() {
  cluster_.start_all_nodes();
  wait_until_healthy();
  reconnect_consoles();
  start_load(kWarmUpLoad);
  for (const auto& attempt : wait_for_replies()) exclude_from_statistics(attempt.request);
  initial_status_ = wait_until_healthy();
  leader_cpu_ = sink_cpu_ = {};
}

RehearsalResult Rehearsal::finish_show(const TickObserver& tick_observer,
                                       const RequestObserver& request_observer) {
  ShowFrame last_cue_frame;
  for (const auto& attempt : wait_for_replies()) {
    last_cue_frame =
        std::max(last_cue_frame, get_acknowledged_frame(attempt).value_or(ShowFrame()));
  }
  auto status = wait_until_healthy();
  while (status.show_frame <= last_cue_frame + 1) {
    sleep_for(kPollInterval);
    status = wait_until_healthy();
  }
  const auto player_peak_rss_kb = read_player_peak_rss_kb(cluster_);
  progress_.print_event("Stopping the cluster and verifying every recorded frame");
  cluster_.stop_all_nodes();

  for (const auto& [start, end] : stall_probe_.list_stalls()) stalls_.emplace_back(start, end);
  write_evidence_files();
  const auto sink_offset = clock_offsets_.at(get_rig().get_sink().value);
  const auto observe_tick = [&](const ClosedTick& tick) {
    auto& summary = ticks_[tick.tick] = summarize_tick(tick, get_rig());
    summary.nominal_start -= sink_offset;
    evidence_.observe_tick(tick.presented_at - sink_offset, tick.records);
    if (tick_observer) tick_observer(tick);
  };
  const auto report = unwrap_result(verify_recording(
      get_config(), {.observe_tick = observe_tick, .observe_request = request_observer}));
  const auto term_starts = status.term == initial_status_.term
                               ? std::vector<LogIndex>()
                               : read_term_starts(get_config(), initial_status_.release_index);
  return {
      .report = report,
      .strict = options_.strict,
      .missing_evidence = evidence_.list_missing(report),
      .cues = compute_cue_statistics(history_.attempts, excluded_ids_, ticks_, get_rig()),
      .election_count = status.term - initial_status_.term,
      .spurious_election_costs =
          list_spurious_election_costs(term_starts, faults_, history_.attempts, ticks_, get_rig()),
      .duration = (status.show_frame.value() - initial_status_.show_frame.value()) *
                  get_rig().frame_rate.get_period(),
      .stall_duration = verify::StallIndex(stalls_).measure_overlap({kDistantPast, kDistantFuture}),
      .real_time_priority = stall_probe_.has_real_time_priority(),
      .player_peak_rss_kb = player_peak_rss_kb,
      .player_cpu_share = read_player_cpu_share(cluster_),
      .leader_cpu_share = leader_cpu_.get_cpu_share(),
      .sink_cpu_share = sink_cpu_.get_cpu_share()};
}

CueStatistics Rehearsal::compute_statistics(const AttemptPredicate& predicate) const {
  std::vector<ClientAttempt> attempts;
  std::ranges::copy_if(history_.attempts, std::back_inserter(attempts), predicate);
  return compute_cue_statistics(attempts, excluded_ids_, ticks_, get_rig());
}

TimeInterval Rehearsal::start_load(const LoadPattern& pattern) {
  return start_submissions(plan_load(pattern, get_rig().frame_rate.get_period(), workload_));
}

TimeInterval Rehearsal::start_submissions(std::vector<Submission> submissions) {
  const auto first_offset = submissions.at(0).offset;
  const auto last_offset = submissions.back().offset;
  const auto start = load_generator_.start_load(std::move(submissions));
  return {.start = start + first_offset, .end = start + last_offset};
}

std::size_t Rehearsal::run_unrecorded_load(const LoadPattern& pattern) {
  const auto interval = start_load(pattern);
  return std::ranges::count_if(
      remove_attempts([&](const auto& attempt) { return interval.contains(attempt.intended_at); }),
      [](const auto& attempt) { return get_acknowledged_frame(attempt).has_value(); });
}

std::vector<ClientAttempt> Rehearsal::remove_attempts(const AttemptPredicate& predicate) {
  wait_for_replies();
  const auto tail = std::ranges::partition(history_.attempts, std::not_fn(predicate));
  std::vector<ClientAttempt> removed(std::move_iterator(tail.begin()),
                                     std::move_iterator(tail.end()));
  history_.attempts.erase(tail.begin(), tail.end());
  history_.complete = history_.complete && removed.empty();
  return removed;
}

const std::vector<ClientAttempt>& Rehearsal::wait_for_replies() {
  while (!load_generator_.is_idle()) sleep_for(kPollInterval);
  std::ranges::move(load_generator_.take_attempts(), std::back_inserter(history_.attempts));
  return history_.attempts;
}

ShowFrame Rehearsal::submit_cue(const Request& cue) {
  start_submissions({{.cues = {cue}}});
  for (const auto& attempt : wait_for_replies()) {
    const auto frame = get_acknowledged_frame(attempt);
    if (frame && attempt.request.request_id == cue.request_id) return *frame;
  }
  throw std::runtime_error(fmt::format("{} was not acknowledged", cue.request_id));
}

void Rehearsal::reconnect_consoles(const std::vector<NodeId>& voters) {
  load_generator_.open_connections(options_.burst_size, voters);
  wait_for_replies();
}

void Rehearsal::sleep_until(LocalTime deadline) {
  while (read_monotonic_clock() < deadline) {
    poll_cluster();
    if (termination_.wait_for(std::min(deadline - read_monotonic_clock(), kPollInterval))) {
      throw RehearsalInterrupted();
    }
  }
}

void Rehearsal::sleep_for(Duration duration) {
  sleep_until(read_monotonic_clock() + duration);
}

ClusterStatus Rehearsal::wait_until_healthy() {
  const auto timeout =
      kMinHealthTimeout + (std::ssize(get_rig().surfaces) * kHealthTimeoutPerSurface);
  const auto deadline = read_monotonic_clock() + timeout;
  auto status = check_health();
  for (; !status; status = check_health()) {
    if (read_monotonic_clock() > deadline) {
      throw std::runtime_error(fmt::format("the cluster is not healthy after {} s: {}",
                                           timeout / 1s, status.error().message));
    }
    sleep_for(kPollInterval);
  }
  leader_ = status->leader.value();
  return *status;
}

ClusterStatus Rehearsal::expect_election(Term previous_term) {
  auto status = wait_until_healthy();
  if (status.term <= previous_term) {
    evidence_.report_missing(
        fmt::format("an election after the fault in term {}", previous_term.value));
  }
  return status;
}

ClusterStatus Rehearsal::fetch_sink_status() const {
  return unwrap_result(client_.fetch_status(get_rig().get_sink()));
}

MediaStatus Rehearsal::fetch_media_status(NodeId player) const {
  const auto players = fetch_sink_status().players;
  const auto found = std::ranges::find(players, player, &PlayerMedia::player);
  return found == players.end() ? MediaStatus() : found->status;
}

std::vector<NodeId> Rehearsal::fetch_standbys() {
  auto status = fetch_sink_status();
  if (count_standbys(status) < status.surfaces.size()) status = wait_until_healthy();
  std::vector<NodeId> standbys(status.surfaces.size());
  std::ranges::transform(status.surfaces, standbys.begin(),
                         [](const auto& surface) { return surface.standby.value(); });
  return standbys;
}

SurfaceId Rehearsal::draw_fault_surface() {
  const auto surface = workload_.draw_surface();
  if (surface != exempt_surface_) return surface;
  return SurfaceId((surface.value + 1) % get_rig().surfaces.size());
}

void Rehearsal::kill_node_at(NodeId node, LocalTime time) {
  set_thread_priority(Priority::kSink);
  sleep_until(time);
  cluster_.kill_node(node);
  set_thread_priority(Priority::kNormal);
}

void Rehearsal::kill_player(NodeId player) {
  cluster_.kill_node(player);
  sleep_for(kRecordExpiryTicks * get_rig().frame_rate.get_period());
}

void Rehearsal::clear_data_directory(NodeId node) const {
  const auto& data_directory = get_config().get_node(node).data_directory;
  for (const auto& entry : std::filesystem::directory_iterator(data_directory)) {
    std::filesystem::remove_all(entry);
  }
}

void Rehearsal::poll_cluster() {
  if (const auto exits = cluster_.reap_exited_nodes(); !exits.empty()) {
    const auto& [node, description] = exits.front();
    throw std::runtime_error(fmt::format("{} {}; see {}", get_rig().get_node_name(node),
                                         description, cluster_.get_log_path(node).string()));
  }
  leader_cpu_.sample_process(cluster_.get_pid(leader_));
  sink_cpu_.sample_process(cluster_.get_pid(get_rig().get_sink()));
  if (progress_.is_status_due()) print_status();
}

void Rehearsal::print_status() {
  const auto status = client_.fetch_status(get_rig().get_sink());
  if (!status || !status->show_frame) return;
  progress_.print_status(fmt::format(
      "frame {}, leader {}, {}/{} standbys, {} acknowledgements", status->show_frame->value,
      status->leader ? get_rig().get_node_name(*status->leader) : "none", count_standbys(*status),
      status->surfaces.size(), load_generator_.count_acknowledgements()));
}

Result<ClusterStatus> Rehearsal::check_health() const {
  const auto& rig = get_rig();
  std::vector<ClusterStatus> statuses;
  for (NodeId node; node <= rig.get_sink(); ++node) {
    auto status = client_.fetch_status(node);
    if (!status) return status;
    const auto voter_count = status->healthy_voters.count();
    const auto standby_count = count_standbys(*status);
    if (!status->ready || !status->leader || voter_count < rig.voter_count ||
        standby_count < rig.surfaces.size()) {
      return make_error("{} reports ready={}, {} healthy voters and {} standbys",
                        rig.get_node_name(node), status->ready, voter_count, standby_count);
    }
    // A leader that has just resumed can still report its old term.
    if (node != rig.get_sink() && !statuses.empty() && status->term != statuses.front().term) {
      return make_error("the voters report different terms");
    }
    statuses.push_back(*std::move(status));
  }
  statuses.back().leader = statuses.front().leader;
  statuses.back().term = statuses.front().term;
  return statuses.back();
}

void Rehearsal::shift_evidence_times(Duration offset) {
  const auto shift_times = [=](auto&... times) { ((times += offset), ...); };
  for (auto& attempt : history_.attempts) {
    shift_times(attempt.intended_at, attempt.sent_at, attempt.replied_at);
  }
  for (auto& [voters, interval] : history_.cut_offs) shift_times(interval.start, interval.end);
  for (auto& stall : stalls_) shift_times(stall.start, stall.end);
}

/// The files hold readings of the sink's clock. A history can be too large to convert in a copy.
void Rehearsal::write_evidence_files() {
  const auto sink_offset = clock_offsets_.at(get_rig().get_sink().value);
  const auto& directory = get_config().directory;
  shift_evidence_times(sink_offset);
  write_history_file(directory / kHistoryFileName, history_, get_rig());
  write_stalls_file(directory / kStallsFileName, stalls_);
  shift_evidence_times(-sink_offset);
}

Result<RehearsalResult> run_rehearsal(const RehearsalOptions& options,
                                      const TerminationSignal& termination,
                                      ProgressDisplay& progress, const RehearsalScript& script) {
  std::optional<TemporaryDirectory> temporary_directory;
  const auto directory = options.keep_directory.empty()
                             ? temporary_directory.emplace(get_temporary_parent()).get_path()
                             : options.keep_directory;
  const auto keep_directory = [&] {
    if (temporary_directory) temporary_directory->release_ownership();
    progress.print_event(fmt::format("The cluster directory is kept: {}", directory.string()));
  };
  progress.reset_timer();
  std::optional<TemporaryDirectory> media_directory;
  if (!options.media_parent.empty()) media_directory.emplace(options.media_parent);
  std::optional<MediaGuard> media_guard;
  const auto config = create_cluster(directory, options, media_directory, media_guard);
  if (!config) return tl::unexpected(config.error());
  const auto& rig = config->rig;
  progress.print_event(
      fmt::format("Starting {} voters, {} players for {} surfaces and a sink at {} fps{}; seed {}",
                  rig.voter_count, rig.surfaces.size() * kSlotCount, rig.surfaces.size(),
                  format_frame_rate(rig.frame_rate),
                  options.clock_offsets ? ", with clock offsets" : "", options.seed));
  try {
    Rehearsal rehearsal(*config, options, termination, progress);
    rehearsal.start_show();
    auto result = script(rehearsal);
    if (!result.has_passed() || !temporary_directory) keep_directory();
    return result;
  } catch (const RehearsalInterrupted&) {
    throw;
  } catch (const std::exception&) {
    keep_directory();
    throw;
  }
}

}  // namespace cuelock
