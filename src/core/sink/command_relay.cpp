#include "sink/command_relay.h"

namespace cuelock {
namespace {

constexpr Duration kRelayRetransmissionTimeout = 3ms;
/// A command may also wait for the clock and for the disk, and is answered within 2 s.
constexpr Duration kMaxRelayTime = 1500ms;

}  // namespace

void CommandRelay::add_command(AttemptId attempt, SinkCommand command, RefusalReason refusal,
                               LocalTime earliest_answer_time) {
  command.sequence = ++command_count_;
  queue_.push_back(
      {attempt, std::move(command), refusal, earliest_answer_time, context_.now + kMaxRelayTime});
}

void CommandRelay::receive_reply(NodeId sink, const SinkCommandReply& reply) {
  if (!queue_.empty() && reply.sender == context_.incarnation &&
      reply.sequence == queue_.front().command.sequence)
    replies_.add_reply(sink, reply);
}

void CommandRelay::poll(Incarnation member_id) {
  for (; !queue_.empty(); queue_.pop_front(), retransmission_.reset()) {
    const auto& [attempt, command, refusal, earliest_answer_time, deadline] = queue_.front();
    replies_.add_reply(context_.id, {context_.incarnation, command.sequence, refusal,
                                     context_.sink_round, member_id});
    const auto answer = replies_.find_answer(command);
    if (context_.check_deadline(answer ? earliest_answer_time : deadline)) {
      answers_.push_back({attempt, answer.value_or(Reply())});
      continue;
    }
    if (!retransmission_.check_due(context_, kRelayRetransmissionTimeout)) return;
    auto sinks = list_affected_sinks(context_.rig, command);
    std::erase(sinks, context_.id);
    context_.multicast_message(sinks, command);
    return;
  }
}

}  // namespace cuelock
