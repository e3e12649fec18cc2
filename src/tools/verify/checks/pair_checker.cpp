#include "verify/checks/pair_checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "verify/checks/stall_index.h"

namespace cuelock::verify {
namespace {

/// A member that started later than its partner may be excluded before its first tick.
constexpr Duration kMaxStartSkew = 1s;

}  // namespace

PairChecker::PairChecker(const Rig& rig, const SurfaceSet& unrecorded_surfaces,
                         VerificationReport& report)
    : rig_(rig),
      unrecorded_surfaces_(unrecorded_surfaces),
      report_(report),
      non_redundant_counts_(rig.get_pair_count()) {
  for (const NodeId sink : rig.list_sinks()) {
    SinkState& state = sinks_.emplace_back();
    for (const SurfaceId surface : rig.get_pair_surfaces(rig.get_pair(sink)).to_vector())
      state.surfaces.try_emplace(surface, rig, surface, state.report, SurfaceView::kSink);
  }
  for (std::size_t pair = 0; pair < rig.get_pair_count(); ++pair) {
    report.pairs.push_back({.main_name = rig.get_node_name(rig.get_sink(2 * pair)),
                            .backup_name = rig.get_node_name(rig.get_sink((2 * pair) + 1))});
  }
}

void PairChecker::check_outputs(const DisplayedTick& displayed, const ExpectedFrame& expected,
                                bool stalled) {
  for (const SinkTick& output : displayed.outputs)
    check_output(output, displayed, expected, stalled);
  count_redundancy(displayed);
}

void PairChecker::check_output(const SinkTick& output, const DisplayedTick& displayed,
                               const ExpectedFrame& expected, bool stalled) {
  SinkState& state = sinks_[rig_.get_sink_index(output.sink)];
  const ClosedTick& tick = output.tick;
  if (!state.first_tick) state.first_tick = tick.tick;
  const auto previous = std::exchange(state.last_tick, tick.tick);
  // A sink logs no tick while it is not a member, so only a repeated tick is out of order.
  if (previous >= tick.tick) {
    state.report.add_violation(Check::kTickOutOfOrder, "tick {} follows tick {}", tick.tick.value,
                               previous->value);
  }
  if (tick.lateness > rig_.frame_rate.get_period()) state.last_late_tick = tick.tick;

  std::map<SurfaceId, std::vector<const ClassifiedRecord*>> records_by_surface;
  for (const ClassifiedRecord& classified : tick.records) {
    if (rig_.is_player(classified.player) &&
        state.surfaces.contains(rig_.get_surface(classified.player))) {
      records_by_surface[rig_.get_surface(classified.player)].push_back(&classified);
    } else {
      state.report.add_violation(
          Check::kDamagedRecording,
          "tick {} has a record of node {}, which is not a player of this pair", tick.tick.value,
          classified.player.value);
    }
  }
  for (auto& [surface, checker] : state.surfaces) {
    if (output.is_first_of_run || previous != tick.tick - 1) checker.forget_fence();
    if (!output.is_current || tick.is_in_doubt) {
      checker.check_fence(records_by_surface[surface], tick.tick);
      continue;
    }
    // The limit on a takeover's blank ticks applies to the display.
    TickDefects unused_defects;
    checker.check_tick(records_by_surface[surface], expected,
                       stalled || displayed.sources[surface.value], unused_defects);
  }
}

bool PairChecker::can_stall_explain_blanks(const DisplayedTick& displayed) const {
  std::vector<bool> is_explained;
  for (std::size_t pair = 0; pair < rig_.get_pair_count(); ++pair)
    is_explained.push_back(is_unrecorded(pair));
  for (const SinkTick& output : displayed.outputs) {
    // The partner's stall can cause doubt, but not lateness or a missing record.
    const bool was_stalled = sinks_[rig_.get_sink_index(output.sink)].last_late_tick >=
                             displayed.tick.tick - kStallReachTicks;
    const auto pair = rig_.get_pair(output.sink);
    if (output.is_current && output.tick.is_in_doubt && !was_stalled) return false;
    is_explained[pair] = is_explained[pair] || output.is_current || was_stalled;
  }
  return std::ranges::count(is_explained, false) == 0;
}

void PairChecker::count_redundancy(const DisplayedTick& displayed) {
  std::vector<int> current_counts(rig_.get_pair_count());
  for (const SinkTick& output : displayed.outputs) {
    const auto pair = rig_.get_pair(output.sink);
    if (output.is_current && !output.tick.is_in_doubt) ++current_counts[pair];
    if (output.sink != rig_.get_sink(2 * pair) &&
        std::ranges::count(displayed.sources, output.sink) > 0)
      ++report_.pairs[pair].backup_tick_count;
  }
  for (std::size_t pair = 0; pair < current_counts.size(); ++pair) {
    if (is_unrecorded(pair)) continue;
    PairFigures& figures = report_.pairs[pair];
    auto& interval_count = non_redundant_counts_[pair];
    interval_count = current_counts[pair] == 2 ? 0 : interval_count + 1;
    const Duration period = rig_.frame_rate.get_period();
    if (interval_count > 0) figures.non_redundant_duration += period;
    figures.max_non_redundant_duration =
        std::max(figures.max_non_redundant_duration, interval_count * period);
  }
}

void PairChecker::finish_recording(const LogInterpreter& interpreter) {
  for (const NodeId sink : rig_.list_sinks()) {
    for (const auto& [check, found] : sinks_[rig_.get_sink_index(sink)].report.violations) {
      const auto count = report_.violations[check].count + found.count;
      for (const std::string& example : found.examples)
        report_.add_violation(check, "{}: {}", rig_.get_node_name(sink), example);
      report_.violations[check].count = count;
    }
  }
  report_exclusions(interpreter);
  for (const NodeId sink : rig_.list_sinks()) {
    if (!is_unrecorded(rig_.get_pair(sink))) report_missing_frame_logs(sink);
  }
  for (std::size_t pair = rig_.get_pair_count(); pair-- > 0;) {
    if (is_unrecorded(pair)) report_unrecorded_pair(pair);
  }
}

bool PairChecker::is_unrecorded(std::size_t pair) const {
  return !(rig_.get_pair_surfaces(pair) & unrecorded_surfaces_).empty();
}

void PairChecker::report_unrecorded_pair(std::size_t pair) {
  std::vector<std::string_view> names;
  rig_.get_pair_surfaces(pair).visit_members(
      [&](SurfaceId surface) { names.push_back(rig_.surfaces[surface.value].name); });
  const auto figures = report_.pairs.begin() + static_cast<std::ptrdiff_t>(pair);
  report_.warnings.push_back(
      fmt::format("the copy has no logs of {} and {}, so these surfaces are not checked: {}",
                  figures->main_name, figures->backup_name, fmt::join(names, ", ")));
  report_.incomplete = report_.lacks_ticks = true;
  report_.pairs.erase(figures);
}

/// A sink that was excluded before its first recorded tick has presented ticks that are missing.
void PairChecker::report_missing_frame_logs(NodeId sink) {
  const std::string name = rig_.get_node_name(sink);
  const auto exclusion = std::ranges::find(report_.exclusions, name, &SinkExclusion::sink_name);
  const auto& first_tick = sinks_[rig_.get_sink_index(sink)].first_tick;
  if (exclusion == report_.exclusions.end() || !report_.ticks.first_tick ||
      exclusion->frame - *report_.ticks.first_tick < rig_.frame_rate.count_frames(kMaxStartSkew) ||
      (first_tick && *first_tick <= exclusion->frame))
    return;
  report_.warnings.push_back(fmt::format(
      "the frame logs of {} lack the ticks before frame {}; any that only it presented count as "
      "blank",
      name, exclusion->frame.value));
}

void PairChecker::report_exclusions(const LogInterpreter& interpreter) {
  const SinkRound* previous = nullptr;
  std::map<NodeId, std::size_t> open_exclusions;
  for (const auto& [index, frame, round] : interpreter.get_sink_rounds()) {
    for (const NodeId sink : rig_.list_sinks()) {
      const SinkMember* member = round.find_member(sink);
      const SinkMember* former = previous != nullptr ? previous->find_member(sink) : nullptr;
      if (former != nullptr && (member == nullptr || member->id != former->id) &&
          report_.is_selected(index) && report_.exclusion_count++ < kMaxListedEvents) {
        open_exclusions[sink] = report_.exclusions.size();
        report_.exclusions.push_back({rig_.get_node_name(sink), index, frame});
      }
      if (member == nullptr) continue;
      if (const auto open = open_exclusions.extract(sink))
        report_.exclusions[open.mapped()].readmission_frame = frame;
    }
    previous = &round;
  }
}

}  // namespace cuelock::verify
