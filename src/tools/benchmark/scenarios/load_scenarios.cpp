// The scenarios that measure the cue path. Apart from the faults of one surface or network, they
// use only the rig's network interfaces and its recording.

#include <algorithm>
#include <cmath>
#include <csignal>
#include <thread>

#include "benchmark/harness/network_cut.h"
#include "benchmark/results/load_counters.h"
#include "benchmark/results/minute_figures.h"
#include "benchmark/scenarios/scenario_scripts.h"
#include "runtime/scheduling.h"
#include "system/address.h"

namespace cuelock {
namespace {

using FractionalSeconds = std::chrono::duration<double>;

constexpr Duration kSurfaceStallPeriod = 100ms;
constexpr Duration kSurfaceStallDuration = 80ms;
constexpr int kSurfaceLossPercent = 70;
constexpr Duration kNetworkCutInterval = 500ms;
/// Longer than every timeout of the protocols, and shorter than TCP's second retransmission.
constexpr Duration kNetworkCutDuration = 300ms;
constexpr std::size_t kCutsPerBurst = 5;
/// A console has 4 requests in flight on average. A request without a connection waits for a new
/// one.
constexpr std::size_t kTourConnectionsPerConsole = 14;
/// Without these limits, the retries and connections after one overload keep the rig overloaded,
/// and the consoles fall behind until memory runs out.
constexpr std::size_t kTourRetryCount = 1;
constexpr std::size_t kTourUnansweredCount = 256;

struct SinkCounters {
  double received_count = 0;
  double sent_count = 0;
  double cpu_seconds = 0;
  /// Of `received_count` and `sent_count`, with their copies on a second network.
  double packet_count = 0;
};

struct LoadSample {
  ShowFrame frame;
  LogIndex last_index;
  /// Of the sinks that have answered.
  std::map<NodeId, SinkCounters> sinks;
  /// Of the load generator's host.
  CoreTimes core_times;
};

LoadSample fetch_load_sample(const ClusterConfig& config) {
  LoadSample sample;
  for (const NodeId sink : config.rig.list_sinks()) {
    const auto metrics = ClusterClient(config).fetch_metrics(sink);
    if (!metrics) continue;
    sample.frame =
        std::max(sample.frame, ShowFrame(std::llround(sum_metric(*metrics, "cuelock_show_frame"))));
    sample.last_index = std::max(
        sample.last_index, LogIndex(std::llround(sum_metric(*metrics, "cuelock_last_index"))));
    auto& counters = sample.sinks[sink] = {sum_metric(*metrics, "cuelock_datagrams_received_total"),
                                           sum_metric(*metrics, "cuelock_datagrams_sent_total"),
                                           sum_metric(*metrics, "cuelock_cpu_seconds_total")};
    counters.packet_count = config.get_node(sink).second_host.empty()
                                ? counters.received_count + counters.sent_count
                                : sum_metric(*metrics, "cuelock_network_datagrams_received_total") +
                                      (2 * counters.sent_count);
  }
  sample.core_times = read_core_times();
  return sample;
}

/// Sends one load, and adds the figures of the cue path to the result.
class LoadMeasurement {
 public:
  /// The figures omit the blanks and the takeovers of `excluded_surface`.
  explicit LoadMeasurement(Benchmark& benchmark, std::optional<SurfaceId> excluded_surface = {})
      : benchmark_(benchmark), rig_(benchmark.get_rig()), excluded_surface_(excluded_surface) {
    if (excluded_surface) benchmark.exclude_from_statistics(*excluded_surface);
  }

  /// Returns at the intended send time of the last submission. `inject_faults` runs meanwhile.
  void send_load(std::vector<Submission> submissions,
                 const std::function<void(TimeInterval)>& inject_faults = {}) {
    measure_load([&] { return benchmark_.start_submissions(std::move(submissions)); },
                 inject_faults);
  }

  /// The same for the load of `start_load`. Returns its interval.
  TimeInterval measure_load(const std::function<TimeInterval()>& start_load,
                            const std::function<void(TimeInterval)>& inject_faults = {}) {
    start_ = fetch_load_sample(benchmark_.get_config());
    if (start_.sinks.empty()) throw std::runtime_error("no sink has returned its metrics");
    const auto interval = start_load();
    load_duration_ = interval.end - interval.start;
    // A status has tens of packets, which would delay the sink's other traffic.
    benchmark_.get_progress().postpone_status(interval.end);
    if (inject_faults) inject_faults(interval);
    benchmark_.get_cluster().sleep_until(interval.end);
    return interval;
  }

