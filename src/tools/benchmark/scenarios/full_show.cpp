// A whole night in real time. It is a sequence of segments, each of cues and bursts at random times
// and then one fault. Timecode songs play independently of the segments.

#include <algorithm>
#include <array>

#include "benchmark/harness/cluster_setup.h"
#include "benchmark/scenarios/scenario_scripts.h"
#include "benchmark/scenarios/show_steps.h"
#include "benchmark/scenarios/timecode_songs.h"
#include "system/clock.h"

namespace cuelock {
namespace {

// A shorter show has the same load in less time.
constexpr std::int64_t kCueCount = 2500;
constexpr std::int64_t kBurstCount = 30;
/// Every this many cues, one is a GO for the next of the sample show's cues.
constexpr std::int64_t kGoPeriod = 4;
constexpr Duration kMeanFaultInterval = 1min;
constexpr std::array kFaults{stall_primary, kill_leader_in_burst, cut_off_minority,
                             kill_primary_in_fade, restart_empty_standby};
/// The verifying standby restarts at this time, or after 12/13 of a shorter show. That leaves 10
/// minutes for its pass in a show of 130.
constexpr Duration kRecoveryTime = 2h;
constexpr Duration kMediaPollInterval = 1s;
constexpr Duration kPassTimeoutAfterShow = 30min;

class FullShow {
 public:
  explicit FullShow(Benchmark& benchmark)
      : benchmark_(benchmark),
        workload_(benchmark.get_workload()),
        duration_(benchmark.get_options().get_duration()),
        segment_count_(std::max(duration_ / kMeanFaultInterval, std::ssize(kFaults)) + 1),
        recovery_time_(start_ + std::min(kRecoveryTime, duration_ * 12 / 13)) {}

  [[nodiscard]] BenchmarkResult run_show();

 private:
  /// The load of segment `index`, at random offsets below `length`.
  [[nodiscard]] std::vector<Submission> plan_segment(std::int64_t index, Duration length);
  void inject_next_fault();
  /// Also starts and observes the recovery of the verifying standby.
  void sleep_until(LocalTime deadline);
  void start_recovery();
  void wait_for_recovery();
  void add_verifier_figures(BenchmarkResult& result) const;

  Benchmark& benchmark_;
  SupervisedCluster& cluster_ = benchmark_.get_cluster();
  Workload& workload_;
  const Duration duration_;
  const std::int64_t segment_count_;
  const LocalTime start_ = read_slewed_clock();
  std::int64_t cue_count_ = 0;
  std::int64_t burst_count_ = 0;
  /// Faults are drawn without replacement, so that even a short show has every kind.
  std::vector<void (*)(Benchmark&)> remaining_faults_;

