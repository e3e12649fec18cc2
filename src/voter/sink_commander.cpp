#include "voter/sink_commander.h"

namespace cuelock {
namespace {

constexpr Duration kPanicTimeout = 100ms;
constexpr Duration kRetransmitInterval = 3ms;
/// An older mute may have been ended through another voter.
constexpr Duration kMuteRepeatTimeout = 10s;
constexpr std::size_t kMaxQueueLength = 2 * kMaxSurfaceCount;

}  // namespace

void SinkCommander::submit_command(std::optional<AttemptId> attempt, SinkVerb verb,
                                   LocalTime issued_at, NodeId player) {
  enqueue_command({attempt,
                   {.verb = verb, .player = player, .issued_at = clock_.get_show_time(issued_at)},
                   issued_at});
}

void SinkCommander::submit_inherited_state(const MuteObservation& observation) {
  const SinkCommand command{
      .verb = observation.muted ? SinkVerb::kInheritMute : SinkVerb::kInheritRestore,
      .issued_at = observation.time,
      .sink_generation = get_host_generation(observation.sink)};
  enqueue_command({std::nullopt, command, context_.now});
}

void SinkCommander::enqueue_command(QueuedCommand queued) {
  if (queue_.size() < kMaxQueueLength) {
    queued.command.sequence = ++command_count_;
    queue_.push_back(queued);
  } else if (queued.attempt) {
    replies_.push_back({*queued.attempt, {ReplyStatus::kRefused, RefusalReason::kOverloaded}});
  }
}

void SinkCommander::receive_reply(Incarnation sink, const SinkCommandReply& reply) {
  if (queue_.empty() || reply.sender != context_.incarnation ||
      reply.sequence != queue_.front().command.sequence ||
      get_host_generation(sink) < sink_generation_)
    return;
  const auto& command = queue_.front().command;
  const bool sets_mute = command.verb == SinkVerb::kMute || command.verb == SinkVerb::kRestore;
  if (sets_mute && reply.executed && command.issued_at &&
      (!last_observation_ || last_observation_->time < command.issued_at))
    last_observation_ = {sink, reply.muted, command.issued_at};
  if (command.verb == SinkVerb::kMute) {
    acknowledged_mute_ = {sink, true, clock_.get_show_time(context_.now)};
    mute_repeat_deadline_ = context_.now + kMuteRepeatTimeout;
  }
  finish_command(make_command_reply(command.verb, reply.executed));
}

void SinkCommander::observe_sink(Incarnation sink, const SinkStatus& status) {
  const bool muted = status.mute != MuteState::kOff;
  const auto generation = get_host_generation(sink);
  if (!muted && generation == get_host_generation(acknowledged_mute_.sink))
    mute_repeat_deadline_ = kDistantPast;
  if (generation < sink_generation_) return;
  sink_generation_ = generation;
  const bool restarted = std::exchange(sink_incarnation_, sink) != sink;
  if (restarted && last_observation_ && !status.presenting)
    submit_inherited_state(*last_observation_);
  // A starting sink may have yet to inherit a mute.
  if (muted || status.presenting || (last_observation_ && last_observation_->sink == sink))
    last_observation_ = {sink, muted, status.sent_at};
}

void SinkCommander::watch_panic(AttemptId attempt, LocalTime arrival) {
  panic_deadlines_[attempt] = arrival + kPanicTimeout;
}

void SinkCommander::observe_answer(const AttemptReply& answer) {
  const auto panic = panic_deadlines_.find(answer.attempt);
  if (panic == panic_deadlines_.end()) return;
  if (answer.reply.status == ReplyStatus::kAcknowledged) {
    panic_deadlines_.erase(panic);
  } else {
    panic->second = std::min(panic->second, context_.now);
  }
}

void SinkCommander::poll() {
  LocalTime mute_time = kDistantPast;
  for (const auto& [attempt, deadline] : panic_deadlines_) {
    if (context_.check_deadline(deadline)) mute_time = std::max(mute_time, deadline);
  }
  if (mute_time != kDistantPast) {
    std::erase_if(panic_deadlines_, [&](const auto& entry) { return entry.second <= mute_time; });
    context_.record_event("panic_muted");
    submit_command(std::nullopt, SinkVerb::kMute, mute_time);
  }
  // The sink that acknowledged the mute may already have been replaced.
  if (context_.now < mute_repeat_deadline_ &&
      context_.hosts.get_assignment(context_.rig.get_sink()).generation >
          get_host_generation(acknowledged_mute_.sink)) {
    context_.record_event("mute_repeated");
    submit_inherited_state(acknowledged_mute_);
    mute_repeat_deadline_ = kDistantPast;
  }
  while (!queue_.empty() && context_.check_deadline(queue_.front().issued_at + kRequestTimeout))
    finish_command({ReplyStatus::kUnconfirmed});
  if (!queue_.empty() && context_.check_interval(next_send_time_, kRetransmitInterval)) {
    queue_.front().command.age = context_.now - queue_.front().issued_at;
    context_.send_message(context_.rig.get_sink(), queue_.front().command);
  }
}

void SinkCommander::finish_command(Reply reply) {
  if (const auto attempt = queue_.front().attempt) replies_.push_back({*attempt, std::move(reply)});
  if (queue_.front().command.verb == SinkVerb::kRestore) mute_repeat_deadline_ = kDistantPast;
  queue_.pop_front();
  next_send_time_ = kDistantPast;
}

}  // namespace cuelock
