#pragma once

#include <deque>

#include "consensus/retransmission_timer.h"
#include "model/command_replies.h"

namespace cuelock {

/// Delivers the commands that clients give to one sink to the other sinks, one at a time and in
/// order. It needs no voter.
class CommandRelay {
 public:
  /// Appends the answers to `answers`.
  CommandRelay(NodeContext& context, std::vector<AttemptReply>& answers)
      : context_(context), answers_(answers) {}

  [[nodiscard]] bool is_full() const { return queue_.size() >= kMaxQueuedCommandCount; }
  /// `refusal` is this sink's own result. No answer is given before `earliest_answer_time`.
  void add_command(AttemptId attempt, SinkCommand command, RefusalReason refusal,
                   LocalTime earliest_answer_time);
  void receive_reply(NodeId sink, const SinkCommandReply& reply);
  void poll(Incarnation member_id);

 private:
  struct RelayedCommand {
    AttemptId attempt;
    SinkCommand command;
    RefusalReason refusal;
    LocalTime earliest_answer_time;
    LocalTime deadline;
  };

  NodeContext& context_;
  std::vector<AttemptReply>& answers_;
  std::deque<RelayedCommand> queue_;
  CommandReplies replies_{context_};
  RetransmissionTimer retransmission_;
  std::int64_t command_count_ = 0;
};

}  // namespace cuelock