  LocalTime recovery_time_;
  std::optional<NodeId> verifying_standby_;
  std::optional<Duration> pass_duration_;
};

BenchmarkResult FullShow::run_show() {
  MemoryTrend memory(cluster_);
  const SongPlan songs(benchmark_.get_options());
  const auto generator = start_timecode_generator(benchmark_.get_config(), songs, start_);
  const auto mean_length = duration_ / segment_count_;
  for (std::int64_t index = 0; index < segment_count_; ++index) {
    if (index > 0) inject_next_fault();
    if (index == segment_count_ / 2) memory.add_sample("middle");
    auto end = start_ + duration_ - (mean_length * (segment_count_ - index - 1));
    if (index + 1 < segment_count_) end -= workload_.draw_duration(0s, mean_length / 2);
    auto submissions = plan_segment(index, std::max(end - read_slewed_clock(), Duration()));
    benchmark_.start_submissions(std::move(submissions));
    sleep_until(end);
    benchmark_.wait_for_replies();
  }
  sleep_until(start_ + songs.get_duration());
  wait_for_recovery();
  memory.add_sample("end");
  const auto real_duration = read_slewed_clock() - start_;

  std::int64_t cue_sequence = 0;
  auto result = benchmark_.finish_show([&](const ClosedTick& tick) {
    const auto presented =
        std::ranges::find(tick.records, Verdict::kPresented, &ClassifiedRecord::verdict);
    if (presented != tick.records.end()) cue_sequence = presented->record.cue_sequence;
  });
  // Each request runs one cue, so the rest of the sequence is due to timecode.
  const auto timecode_cue_count = cue_sequence - result.report.cues.released_count;
  if (timecode_cue_count != songs.count_cues()) {
    result.missing_evidence.push_back(
        fmt::format("exactly {} timecode cues; {} ran", songs.count_cues(), timecode_cue_count));
  }
  const auto media_bytes = benchmark_.get_config().manifest.count_bytes();
  result.add_figures({make_figure("duration_s", real_duration / 1s),
                      make_figure("faults", segment_count_),
                      make_figure("timecode_cues", timecode_cue_count),
                      make_figure("media_bytes", static_cast<std::int64_t>(media_bytes)),
                      make_figure("media_pass_s", pass_duration_.value() / 1s),
                      make_figure("blank_ticks", result.report.ticks.defects.blank)});
  add_takeover_figures(result);
  result.add_figures(memory.list_figures());
  add_verifier_figures(result);
  for (const auto& line : benchmark_.list_defects()) benchmark_.get_progress().print_text(line);
  return result;
}

std::vector<Submission> FullShow::plan_segment(std::int64_t index, Duration length) {
  std::vector<Submission> submissions;
  for (; cue_count_ < kCueCount * (index + 1) / segment_count_; ++cue_count_) {
    const auto cue_number = get_sample_cue_number(cue_count_ / kGoPeriod);
    const auto cue =
        cue_count_ % kGoPeriod == 0 ? workload_.make_go(cue_number) : workload_.generate_cue();
    submissions.push_back({.offset = workload_.draw_duration(0s, length), .cues = {cue}});
  }
  const auto burst_size = benchmark_.get_options().burst_size;
  const std::array<LoadPattern, 3> patterns{
      {{.burst_size = burst_size, .as_array = true},
       {.burst_size = burst_size},
       {.burst_size = burst_size,
        .cue_interval = Duration(1s) / static_cast<std::int64_t>(burst_size)}}};
  for (; burst_count_ < kBurstCount * (index + 1) / segment_count_; ++burst_count_) {
    const auto offset = workload_.draw_duration(0s, length);
    for (auto& submission : plan_load(patterns.at(burst_count_ % patterns.size()),
                                      benchmark_.get_rig().frame_rate.get_period(), workload_)) {
      submission.offset += offset;
      submissions.push_back(std::move(submission));
    }
  }
  std::ranges::sort(submissions, {}, &Submission::offset);
  return submissions;
}

void FullShow::inject_next_fault() {
  if (remaining_faults_.empty()) remaining_faults_.assign(kFaults.begin(), kFaults.end());
  const auto fault =
      remaining_faults_.begin() + workload_.draw_integer(0, std::ssize(remaining_faults_) - 1);
  (*fault)(benchmark_);
  remaining_faults_.erase(fault);
  benchmark_.wait_for_replies();
  benchmark_.reconnect_consoles();
}

void FullShow::sleep_until(LocalTime deadline) {
  if (!verifying_standby_ && recovery_time_ <= deadline) start_recovery();
  while (verifying_standby_ && !pass_duration_ && read_slewed_clock() < deadline) {
    cluster_.sleep_until(std::min(deadline, read_slewed_clock() + kMediaPollInterval));
    const auto status = cluster_.fetch_media_status(*verifying_standby_);
    if (status.total_bytes == 0 || status.verified_bytes < status.total_bytes) continue;
    pass_duration_ = read_slewed_clock() - recovery_time_;
    benchmark_.get_progress().print_event("       The standby has verified its media");
  }
  cluster_.sleep_until(deadline);
}

void FullShow::start_recovery() {
  cluster_.sleep_until(recovery_time_);
  recovery_time_ = read_slewed_clock();
  const auto& config = benchmark_.get_config();
  const auto standby = verifying_standby_.emplace(benchmark_.draw_standby());
  benchmark_.get_progress().print_event(fmt::format(
      "Fault: standby {} restarts empty and verifies its media", config.get_node(standby).name));
  // Another restart would begin the pass again.
  benchmark_.exempt_from_faults(config.rig.get_surface(standby));
  select_verifying_player(config, standby);
  append_timecode_readers(config);
  cluster_.kill_player(standby);
  cluster_.clear_data_directory(standby);
  cluster_.start_node(standby);
  cluster_.wait_until_healthy();
  benchmark_.record_fault(
      {"the restart of the verifying standby", {recovery_time_, read_slewed_clock()}});
}

void FullShow::wait_for_recovery() {
  while (!pass_duration_) {
    if (read_slewed_clock() > start_ + duration_ + kPassTimeoutAfterShow) {
      throw std::runtime_error(fmt::format("the media is not verified {} minutes after the show",
                                           kPassTimeoutAfterShow / 1min));
    }
    sleep_until(read_slewed_clock() + kMediaPollInterval);
  }
}

void FullShow::add_verifier_figures(BenchmarkResult& result) const {
  const auto& config = benchmark_.get_config();
  benchmark_.get_progress().print_event("Measuring `cuelock verify`");
  const auto usage = measure_command(config.directory, {"verify", config.directory});
  if (!usage.succeeded) result.missing_evidence.emplace_back("exit status 0 of `cuelock verify`");
  const auto recorded_time = result.report.ticks.tick_count * config.rig.frame_rate.get_period();
  result.add_figures({make_figure("verify_speedup", recorded_time / usage.elapsed_time),
                      make_memory_figure("verify_rss_mb", usage.peak_rss_kb)});
}

}  // namespace

BenchmarkResult run_full_show(Benchmark& benchmark) {
  return FullShow(benchmark).run_show();
}

}  // namespace cuelock
