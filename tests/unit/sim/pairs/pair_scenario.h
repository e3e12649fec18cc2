#pragma once

#include "benchmark/load/workload.h"
#include "sim/scenario.h"

namespace cuelock::sim {

/// From the send time of a cue to the start of its frame.
inline constexpr Duration kMaxPairCueLatency = 90ms;

enum class PairNetwork : std::uint8_t { kLan, kSlow };

void PrintTo(PairNetwork network, std::ostream* output);  // NOLINT(readability-identifier-naming)

/// What the displays have shown since the last reset.
class DisplayRecorder final : public Observer {
 public:
  struct Figures {
    /// Ticks that no sink closed count on every surface.
    std::int64_t blank_count = 0;
    /// The greatest difference between the frame period and the interval of two pictures.
    Duration max_clock_step{};
    /// The greatest one in the clock replies of the sinks.
    Duration max_clock_error{};
    /// One element for each round that removed the sink.
    NodeList excluded_sinks;
  };

  explicit DisplayRecorder(Cluster& cluster) : rig_(cluster.get_rig()) {
    cluster.add_observer(*this);
  }

  void observe_member_marker(NodeId sink, const MemberMarker& marker) override;
  void observe_message(NodeId sender, NodeId destination, const Message& message,
                       std::optional<GlobalTime> arrival) override;
  void observe_displayed_tick(const DisplayedTick& displayed) override;
  [[nodiscard]] Figures take_figures() { return std::exchange(figures_, {}); }

 private:
  const Rig& rig_;
  Figures figures_;
  SinkRound round_;
  std::optional<ShowFrame> last_tick_;
  std::optional<Duration> clock_origin_;
};

/// Five voters and one sink pair in three racks, under moving faders, a stream of cues and bursts.
/// With CUELOCK_PAIR_ARENA set, it has 48 surfaces, bursts of 200 and all 50 phases of the tick.
/// CUELOCK_LOAD_SEED replaces the seed, and CUELOCK_LOAD_SINKS the number of sinks.
class PairScenario : public Scenario {
 protected:
  struct LoadFigures {
    std::int64_t cue_count = 0;
    std::int64_t unacknowledged_count = 0;
    Duration max_latency{};
  };

  void start_pair(PairNetwork network, std::size_t sink_count = 2);
  /// The offsets from the start of a tick at which to inject a fault.
  [[nodiscard]] std::vector<Duration> list_phases() const;
  /// Waits until the rig is redundant, and the leader is in a rack without a role if there is one.
  void wait_until_settled();
  void wait_until_redundant(Duration timeout);
  /// Sends the load for `duration` to those voters that are not in `excluded_nodes`.
  void start_load(Duration duration, const NodeList& excluded_nodes = {});
  /// Starts the load and returns, 50 to 70 ms later, at `phase`. A burst is within 20 ms of that.
  void run_load_until_phase(Duration phase, Duration duration, const NodeList& excluded_nodes = {});
  /// Waits for the end of the load, its replies and its frames.
  [[nodiscard]] LoadFigures finish_load();
  /// For a load whose voters have died.
  void discard_load() { attempts_.clear(); }
  /// Without an ICMP error.
  void kill_silently(const NodeList& nodes, Duration duration);
  [[nodiscard]] NodeList list_rack(NodeId node) const;

  std::optional<DisplayRecorder> displays_;

 private:
  void schedule_cue(Duration delay, NodeId voter);

  std::optional<cuelock::Workload> workload_;
  Random random_{1};
  NodeList entry_voters_;
  GlobalTime load_end_;
  std::vector<const Attempt*> attempts_;
  std::int64_t level_ = 0;
};

}  // namespace cuelock::sim
