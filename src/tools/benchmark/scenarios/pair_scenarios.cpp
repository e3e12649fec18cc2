// Silent faults of a sink or a rack, at each phase of the tick and under a show's traffic.

#include <algorithm>
#include <csignal>
#include <ranges>

#include "benchmark/harness/network_cut.h"
#include "benchmark/load/fader_load.h"
#include "benchmark/scenarios/scenario_scripts.h"
#include "runtime/scheduling.h"
#include "system/clock.h"

namespace cuelock {
namespace {

constexpr std::size_t kDefaultPhaseCount = 50;
constexpr Duration kLoadBeforeFault = 100ms;
/// The load also covers the return of the nodes.
constexpr Duration kLoadAfterFault = 500ms;
constexpr Duration kSingleFaultDuration = 300ms;
constexpr Duration kRepeatedFaultDuration = 1s;
constexpr Duration kFaderSettlingTime = 200ms;
constexpr int kRackLossPercent = 20;

struct FaultTarget {
  /// Prefixes the figures.
  std::string role;
  std::vector<NodeId> nodes;
};

/// Roles move between the trials, so the targets are selected by role.
std::vector<FaultTarget> list_sink_targets(const Rig& rig, const ClusterStatus& status) {
  const NodeId arbiter = status.arbiter.value();
  std::vector<FaultTarget> targets{{"arbiter", {arbiter}}};
  for (const NodeId sink : rig.list_sinks()) {
    if (sink != arbiter) targets.push_back({"other", {sink}});
  }
  return targets;
}

std::vector<FaultTarget> list_rack_targets(const ClusterConfig& config,
                                           const ClusterStatus& status) {
  std::map<std::string, FaultTarget> racks;
  for (const NodeConfig& node : config.nodes)
    racks.try_emplace(node.rack, "other").first->second.nodes.push_back(node.id);
  racks.at(config.get_node(status.leader.value()).rack).role = "leader";
  racks.at(config.get_node(status.arbiter.value()).rack).role = "arbiter";
  std::vector<FaultTarget> targets;
  std::ranges::move(racks | std::views::values, std::back_inserter(targets));
  std::ranges::stable_sort(targets, {}, &FaultTarget::role);
  return targets;
}

/// Each connection fetches a status. Hundreds at once would starve players that share the cores.
void connect_consoles(Benchmark& benchmark) {
  constexpr std::size_t kConnectionsPerConsole = 4;
  benchmark.reconnect_consoles_redundantly(kConnectionsPerConsole *
                                           benchmark.get_options().console_count);
}

BenchmarkResult finish_fader_show(Benchmark& benchmark, FaderLoad& faders) {
  const auto reset = benchmark.get_workload().make_cue(faders.stop_moves());
  // A voter may still hold the last moves.
  benchmark.get_cluster().sleep_for(kFaderSettlingTime);
  benchmark.exclude_from_statistics(reset);
  std::ignore = benchmark.submit_cue(reset);
  std::int64_t move_count = 0;
  auto result = benchmark.finish_show({}, [&](const verify::LoggedRequest& logged) {
    const auto* cue = std::get_if<Cue>(&logged.stamped.request.command);
    if (cue != nullptr && logged.acknowledged) move_count += std::ssize(cue->move_times);
  });
  if (move_count == 0) result.missing_evidence.emplace_back("a logged fader move");
  for (const auto& line : benchmark.list_defects()) benchmark.get_progress().print_text(line);
  result.add_figures({make_worst_time_figure("worst_ms", result.cues, benchmark.get_rig()),
                      make_figure("deferred", result.cues.deferred_count),
                      make_figure("refusals", result.cues.refusal_count),
                      make_figure("blank_ticks", result.report.ticks.defects.blank),
                      make_figure("logged_moves", move_count)});
  return result;
}

class FaultTrials {
 public:
  FaultTrials(Benchmark& benchmark, PairFault fault) : benchmark_(benchmark), fault_(fault) {}

  BenchmarkResult run_trials() {
    const auto phase_count =
        static_cast<std::int64_t>(benchmark_.get_burst_count(kDefaultPhaseCount));
    const auto target_count = list_targets(cluster_.wait_until_healthy()).size();
    FaderLoad faders(benchmark_.get_config());
    for (std::int64_t phase = 0; phase < phase_count; ++phase) {
      for (std::size_t index = 0; index < target_count; ++index)
        run_trial(index, period_ * phase / phase_count);
    }
    auto result = finish_fader_show(benchmark_, faders);
    const auto recovery = compute_percentiles(recovery_times_);
    result.add_figures({make_figure("trials", std::ssize(recovery_times_)),
                        make_figure("recovery_p50_ms", recovery.p50),
                        make_figure("recovery_max_ms", recovery.max)});
    for (const auto& [role, intervals] : load_intervals_) {
      const auto cues = benchmark_.compute_statistics([&](const ClientAttempt& attempt) {
        return std::ranges::any_of(intervals, [&](const TimeInterval& interval) {
          return interval.contains(attempt.intended_at);
        });
      });
      result.add_figures({make_worst_time_figure(role + "_worst_ms", cues, benchmark_.get_rig())});
    }
    return result;
  }

