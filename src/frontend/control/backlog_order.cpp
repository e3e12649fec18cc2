#include "control/backlog_order.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace cuelock {

namespace {

/// The times at which a request can have arrived.
struct ArrivalBounds {
  LocalTime first;
  LocalTime last;
};

bool has_stop_verb(const Request& request) {
  return has_verb(request, [](TransportVerb verb) {
    return verb == TransportVerb::kStop || verb == TransportVerb::kPause;
  });
}

/// By index of `attempts`.
std::vector<ArrivalBounds> compute_arrival_bounds(const std::vector<ControlAttempt>& attempts) {
  std::vector<ArrivalBounds> bounds;
  // The sockets that are read from here on became readable after this time.
  auto readable_time = kDistantPast;
  for (const auto& attempt : attempts) {
    const auto& arrival = attempt.arrival;
    // The start of a stall that was not detected is unknown.
    const auto earliest = arrival.uncertainty > Duration() ? arrival.get_earliest() : kDistantPast;
    bounds.push_back({arrival.has_later_input ? std::clamp(readable_time, earliest, arrival.latest)
                                              : arrival.latest,
                      arrival.latest});
    if (!arrival.has_later_input && !arrival.has_earlier_input)
      readable_time = std::max(readable_time, arrival.latest);
  }
  return bounds;
}

/// `order` has the sorted indexes of `attempts`.
void mark_unordered_starts(std::vector<ControlAttempt>& attempts,
                           const std::vector<ArrivalBounds>& bounds,
                           const std::multimap<LocalTime, std::size_t>& order) {
  constexpr std::size_t kMaxComparedStopCount = 64;
  std::vector<std::size_t> stop_indexes;
  for (const auto index : order | std::views::values | std::views::reverse) {
    auto& arrival = attempts[index].arrival;
    const auto request = attempts[index].request.to_request();
    if (has_stop_verb(request)) {
      stop_indexes.push_back(index);
    } else if (starts_playback(request)) {
      const auto may_precede = [&](std::size_t stop_index) {
        // The first input of a socket precedes all that is read later.
        return attempts[stop_index].arrival.stream_id != arrival.stream_id &&
               bounds[stop_index].first < bounds[index].last &&
               (arrival.has_earlier_input || stop_index < index);
      };
      arrival.is_order_unknown = std::ranges::any_of(
          stop_indexes | std::views::reverse | std::views::take(kMaxComparedStopCount),
          may_precede);
    }
  }
}

}  // namespace

void sort_by_arrival(std::vector<ControlAttempt>& attempts) {
  const auto bounds = compute_arrival_bounds(attempts);
  std::map<std::uint64_t, LocalTime> stream_times;
  std::multimap<LocalTime, std::size_t> order;
  // The voter orders requests against a panic by their intervals, and refuses those that may
  // precede it. One that ran before the panic with its later time would supersede it.
  const bool has_panic =
      std::ranges::any_of(attempts, [](const auto& attempt) { return attempt.request.is_panic; });
  bool has_unknown_time = false;
  for (std::size_t index = 0; index < attempts.size(); ++index) {
    const auto& arrival = attempts[index].arrival;
    auto [first, time] = bounds[index];
    if (!has_panic && first < time) {
      // An ordinary scheduling delay must not refuse a GO, so only a detected stall counts.
      has_unknown_time |= arrival.uncertainty > Duration();
      if (starts_playback(attempts[index].request.to_request())) {
        time = first;
      } else if (!arrival.has_earlier_input) {
        // The first input of a socket precedes all that is read later.
        time = std::clamp(order.empty() ? kDistantPast : order.rbegin()->first, first, time);
      }
    }
    // The datagrams of all sockets share stream 0. Their times are exact, and ascend per socket.
    if (arrival.stream_id != 0) {
      auto& stream_time = stream_times.try_emplace(arrival.stream_id, kDistantPast).first->second;
      time = stream_time = std::max(stream_time, time);
    }
    order.emplace(time, index);
  }
  if (has_unknown_time) mark_unordered_starts(attempts, bounds, order);
  auto unsorted = std::exchange(attempts, {});
  for (const auto& [time, index] : order) attempts.push_back(std::move(unsorted[index]));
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
