#include "timeline/playback_forecast.h"

namespace cuelock {

CueSchedule PlaybackForecast::compute_schedule() const {
  auto requests = unsettled;
  auto index = read_index;
  for (const auto& entry : entries) requests.read_entry(entry, ++index);
  auto advanced = schedule;
  advanced.execute_requests(requests, release_index, frame);
  return advanced;
}

}  // namespace cuelock
