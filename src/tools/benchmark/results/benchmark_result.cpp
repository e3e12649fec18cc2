#include "benchmark/results/benchmark_result.h"

#include <fmt/format.h>

#include <algorithm>

#include "verify/report_format.h"

namespace cuelock {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr double kKibPerMib = 1024;

std::string format_headline_figures(const BenchmarkResult& result) {
  const auto& cues = result.cues;
  const auto& latency = cues.acknowledgement_latency;
  auto text = fmt::format("On time          {:.2f}% of {} measured cues; {} not acknowledged\n",
                          cues.get_on_time_percent(), cues.cue_count,
                          cues.cue_count - cues.acknowledged_count);
  text += fmt::format("Cue to screen    at most {:.1f} frames\n", cues.max_cue_to_screen_frames);
  text += fmt::format("Acknowledgement  p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms\n",
                      latency.p50 / Milliseconds(1), latency.p99 / Milliseconds(1),
                      latency.max / Milliseconds(1));
  text += fmt::format("Elections        {}\n", result.election_count);
  if (!result.spurious_election_costs.empty()) {
    text += fmt::format("                 {} without a fault; their cost in frames: {}\n",
                        result.spurious_election_costs.size(),
                        fmt::join(result.spurious_election_costs, ", "));
  }
  if (const auto& exclusions = result.exclusions) {
    text += fmt::format("Sink exclusions  {}; {} without an injected fault\n",
                        exclusions->total_count, exclusions->spurious_count);
  }
  if (const auto& clock = result.clock) {
    text +=
        fmt::format("Show clock       known within {:.2f} ms, so {:.2f}% to {:.2f}% were on time\n",
                    clock->error_bound / Milliseconds(1), clock->min_on_time_percent,
                    clock->max_on_time_percent);
  }
  if (!result.usage) return text;
  text +=
      fmt::format("Player           {:.1f} MiB peak RSS, {:.2f}% of a core apart from decoding\n",
                  static_cast<double>(result.usage->player_peak_rss_kb) / kKibPerMib,
                  100 * result.usage->player_cpu_share);
  text += fmt::format("Leader, sink     {:.1f}% and {:.1f}% of a core\n",
                      100 * result.usage->leader_cpu_share,
                      100 * std::ranges::max(result.usage->sink_cpu_shares));
  text += fmt::format("Host stalls      {} ms{}\n", result.stall_duration / 1ms,
                      result.real_time_priority
                          ? ""
                          : ", including CPU contention (real-time priority is not permitted)");
  return text;
}

}  // namespace

Figure make_figure(std::string_view key, std::int64_t count) {
  return {.key = std::string(key), .value = std::to_string(count)};
}

Figure make_figure(std::string_view key, Duration duration) {
  return make_decimal_figure(key, Milliseconds(duration).count(), 1);
}

Figure make_decimal_figure(std::string_view key, double value, int decimal_count) {
  return {.key = std::string(key), .value = fmt::format("{:.{}f}", value, decimal_count)};
}

Figure make_worst_time_figure(std::string_view key, const CueStatistics& cues, const Rig& rig) {
  return make_figure(key, std::chrono::round<Duration>(cues.max_cue_to_screen_frames *
                                                       rig.frame_rate.get_period()));
}

Figure make_memory_figure(std::string_view key, std::int64_t size_kb) {
  return make_decimal_figure(key, static_cast<double>(size_kb) / kKibPerMib, 1);
}

void add_takeover_figures(BenchmarkResult& result) {
  result.scenario_figures.push_back(make_figure("takeovers", result.report.ticks.takeover_count));
  result.scenario_figures.push_back(
      make_figure("max_blank_ticks", result.report.ticks.max_blank_ticks_before_takeover));
}

std::vector<Figure> list_figures(const BenchmarkResult& result) {
  const auto& cues = result.cues;
  const auto& costs = result.spurious_election_costs;
  std::vector<Figure> figures{
      make_figure("cues", cues.cue_count),
      make_figure("unacked", cues.cue_count - cues.acknowledged_count),
      make_decimal_figure("on_time_pct", cues.get_on_time_percent(), 2),
      make_decimal_figure("max_frames", cues.max_cue_to_screen_frames, 2),
      make_figure("ack_p50_ms", cues.acknowledgement_latency.p50),
      make_figure("ack_p99_ms", cues.acknowledgement_latency.p99),
      make_figure("ack_max_ms", cues.acknowledgement_latency.max),
      make_figure("send_p99_ms", cues.send_delay.p99),
      make_figure("defects", result.report.ticks.defects.any),
      make_figure("defects_no_stall", result.report.ticks.defects_outside_stalls.any),
      make_figure("stall_ms", result.stall_duration / 1ms),
      make_figure("elections", result.election_count)};
  if (const auto& usage = result.usage) {
    figures.insert(
        figures.end(),
        {make_memory_figure("player_rss_mb", usage->player_peak_rss_kb),
         make_decimal_figure("player_cpu_pct", 100 * usage->player_cpu_share, 2),
         make_decimal_figure("leader_cpu_pct", 100 * usage->leader_cpu_share, 1),
         make_decimal_figure("sink_cpu_pct", 100 * std::ranges::max(usage->sink_cpu_shares), 1)});
    const auto& shares = usage->sink_cpu_shares;
    for (std::size_t index = 0; shares.size() > 1 && index < shares.size(); ++index)
      figures.push_back(
          make_decimal_figure(fmt::format("sink{}_cpu_pct", index), 100 * shares[index], 1));
  }
  if (const auto& clock = result.clock) {
    figures.insert(figures.end(),
                   {make_decimal_figure("clock_error_ms", clock->error_bound / Milliseconds(1), 2),
                    make_decimal_figure("on_time_min_pct", clock->min_on_time_percent, 2),
                    make_decimal_figure("on_time_max_pct", clock->max_on_time_percent, 2)});
  }
  figures.insert(
      figures.end(),
      {make_figure("spurious", std::ssize(costs)),
       make_decimal_figure(
           "spurious_per_h",
           costs.empty() ? 0 : static_cast<double>(std::ssize(costs) * 1.0h / result.duration), 1),
       make_figure("spurious_frames", costs.empty() ? 0 : std::ranges::max(costs))});
  if (const auto& exclusions = result.exclusions) {
    figures.insert(figures.end(), {make_figure("exclusions", exclusions->total_count),
                                   make_figure("spurious_exclusions", exclusions->spurious_count)});
  }
  figures.insert(figures.end(), result.scenario_figures.begin(), result.scenario_figures.end());
  return figures;
}

std::string format_figures(const std::vector<Figure>& figures) {
  std::string text;
  for (const auto& [key, value] : figures) text += fmt::format(" {}={}", key, value);
  return text;
}

std::string_view classify_result(const BenchmarkResult& result, bool faults_injected) {
  if (!result.has_passed()) return "fail";
  const bool cues_missed =
      !faults_injected && result.cues.acknowledged_count < result.cues.cue_count;
  return cues_missed || result.report.ticks.defects_outside_stalls.any > 0 ? "degraded" : "pass";
}

std::string format_summary(const BenchmarkResult& result, std::string_view result_name) {
  auto text =
      format_report_text(result.report, result.strict) + "\n" + format_headline_figures(result);
  for (const auto& description : result.missing_evidence) {
    text += fmt::format("Missing evidence {}\n", description);
  }
  return text + fmt::format("Result           {}", result_name);
}

}  // namespace cuelock
