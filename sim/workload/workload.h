#pragma once

#include <string>

#include "sim/workload/random_content.h"
#include "sim/workload/timecode_source.h"

namespace cuelock::sim {

struct WorkloadOptions {
  /// Single cues. Other commands, retries and reused ids are added in proportion.
  std::int64_t cue_count = 0;
  std::int64_t burst_count = 0;
  std::int64_t burst_size = 0;
  /// Transport commands. Show loads, performances, faders and the sink's commands are added in
  /// proportion. If it is 0, no show is loaded.
  std::int64_t transport_count = 0;
  std::int64_t timecode_source_count = 0;
  /// Faders move throughout, so that the members of sink pairs are always in doubt about some
  /// frame.
  bool has_moving_faders = false;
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
  void schedule_task(Duration delay, Scheduler::Task task);

  // In show_workload.cpp.
  void prepare_show(const WorkloadOptions& options, Duration duration);
  void add_timecode_source(Duration duration);
  void change_timecode(std::size_t source_index, Duration max_interval);
  void load_show();
  void send_show_commands();
  void send_transport_command();
  void undo_operation(TransportVerb verb);
  void change_performance();
  void reuse_request_ids();
  void move_fader();
  void send_sink_commands();
  void draw_verbs();
  [[nodiscard]] TransportOperation draw_operation();

  [[nodiscard]] Request make_request(Command command);
  [[nodiscard]] Request draw_timed_request(Command command);
  [[nodiscard]] MediaSwitch draw_media_switch();
  [[nodiscard]] Cue draw_cue();
  [[nodiscard]] Duration draw_follow_up_delay();

  Cluster& cluster_;
  const Rig& rig_;
  Random& random_;
  GlobalTime end_;
  /// The last acknowledged switch, from which most cues take their assets.
  MediaSwitch media_;
  std::int64_t request_count_ = 0;
  std::int64_t move_count_ = 0;
  /// For each fader, the voter that gets its moves, and the time from which another may.
  std::map<std::pair<SurfaceId, std::size_t>, std::pair<NodeId, GlobalTime>> fader_voters_;

  /// The last show that was sent.
  Show show_;
  /// By the request_id of the preceding part.
  std::map<std::string, Request> next_show_parts_;
  /// The verbs of this run, each as often as its weight.
  std::vector<TransportVerb> verbs_;
  std::vector<TimecodeRange> timecode_ranges_;
  std::deque<TimecodeSource> timecode_sources_;
};

}  // namespace cuelock::sim
