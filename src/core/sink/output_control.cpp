#include "sink/output_control.h"

namespace cuelock {
namespace {

/// A failing disk must not block the commands that a voter has queued behind this one.
constexpr Duration kSyncTimeout = 100ms;
/// Longer than the clock's search.
constexpr Duration kMaxPostponement = 150ms;

/// Whether `write` is the mute with which an era begins, and no sink of another era has kept it.
bool is_era_start(const RegisterWrite& write) {
  return write.is_restart() && write.version.time == ShowTime::min();
}

}  // namespace

void OutputControl::submit_command(AttemptId attempt, SinkVerb verb, NodeId player,
                                   Arrival arrival) {
  if (!context_.rig.has_sink_pairs()) return start_command({attempt, verb, player, arrival});
  postponed_commands_.push_back({attempt, verb, player, arrival});
  postponement_deadline_ = std::min(postponement_deadline_, context_.now + kMaxPostponement);
}

void OutputControl::start_command(const ClientCommand& client_command) {
  const auto& [attempt, verb, player, arrival] = client_command;
  if (relay_.is_full())
    return replies_.push_back({attempt, make_command_reply(RefusalReason::kOverloaded)});
  if (!clock_.is_running() && verb != SinkVerb::kTakeOver) {
    std::erase_if(unversioned_commands_, [&](const ClientCommand& earlier) {
      return earlier.verb == client_command.verb && earlier.player == client_command.player;
    });
    unversioned_commands_.push_back(client_command);
  }
  const SinkCommand command{verb, player,
                            writer_.make_writes(verb, player, arrival, get_current_version())};
  const auto refusal = execute_command(command);
  // With neither the time nor an earlier state, the write may lose to an older one in a restart.
  if (!clock_.is_running() && refusal == RefusalReason::kNone &&
      store_.get_clock_bound() == ClockBound())
    return replies_.push_back({attempt, {ReplyStatus::kUnconfirmed}});
  if (!context_.rig.has_sink_pairs())
    return replies_.push_back({attempt, make_command_reply(refusal)});
  // A mute does not wait for the relay of earlier commands.
  if (verb == SinkVerb::kMute) {
    context_.multicast_message(context_.rig.list_other_sinks(context_.id),
                               RegisterUpdate{command.writes});
  }
  // Any command that follows the answer then has a higher version.
  relay_.add_command(attempt, command, refusal, arrival.latest + (2 * clock_.get_error()));
}

SinkCommandReply OutputControl::receive_command(Incarnation sender, const SinkCommand& command) {
  auto& [sequence, refusal] = last_results_[sender];
  if (command.sequence > sequence) {
    sequence = command.sequence;
    refusal = execute_command(command);
  } else if (command.is_panic_shared) {
    // It passes an unanswered command. Its version orders it, and it needs no result.
    merge_writes(command.writes);
  }
  return {sender, sequence, refusal, context_.sink_round, get_member_id()};
}

RefusalReason OutputControl::execute_command(const SinkCommand& command) {
  const auto& write = command.writes.at(0);
  const auto is_in_effect = [&] {
    return store_.get_registers().get_write(write.target).is_set() == write.is_set();
  };
  if (command.verb == SinkVerb::kTakeOver) {
    if (!switcher_.request_takeover(command.player)) return RefusalReason::kNoStandby;
    if (is_in_effect()) return RefusalReason::kNone;
  }
  merge_writes(command.writes);
  if (command.verb == SinkVerb::kRestore && !clock_.is_running()) has_early_restore_ = true;
  return is_in_effect() ? RefusalReason::kNone : RefusalReason::kSuperseded;
}

void OutputControl::receive_update(NodeId sender, const RegisterUpdate& update) {
  merge_writes(update.writes);
  if (context_.rig.has_sink_pairs()) exchange_.observe_update(sender, update);
  if (!context_.rig.is_voter(sender)) return;
  merged_voters_.set(sender.value);
  if (auto writes = store_.get_registers().list_writes(); writes != update.writes)
    context_.send_message(sender, RegisterUpdate{std::move(writes)});
}

void OutputControl::poll() {
  if (!context_.rig.has_sink_pairs()) return;
  exchange_.poll();
  if (clock_.is_running() || clock_.needs_era() ||
      context_.check_deadline(postponement_deadline_)) {
    for (const auto& command : std::exchange(postponed_commands_, {})) start_command(command);
    postponement_deadline_ = kDistantFuture;
  }
  relay_.poll(get_member_id());
}

void OutputControl::merge_writes(std::span<const RegisterWrite> writes) {
  const auto previous_mute = store_.get_mute();
  auto changes = store_.merge_writes(writes);
  if (auto mute = store_.get_registers().get_write(context_.rig.get_mute_register());
      is_mute_of_lost_era(mute)) {
    // The outputs of this era are black from now on, so a new host must keep the mute.
    mute.version = mute.version.add_duration(1ns);
    std::ranges::copy(store_.merge_writes({&mute, 1}), std::back_inserter(changes));
  }
  if (changes.empty()) return;
  if (store_.get_mute() != previous_mute)
    context_.record_event(store_.get_mute() == MuteState::kOff ? "restored" : "muted");
  switcher_.update_drains();
  sync_deadline_ = context_.now + kSyncTimeout;
  auto nodes = context_.rig.list_nodes(Role::kVoter);
  for (const NodeId sink : context_.rig.list_pair_sinks(context_.rig.get_pair(context_.id))) {
    if (sink != context_.id) nodes.push_back(sink);
  }
  context_.multicast_message(nodes, RegisterUpdate{std::move(changes)});
}

bool OutputControl::is_mute_of_lost_era(const RegisterWrite& mute) const {
  const auto& bound = clock_.get_bound();
  return clock_.is_running() && is_era_start(mute) &&
         mute.version.sink_generation == bound.sink_generation && mute.version.era > bound.era;
}

void OutputControl::observe_clock_start() {
  // An era after the first follows a restart of the whole rig, and is muted until its first
  // command.
  const auto& bound = clock_.get_bound();
  const bool is_restored =
      std::exchange(has_early_restore_, false) && store_.get_mute() == MuteState::kOff;
  const auto value =
      bound.era == ShowTime() || is_restored ? MuteState::kOff : MuteState::kAfterRestart;
  // A later process repeats this write without the restore, which must therefore be above it.
  const auto version =
      RegisterVersion{bound.sink_generation, bound.era}.add_duration(is_restored ? 1ns : 0ns);
  // The registers can outlive a later era that no clock has kept. The commands since then have
  // versions of that era, and a new host must not undo them by repeating the write. It does end the
  // mere mute of such an era, which its predecessor may have started after the replacement.
  const bool is_new_era = clock_.to_show_time(context_.now) == bound.era;
  // Every sink makes the same write.
  const auto target = context_.rig.get_mute_register();
  const auto is_later_command = [&](const RegisterWrite& write) {
    return write.target == target && write.version.era > bound.era && !is_era_start(write);
  };
  if (is_new_era || std::ranges::none_of(store_.get_registers().list_writes(), is_later_command))
    merge_writes(std::array{RegisterWrite{target, version, value, target}});
  for (const auto& [attempt, verb, player, arrival] : std::exchange(unversioned_commands_, {}))
    merge_writes(writer_.make_writes(verb, player, arrival, get_current_version()));
}

bool OutputControl::is_sync_pending() {
  if (store_.is_hard_state_durable()) sync_deadline_ = kDistantPast;
  return !context_.check_deadline(sync_deadline_);
}

RegisterVersion OutputControl::get_current_version() const {
  if (!clock_.is_running()) return {};
  const auto& bound = clock_.get_bound();
  return {bound.sink_generation, bound.era, clock_.to_show_time(context_.now) + clock_.get_error()};
}

}  // namespace cuelock
