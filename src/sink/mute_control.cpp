#include "sink/mute_control.h"

namespace cuelock {
namespace {

constexpr Duration kMaxVoterClockError = 50ms;

}  // namespace

std::optional<LocalTime> MuteControl::find_issue_time(const SinkCommand& command,
                                                      LocalTime arrival) const {
  const auto time = arrival - command.age;
  if (!clock_.is_running())
    return time < start_time_ && store_.get_command_tick() ? std::nullopt : std::optional(time);
  // The show time also excludes the transit, unless the voter is still in an earlier era.
  if (!command.issued_at || *command.issued_at < clock_.get_bound().era) return time;
  return std::min(time, clock_.to_local_time(*command.issued_at));
}

bool MuteControl::execute_command(bool muted, LocalTime issued_at) {
  if (!started_with_marker_ && issued_at < start_time_) return false;
  if (issued_at + kMaxVoterClockError < command_time_) {
    context_.record_event("stale_mute_command_ignored");
    return has_command_;
  }
  command_time_ = issued_at;
  has_command_ = true;
  context_.record_event(muted ? "muted" : "restored");
  mark_command_time();
  store_.set_mute(muted ? MuteState::kRequested : MuteState::kOff);
  return true;
}

void MuteControl::mark_command_time() {
  store_.set_command_tick(clock_.is_running() ? context_.rig.frame_rate.get_frame_at(std::max(
                                                    clock_.to_show_time(command_time_), ShowTime()))
                                              : store_.get_marked_tick());
}

void MuteControl::inherit_mute() {
  if (started_with_marker_ || has_command_) return;
  context_.record_event("mute_inherited");
  store_.set_mute(MuteState::kRequested);
}

void MuteControl::observe_clock_start() {
  if (has_command_) return mark_command_time();
  if (!started_with_marker_) {
    // The next process must not run a command from before this one either.
    command_time_ = start_time_;
    mark_command_time();
  } else if (const auto tick = store_.get_command_tick(); tick && clock_.is_inherited()) {
    command_time_ =
        std::min(clock_.to_local_time(context_.rig.frame_rate.get_frame_start(*tick)), start_time_);
  }
  const bool rig_restarted = !clock_.is_first_start() && !clock_.is_inherited();
  if (rig_restarted && store_.get_mute() == MuteState::kOff)
    store_.set_mute(MuteState::kAfterRestart);
}

}  // namespace cuelock
