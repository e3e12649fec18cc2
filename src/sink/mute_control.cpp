#include "sink/mute_control.h"

namespace cuelock {
namespace {

constexpr Duration kMaxVoterClockError = 50ms;
/// A stalled voter dates its backlog earlier, possibly to before the start of the era.
constexpr Duration kMaxBackdating = kRequestTimeout + kMaxVoterClockError;

}  // namespace

void MuteControl::execute_command(bool muted, std::optional<ShowTime> issued_at) {
  // The time of a voter that is still in an earlier era says nothing about the order.
  if (!issued_at || *issued_at + kMaxBackdating < clock_.get_bound().era)
    issued_at = clock_.is_running() ? clock_.to_show_time(context_.now) : command_time_;
  if (has_command_ && *issued_at + kMaxVoterClockError < command_time_) {
    context_.record_event("stale_mute_command_ignored");
    return;
  }
  if (clock_.is_running()) command_time_ = std::min(*issued_at, clock_.to_show_time(context_.now));
  has_command_ = true;
  context_.record_event(muted ? "muted" : "restored");
  store_.set_mute(muted ? MuteState::kRequested : MuteState::kOff);
}

void MuteControl::inherit_mute() {
  if (started_with_marker_ || has_command_) return;
  context_.record_event("mute_inherited");
  store_.set_mute(MuteState::kRequested);
}

void MuteControl::mute_after_rig_restart() {
  const bool rig_restarted = !clock_.is_first_start() && !clock_.is_inherited();
  if (rig_restarted && !has_command_ && store_.get_mute() == MuteState::kOff)
    store_.set_mute(MuteState::kAfterRestart);
}

}  // namespace cuelock
