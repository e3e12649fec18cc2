#pragma once

#include <boost/asio/steady_timer.hpp>

#include "control/control_hub.h"

namespace cuelock {

/// An internal clock for rehearsals: a reader of one source, ranked after every real one. It is
/// used on the control thread.
class TimecodeGenerator {
 public:
  explicit TimecodeGenerator(ControlHub& hub) : hub_(hub), timer_(hub.get_io_context()) {}

  /// Replaces a running clock.
  void start_clock(std::string source, Timecode position);
  /// The source then stands at the last position. Does nothing unless the clock runs.
  void stop_clock();

 private:
  void submit_frame();
  void end_clock();
  /// A forgotten clock must not fire cues in the show, so another reader or a change of the
  /// performance ends it.
  void observe_status(const ShowStatus& status);

  ControlHub& hub_;
  boost::asio::steady_timer timer_;
  /// Set while the clock runs.
  Subscription subscription_;
  TimecodeReading reading_;
  Timecode start_position_;
  LocalTime start_time_;
  /// The number of the performance, and whether it runs.
  std::optional<std::pair<std::int64_t, bool>> performance_;
};

}  // namespace cuelock
