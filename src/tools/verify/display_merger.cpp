#include "verify/display_merger.h"

#include <algorithm>
#include <ranges>

namespace cuelock {

DisplayMerger::DisplayMerger(const Rig& rig) : rig_(rig), inputs_(rig.sink_count) {
  for (std::size_t pair = 0; pair < rig.get_pair_count(); ++pair)
    displays_.push_back({rig.get_pair_surfaces(pair)});
}

void DisplayMerger::add_assertion(NodeId sink, const EpochAssertion& assertion) {
  displays_.at(rig_.get_pair(sink)).assertions.emplace(assertion.first_tick, assertion.epoch);
}

void DisplayMerger::add_tick(SinkTick output) {
  inputs_.at(rig_.get_sink_index(output.sink)).ticks.push_back(std::move(output));
}

std::optional<DisplayedTick> DisplayMerger::take_tick(ShowFrame end) {
  auto displayed = find_next_tick();
  if (!displayed || displayed->tick.tick >= end) return std::nullopt;
  take_outputs(*displayed);
  select_sources(*displayed);
  set_presentation_time(*displayed);
  last_tick_ = displayed->tick.tick;
  return displayed;
}

std::optional<DisplayedTick> DisplayMerger::find_next_tick() const {
  std::optional<DisplayedTick> next;
  for (const SinkInput& input : inputs_) {
    if (input.ticks.empty()) continue;
    const SinkTick& output = input.ticks.front();
    if (!next || output.tick.tick < next->tick.tick)
      next = {.tick = {.tick = output.tick.tick}, .follows_outage = true};
    if (output.tick.tick != next->tick.tick) continue;
    const Downtime& downtime = output.tick.downtime;
    if (!output.is_first_of_run && !downtime.clock_skipped) next->follows_outage = false;
    if (downtime.tick_count > next->tick.downtime.tick_count) next->tick.downtime = downtime;
    next->dropped_count = std::max(next->dropped_count, output.dropped_count);
  }
  if (!next || !last_tick_) return next;
  const auto missing_count = next->tick.tick - *last_tick_ - 1;
  if (missing_count < 0 || (!next->follows_outage && missing_count > next->dropped_count))
    return DisplayedTick{.tick = {.tick = *last_tick_ + 1}};
  next->dropped_count = std::min(next->dropped_count, missing_count);
  // A sink's downtime includes the ticks that its partner presented.
  auto& downtime_count = next->tick.downtime.tick_count;
  downtime_count = next->follows_outage ? std::min(downtime_count, missing_count) : 0;
  return next;
}

void DisplayMerger::take_outputs(DisplayedTick& displayed) {
  const ShowFrame tick = displayed.tick.tick;
  for (auto& [surfaces, epoch, assertions, is_muted] : displays_) {
    for (; !assertions.empty() && assertions.begin()->first <= tick;
         assertions.erase(assertions.begin()))
      epoch = std::max(epoch, assertions.begin()->second);
  }
  const Duration period = rig_.frame_rate.get_period();
  for (SinkInput& input : inputs_) {
    for (; !input.ticks.empty() && input.ticks.front().tick.tick <= tick; input.ticks.pop_front()) {
      SinkTick& output = displayed.outputs.emplace_back(std::move(input.ticks.front()));
      const ClosedTick& closed = output.tick;
      if (auto& voters = displayed.tick.healthy_voters; closed.healthy_voters)
        voters = voters.value_or(0) | *closed.healthy_voters;
      const SinkEpoch epoch = displays_[rig_.get_pair(output.sink)].epoch;
      output.is_current =
          closed.tick == tick && closed.lateness <= period && closed.sink_epoch >= epoch;
      // The output repeats an assertion, which rotation may have removed.
      if (closed.sink_epoch > epoch)
        add_assertion(output.sink,
                      {closed.sink_epoch, closed.tick + 1 + (closed.lateness / period)});
    }
  }
}

void DisplayMerger::select_sources(DisplayedTick& displayed) {
  auto current_outputs = std::views::filter(displayed.outputs, &SinkTick::is_current);
  // A pair without a current output keeps its last mute.
  for (const SinkTick& output : current_outputs)
    displays_[rig_.get_pair(output.sink)].is_muted = false;
  displayed.sources.resize(rig_.surfaces.size());
  auto& records = displayed.tick.records;
  for (const SinkTick& output : current_outputs) {
    PairDisplay& display = displays_[rig_.get_pair(output.sink)];
    display.is_muted = display.is_muted || output.tick.muted;
    release_index_ = std::max(release_index_, output.tick.release_index);
    auto own_records = std::views::filter(output.tick.records, [&](const ClassifiedRecord& row) {
      return rig_.is_player(row.player) && display.surfaces.contains(rig_.get_surface(row.player));
    });
    for (const ClassifiedRecord& row : own_records) {
      auto& source = displayed.sources[rig_.get_surface(row.player).value];
      if (row.verdict == Verdict::kPresented && !source) source = output.sink;
    }
    for (const ClassifiedRecord& row : own_records) {
      if (displayed.sources[rig_.get_surface(row.player).value] != output.sink) continue;
      records.push_back(row);
      displayed.tick.lateness = std::max(displayed.tick.lateness, output.tick.lateness);
    }
  }
  std::ranges::stable_sort(records, {}, [&](const ClassifiedRecord& row) {
    return std::pair(rig_.get_surface(row.player), row.verdict != Verdict::kPresented);
  });
  for (const PairDisplay& display : displays_) {
    if (display.is_muted) displayed.muted_surfaces = displayed.muted_surfaces | display.surfaces;
  }
  displayed.tick.muted = !displayed.muted_surfaces.empty();
  displayed.tick.release_index = release_index_;
}

void DisplayMerger::set_presentation_time(DisplayedTick& displayed) {
  std::optional<LocalTime> start;
  for (const SinkTick& output : displayed.outputs) {
    if (output.tick.tick != displayed.tick.tick) continue;
    const LocalTime own_start = output.tick.presented_at - output.tick.lateness;
    Duration& offset = inputs_[rig_.get_sink_index(output.sink)].clock_offset;
    if (!start) start = own_start + offset;
    offset = *start - own_start;
  }
  last_tick_start_ = start.value_or(last_tick_start_ + rig_.frame_rate.get_period());
  displayed.tick.presented_at = last_tick_start_ + displayed.tick.lateness;
}

}  // namespace cuelock
