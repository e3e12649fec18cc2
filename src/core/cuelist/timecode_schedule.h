#pragma once

#include "cuelist/list_schedule.h"

namespace cuelock {

/// The timecode cues of one list. Labels repeat each day, so the cues repeat in *cycles*. Times and
/// offsets count from the midnight before the first trigger of cycle 0, and do not wrap.
class TimecodeSchedule {
 public:
  /// `list` must outlive the schedule.
  TimecodeSchedule(const CueList& list, FrameRate frame_rate, const MediaSwitch& media);

  /// Cycles change at midnight, unless that is within the list or near it.
  [[nodiscard]] std::int64_t get_cycle(Duration time) const;
  /// Loads the cycles that determine the layers at `time` and the cues of the next hour.
  void load_cycles(Duration time, const MediaSwitch& media);

  /// The loaded cues, in the order in which they run.
  [[nodiscard]] std::span<const TimedCue> get_cues() const { return cues_; }
  /// The offset of the first trigger after the loaded cycles.
  [[nodiscard]] std::int64_t get_end_offset() const { return end_offset_; }

 private:
  [[nodiscard]] std::int64_t get_trigger_offset(std::int64_t trigger, std::int64_t cycle) const;
  void append_cycle(std::int64_t cycle, const MediaSwitch& media);

  const CueList& list_;
  FrameRate frame_rate_;
  /// ShowCue::timecode_frame of the cue that starts a cycle; unset if the list has no trigger.
  std::optional<std::int64_t> first_trigger_;
  /// Of cycle 0: its start, its first trigger and its last cue.
  Duration start_time_{};
  Duration first_time_{};
  Duration last_time_{};

  /// The first and the last.
  std::optional<std::pair<std::int64_t, std::int64_t>> loaded_cycles_;
  std::vector<TimedCue> cues_;
  std::int64_t end_offset_ = kUnboundedOffset;
};

}  // namespace cuelock
