#include "control/backlog_order.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace cuelock {

void sort_by_arrival(std::vector<ControlAttempt>& attempts) {
  std::map<std::uint64_t, LocalTime> stream_times;
  std::multimap<LocalTime, ControlAttempt> sorted;
  // The sockets that are read from here on became readable after this time. Each datagram counts
  // as the first of its socket.
  auto readable_time = kDistantPast;
  // The voter orders requests against a panic by their intervals, and refuses those that may
  // precede it. One that ran before the panic with its later time would supersede it.
  const bool has_panic =
      std::ranges::any_of(attempts, [](const auto& attempt) { return attempt.request.is_panic; });
  for (auto& attempt : std::exchange(attempts, {})) {
    const auto& arrival = attempt.arrival;
    auto time = arrival.latest;
    if (has_panic || !arrival.has_later_input) {
      if (!arrival.has_earlier_input) readable_time = std::max(readable_time, time);
    } else if (starts_playback(attempt.request.to_request())) {
      time = std::clamp(readable_time, arrival.get_earliest(), time);
    } else if (!arrival.has_earlier_input) {
      // The first input of a socket precedes all that is read later.
      const auto last_time = sorted.empty() ? kDistantPast : sorted.rbegin()->first;
      time = std::clamp(last_time, arrival.get_earliest(), time);
    }
    // The datagrams of all sockets share stream 0. Their times are exact, and ascend per socket.
    if (arrival.stream_id != 0) {
      auto& stream_time = stream_times.try_emplace(arrival.stream_id, kDistantPast).first->second;
      time = stream_time = std::max(stream_time, time);
    }
    sorted.emplace(time, std::move(attempt));
  }
  std::ranges::move(std::views::values(sorted), std::back_inserter(attempts));
}

void remove_outdated_levels(std::vector<LevelInput>& levels) {
  std::vector last_arrivals(kFaderCount * kMaxSurfaceCount, kDistantPast);
  for (auto& level : levels) {
    SurfaceSet outdated;
    level.action.surfaces.visit_members([&](SurfaceId surface) {
      auto& last_arrival = last_arrivals.at((surface.value * kFaderCount) + level.action.layer);
      if (level.latest_arrival < last_arrival) {
        outdated.insert(surface);
      } else if (!level.has_later_input) {
        last_arrival = std::max(last_arrival, level.arrival);
      }
    });
    if (outdated.empty()) continue;
    level.action.surfaces = level.action.surfaces - outdated;
    // The voter would expand a group to all its surfaces again.
    level.group.clear();
  }
  std::erase_if(levels, [](const LevelInput& level) { return level.action.surfaces.empty(); });
}

}  // namespace cuelock
