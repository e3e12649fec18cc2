#include "control/backlog_order.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace cuelock {

void sort_by_arrival(std::vector<ControlAttempt>& attempts) {
  std::map<std::uint64_t, LocalTime> stream_times;
  std::multimap<LocalTime, ControlAttempt> sorted;
  // The sockets that are read from here on became readable after this time.
  auto readable_time = kDistantPast;
  for (auto& attempt : std::exchange(attempts, {})) {
    const auto& arrival = attempt.arrival;
    auto time = arrival.latest;
    if (!arrival.has_later_input) {
      if (arrival.stream_id != 0 && !arrival.has_earlier_input)
        readable_time = std::max(readable_time, time);
    } else if (starts_playback(attempt.request.to_request())) {
      time = std::clamp(readable_time, arrival.get_earliest(), time);
    } else if (!arrival.has_earlier_input) {
      // The first input of a socket precedes all that is read later.
      const auto last_time = sorted.empty() ? kDistantPast : sorted.rbegin()->first;
      time = std::clamp(last_time, arrival.get_earliest(), time);
    }
    auto& stream_time = stream_times.try_emplace(arrival.stream_id, kDistantPast).first->second;
    stream_time = std::max(stream_time, time);
    sorted.emplace(stream_time, std::move(attempt));
  }
  std::ranges::move(std::views::values(sorted), std::back_inserter(attempts));
}

}  // namespace cuelock
