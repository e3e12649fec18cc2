#pragma once

#include <string>

#include "sim/cluster.h"

namespace cuelock::sim {

struct WorkloadOptions {
  /// Single cues. Other commands, retries and reused ids are added in proportion.
  std::int64_t cue_count = 0;
  std::int64_t burst_count = 0;
  std::int64_t burst_size = 0;
};

/// Consoles that send random requests to random voters.
class Workload final : public Observer {
 public:
  /// Schedules the requests over the next `duration`. Nothing is sent after it.
  Workload(Cluster& cluster, const WorkloadOptions& options, Duration duration);

  void observe_reply(const Attempt& attempt) override;

 private:
  void send_single_cue();
  void send_burst(std::int64_t cue_count);
  void send_service_changes();
  void send_media_switch();
  void schedule_request(Duration delay, Request request);

  [[nodiscard]] Request make_request(Command command);
  [[nodiscard]] Request draw_timed_request(Command command);
  [[nodiscard]] MediaSwitch draw_media_switch();
  [[nodiscard]] Cue draw_cue();
  [[nodiscard]] Action draw_action(const MediaSwitch& media);
  [[nodiscard]] SurfaceSet draw_surfaces();
  [[nodiscard]] Duration draw_follow_up_delay();

  Cluster& cluster_;
  const Rig& rig_;
  Random& random_;
  GlobalTime end_;
  /// The last acknowledged switch, from which most cues take their assets.
  MediaSwitch media_;
  std::int64_t request_count_ = 0;
};

}  // namespace cuelock::sim
