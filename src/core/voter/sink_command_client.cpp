#include "voter/sink_command_client.h"

namespace cuelock {
namespace {

constexpr Duration kMinCommandTimeout = 2ms;
constexpr Duration kReplicationInterval = 50ms;
constexpr Duration kMinStalledAge = 80ms;
constexpr Duration kMaxCoarseRoundTrip = 100ms;
/// A voter without the show time probes the sink every 60 ms.
constexpr Duration kMaxCoarseAge = 300ms;
/// A mute passes a command that has been sent this often.
constexpr int kMaxBlockingSendCount = 3;

}  // namespace

void SinkCommandClient::submit_command(AttemptId attempt, SinkVerb verb, NodeId player,
                                       Arrival arrival) {
  auto deadline = context_.now + kRequestTimeout;
  // A takeover is an event, which no later command supersedes.
  if (verb == SinkVerb::kTakeOver)
    deadline = arrival.is_expired(context_.now) ? context_.now : arrival.latest + kRequestTimeout;
  if (verb == SinkVerb::kRestore) drop_overridden_mutes(arrival);
  enqueue_command({attempt, {verb, player}, arrival, deadline});
}

void SinkCommandClient::drop_overridden_mutes(Arrival restore) {
  std::erase_if(queue_, [&](const QueuedCommand& queued) {
    if (!queued.attempt || queued.command.verb != SinkVerb::kMute ||
        !queued.command.writes.empty() || queued.arrival.stream_id != restore.stream_id ||
        queued.arrival.latest > restore.latest ||
        context_.now - queued.arrival.get_earliest() < kMinStalledAge)
      return false;
    replies_.push_back({*queued.attempt, make_command_reply(RefusalReason::kSuperseded)});
    return true;
  });
}

void SinkCommandClient::submit_panic_mute(MuteState value, Arrival arrival,
                                          std::optional<LocalTime> panic_time, bool is_shared) {
  enqueue_command({std::nullopt,
                   {.verb = SinkVerb::kMute, .is_panic_shared = is_shared},
                   arrival,
                   context_.now + kRequestTimeout,
                   value,
                   panic_time});
}

void SinkCommandClient::enqueue_command(QueuedCommand queued) {
  if (queue_.size() < kMaxQueuedCommandCount) {
    queued.command.sequence = ++command_count_;
    queue_.push_back(std::move(queued));
  } else if (queued.attempt) {
    replies_.push_back({*queued.attempt, make_command_reply(RefusalReason::kOverloaded)});
  }
}

void SinkCommandClient::make_writes(QueuedCommand& queued, RegisterVersion current_version) {
  auto& command = queued.command;
  command.writes =
      writer_.make_writes(command.verb, command.player, queued.arrival, current_version);
  queued.earliest_reply_time =
      queued.arrival.latest + (2 * clock_.get_error().value_or(coarse_time_.round_trip));
  if (!queued.attempt) {
    command.writes.front().value = queued.panic_value;
    if (command.is_panic_shared) {
      command.panic_frame = context_.rig.frame_rate.get_frame_at(
          current_version.time - (context_.now - queued.panic_time.value()));
    }
  } else if (command.verb != SinkVerb::kTakeOver) {
    registers_.merge_writes(command.writes);
  }
}

void SinkCommandClient::keep_unversioned_command(const QueuedCommand& queued) {
  const auto& command = queued.command;
  if (command.verb == SinkVerb::kTakeOver) return;
  std::erase_if(unversioned_commands_, [&](const UnversionedCommand& earlier) {
    return (earlier.verb == command.verb && earlier.player == command.player) ||
           (earlier.verb == SinkVerb::kMute && command.verb == SinkVerb::kRestore);
  });
  unversioned_commands_.push_back(
      {command.verb, command.player, queued.arrival, clock_.get_bound()});
}

void SinkCommandClient::write_unversioned_commands(RegisterVersion current_version) {
  for (const auto& [verb, player, arrival, bound] : std::exchange(unversioned_commands_, {})) {
    auto version = current_version;
    // A restore must end neither the mute of a new era nor a later one under the previous sink.
    if (verb == SinkVerb::kRestore) {
      if (bound.era != version.era) continue;
      version.sink_generation = bound.sink_generation;
    }
    registers_.merge_writes(writer_.make_writes(verb, player, arrival, version));
  }
  send_registers(context_.rig.list_sinks());
}

void SinkCommandClient::receive_reply(const Origin& origin, const SinkCommandReply& reply) {
  if (!queue_.empty() && reply.sender == context_.incarnation &&
      reply.sequence == queue_.front().command.sequence &&
      get_host_generation(origin.incarnation) >= sink_generation_ &&
      context_.now >= queue_.front().earliest_reply_time) {
    sink_replies_.add_reply(origin.node, reply);
    finish_answered_command();
  }
}

void SinkCommandClient::finish_answered_command() {
  if (queue_.empty()) return;
  auto& queued = queue_.front();
  const auto answer = sink_replies_.find_answer(queued.command);
  if (!answer) return;
  if (queued.attempt && answer->status == ReplyStatus::kAcknowledged &&
      queued.command.verb != SinkVerb::kTakeOver) {
    queued.answer = *answer;
    unsynced_commands_.push_back(queued);
    queued.attempt.reset();
  }
  finish_command(*answer);
}

void SinkCommandClient::observe_sink(Incarnation sink, const SinkStatus& status) {
  if (!context_.rig.has_sink_pairs())
    sink_generation_ = std::max(sink_generation_, get_host_generation(sink));
  if (status.register_digest == registers_.digest) return;
  send_registers(context_.rig.list_sinks());
  // The sink may not hear this voter.
  replicate_registers();
}

void SinkCommandClient::observe_clock_reply(const Origin& origin, const ClockReply& reply) {
  const auto round_trip = origin.arrival - reply.probe_sent_at;
  if (!context_.rig.is_sink(origin.node) || !reply.locked || reply.prober != context_.incarnation ||
      round_trip > kMaxCoarseRoundTrip || reply.probe_sent_at < coarse_time_.probe_time)
    return;
  coarse_time_ = {{reply.bound.sink_generation, reply.bound.era, reply.received_at},
                  reply.probe_sent_at,
                  round_trip};
  // The sink can hold a deferred probe for most of a frame.
  round_trips_.add_sample(round_trip - (reply.sent_at - reply.received_at));
}

void SinkCommandClient::receive_update(NodeId sender, const RegisterUpdate& update) {
  registers_.merge_writes(update.writes);
  if (update.is_query) send_registers({sender});
}

void SinkCommandClient::send_registers(const std::vector<NodeId>& sinks) {
  context_.multicast_message(sinks, RegisterUpdate{registers_.list_writes()});
}

void SinkCommandClient::replicate_registers() {
  if (!registers_.table || !context_.check_interval(next_replication_time_, kReplicationInterval))
    return;
  auto voters = context_.rig.list_nodes(Role::kVoter);
  std::erase(voters, context_.id);
  context_.multicast_message(voters, RegisterUpdate{registers_.list_writes()}, Delivery::kDeferred);
}

void SinkCommandClient::acknowledge_synced_commands() {
  std::erase_if(unsynced_commands_, [&](const QueuedCommand& queued) {
    const auto& write = queued.command.writes.front();
    const auto stored = store_.get_durable().hard_state.registers.get_write(write.target);
    const bool is_synced = !stored.version.precedes(write.version);
    if (!is_synced && !context_.check_deadline(queued.deadline)) return false;
    replies_.push_back({queued.attempt.value(), is_synced ? queued.answer : Reply()});
    return true;
  });
}

void SinkCommandClient::poll(const LateMutePolicy& decide_late_mute, LogIndex commit_index) {
  finish_answered_command();
  acknowledge_synced_commands();
  if (queue_.empty() && unversioned_commands_.empty()) return;
  if (const auto version = find_version(context_.now)) {
    if (!unversioned_commands_.empty()) write_unversioned_commands(*version);
    for (auto& queued : queue_) {
      if (queued.command.writes.empty()) make_writes(queued, *version);
    }
  }
  while (!queue_.empty() && context_.check_deadline(queue_.front().deadline)) {
    if (const auto& queued = queue_.front(); queued.attempt && queued.command.writes.empty())
      keep_unversioned_command(queued);
    finish_command({ReplyStatus::kUnconfirmed});
  }
  if (!queue_.empty() && !queue_.front().command.writes.empty() &&
      retransmission_.check_due(context_, round_trips_.get_timeout(kMinCommandTimeout)))
    send_queued_commands(decide_late_mute, commit_index);
}

void SinkCommandClient::send_queued_commands(const LateMutePolicy& decide_late_mute,
                                             LogIndex commit_index) {
  using enum MuteDecision;
  const auto decide_command = [&](const QueuedCommand& queued) {
    return queued.panic_time && context_.now - queued.arrival.latest > kMaxPanicMuteDelay
               ? decide_late_mute(*queued.panic_time)
               : kSend;
  };
  auto& first = queue_.front();
  const auto decision = decide_command(first);
  if (decision == kWithdraw) return finish_command({});
  // The network can delay any copy, so the sink judges what has happened since it was sent.
  if (first.panic_time) {
    first.command.panic_frame =
        clock_.get_frame_at(*first.panic_time).value_or(first.command.panic_frame);
  }
  first.command.max_release_index = decision == kSend ? std::nullopt : std::optional(commit_index);
  if (decision != kWait)
    context_.multicast_message(list_affected_sinks(context_.rig, first.command), first.command);
  if (queue_.size() == 1) return;
  // The versions keep the order, so no command needs to wait for a mute that may never be sent.
  if (decision != kSend || first.command.is_panic_shared) {
    first.command.sequence = ++command_count_;
    std::ranges::rotate(queue_, queue_.begin() + 1);
  } else if (++first.send_count > kMaxBlockingSendCount) {
    // Nor does a mute wait for a reply that may never come.
    for (const auto& queued : queue_) {
      if (!queued.command.is_panic_shared || queued.command.writes.empty() ||
          decide_command(queued) != kSend)
        continue;
      // The sink must judge it, and with its own sequence would skip the commands before it.
      auto command = queued.command;
      command.sequence = 0;
      context_.multicast_message(context_.rig.list_sinks(), command);
    }
    const auto mute = std::find_if(queue_.rbegin(), queue_.rend() - 1, [&](const auto& queued) {
      return queued.command.verb == SinkVerb::kMute && !queued.command.writes.empty() &&
             !queued.command.is_panic_shared && decide_command(queued) == kSend;
    });
    if (mute == queue_.rend() - 1) return;
    auto registers = registers_;
    registers.merge_writes(mute->command.writes);
    context_.multicast_message(context_.rig.list_sinks(), RegisterUpdate{registers.list_writes()});
  }
}

std::optional<RegisterVersion> SinkCommandClient::find_version(LocalTime time) const {
  const auto show_time = clock_.get_show_time(time + clock_.get_error().value_or(Duration()));
  const auto& bound = clock_.get_bound();
  if (show_time) return RegisterVersion{bound.sink_generation, bound.era, *show_time};
  const auto& [version, probe_time, round_trip] = coarse_time_;
  if (probe_time < context_.now - kMaxCoarseAge ||
      version.precedes({bound.sink_generation, bound.era}))
    return std::nullopt;
  return version.add_duration(time - probe_time);
}

void SinkCommandClient::finish_command(Reply reply) {
  if (const auto attempt = queue_.front().attempt) replies_.push_back({*attempt, std::move(reply)});
  queue_.pop_front();
  retransmission_.reset();
}

}  // namespace cuelock
