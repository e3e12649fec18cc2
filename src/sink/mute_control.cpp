#include "sink/mute_control.h"

namespace cuelock {
namespace {

constexpr Duration kMaxVoterClockError = 50ms;
/// A failing disk must not block the commands that a voter has queued behind this one.
constexpr Duration kSyncTimeout = 100ms;

}  // namespace

MuteControl::MuteControl(NodeContext& context, SinkStore& store, const ReferenceClock& clock)
    : context_(context), store_(store), clock_(clock) {
  if (store.get_mute_time() != ShowTime())
    inherited_version_ = {store.get_clock_bound().sink_generation, store.get_mute_time()};
}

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
  sync_deadline_ = context_.now + kSyncTimeout;
  context_.record_event(muted ? "muted" : "restored");
  mark_command_time();
  store_.set_mute_time(clock_.is_running() ? clock_.to_show_time(context_.now) : ShowTime::max());
  store_.set_mute(muted ? MuteState::kRequested : MuteState::kOff);
  return true;
}

void MuteControl::mark_command_time() {
  store_.set_command_tick(clock_.is_running() ? context_.rig.frame_rate.get_frame_at(std::max(
                                                    clock_.to_show_time(command_time_), ShowTime()))
                                              : store_.get_marked_tick());
}

void MuteControl::inherit_state(const SinkCommand& command) {
  // Only a mute of the last few seconds can lack a time.
  const std::pair version(command.sink_generation, command.issued_at.value_or(ShowTime::max()));
  if (!may_inherit_ || has_command_ || store_.get_mute() == MuteState::kAfterRestart ||
      version <= inherited_version_)
    return;
  inherited_version_ = version;
  const bool muted = command.verb == SinkVerb::kInheritMute;
  if (muted) context_.record_event("mute_inherited");
  store_.set_mute(muted ? MuteState::kRequested : MuteState::kOff);
}

bool MuteControl::is_sync_pending() {
  if (store_.is_hard_state_durable()) sync_deadline_ = kDistantPast;
  return !context_.check_deadline(sync_deadline_);
}

void MuteControl::observe_clock_start() {
  store_.set_mute_time(std::min(store_.get_mute_time(), clock_.to_show_time(context_.now)));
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
