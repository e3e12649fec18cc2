#pragma once

#include <map>
#include <set>

#include "sim/cluster.h"
#include "verify/log_interpreter.h"

namespace cuelock::sim {

/// Compares the triggered cues that ran with the timecode that was really sent. Under any fault, a
/// cue runs at most once per jump to a position before it. While timecode is steady, the chase is
/// armed and no fault is recent, each cue runs once, on its exact frame. After drift, the
/// anchor may be up to one frame from the source.
class TimecodeChecker final : public Observer {
 public:
  explicit TimecodeChecker(Cluster& cluster) : cluster_(cluster) { cluster.add_observer(*this); }

  void observe_timecode(const TimecodeFrame& frame) override;
  void observe_tick(const ClosedTick& tick) override;
  void observe_message(NodeId sender, NodeId destination, const Message& message,
                       std::optional<GlobalTime> arrival) override;
  /// `shows` is ResolutionChecker::get_shows. Returns the number of cues whose frame was checked.
  std::int64_t check_log(const verify::LogInterpreter& interpreter,
                         const std::map<LogIndex, Show>& shows);

 private:
  struct Sample {
    Timecode timecode;
    ShowTime start;
    bool has_drifted = false;
    /// A cue may be early by this much, because a recent delay still counts as jitter.
    Duration jitter_delay{};
  };

  struct StoppedFrame {
    Timecode timecode;
    GlobalTime time;
  };

  struct SourceHistory {
    std::optional<StoppedFrame> stopped_frame;
    std::vector<Timecode> jumps;
    /// At a dropped label, a small step can amount to a jump for a list of another rate.
    std::vector<Timecode> steps;
    std::optional<Timecode> last_timecode;
    std::vector<Sample> steady_samples;
    GlobalTime steady_since;
    Duration jitter_delay{};
    GlobalTime jitter_end;
    GlobalTime last_frame_time;
    ShowTime last_origin;
    /// The show times of 00:00:00:00 so far, without near repetitions.
    std::vector<ShowTime> origins;
  };

  /// The list of a cue, and its number.
  using CueName = std::pair<std::string, std::string>;

  void collect_executions(const verify::LogInterpreter& interpreter,
                          const std::map<LogIndex, Show>& shows);
  void check_repetitions(const CueList& list, const ShowCue& cue);
  void check_frame(const CueName& name, const Sample& sample);
  /// The show that was chased without an interruption around `frame`, or null.
  [[nodiscard]] const Show* find_chased_show(ShowFrame frame) const;
  [[nodiscard]] Duration get_lock_duration() const;

  Cluster& cluster_;
  bool has_tick_ = false;
  std::set<ShowTime> eras_{ShowTime()};
  std::map<std::string, SourceHistory> sources_;
  std::map<CueName, std::vector<ShowFrame>> executions_;
  /// From each frame on; null while the chase is paused or disarmed.
  std::multimap<ShowFrame, const Show*> chased_shows_;
};

}  // namespace cuelock::sim
