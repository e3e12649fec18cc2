#include "benchmark/harness/phase_comparison.h"

#include <algorithm>
#include <csignal>

#include "system/clock.h"

namespace cuelock {
namespace {

/// The time from the end of a batch to the first burst of the next.
constexpr Duration kBatchPreparationTime = 20ms;
constexpr Duration kConditionPollInterval = 10ms;
/// A player that starts at most this long before a burst catches up during it.
constexpr Duration kMaxStartAdvance = 20ms;
constexpr Duration kStandbyTimeout = 30s;

struct PhaseStatistics {
  Percentiles latency;
  std::int64_t deferral_count = 0;
  std::int64_t takeover_count = 0;
  std::int64_t defect_count = 0;
};

bool contains_time(std::span<const TimeInterval> batches, LocalTime time) {
  const auto batch = std::ranges::lower_bound(batches, time, {}, &TimeInterval::end);
  return batch != batches.end() && batch->contains(time);
}

/// Cues count in `compared_count` equidistant elements of `batches`, and ticks in all of them.
PhaseStatistics compute_phase_statistics(std::span<const TimeInterval> batches,
                                         std::size_t compared_count,
                                         std::span<const ClientAttempt> attempts,
                                         const Benchmark& benchmark,
                                         const VerificationReport& report) {
  const TickSummaries& ticks = benchmark.get_ticks();
  std::vector<TimeInterval> compared_batches(compared_count);
  for (std::size_t index = 0; index < compared_count; ++index) {
    compared_batches[index] = batches[index * batches.size() / compared_count];
  }
  const auto is_compared = [&](const ClientAttempt& attempt) {
    return contains_time(compared_batches, attempt.intended_at);
  };
  PhaseStatistics statistics{benchmark.compute_statistics(is_compared).acknowledgement_latency};
  statistics.deferral_count = std::ranges::count_if(attempts, [&](const ClientAttempt& attempt) {
    const auto frame = get_acknowledged_frame(attempt);
    return frame && *frame > attempt.reply.value().requested_frame && is_compared(attempt);
  });
  statistics.defect_count = std::ranges::count_if(ticks, [&](const auto& entry) {
    return entry.second.defective && contains_time(batches, entry.second.nominal_start);
  });
  for (const auto& takeover : report.ticks.takeovers) {
    if (contains_time(batches, ticks.at(takeover.tick).nominal_start)) ++statistics.takeover_count;
  }
  return statistics;
}

}  // namespace

PhaseComparison::PhaseComparison(Benchmark& benchmark, std::size_t default_burst_count)
    : benchmark_(benchmark),
      control_batch_count_((benchmark.get_burst_count(default_burst_count) + kBatchBurstCount - 1) /
                           kBatchBurstCount) {}

void PhaseComparison::run_alternating(const PhaseScript& treatment) {
  while (control_batches_.size() < control_batch_count_) {
    run_treatment(treatment);
    extend_control(treatment_batches_.size());
  }
}

void PhaseComparison::run_between_controls(const PhaseScript& treatment) {
  extend_control(control_batch_count_ / 2);
  run_treatment(treatment);
  extend_control(control_batch_count_);
}

void PhaseComparison::run_after_control(const PhaseScript& treatment) {
  extend_control(control_batch_count_);
  while (treatment_batches_.size() < control_batch_count_) run_treatment(treatment);
}

void PhaseComparison::run_uncompared(const PhaseScript& script) {
  phase_batches_.clear();
  start_batch();
  script();
  cluster_.sleep_until(get_batch_end());
}

void PhaseComparison::run_treatment(const PhaseScript& script) {
  run_uncompared(script);
  std::ranges::copy(phase_batches_, std::back_inserter(treatment_batches_));
}

void PhaseComparison::extend_control(std::size_t batch_count) {
  while (control_batches_.size() < batch_count) {
    run_uncompared([] {});
    control_batches_.push_back(phase_batches_.front());
  }
}

void PhaseComparison::start_batch() {
  const auto start = read_slewed_clock();
  const auto load = benchmark_.start_load({.burst_count = kBatchBurstCount,
                                           .burst_size = benchmark_.get_options().burst_size,
                                           .burst_interval = kBurstInterval});
  phase_batches_.push_back({start, load.end + kBurstInterval - kBatchPreparationTime});
  burst_times_.clear();
  const auto period = benchmark_.get_rig().frame_rate.get_period();
  for (const auto offset : list_send_offsets(kBatchBurstCount, kBurstInterval, period)) {
    burst_times_.push_back(load.start + offset);
  }
}

void PhaseComparison::sleep_until(LocalTime deadline) {
  while (get_batch_end() < deadline) {
    cluster_.sleep_until(get_batch_end());
    start_batch();
  }
  cluster_.sleep_until(deadline);
}

LocalTime PhaseComparison::wait_until(std::string_view description, Duration timeout,
                                      const std::function<bool()>& condition) {
  const auto deadline = read_slewed_clock() + timeout;
  while (!condition()) {
    if (read_slewed_clock() > deadline) {
      throw std::runtime_error(
          fmt::format("timeout after {} s of waiting for {}", timeout / 1s, description));
    }
    sleep_until(read_slewed_clock() + kConditionPollInterval);
  }
  return read_slewed_clock();
}

LocalTime PhaseComparison::restart_players(const std::vector<NodeId>& players,
                                           const std::function<void()>& before_start) {
  for (const auto player : players) cluster_.signal_node(player, SIGKILL);
  for (const auto player : players) cluster_.kill_node(player);
  // This waits for the expiry of every killed player's records.
  cluster_.kill_player(players.at(0));
  for (const auto player : players) cluster_.clear_data_directory(player);
  if (before_start) before_start();

  const auto advance = benchmark_.get_workload().draw_duration(0s, kMaxStartAdvance);
  const auto burst_time = std::ranges::lower_bound(burst_times_, read_slewed_clock() + advance);
  sleep_until(burst_time != burst_times_.end() ? *burst_time - advance : get_batch_end() + 1ns);
  const auto first_start = read_slewed_clock();
  for (const auto player : players) {
    starts_without_record_.emplace_back(player, read_slewed_clock());
    cluster_.start_node(player);
    sleep_until(read_slewed_clock());  // Starts the next batch if it is due.
  }
  return first_start;
}

void PhaseComparison::wait_for_standbys() {
  // Status requests during the batch would be a load that the control does not have.
  sleep_until(get_batch_end());
  wait_until("a standby on every surface", kStandbyTimeout, [this] {
    return std::ranges::all_of(cluster_.fetch_sink_status().surfaces,
                               [](const auto& surface) { return surface.standby.has_value(); });
  });
}

void PhaseComparison::observe_tick(const ClosedTick& tick) {
  const TickSummary& summary = benchmark_.get_ticks().at(tick.tick);
  std::erase_if(starts_without_record_, [&](const auto& start) {
    const auto delay = summary.nominal_start + tick.lateness - start.second;
    const bool has_record =
        delay > 0s && std::ranges::any_of(tick.records, [&](const ClassifiedRecord& record) {
          return record.player == start.first &&
                 (record.verdict == Verdict::kStandby || record.verdict == Verdict::kPresented);
        });
    if (has_record) first_record_delays_.push_back(delay);
    return has_record;
  });
}

BenchmarkResult PhaseComparison::finish_show(const std::vector<Figure>& figures) {
  const auto& attempts = benchmark_.wait_for_replies();
  auto result = benchmark_.finish_show(std::bind_front(&PhaseComparison::observe_tick, this));
  const auto& rig = benchmark_.get_rig();
  for (const auto& [player, start] : starts_without_record_) {
    result.missing_evidence.push_back(
        fmt::format("a good record from the restarted {}", rig.get_node_name(player)));
  }
  const auto compared_count = std::min(control_batches_.size(), treatment_batches_.size());
  const auto control = compute_phase_statistics(control_batches_, compared_count, attempts,
                                                benchmark_, result.report);
  const auto treatment = compute_phase_statistics(treatment_batches_, compared_count, attempts,
                                                  benchmark_, result.report);
  if (control.latency.p99 == 0s || treatment.latency.p99 == 0s) {
    result.missing_evidence.emplace_back("an acknowledgement in both control and treatment");
    return result;
  }
  const auto count_bursts = [](std::size_t batch_count) {
    return static_cast<std::int64_t>(batch_count * kBatchBurstCount);
  };
  result.scenario_figures = {
      make_figure("compared_bursts", count_bursts(compared_count)),
      make_figure("treatment_bursts", count_bursts(treatment_batches_.size())),
      make_figure("control_p50_ms", control.latency.p50),
      make_figure("treatment_p50_ms", treatment.latency.p50),
      make_figure("control_p99_ms", control.latency.p99),
      make_figure("treatment_p99_ms", treatment.latency.p99),
      make_decimal_figure("p99_ratio", 1.0 * treatment.latency.p99 / control.latency.p99, 2),
      make_figure("control_deferrals", control.deferral_count),
      make_figure("treatment_deferrals", treatment.deferral_count),
      make_figure("control_takeovers", control.takeover_count),
      make_figure("treatment_takeovers", treatment.takeover_count),
      make_figure("control_defects", control.defect_count),
      make_figure("treatment_defects", treatment.defect_count),
      make_figure("deferrals", result.report.cues.deferred_count)};
  if (!first_record_delays_.empty()) {
    const auto delay = compute_percentiles(first_record_delays_);
    result.add_figures({make_figure("restarts", std::ssize(first_record_delays_)),
                        make_figure("first_record_p50_ms", delay.p50),
                        make_figure("first_record_max_ms", delay.max)});
  }
  result.add_figures(figures);
  return result;
}

}  // namespace cuelock
