#pragma once

#include <deque>
#include <functional>

#include "base/round_trip_estimator.h"
#include "clock/clock_follower.h"
#include "consensus/retransmission_timer.h"
#include "consensus/voter_store.h"
#include "model/command_replies.h"
#include "model/register_writer.h"

namespace cuelock {

/// Delivers an operator's commands to the sinks, one at a time and in order, and keeps this voter's
/// copy of the output registers. It needs no leader.
class SinkCommandClient {
 public:
  /// kSendConditionally: the sink judges the released entries that this voter lacks.
  enum class MuteDecision : std::uint8_t { kSend, kSendConditionally, kWait, kWithdraw };
  /// Decides about a late mute for the panic that arrived at the given time.
  using LateMutePolicy = std::function<MuteDecision(LocalTime)>;

  /// Appends the answers to `replies`.
  SinkCommandClient(NodeContext& context, const ClockFollower& clock, VoterStore& store,
                    std::vector<AttemptReply>& replies)
      : context_(context), clock_(clock), store_(store), replies_(replies) {}

  void submit_command(AttemptId attempt, SinkVerb verb, NodeId player, Arrival arrival);
  /// A mute that lapses after kRequestTimeout. With `panic_time`, it is subject to the
  /// LateMutePolicy unless it reaches the sink soon after `arrival`. `is_shared` is
  /// SinkCommand::is_panic_shared.
  void submit_panic_mute(MuteState value, Arrival arrival, std::optional<LocalTime> panic_time,
                         bool is_shared = false);
  void receive_reply(const Origin& origin, const SinkCommandReply& reply);
  /// Afterwards, replies from the hosts before that of a single `sink` are ignored.
  void observe_sink(Incarnation sink, const SinkStatus& status);
  /// A reply that is too slow to set the clock can still date commands.
  void observe_clock_reply(const Origin& origin, const ClockReply& reply);
  void receive_update(NodeId sender, const RegisterUpdate& update);
  void send_registers(const std::vector<NodeId>& sinks);
  /// Call it while the sink, which otherwise passes each write on to every voter, is silent.
  void replicate_registers();
  void poll(const LateMutePolicy& decide_late_mute, LogIndex commit_index);

  /// The version of a command that arrived at `time`. Unset without the show time.
  [[nodiscard]] std::optional<RegisterVersion> find_version(LocalTime time) const;
  [[nodiscard]] RegisterWrite get_mute_write() const {
    return registers_.get_write(context_.rig.get_mute_register());
  }

 private:
  struct QueuedCommand {
    /// Unset for the mute of a panic, which has `panic_value`.
    std::optional<AttemptId> attempt;
    /// It has no writes until this voter has the show time.
    SinkCommand command;
    Arrival arrival;
    LocalTime deadline;
    MuteState panic_value = MuteState::kRequested;
    std::optional<LocalTime> panic_time;
    /// The show clock has passed the command's version by then, so any command that follows the
    /// reply has a higher one.
    LocalTime earliest_reply_time = kDistantFuture;
    int send_count = 0;
    /// What the sinks have answered.
    Reply answer;
  };

  /// An operator's command that timed out before this voter had the show time.
  struct UnversionedCommand {
    SinkVerb verb = SinkVerb::kMute;
    NodeId player;
    Arrival arrival;
    /// What this voter knew of the clock at the timeout.
    ClockBound bound;
  };

  /// At `probe_time`, the show time was at most `version`, and within `round_trip` of it.
  struct CoarseTime {
    RegisterVersion version;
    LocalTime probe_time = kDistantPast;
    Duration round_trip{};
  };

  /// A stalled mute that the same stream has ended would only black the outputs for a tick.
  void drop_overridden_mutes(Arrival restore);
  void enqueue_command(QueuedCommand queued);
  void make_writes(QueuedCommand& queued, RegisterVersion current_version);
  void keep_unversioned_command(const QueuedCommand& queued);
  void write_unversioned_commands(RegisterVersion current_version);
  void acknowledge_synced_commands();
  void send_queued_commands(const LateMutePolicy& decide_late_mute, LogIndex commit_index);
  void finish_answered_command();
  void finish_command(Reply reply);

  NodeContext& context_;
  const ClockFollower& clock_;
  VoterStore& store_;
  OutputRegisters& registers_ = store_.get_hard_state().registers;
  std::vector<AttemptReply>& replies_;
  RegisterWriter writer_{context_, registers_};
  std::deque<QueuedCommand> queue_;
  /// In effect on the sink. Each is acknowledged once this voter's disk has it too.
  std::vector<QueuedCommand> unsynced_commands_;
  CommandReplies sink_replies_{context_};
  CoarseTime coarse_time_;
  /// In the order of their arrival.
  std::vector<UnversionedCommand> unversioned_commands_;
  std::int64_t command_count_ = 0;
  RoundTripEstimator round_trips_;
  RetransmissionTimer retransmission_;
  LocalTime next_replication_time_ = kDistantPast;
  std::int64_t sink_generation_ = 0;
};

}  // namespace cuelock
