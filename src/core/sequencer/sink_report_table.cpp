#include "sequencer/sink_report_table.h"

#include <algorithm>
#include <map>

namespace cuelock {
namespace {

/// The part of `outcome` before its first unconfirmed cue above `decided_index`.
LogIndex find_confirmed_index(const Outcome& outcome, LogIndex decided_index) {
  const auto first =
      std::ranges::upper_bound(outcome.unconfirmed_cues, decided_index, {}, &UnconfirmedCue::index);
  return first == outcome.unconfirmed_cues.end() ? outcome.last_index : first->index - 1;
}

Outcome merge_pair_outcomes(const Outcome& main, const Outcome& backup, LogIndex decided_index) {
  const auto confirmed_index = std::max(find_confirmed_index(main, decided_index),
                                        find_confirmed_index(backup, decided_index));
  Outcome merged{std::max(confirmed_index, std::min(main.last_index, backup.last_index))};
  for (const auto& [index, surfaces] : main.unconfirmed_cues) {
    const auto other = std::ranges::find(backup.unconfirmed_cues, index, &UnconfirmedCue::index);
    if (other != backup.unconfirmed_cues.end() && !(surfaces & other->surfaces).empty())
      merged.unconfirmed_cues.push_back({index, surfaces & other->surfaces});
  }
  return merged;
}

}  // namespace

void SinkReportTable::add_report(const ReleaseReport& report) {
  auto& row = rows_.at(report.sink_index);
  const bool is_same_process = report.sink_incarnation == row.report.sink_incarnation;
  if (is_same_process ? report.sequence < row.report.sequence : report.round < row.report.round)
    return;
  if (row.get_member().can_hold || row.time == kDistantPast) row.hold_time = context_.now;
  row.report = report;
  row.time = context_.now;
}

std::vector<const ReleaseReport*> SinkReportTable::list_reports(const SinkRound& round,
                                                                std::size_t pair) const {
  std::vector<const ReleaseReport*> reports;
  for (const auto& member : round.members) {
    if (context_.rig.get_pair(member.sink) == pair) reports.push_back(&get_row(member.sink).report);
  }
  return reports;
}

SurfaceSet SinkReportTable::find_dark_surfaces(const SinkRound& round) const {
  SurfaceSet dark;
  for (std::size_t pair = 0; pair < context_.rig.get_pair_count(); ++pair) {
    const auto reports = list_reports(round, pair);
    const bool is_presenting = std::ranges::any_of(reports, &ReleaseReport::presenting);
    auto surfaces = context_.rig.get_pair_surfaces(pair);
    for (const auto* report : reports) {
      if (report->presenting || !is_presenting) surfaces = surfaces & report->dark_surfaces;
    }
    dark = dark | surfaces;
  }
  return dark;
}

SurfaceSet SinkReportTable::find_unserved_surfaces(const SinkRound& round) const {
  SurfaceSet surfaces;
  for (std::size_t pair = 0; pair < context_.rig.get_pair_count(); ++pair) {
    if (list_reports(round, pair).empty())
      surfaces = surfaces | context_.rig.get_pair_surfaces(pair);
  }
  return surfaces;
}

Outcome SinkReportTable::merge_outcomes(const SinkRound& round, LogIndex decided_index) const {
  std::optional<LogIndex> last_index;
  std::map<LogIndex, SurfaceSet> unconfirmed;
  for (std::size_t pair = 0; pair < context_.rig.get_pair_count(); ++pair) {
    const auto reports = list_reports(round, pair);
    if (reports.empty()) continue;
    const auto outcome =
        merge_pair_outcomes(reports.front()->outcome, reports.back()->outcome, decided_index);
    last_index = std::min(outcome.last_index, last_index.value_or(outcome.last_index));
    for (const auto& [index, surfaces] : outcome.unconfirmed_cues)
      unconfirmed[index] = unconfirmed[index] | surfaces;
  }
  Outcome merged{last_index.value_or(LogIndex())};
  for (const auto& [index, surfaces] : unconfirmed) {
    if (index <= merged.last_index) merged.unconfirmed_cues.push_back({index, surfaces});
  }
  return merged;
}

}  // namespace cuelock
