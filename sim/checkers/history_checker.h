#pragma once

#include <vector>

#include "sim/environment/cluster.h"
#include "verify/verifier.h"

namespace cuelock::sim {

/// The synced logs of a cluster, interpreted as far as they or a running sink prove a release.
struct ReleasedLog {
  explicit ReleasedLog(const Cluster& cluster);

  VerifierInput evidence;
  VerificationReport report;
  verify::LogInterpreter interpreter;
};

/// Checks P1 to P6 on every tick with the verifier behind `cuelock verify`. That needs the final
/// logs first, so the ticks come from a TickBuffer or from a second run of the same seed.
class HistoryChecker final : public Observer {
 public:
  explicit HistoryChecker(const Cluster& finished_cluster);

  void observe_sink_start(NodeId sink, bool has_marker) override;
  void observe_displayed_tick(const DisplayedTick& displayed) override {
    verifier_.check_displayed_tick(displayed);
  }
  void observe_tick(const ClosedTick& tick) override {
    if (!has_sink_pairs_) verifier_.check_tick(tick);
  }

  /// Throws the first violation in the report.
  VerificationReport finish_report();

 private:
  bool has_sink_pairs_;
  Verifier verifier_;
};

class TickBuffer final : public Observer {
 public:
  void observe_sink_start(NodeId /*sink*/, bool has_marker) override {
    sink_runs_.push_back({has_marker});
  }
  void observe_displayed_tick(const DisplayedTick& displayed) override {
    displayed_ticks_.push_back(displayed);
  }
  void observe_tick(const ClosedTick& tick) override {
    if (displayed_ticks_.empty()) sink_runs_.back().ticks.push_back(tick);
  }

  /// Passes the buffered ticks of `finished_cluster` to a HistoryChecker.
  VerificationReport check_history(const Cluster& finished_cluster) const;

 private:
  struct SinkRun {
    bool has_marker = false;
    std::vector<ClosedTick> ticks;
  };

  std::vector<SinkRun> sink_runs_;
  std::vector<DisplayedTick> displayed_ticks_;
};

}  // namespace cuelock::sim
