#include "sink/player_table.h"

#include <algorithm>

namespace cuelock {
namespace {

constexpr Duration kPlayerTimeout = 100ms;
/// Only cues yield samples, so those of a past fault could otherwise remain.
constexpr Duration kMaxSampleAge = 500ms;

}  // namespace

PlayerTable::PlayerTable(NodeContext& context)
    : context_(context),
      timeout_(std::max(kPlayerTimeout, 2 * context.rig.frame_rate.get_period())),
      surfaces_(context.rig.surfaces.size()) {}

PlayerTable::Process& PlayerTable::touch_process(const Origin& origin) {
  auto& processes = surfaces_.at(context_.rig.get_surface(origin.node).value);
  auto* process = std::ranges::find(processes, origin.incarnation, &Process::incarnation);
  if (process == processes.end()) {
    process = std::ranges::min_element(processes, {}, &Process::message_time);
    *process = {origin.node, origin.incarnation};
  }
  process->message_time = context_.now;
  return *process;
}

void PlayerTable::observe_record(const Origin& origin, bool usable) {
  auto& process = touch_process(origin);
  if (usable) process.usable_record_time = origin.arrival;
}

bool PlayerTable::observe_report(const Origin& origin, const PlayerReport& report,
                                 std::optional<Duration> round_trip) {
  auto& process = touch_process(origin);
  last_arrival_ = std::max(last_arrival_, origin.arrival);
  process.held = std::max(process.held, report.held);
  process.release = std::max(process.release, report.release);
  if (report.record) process.record_frame = report.record->show_frame;
  process.base_round_trip = report.round_trip;
  if (context_.now - process.sample_time > kMaxSampleAge) {
    process.round_trip = {};
    process.round_trip.add_sample(report.round_trip);
  }
  if (round_trip) {
    process.round_trip.add_sample(*round_trip);
    process.sample_time = context_.now;
  }
  return is_ready(process);
}

bool PlayerTable::is_ready(const Process& process) const {
  return context_.now - process.usable_record_time < timeout_;
}

bool PlayerTable::is_connected(const Process& process) const {
  return context_.now - process.message_time < timeout_;
}

LogIndex PlayerTable::get_held_index(SurfaceId surface, LogPosition limit) const {
  LogIndex held_index;
  for (const auto& process : surfaces_[surface.value]) {
    // Two positions of one term are in the same leader's log, so one is a prefix of the other.
    if (is_ready(process) && process.held.term == limit.term) {
      held_index = std::max(held_index, process.held.index);
    }
  }
  return std::min(held_index, limit.index);
}

LogPosition PlayerTable::get_held_position(SurfaceId surface) const {
  LogPosition held;
  for (const auto& process : surfaces_[surface.value]) {
    if (is_ready(process)) held = std::max(held, process.held);
  }
  return held;
}

SurfaceSet PlayerTable::find_unready_surfaces() const {
  SurfaceSet unready;
  for (SurfaceId surface; surface.value < surfaces_.size(); ++surface) {
    if (std::ranges::none_of(surfaces_[surface.value],
                             [&](const Process& process) { return is_ready(process); })) {
      unready.insert(surface);
    }
  }
  return unready;
}

SurfaceSet PlayerTable::find_diverged_surfaces(const Log& log) const {
  const auto can_hold = [&](const Process& process) {
    return is_ready(process) &&
           (log.contains(process.release) || process.release > log.get_last_position());
  };
  SurfaceSet surfaces;
  for (SurfaceId surface; surface.value < surfaces_.size(); ++surface) {
    if (std::ranges::none_of(surfaces_[surface.value], can_hold)) surfaces.insert(surface);
  }
  return surfaces - find_unready_surfaces();
}

LogIndex PlayerTable::get_adopted_index(SurfaceId surface, const Log& log) const {
  LogIndex adopted_index;
  for (const auto& process : surfaces_[surface.value]) {
    if (is_ready(process) && log.contains(process.release)) {
      adopted_index = std::max(adopted_index, process.release.index);
    }
  }
  return adopted_index;
}

std::vector<NodeId> PlayerTable::list_connected_players() const {
  std::vector<NodeId> players;
  for (const auto& processes : surfaces_) {
    for (const auto& process : processes) {
      if (is_connected(process)) players.push_back(process.player);
    }
  }
  return players;
}

const PlayerTable::Process* PlayerTable::find_process(NodeId player) const {
  const auto& processes = surfaces_[context_.rig.get_surface(player).value];
  const auto* process = std::ranges::max_element(processes, {}, [&](const Process& candidate) {
    return candidate.player == player ? candidate.message_time : kDistantPast;
  });
  return process->player == player && is_connected(*process) ? process : nullptr;
}

const PlayerTable::Process* PlayerTable::find_leading_process(SurfaceId surface) const {
  const auto* process =
      std::ranges::max_element(surfaces_[surface.value], {}, [&](const Process& candidate) {
        return std::tuple(is_ready(candidate), is_connected(candidate), candidate.held);
      });
  return is_connected(*process) ? process : nullptr;
}

Duration PlayerTable::find_typical_round_trip() const {
  std::vector<Duration> round_trips;
  for (const auto& processes : surfaces_) {
    for (const auto& process : processes) {
      if (is_ready(process)) round_trips.push_back(process.base_round_trip);
    }
  }
  if (round_trips.empty()) return {};
  const auto median = round_trips.begin() + ((std::ssize(round_trips) - 1) / 2);
  std::ranges::nth_element(round_trips, median);
  return *median;
}

}  // namespace cuelock
