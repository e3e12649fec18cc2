#pragma once

#include "clock/reference_clock.h"
#include "model/register_writer.h"
#include "sink/command_relay.h"
#include "sink/register_exchange.h"
#include "sink/sink_store.h"
#include "sink/switcher.h"

namespace cuelock {

/// Executes the commands that bypass the log, and keeps the sink's copy of the output registers.
class OutputControl {
 public:
  OutputControl(NodeContext& context, SinkStore& store, const ReferenceClock& clock,
                Switcher& switcher)
      : context_(context), store_(store), clock_(clock), switcher_(switcher) {}

  /// For a command that a client has sent to the sink itself.
  void submit_command(AttemptId attempt, SinkVerb verb, NodeId player, Arrival arrival);
  [[nodiscard]] std::vector<AttemptReply> take_replies() { return std::exchange(replies_, {}); }
  void receive_reply(NodeId sink, const SinkCommandReply& reply) {
    relay_.receive_reply(sink, reply);
  }
  /// For another node's command. A repeated one gets the same reply and is not executed again.
  [[nodiscard]] SinkCommandReply receive_command(Incarnation sender, const SinkCommand& command);
  void receive_update(NodeId sender, const RegisterUpdate& update);
  /// Call it in each poll of the sink, also without a clock.
  void poll();
  /// Must precede the first tick of the process and of each era.
  void observe_clock_start();

  [[nodiscard]] bool has_merged_copy(NodeId voter) const { return merged_voters_[voter.value]; }
  /// With sink pairs: this member has every write that was acknowledged before it joined.
  [[nodiscard]] bool is_merged() const {
    return !context_.rig.has_sink_pairs() || exchange_.is_merged();
  }
  /// Whether a restart could still undo the last command. A failing disk delays it only briefly.
  [[nodiscard]] bool is_sync_pending();

 private:
  struct ClientCommand {
    AttemptId attempt;
    SinkVerb verb;
    NodeId player;
    Arrival arrival;
  };

  void start_command(const ClientCommand& client_command);
  [[nodiscard]] Incarnation get_member_id() const { return store_.get_member_marker().state.id; }
  RefusalReason execute_command(const SinkCommand& command);
  void merge_writes(std::span<const RegisterWrite> writes);
  /// Whether an earlier process of this host began a later era than the running one with `mute`.
  [[nodiscard]] bool is_mute_of_lost_era(const RegisterWrite& mute) const;
  [[nodiscard]] RegisterVersion get_current_version() const;

  NodeContext& context_;
  SinkStore& store_;
  const ReferenceClock& clock_;
  Switcher& switcher_;
  RegisterWriter writer_{context_, store_.get_registers()};
  RegisterExchange exchange_{context_, store_};
  /// The commands from before the clock started. The write of each follows every
  /// known one, and is repeated with its show time as soon as that is known.
  std::vector<ClientCommand> unversioned_commands_;
  /// With sink pairs: the commands that wait for the clock's search. Another sink may be running,
  /// and would take their versions for old ones.
  std::vector<ClientCommand> postponed_commands_;
  LocalTime postponement_deadline_ = kDistantFuture;
  std::vector<AttemptReply> replies_;
  CommandRelay relay_{context_, replies_};
  /// The sequence and the result of the last command from each sender.
  std::map<Incarnation, std::pair<std::int64_t, RefusalReason>> last_results_;
  /// A restore has arrived before the clock started. Its version may be of the previous era.
  bool has_early_restore_ = false;
  VoterSet merged_voters_;
  LocalTime sync_deadline_ = kDistantPast;
};

}  // namespace cuelock
