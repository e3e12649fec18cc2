#include "voter/sink_commander.h"

namespace cuelock {
namespace {

constexpr Duration kPanicTimeout = 100ms;
constexpr Duration kRetransmitInterval = 3ms;
constexpr std::size_t kMaxQueueLength = 2 * kMaxSurfaceCount;

}  // namespace

void SinkCommander::submit_command(std::optional<AttemptId> attempt, SinkVerb verb, NodeId player) {
  if (queue_.size() < kMaxQueueLength) {
    queue_.push_back({attempt,
                      {verb, player, ++command_count_, clock_.get_show_time(context_.now)},
                      context_.now + kRequestTimeout});
  } else if (attempt) {
    replies_.push_back({*attempt, {ReplyStatus::kRefused, RefusalReason::kOverloaded}});
  }
}

void SinkCommander::receive_reply(const SinkCommandReply& reply) {
  if (queue_.empty() || reply.sender != context_.incarnation ||
      reply.sequence != queue_.front().command.sequence)
    return;
  finish_command(reply.executed ? Reply{ReplyStatus::kAcknowledged}
                                : Reply{ReplyStatus::kRefused, RefusalReason::kNoStandby});
}

void SinkCommander::watch_panic(AttemptId attempt, LocalTime arrival) {
  panic_deadlines_[attempt] = arrival + kPanicTimeout;
}

void SinkCommander::observe_answer(const AttemptReply& answer) {
  if (panic_deadlines_.erase(answer.attempt) > 0 &&
      answer.reply.status != ReplyStatus::kAcknowledged) {
    panic_deadlines_[answer.attempt] = context_.now;
  }
}

void SinkCommander::poll() {
  if (std::erase_if(panic_deadlines_,
                    [&](const auto& entry) { return context_.check_deadline(entry.second); }) > 0) {
    context_.record_event("panic_muted");
    submit_command(std::nullopt, SinkVerb::kMute);
  }
  while (!queue_.empty() && context_.check_deadline(queue_.front().deadline))
    finish_command({ReplyStatus::kUnconfirmed});
  if (!queue_.empty() && context_.check_interval(next_send_time_, kRetransmitInterval)) {
    context_.send_message(context_.rig.get_sink(), queue_.front().command);
  }
}

void SinkCommander::finish_command(Reply reply) {
  if (const auto attempt = queue_.front().attempt) replies_.push_back({*attempt, std::move(reply)});
  queue_.pop_front();
  next_send_time_ = kDistantPast;
}

}  // namespace cuelock
