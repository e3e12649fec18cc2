#pragma once

#include <map>
#include <set>

#include "sim/environment/cluster.h"
#include "verify/log_interpreter.h"

namespace cuelock::sim {

/// Compares the triggered cues that ran with the timecode that was really sent. Under any fault, a
/// cue runs again only after a backward jump to a position before it. While timecode is steady, the
/// chase is armed and no fault is recent, the chase does not restart, and each cue runs once, on
/// its exact frame. After drift, the anchor may be up to 3 ms further from the source. A fault that
/// does not restart the chase moves no cue either. What a sequence runs after a skip of the show
/// clock does not count as a run of the cue, and no anchor may continue that sequence.
class TimecodeChecker final : public Observer {
 public:
  explicit TimecodeChecker(Cluster& cluster) : cluster_(cluster) { cluster.add_observer(*this); }

  void observe_timecode(const TimecodeFrame& frame) override;
  void observe_tick(const ClosedTick& tick) override;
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
    /// Set during or soon after a fault: the start of the last sample without one.
    std::optional<ShowTime> locked_start;
  };

  struct CueRun {
    ShowFrame frame;
    const Step* step = nullptr;
    /// The show clock has skipped since the start of its sequence.
    bool follows_skip = false;
  };

  /// An era that advanced the show clock by more than its outage.
  struct ClockSkip {
    ShowFrame previous_tick;
    ShowFrame next_tick;
  };

  struct StoppedFrame {
    Timecode timecode;
    GlobalTime time;
  };

  struct SourceHistory {
    std::optional<StoppedFrame> stopped_frame;
    /// Starts and jumps, and those of them that go behind the previous signal.
    std::vector<Timecode> jumps;
    std::vector<Timecode> backward_jumps;
    /// At a dropped label, a small step can amount to a jump for a list of another rate.
    std::vector<Timecode> steps;
    std::optional<Timecode> last_timecode;
    std::vector<Sample> steady_samples;
    /// The last sample without a recent fault, and the `steady_since` of its signal.
    std::optional<Sample> locked_sample;
    GlobalTime locked_since;
    GlobalTime steady_since;
    Duration jitter_delay{};
    GlobalTime jitter_end;
    GlobalTime last_frame_time;
    /// The sum of the source's forward movements.
    Duration forward_time{};
    ShowTime last_origin;
    /// The show times of 00:00:00:00 so far, without near repetitions.
    std::vector<ShowTime> origins;
  };

  /// The list of a cue, and its number.
  using CueName = std::pair<std::string, std::string>;

  void collect_executions(const verify::LogInterpreter& interpreter,
                          const std::map<LogIndex, Show>& shows);
  [[nodiscard]] bool has_skip_between(ShowFrame first, ShowFrame last) const;
  void check_repetitions(const CueList& list, const ShowCue& cue);
  /// Adds `sample` if the source has been steady since a time without a recent fault.
  void collect_sample(SourceHistory& source, Sample sample, GlobalTime time) const;
  /// Whether the list's sequence and the chased show are the same at `last` as at `first`, and its
  /// steps are armed that far.
  [[nodiscard]] bool is_uninterrupted(const CueList& list, ShowTime first, ShowTime last);
  void check_continuity(const CueList& list, const Sample& sample);
  void check_frame(const CueList& list, const ShowCue& cue, const Sample& sample);
  /// The show that was chased without an interruption around `frame`, or null.
  [[nodiscard]] const Show* find_chased_show(ShowFrame frame) const;
  [[nodiscard]] Duration get_lock_duration() const;

  Cluster& cluster_;
  std::optional<ShowFrame> last_tick_;
  ShowTime clock_origin_;
  std::vector<ClockSkip> skips_;
  std::map<std::string, SourceHistory> sources_;
  std::map<CueName, std::vector<CueRun>> executions_;
  /// By list: the last anchor of each frame.
  std::map<std::string, std::map<ShowFrame, Anchor>> anchors_;
  /// By list: the frames of its anchors, except updates.
  std::map<std::string, std::set<ShowFrame>> restarts_;
  /// From each frame on; null while the chase is paused or disarmed.
  std::multimap<ShowFrame, const Show*> chased_shows_;
};

}  // namespace cuelock::sim