  BenchmarkResult finish_show() {
    benchmark_.wait_for_replies();
    end_ = fetch_load_sample(benchmark_.get_config());
    auto result = benchmark_.finish_show(std::bind_front(&LoadMeasurement::observe_tick, this),
                                         std::bind_front(&LoadMeasurement::observe_request, this));
    result.add_figures(list_cue_figures(result));
    result.add_figures(list_rig_figures(result));
    add_sink_figures(result);
    return result;
  }

 private:
  /// "sink_in" is the maximum of "sink0_in" and up, which only a rig with pairs reports.
  void add_sink_figures(BenchmarkResult& result) const {
    std::map<std::string, std::string> maxima;
    for (const auto& [sink, counters] : end_.sinks) {
      for (const auto& [key, value] : list_sink_figures(sink, counters, !result.usage)) {
        if (rig_.has_sink_pairs())
          result.add_figures({{fmt::format("sink{}_{}", rig_.get_sink_index(sink), key), value}});
        auto& maximum = maxima.try_emplace(key, value).first->second;
        if (std::stod(value) > std::stod(maximum)) maximum = value;
      }
    }
    for (const auto& [key, value] : maxima) result.add_figures({{"sink_" + key, value}});
  }

  void observe_tick(const ClosedTick& tick) {
    release_index_ = tick.release_index;
    const bool is_measured = tick.tick > start_.frame;
    if (is_measured) blank_count_ += benchmark_.get_ticks().at(tick.tick).blank_count;
    for (const auto& [player, incarnation, record, verdict] : tick.records) {
      const auto surface = rig_.get_surface(player);
      if (verdict != Verdict::kPresented || surface == excluded_surface_) continue;
      const auto previous_epoch = std::exchange(epochs_.at(surface.value), record.epoch);
      if (is_measured && previous_epoch != record.epoch) ++takeover_count_;
    }
  }

  void observe_request(const verify::LoggedRequest& logged) {
    const auto index = logged.position.index;
    if (index > start_.last_index && index <= release_index_ && logged.is_cue() && !logged.refused)
      cue_frames_.push_back(logged.stamped.assigned_frame);
  }

  /// A backlog that runs after the load has ended lengthens the divisor.
  [[nodiscard]] double compute_execution_rate() const {
    if (cue_frames_.empty()) return 0;
    const auto [first, last] = std::ranges::minmax(cue_frames_);
    const auto duration =
        std::max<Duration>(load_duration_, (last - first + 1) * rig_.frame_rate.get_period());
    return static_cast<double>(cue_frames_.size()) / FractionalSeconds(duration).count();
  }

  [[nodiscard]] std::vector<Figure> list_cue_figures(const BenchmarkResult& result) const {
    const auto& cues = result.cues;
    return {
        make_decimal_figure("on_frame_pct",
                            cues.compute_percent(cues.acknowledged_count - cues.deferred_count), 2),
        make_worst_time_figure("worst_ms", cues, rig_),
        make_decimal_figure("ran_per_s", compute_execution_rate(), 0),
        make_figure("deferred", cues.deferred_count), make_figure("refused", cues.refused_count)};
  }

  [[nodiscard]] std::vector<Figure> list_rig_figures(const BenchmarkResult& result) const {
    const auto steal_time = end_.core_times.steal_time - start_.core_times.steal_time;
    const auto total_time = end_.core_times.total_time - start_.core_times.total_time;
    return {make_figure("blanks", blank_count_), make_figure("takeovers", takeover_count_),
            make_figure("reschedules", result.reschedule_count),
            make_decimal_figure("steal_pct",
                                100.0 * static_cast<double>(steal_time) /
                                    static_cast<double>(std::max<std::int64_t>(total_time, 1)),
                                1)};
  }

  /// Empty if the counters of `sink` do not span the load.
  [[nodiscard]] std::vector<Figure> list_sink_figures(NodeId sink, const SinkCounters& end,
                                                      bool includes_cpu) const {
    if (!start_.sinks.contains(sink) || start_.sinks.at(sink).sent_count > end.sent_count)
      return {};
    const SinkCounters& start = start_.sinks.at(sink);
    const auto tick_count = std::max<std::int64_t>(end_.frame - start_.frame, 1);
    const auto surface_tick_count = static_cast<double>(
        tick_count * std::ssize(rig_.get_pair_surfaces(rig_.get_pair(sink)).to_vector()));
    std::vector figures{
        make_decimal_figure("in", (end.received_count - start.received_count) / surface_tick_count,
                            2),
        make_decimal_figure("out", (end.sent_count - start.sent_count) / surface_tick_count, 2)};
    const FractionalSeconds duration = tick_count * rig_.frame_rate.get_period();
    figures.push_back(make_decimal_figure(
        "packets_per_s", (end.packet_count - start.packet_count) / duration.count(), 0));
    if (includes_cpu) {
      figures.push_back(make_decimal_figure(
          "cpu_pct", 100 * (end.cpu_seconds - start.cpu_seconds) / duration.count(), 1));
    }
    return figures;
  }

