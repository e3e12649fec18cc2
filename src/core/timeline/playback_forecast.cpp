#include "timeline/playback_forecast.h"

namespace cuelock {

PlaybackState PlaybackForecast::compute_state() const {
  auto requests = unsettled;
  auto index = read_index;
  for (const auto& entry : entries) requests.read_entry(entry, ++index);
  auto advanced = schedule;
  advanced.execute_requests(requests, release_index, frame);
  return advanced.get_state();
}

}  // namespace cuelock
