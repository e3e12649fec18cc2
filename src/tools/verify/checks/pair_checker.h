#pragma once

#include <deque>

#include "verify/checks/surface_checker.h"
#include "verify/display_merger.h"

namespace cuelock::verify {

/// Checks each sink of a pair by itself: its order of ticks, its fences and the content of its
/// current outputs, whether or not a display selected them. Fills `report.pairs`.
class PairChecker {
 public:
  /// The arguments must outlive the checker.
  PairChecker(const Rig& rig, const SurfaceSet& unrecorded_surfaces, VerificationReport& report);

  void check_outputs(const DisplayedTick& displayed, const ExpectedFrame& expected, bool stalled);
  /// Whether a stall of both sinks or of the players can explain every blank of `displayed`, which
  /// is the last checked tick. A stall of one sink explains none.
  [[nodiscard]] bool can_stall_explain_blanks(const DisplayedTick& displayed) const;
  /// Requires that `interpreter` has applied the whole log.
  void finish_recording(const LogInterpreter& interpreter);

 private:
  struct SinkState {
    /// Only its violations are used.
    VerificationReport report;
    std::map<SurfaceId, SurfaceChecker> surfaces;
    std::optional<ShowFrame> first_tick;
    std::optional<ShowFrame> last_tick;
    std::optional<ShowFrame> last_late_tick;
  };

  void check_output(const SinkTick& output, const DisplayedTick& displayed,
                    const ExpectedFrame& expected, bool stalled);
  void count_redundancy(const DisplayedTick& displayed);
  void report_exclusions(const LogInterpreter& interpreter);
  [[nodiscard]] bool is_unrecorded(std::size_t pair) const;
  /// Removes its element of `report_.pairs`.
  void report_unrecorded_pair(std::size_t pair);
  void report_missing_frame_logs(NodeId sink);

  const Rig& rig_;
  const SurfaceSet unrecorded_surfaces_;
  VerificationReport& report_;
  /// By sink index. The surface checkers refer to its elements.
  std::deque<SinkState> sinks_;
  /// By pair: the ticks since the last redundant one.
  std::vector<std::int64_t> non_redundant_counts_;
};

}  // namespace cuelock::verify
