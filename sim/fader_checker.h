#pragma once

#include <deque>
#include <map>

#include "sim/cluster.h"
#include "verify/log_interpreter.h"

namespace cuelock::sim {

/// The latest value of a fader wins: the log has its values in the order of the moves and, without
/// a recent fault, on time. Each fader must be sent to one voter, and must not repeat a level soon.
class FaderChecker final : public Observer {
 public:
  explicit FaderChecker(Cluster& cluster) : cluster_(cluster) { cluster.add_observer(*this); }

  void observe_level(const Action& action) override;
  void check_log(const verify::LogInterpreter& interpreter) const;

 private:
  using Fader = std::pair<SurfaceId, std::size_t>;

  struct Move {
    std::int64_t level = 0;
    /// By this frame, this or a later move is visible. Unset if there was a fault.
    std::optional<ShowFrame> due_frame;
  };

  /// Returns the index of the first move from `first_index` on that has `level`.
  [[nodiscard]] std::size_t match_move(Fader fader, std::size_t first_index,
                                       std::optional<std::int64_t> level, ShowFrame frame) const;

  Cluster& cluster_;
  std::map<Fader, std::deque<Move>> moves_;
};

}  // namespace cuelock::sim