 private:
  [[nodiscard]] std::vector<FaultTarget> list_targets(const ClusterStatus& status) const {
    return fault_.affects_rack ? list_rack_targets(benchmark_.get_config(), status)
                               : list_sink_targets(benchmark_.get_rig(), status);
  }

  void run_trial(std::size_t target_index, Duration phase) {
    const auto [role, nodes] = list_targets(cluster_.wait_until_healthy()).at(target_index);
    // A console whose only voter is silent would measure its own timeout.
    connect_consoles(benchmark_);
    const Duration duration = fault_.is_repeated || fault_.kind == FaultKind::kLoss
                                  ? kRepeatedFaultDuration
                                  : kSingleFaultDuration;
    // The fault finds the cues of this burst at any step of the cue path.
    const auto burst_offset = kLoadBeforeFault + workload_.draw_duration(-period_, period_);
    const auto load = benchmark_.start_submissions(
        plan_show_traffic(benchmark_, kLoadBeforeFault + duration + kLoadAfterFault, burst_offset));
    benchmark_.get_progress().postpone_status(load.end);
    // The show clock runs at this clock's rate, so the phases differ from the tick's by a constant.
    auto start = load.start + kLoadBeforeFault - (period_ / 2);
    start += period_ - ((start.time_since_epoch() - phase) % period_);

    set_thread_priority(Priority::kSink);  // A burst can keep every core busy.
    for (auto time = start; time < start + duration;) {
      // Repeated faults and their gaps lie on both sides of the times for exclusion and admission.
      inject_fault(nodes, time, fault_.is_repeated ? workload_.draw_duration(2ms, 80ms) : duration);
      time = read_slewed_clock() + workload_.draw_duration(20ms, 200ms);
    }
    set_thread_priority(Priority::kNormal);
    const auto end = read_slewed_clock();
    if (fault_.kind == FaultKind::kKill) cluster_.start_nodes(nodes);
    cluster_.wait_until_healthy();
    recovery_times_.push_back(read_slewed_clock() - end);
    benchmark_.wait_for_replies();
    const auto term = cluster_.wait_until_healthy().term;
    benchmark_.record_fault(
        {.description = fmt::format("a fault of the target \"{}\"", role),
         .interval = {start, read_slewed_clock()},
         .final_term = term,
         .nodes = nodes,
         .excludes_sinks = !fault_.is_repeated && fault_.kind != FaultKind::kLoss});
    load_intervals_[role].push_back(load);
  }

  /// Returns when the fault has ended. Killed nodes are then still down.
  void inject_fault(const std::vector<NodeId>& nodes, LocalTime start, Duration duration) {
    using enum FaultKind;
    const auto signal_nodes = [&](int signal) {
      for (const NodeId node : nodes) cluster_.signal_node(node, signal);
    };
    if (fault_.kind == kPause) {
      cluster_.sleep_until(start);
      signal_nodes(SIGSTOP);
      cluster_.sleep_for(duration);
      signal_nodes(SIGCONT);
      return;
    }
    auto direction = fault_.kind == kOnlySends ? CutDirection::kIncoming : CutDirection::kBoth;
    if (fault_.kind == kOnlyReceives) direction = CutDirection::kOutgoing;
    NetworkCut cut(benchmark_.get_config(), nodes, direction,
                   fault_.kind == kLoss ? kRackLossPercent : 100);
    cluster_.sleep_until(start);
    cut.start_cut();
    if (fault_.kind == kKill) {
      signal_nodes(SIGKILL);
      for (const NodeId node : nodes) {
        cluster_.kill_node(node);
        if (fault_.affects_rack) cluster_.remove_marker(node);
      }
    }
    cluster_.sleep_until(start + duration);
    NetworkCut::end_cut();
  }

  Benchmark& benchmark_;
  const PairFault fault_;
  SupervisedCluster& cluster_ = benchmark_.get_cluster();
  Workload& workload_ = benchmark_.get_workload();
  const Duration period_ = benchmark_.get_rig().frame_rate.get_period();
  std::vector<Duration> recovery_times_;
  /// By FaultTarget::role.
  std::map<std::string, std::vector<TimeInterval>> load_intervals_;
};

}  // namespace

BenchmarkResult run_show_traffic(Benchmark& benchmark) {
  connect_consoles(benchmark);
  FaderLoad faders(benchmark.get_config());
  const auto load = benchmark.start_submissions(
      plan_show_traffic(benchmark, benchmark.get_options().get_duration(), kLoadBeforeFault));
  benchmark.get_progress().postpone_status(load.end);
  benchmark.wait_for_replies();
  return finish_fader_show(benchmark, faders);
}

BenchmarkResult run_pair_trials(Benchmark& benchmark, PairFault fault) {
  return FaultTrials(benchmark, fault).run_trials();
}

}  // namespace cuelock
