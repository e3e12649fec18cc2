#include "sim/workload/timecode_source.h"

namespace cuelock::sim {

void TimecodeSource::roll_from(Timecode position) {
  start_signal(position, 1);
}

void TimecodeSource::stand_at(Timecode position, bool as_full_frame) {
  if (!as_full_frame) {
    start_signal(position, 0);
    return;
  }
  cut_signal();
  frame_.timecode = position;
  deliver_reading(false);
}

void TimecodeSource::interrupt_reader(std::size_t rank, Duration duration) {
  readers_.at(rank).dropout_end = cluster_.get_time() + duration;
}

void TimecodeSource::start_signal(Timecode position, std::int64_t increment) {
  cut_signal();
  frame_ = {frame_.source, position, true, increment == 0};
  extra_delay_ = {};
  emit_frame(increment);
}

void TimecodeSource::emit_frame(std::int64_t increment) {
  if (!frame_.is_stopped || frame_.after_jump) cluster_.report_timecode(frame_);
  deliver_reading(true);
  const Duration period = get_frame_rate(frame_.timecode.rate).get_period();
  const Duration delay =
      period - (period * drift_ppm_ / 1'000'000) + std::exchange(extra_delay_, {});
  cluster_.get_scheduler().schedule_task(delay, [this, increment, signal = signal_count_] {
    if (signal != signal_count_) return;
    frame_.timecode = frame_.timecode.add_frames(increment);
    frame_.after_jump = false;
    emit_frame(increment);
  });
}

void TimecodeSource::deliver_reading(bool rolling) {
  for (std::int64_t rank = 0; rank < std::ssize(readers_); ++rank) {
    const Reader& reader = readers_[rank];
    if (cluster_.get_time() < reader.dropout_end) continue;
    cluster_.get_scheduler().schedule_task(
        cluster_.get_random().draw_duration(0s, reader.max_jitter),
        [&host = cluster_.get_host(reader.voter),
         reading = TimecodeReading{frame_.source, rank, frame_.timecode, rolling}] {
          host.enqueue_timecode(reading);
        });
  }
}

}  // namespace cuelock::sim
