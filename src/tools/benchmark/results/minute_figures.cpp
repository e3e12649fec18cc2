#include "benchmark/results/minute_figures.h"

#include <algorithm>
#include <ranges>

namespace cuelock {

std::vector<std::vector<Figure>> list_minute_figures(std::span<const CueTimes> cues,
                                                     const TickSummaries& ticks, TimeInterval load,
                                                     const Rig& rig) {
  std::vector<std::vector<Figure>> minutes;
  for (LocalTime start = load.start; start <= load.end; start += 1min) {
    const TimeInterval minute{start, std::min(load.end, start + 1min - 1ns)};
    std::vector<CueTimes> selected_cues;
    std::ranges::copy_if(cues, std::back_inserter(selected_cues),
                         [&](const CueTimes& cue) { return minute.contains(cue.intended_at); });
    const auto statistics = compute_cue_statistics(selected_cues, ticks, rig);
    const auto defect_count =
        std::ranges::count_if(ticks | std::views::values, [&](const TickSummary& tick) {
          return tick.defective && minute.contains(tick.nominal_start);
        });
    minutes.push_back({make_figure("minute", std::ssize(minutes) + 1),
                       make_figure("cues", statistics.cue_count),
                       make_decimal_figure("on_time_pct", statistics.get_on_time_percent(), 2),
                       make_worst_time_figure("worst_ms", statistics, rig),
                       make_figure("unacked", statistics.cue_count - statistics.acknowledged_count),
                       make_figure("refused", statistics.refused_count),
                       make_figure("ack_p99_ms", statistics.acknowledgement_latency.p99),
                       make_figure("send_p99_ms", statistics.send_delay.p99),
                       make_figure("defects", defect_count)});
  }
  return minutes;
}

}  // namespace cuelock
