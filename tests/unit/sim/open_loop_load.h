#pragma once

#include <string>
#include <vector>

#include "benchmark/load/workload.h"
#include "sim/environment/cluster.h"

namespace cuelock::sim {

struct Percentiles {
  Duration p50{};
  Duration p99{};
};

struct LoadResult {
  std::int64_t cue_count = 0;
  /// Acknowledged with the requested frame as the assigned one.
  double on_time_percent = 0;
  std::int64_t max_deferral_frames = 0;
  /// From the send time of a cue to the start of its frame.
  Duration max_latency{};
  /// Acknowledged cues per second, from the start of the load to its end or the last release.
  double run_rate = 0;
  /// Refused or unconfirmed.
  std::int64_t unacknowledged_count = 0;
  std::int64_t unconfirmed_count = 0;
  std::int64_t blank_count = 0;
  std::int64_t takeover_count = 0;
  std::int64_t reschedule_count = 0;
  std::int64_t election_count = 0;
  /// From the send time of each acknowledged cue.
  Percentiles release_latency;
  Percentiles acknowledgement_latency;
  /// Sent and received while the load ran, per surface and tick.
  double sink_datagram_rate = 0;
  /// The same by direction and message type, as text.
  std::string sink_datagram_rates;
  /// Sent and received per tick while the load ran.
  std::map<NodeId, double> datagram_rates;
  /// The same by direction and message type, as text.
  std::map<NodeId, std::string> datagram_breakdowns;
};

[[nodiscard]] std::int64_t read_load_setting(const char* variable_name,
                                             std::int64_t default_value = 1);
[[nodiscard]] std::string format_load_result(const LoadResult& result);

/// Consoles, spread over the voters, that send the benchmark's cues without waiting for
/// replies. Add the load, then call `run_load` once. The object must outlive the simulation's run.
class OpenLoopLoad final : private Observer {
 public:
  /// No cue addresses `excluded_surfaces`, and their blank ticks and takeovers do not count.
  OpenLoopLoad(Cluster& cluster, Duration duration, std::uint64_t seed,
               const SurfaceSet& excluded_surfaces = {});

  /// Replaces the six consoles with `console_count`, which send each cue to two voters.
  void use_redundant_consoles(std::size_t console_count);
  /// Single cues, as a Poisson process.
  void add_stream(std::int64_t cues_per_second);
  /// One burst per `interval`, at a random phase. Each cue is sent at a random time within
  /// `spread`. With a `spread` of 0, the cues of each console are one array.
  void add_bursts(std::int64_t cue_count, Duration interval, Duration spread);
  /// Advances the time until the load has ended and every cue has a reply.
  [[nodiscard]] LoadResult run_load();

 private:
  void observe_tick(const ClosedTick& tick) override;
  void observe_member_marker(NodeId sink, const MemberMarker& marker) override;
  void schedule_cue(Duration delay, std::size_t console_index);
  void advance_and_sample();
  [[nodiscard]] LogIndex get_release_index() const;
  void summarize_datagrams();
  void summarize_replies(GlobalTime start);

  Cluster& cluster_;
  const Rig& rig_;
  Duration duration_;
  SurfaceSet surfaces_;
  Random random_;
  cuelock::Workload workload_;
  std::size_t console_count_ = 6;
  bool sends_copies_ = false;
  /// The attempt of each cue and that of its copy, which is the same one without copies.
  std::vector<std::array<const Attempt*, 2>> attempts_;
  /// When the sink's release first reached each index.
  std::map<LogIndex, GlobalTime> release_times_;
  std::map<SurfaceId, NodeId> on_air_players_;
  LoadResult result_;
};

}  // namespace cuelock::sim
