#pragma once

#include <deque>
#include <map>

#include "model/node.h"

namespace cuelock {

/// The confirmed state of a timecode source.
struct TimecodeEstimate {
  TimecodeState state = TimecodeState::kLost;
  /// The last confirmed frame, and when it started.
  Timecode timecode;
  ShowTime time;
  /// The frame from which the source has been rolling, and the time from it to `timecode`.
  Timecode first_timecode;
  Duration rolling_time{};

  /// When the source started, jumped or stopped.
  [[nodiscard]] ShowTime get_change_time() const { return time - rolling_time; }
};

/// Confirms the starts, jumps and stops of one reader, and removes its jitter.
class TimecodeFilter {
 public:
  /// Returns whether `reading` confirms the estimate. Requires increasing times.
  bool add_reading(const TimecodeReading& reading, ShowTime time);
  [[nodiscard]] const TimecodeEstimate& get_estimate() const { return estimate_; }

 private:
  struct Sample {
    ShowTime time;
    /// The show time of 00:00:00:00.
    ShowTime origin;
  };

  /// Recent readings that agree on their origin.
  struct Run {
    Timecode first_timecode;
    /// Their origins are all on the day of `first_timecode`.
    std::deque<Sample> samples;

    /// Discards expired samples. Adds `sample`, and returns true, if it agrees with the others.
    bool extend_run(TimecodeRate rate, Sample sample, Duration max_jitter);
    [[nodiscard]] ShowTime get_origin() const;
  };

  /// The delay that counts as jitter for a new frame. Call it before `last_timecode_` changes.
  Duration update_jitter_limit(Timecode timecode, ShowTime time);

  TimecodeEstimate estimate_;
  Run locked_;
  Run candidate_;
  /// The last reading, when its value first arrived, and how often it has.
  Timecode last_timecode_;
  ShowTime last_change_time_;
  int repeat_count_ = 0;
  /// Until then, frames are expected to arrive in batches.
  ShowTime batching_end_;
};

/// Follows every timecode reader of the cluster, and selects one per source.
class TimecodeTracker {
 public:
  explicit TimecodeTracker(const NodeContext& context) : context_(context) {}

  void receive_report(NodeId voter, const TimecodeReport& report);
  /// If `era` is new, discards the rolling readings, because another clock has dated them.
  void observe_era(ShowTime era);
  /// A stopped position is reported as kLost unless it is recent: this voter may have
  /// missed a later one. If no source has exactly this name, letter case is ignored.
  [[nodiscard]] TimecodeEstimate get_estimate(const std::string& source) const;
  /// False while this voter has run too briefly to tell a lost source from one it has yet to
  /// receive.
  [[nodiscard]] bool is_lost(const std::string& source) const;
  [[nodiscard]] std::vector<TimecodeStatus> list_statuses() const;

 private:
  struct Reader {
    NodeId voter;
    TimecodeFilter filter;
    ShowTime last_frame_start;
    LocalTime report_time = kDistantPast;
    LocalTime confirmation_time = kDistantPast;
  };
  using ReadersByRank = std::map<std::int64_t, Reader>;

  [[nodiscard]] const ReadersByRank::value_type& select_reader(const ReadersByRank& readers) const;
  [[nodiscard]] bool is_silenced_by_stop(const Reader& reader, const ReadersByRank& readers) const;
  [[nodiscard]] TimecodeState get_state(const Reader& reader) const;

  const NodeContext& context_;
  LocalTime start_time_ = context_.now;
  ShowTime era_;
  std::map<std::string, ReadersByRank> sources_;
};

}  // namespace cuelock
