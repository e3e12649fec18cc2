#pragma once

#include "sim/environment/cluster.h"

namespace cuelock::sim {

/// The limit of Reader::max_jitter that TimecodeChecker assumes.
inline constexpr Duration kMaxTimecodeJitter = 2ms;

/// A timecode generator and its readers. It sends nothing at first.
class TimecodeSource {
 public:
  struct Reader {
    NodeId voter;
    /// The reader reports each frame's start up to this much too late.
    Duration max_jitter{};
    GlobalTime dropout_end;
  };

  /// `readers` are in order of rank. The source must outlive the simulated time.
  TimecodeSource(Cluster& cluster, std::string name, std::vector<Reader> readers,
                 std::int64_t drift_ppm = 0)
      : cluster_(cluster),
        readers_(std::move(readers)),
        drift_ppm_(drift_ppm),
        frame_{std::move(name)} {}

  /// Starts or jumps.
  void roll_from(Timecode position);
  /// Moves rolling timecode by less than a jump: the next frame comes `delay` later.
  void delay_next_frame(Duration delay) { extra_delay_ = delay; }
  /// Sends one full frame, or repeats `position` as rolling frames for a while.
  void stand_at(Timecode position, bool as_full_frame);
  void cut_signal() { ++signal_count_; }
  void interrupt_reader(std::size_t rank, Duration duration);

  [[nodiscard]] Timecode get_position() const { return frame_.timecode; }
  [[nodiscard]] std::size_t get_reader_count() const { return readers_.size(); }

 private:
  void start_signal(Timecode position, std::int64_t increment);
  void emit_frame(std::int64_t increment);
  void deliver_reading(bool rolling);

  Cluster& cluster_;
  std::vector<Reader> readers_;
  std::int64_t drift_ppm_;
  TimecodeFrame frame_;
  Duration extra_delay_{};
  /// Identifies the current signal, so that the next frame of an earlier one is not sent.
  std::int64_t signal_count_ = 0;
};

}  // namespace cuelock::sim
