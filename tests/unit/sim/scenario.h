#pragma once

#include <gmock/gmock.h>

#include "sim/checkers/history_checker.h"
#include "sim/simulation.h"
#include "sim/tracer.h"

namespace cuelock::sim {

inline constexpr SurfaceId kSurface0{0};
inline constexpr SurfaceId kSurface1{1};

MATCHER(is_acknowledged, "") {
  return arg.status == ReplyStatus::kAcknowledged;
}
MATCHER(is_on_time, "") {
  return arg.status == ReplyStatus::kAcknowledged && arg.assigned_frame == arg.requested_frame;
}
MATCHER(is_deferred, "") {
  return arg.status == ReplyStatus::kAcknowledged && arg.assigned_frame > arg.requested_frame;
}
MATCHER_P(is_refused, reason, "") {
  return arg.status == ReplyStatus::kRefused && arg.reason == reason;
}

/// A scripted simulation. Every check of a random seed runs too: after the test body, the cluster
/// is healed, must make progress, and has its history verified. Set CUELOCK_TRACE for a trace.
class Scenario : public testing::Test, private Observer {
 protected:
  /// Every node is stopped.
  void create_cluster(Rig rig, std::uint64_t seed = 1);
  /// Starts every node and waits until the timing checks apply. With a `profile`, they apply only
  /// after the test body, which must assert its own limits.
  void start_cluster(Rig rig = make_rig(5, 2), const std::optional<NetworkProfile>& profile = {},
                     std::uint64_t seed = 1);
  void TearDown() override;

  void advance_time(Duration duration) { cluster_->advance_time(duration); }
  /// Throws Violation after `timeout`.
  void advance_until(const std::function<bool()>& condition, Duration timeout);

  /// A cue with a new request_id that plays an asset on `surfaces`, or on all.
  [[nodiscard]] Request make_cue(std::optional<SurfaceSet> surfaces = std::nullopt);
  [[nodiscard]] Request make_scheduled_cue(std::int64_t delay_frames);
  [[nodiscard]] Request make_request(Command command);
  /// Submits `request` to `voter`, or to the leader, and waits for the reply.
  Reply send_request(Request request, std::optional<NodeId> voter = std::nullopt);
  Reply wait_for_reply(const Attempt& attempt);

  void kill_nodes(const NodeList& nodes);
  void cut_power(const NodeList& nodes);
  void start_nodes(const NodeList& nodes);
  void cut_links(const NodeList& left, const NodeList& right, Duration duration = kForever);
  void isolate_nodes(const NodeList& nodes, Duration duration = kForever);
  void drop_messages(const NodeList& sources, const NodeList& destinations, MessagePredicate filter,
                     Duration duration = kForever);

  [[nodiscard]] NodeId get_leader() const { return cluster_->find_leader().value(); }
  [[nodiscard]] NodeId get_arbiter() const { return cluster_->get_sink_round().arbiter; }
  [[nodiscard]] NodeId get_witness() const { return cluster_->get_sink_round().witness; }
  [[nodiscard]] NodeList list_followers() const { return exclude_nodes(voters_, {get_leader()}); }
  [[nodiscard]] NodeList list_players(SurfaceId surface) const;
  [[nodiscard]] ClusterStatus get_status(NodeId node) const;
  [[nodiscard]] SurfaceStatus get_surface_status(SurfaceId surface) const;
  [[nodiscard]] NodeId get_on_air_player(SurfaceId surface) const;
  [[nodiscard]] SimulatedDisk& get_disk(NodeId node) const;
  [[nodiscard]] std::int64_t get_generation() const;

  std::optional<Simulation> simulation_;
  Cluster* cluster_ = nullptr;
  NodeList nodes_;
  NodeList voters_;
  NodeList players_;
  NodeList sinks_;
  NodeId sink_;  ///< The first.

  ShowFrame last_tick_;
  Duration max_lateness_{};
  bool muted_ = false;
  /// Counted from the end of `start_cluster`. A tick is blank once for each blank surface.
  std::int64_t blank_count_ = 0;
  std::map<Verdict, std::int64_t> verdict_counts_;
  /// The last record presented on any surface.
  FrameRecord presented_record_;

 private:
  void observe_tick(const ClosedTick& tick) override;

  TickBuffer ticks_;
  std::optional<Tracer> tracer_;
  std::int64_t request_count_ = 0;
};

}  // namespace cuelock::sim