  Benchmark& benchmark_;
  const Rig& rig_;
  const std::optional<SurfaceId> excluded_surface_;
  LoadSample start_;
  LoadSample end_;
  Duration load_duration_{};
  /// The last presented epoch of each surface.
  std::vector<Epoch> epochs_{rig_.surfaces.size()};
  LogIndex release_index_;
  std::int64_t blank_count_ = 0;
  std::int64_t takeover_count_ = 0;
  /// The assigned frames of the cues that ran.
  std::vector<ShowFrame> cue_frames_;
};

BenchmarkResult measure_load(Benchmark& benchmark, std::vector<Submission> submissions) {
  LoadMeasurement measurement(benchmark);
  measurement.send_load(std::move(submissions));
  return measurement.finish_show();
}

std::vector<Submission> plan_pattern(Benchmark& benchmark, const LoadPattern& pattern) {
  return plan_load(pattern, benchmark.get_rig().frame_rate.get_period(), benchmark.get_workload());
}

/// With an `array_count` of 0, each cue is a separate request.
std::vector<Submission> plan_bursts(Benchmark& benchmark, std::size_t array_count) {
  return plan_pattern(benchmark, {.burst_count = benchmark.get_burst_count(100),
                                  .burst_size = benchmark.get_options().burst_size,
                                  .burst_interval = kBurstInterval,
                                  .as_array = array_count > 0,
                                  .array_count = array_count});
}

std::vector<Submission> plan_cue_stream(Benchmark& benchmark) {
  const auto& options = benchmark.get_options();
  return disable_retries(plan_stream(options.cue_rate.value() * options.duration_seconds.value(),
                                     options.get_duration(), benchmark.get_workload()));
}

/// Leaves the players running when it returns.
void stall_players(const std::stop_token& stop_token, LocalCluster& cluster, SurfaceId surface) {
  set_thread_priority(Priority::kSink);
  const auto signal_players = [&](int signal) {
    for (std::size_t slot = 0; slot < kSlotCount; ++slot)
      cluster.signal_node(cluster.get_config().rig.get_player(surface, slot), signal);
  };
  for (auto time = std::chrono::steady_clock::now(); !stop_token.stop_requested();
       time += kSurfaceStallPeriod) {
    std::this_thread::sleep_until(time);
    signal_players(SIGSTOP);
    std::this_thread::sleep_until(time + kSurfaceStallDuration);
    signal_players(SIGCONT);
  }
}

}  // namespace

std::vector<Submission> plan_show_traffic(Benchmark& benchmark, Duration duration,
                                          Duration burst_offset) {
  const auto& options = benchmark.get_options();
  auto submissions =
      plan_stream(options.cue_rate.value() * duration / 1s, duration, benchmark.get_workload());
  const LoadPattern bursts{
      .burst_count = static_cast<std::size_t>(((duration - burst_offset - 1ns) / 1s) + 1),
      .burst_size = options.burst_size,
      .burst_interval = 1s,
      .as_array = true,
      .array_count = options.console_count};
  for (auto& array :
       plan_load(bursts, benchmark.get_rig().frame_rate.get_period(), benchmark.get_workload())) {
    submissions.emplace_back(std::move(array)).offset += burst_offset;
  }
  std::ranges::stable_sort(submissions, {}, &Submission::offset);
  for (auto& submission : submissions) submission.has_copy = true;
  return submissions;
}

BenchmarkResult run_single_cue(Benchmark& benchmark) {
  return measure_load(benchmark,
                      plan_pattern(benchmark, {.burst_count = benchmark.get_burst_count(1000),
                                               .burst_interval = 10ms}));
}

BenchmarkResult run_burst_array(Benchmark& benchmark) {
  return measure_load(benchmark, plan_bursts(benchmark, 1));
}

BenchmarkResult run_burst_separate(Benchmark& benchmark) {
  return measure_load(benchmark, plan_bursts(benchmark, 0));
}

BenchmarkResult run_burst_consoles(Benchmark& benchmark) {
  return measure_load(benchmark, plan_bursts(benchmark, benchmark.get_options().console_count));
}

BenchmarkResult run_burst_spread(Benchmark& benchmark) {
  const auto burst_size = benchmark.get_options().burst_size;
  const LoadPattern pattern{.burst_count = benchmark.get_burst_count(20),
                            .burst_size = burst_size,
                            .burst_interval = 1s,
                            .cue_interval = Duration(1s) / static_cast<std::int64_t>(burst_size)};
  return measure_load(benchmark, plan_pattern(benchmark, pattern));
}

BenchmarkResult run_stream(Benchmark& benchmark) {
  return measure_load(benchmark, plan_cue_stream(benchmark));
}

BenchmarkResult run_slow_surface(Benchmark& benchmark) {
  const auto surface = benchmark.get_workload().draw_surface();
  benchmark.get_workload().exclude_surface(surface);
  auto submissions = plan_cue_stream(benchmark);
  LoadMeasurement measurement(benchmark, surface);
  {
    const std::jthread thread(stall_players, std::ref(benchmark.get_cluster()), surface);
    measurement.send_load(std::move(submissions));
  }
  return measurement.finish_show();
}

BenchmarkResult run_lossy_surface(Benchmark& benchmark) {
  const auto surface = benchmark.get_workload().draw_surface();
  benchmark.get_workload().exclude_surface(surface);
  auto submissions = plan_cue_stream(benchmark);
  LoadMeasurement measurement(benchmark, surface);
  start_packet_loss(benchmark.get_config(), surface, kSurfaceLossPercent);
  measurement.send_load(std::move(submissions));
  NetworkCut::end_cut();
  return measurement.finish_show();
}

BenchmarkResult run_network_loss(Benchmark& benchmark) {
  const auto cut_count =
      static_cast<std::size_t>(benchmark.get_options().get_duration() / kNetworkCutInterval);
  const auto cut_offsets = list_send_offsets(cut_count, kNetworkCutInterval,
                                             benchmark.get_rig().frame_rate.get_period());
  auto submissions = plan_cue_stream(benchmark);
  // A burst is in flight when its cut begins. kCutsPerBurst is odd, so the networks take turns.
  for (std::size_t index = 0; index < cut_count; index += kCutsPerBurst) {
    const LoadPattern burst{.burst_size = benchmark.get_options().burst_size, .as_array = true};
    submissions.push_back(plan_pattern(benchmark, burst).front());
    submissions.back().offset = cut_offsets[index];
  }
  std::ranges::stable_sort(submissions, {}, &Submission::offset);
  for (auto& submission : submissions) submission.has_copy = true;
  benchmark.reconnect_consoles_redundantly();

  LoadMeasurement measurement(benchmark);
  measurement.send_load(std::move(submissions), [&](TimeInterval interval) {
    for (std::size_t index = 0; index < cut_count; ++index) {
      NetworkCut cut(benchmark.get_config(), index % kMaxNetworkCount);
      benchmark.get_cluster().sleep_until(interval.start + cut_offsets[index]);
      cut.start_cut();
      benchmark.get_cluster().sleep_until(interval.start + cut_offsets[index] +
                                          kNetworkCutDuration);
      NetworkCut::end_cut();
    }
  });
  auto result = measurement.finish_show();
  result.add_figures({make_figure("cuts", static_cast<std::int64_t>(cut_count))});
  return result;
}

BenchmarkResult run_tour(Benchmark& benchmark) {
  const auto& options = benchmark.get_options();
  std::unordered_set<std::string> array_ids;
  const auto plan_part = [&](Duration duration) {
    auto submissions = plan_show_traffic(benchmark, duration, kBurstInterval);
    for (auto& submission : submissions) {
      submission.max_retry_count = kTourRetryCount;
      submission.max_unanswered_count = kTourUnansweredCount;
      if (submission.cues.size() == 1) continue;
      for (const auto& cue : submission.cues) array_ids.insert(cue.request_id);
    }
    return submissions;
  };
  benchmark.reconnect_consoles_redundantly(kTourConnectionsPerConsole * options.console_count);
  LoadMeasurement measurement(benchmark);
  const auto interval = measurement.measure_load(
      [&] { return benchmark.run_load(options.get_duration(), plan_part); });
  auto result = measurement.finish_show();
  for (const bool is_array : {false, true}) {
    const auto cues = compute_cue_statistics(benchmark.list_cues([&](const std::string& id) {
      return array_ids.contains(id) == is_array;
    }),
                                             benchmark.get_ticks(), benchmark.get_rig());
    result.add_figures({make_decimal_figure(is_array ? "array_on_time_pct" : "single_on_time_pct",
                                            cues.get_on_time_percent(), 2)});
  }
  for (const auto& line : benchmark.list_defects()) benchmark.get_progress().print_text(line);
  if (options.get_duration() <= 1min) return result;
  for (const auto& figures : list_minute_figures(benchmark.list_cues(), benchmark.get_ticks(),
                                                 interval, benchmark.get_rig()))
    benchmark.get_progress().print_text(format_figures(figures).substr(1));
  return result;
}

}  // namespace cuelock
