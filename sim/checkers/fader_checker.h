#pragma once

#include <deque>
#include <map>
#include <set>

#include "sim/environment/cluster.h"
#include "verify/log_interpreter.h"

namespace cuelock::sim {

/// The latest value of a fader wins: the log has its values in the order of the moves and, without
/// a recent fault, on time. The last move is not lost. A fader must not repeat a level soon.
class FaderChecker final : public Observer {
 public:
  explicit FaderChecker(Cluster& cluster) : cluster_(cluster) { cluster.add_observer(*this); }

  void observe_level(const LevelAttempt& attempt) override;
  void observe_event(NodeId node, std::string_view name) override;
  void check_log(const verify::LogInterpreter& interpreter) const;
  /// Compares the levels in a voter's status with the log.
  static void check_status(const verify::LogInterpreter& interpreter, const ClusterStatus& status);

 private:
  using Fader = std::pair<SurfaceId, std::size_t>;

  /// When each request other than a fader cue that set a fader arrived or, if scheduled, ran. The
  /// value is the time of its last attempt, or kNever if it was scheduled.
  using CommandFrames = std::multimap<ShowFrame, GlobalTime>;

  struct Move {
    std::int64_t level = 0;
    /// By this frame, this or a later move is visible. Unset if there was a fault.
    std::optional<ShowFrame> due_frame;
    const LevelAttempt* attempt = nullptr;
    GlobalTime time;
    ShowFrame frame;
    /// The process of each voter at that time, or 0.
    std::vector<Incarnation> processes;

    /// A voter's clock may be on the other side of a frame boundary.
    [[nodiscard]] bool is_superseded(const CommandFrames& commands, ShowFrame last_frame) const {
      constexpr Duration kMaxClockDifference = 500us;
      return std::any_of(commands.lower_bound(frame - 1), commands.end(), [&](const auto& command) {
        return command.first <= last_frame &&
               (!due_frame || command.second >= time - kMaxClockDifference);
      });
    }
  };

  [[nodiscard]] std::vector<Incarnation> list_processes() const;
  /// Whether every process and disk that had to keep `move` may have failed.
  [[nodiscard]] bool may_be_lost(const Move& move) const;

  /// Returns the index of the first move from `first_index` on that has `level`.
  [[nodiscard]] std::size_t match_move(Fader fader, std::size_t first_index,
                                       std::optional<std::int64_t> level, ShowFrame frame,
                                       const CommandFrames& commands) const;

  Cluster& cluster_;
  std::map<Fader, std::deque<Move>> moves_;
  /// When each voter last started with a disk that it could not trust.
  std::array<GlobalTime, kMaxVoterCount> recovery_times_{};
};

}  // namespace cuelock::sim
