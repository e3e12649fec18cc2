#pragma once

#include <deque>
#include <map>

#include "clock/clock_follower.h"

namespace cuelock {

/// Delivers an operator's commands to the sink, one at a time and in order, and mutes it when a
/// panic is not acknowledged in time. It needs no leader.
class SinkCommander {
 public:
  /// Appends the answers to `replies`.
  SinkCommander(NodeContext& context, const ClockFollower& clock,
                std::vector<AttemptReply>& replies)
      : context_(context), clock_(clock), replies_(replies) {}

  void submit_command(std::optional<AttemptId> attempt, SinkVerb verb, LocalTime issued_at,
                      NodeId player = {});
  void receive_reply(Incarnation sink, const SinkCommandReply& reply);
  /// Called with each status. Afterwards, replies from the hosts before `sink`'s are ignored.
  void observe_sink(Incarnation sink, const SinkStatus& status);
  void watch_panic(AttemptId attempt, LocalTime arrival);
  /// Called with the answer to every request.
  void observe_answer(const AttemptReply& answer);
  void poll();

 private:
  struct QueuedCommand {
    std::optional<AttemptId> attempt;
    SinkCommand command;
    LocalTime issued_at;
  };

  /// The state of one sink process at `time`.
  struct MuteObservation {
    Incarnation sink;
    bool muted = false;
    std::optional<ShowTime> time;
  };

  void enqueue_command(QueuedCommand queued);
  void submit_inherited_state(const MuteObservation& observation);
  void finish_command(Reply reply);

  NodeContext& context_;
  const ClockFollower& clock_;
  std::vector<AttemptReply>& replies_;
  std::deque<QueuedCommand> queue_;
  std::int64_t command_count_ = 0;
  LocalTime next_send_time_ = kDistantPast;
  std::map<AttemptId, LocalTime> panic_deadlines_;
  Incarnation sink_incarnation_;
  std::optional<MuteObservation> last_observation_;
  std::int64_t sink_generation_ = 0;
  MuteObservation acknowledged_mute_;
  LocalTime mute_repeat_deadline_ = kDistantPast;
};

}  // namespace cuelock
