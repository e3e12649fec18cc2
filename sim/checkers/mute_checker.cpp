#include "sim/checkers/mute_checker.h"

#include "sim/checkers/timing_checker.h"

namespace cuelock::sim {
namespace {

/// The documented 100 ms, less the drift of a voter's clock.
constexpr Duration kPanicTimeout = 99ms;
/// Between the clocks of two sinks that run the same era.
constexpr Duration kMaxSinkClockOffset = 10ms;

}  // namespace

void MuteChecker::observe_sink_start(NodeId sink, bool /*has_marker*/) {
  if (started_sinks_.insert(sink).second) return;
  sink_restart_time_ = cluster_.get_time();
}

void MuteChecker::observe_event(NodeId node, std::string_view name) {
  // This mute does not wait for the timeout. It is dated within the stall, so that any restore from
  // now on replaces it.
  if (name == "stale_panic_order_unknown" && has_stalled_panic(node))
    writes_.push_back({true, cluster_.get_time()});
  if (name == "clock_behind_log") writes_.push_back({true, cluster_.get_time()});
  if (name == "clock_era_started" && cluster_.get_rig().has_sink_pairs()) {
    if (std::exchange(has_era_, true) || sink_restart_time_)
      writes_.push_back({true, cluster_.get_time()});
    return;
  }
  // No node that the sink reached has kept running.
  if (name == "clock_era_started" && sink_restart_time_ &&
      *sink_restart_time_ >= replacement_time_) {
    writes_.push_back({true, *sink_restart_time_});
  }
}

bool MuteChecker::has_stalled_panic(NodeId voter) const {
  return std::ranges::any_of(panics_, [&](const Attempt* panic) {
    return panic->voter == voter && !panic->reply &&
           panic->sent_at <= cluster_.get_host(voter).get_process_fault_end();
  });
}

void MuteChecker::observe_message(NodeId sender, NodeId /*destination*/, const Message& message,
                                  std::optional<GlobalTime> /*arrival*/) {
  if (const auto* command = std::get_if<SinkCommand>(&message))
    eras_[sender] = command->writes.at(0).version.era;
  const auto* reply = std::get_if<ClockReply>(&message);
  if (reply == nullptr || !cluster_.get_rig().is_sink(sender)) return;
  const bool is_replaced =
      reply->bound.sink_generation < cluster_.get_host(sender).get_generation();
  if (!is_replaced) eras_[sender] = reply->bound.era;
  // An era begins muted also if a replaced sink, whose events are not observed, has started it.
  auto& is_pending = pending_eras_.try_emplace(reply->bound.era, is_replaced).first->second;
  if (!is_replaced && std::exchange(is_pending, false)) observe_event(sender, "clock_era_started");
}

void MuteChecker::observe_request(const Attempt& attempt) {
  if (!has_verb(attempt.request, is_panic)) return;
  panics_.push_back(&attempt);
  writes_.push_back({true, kNever, &attempt});
}

void MuteChecker::observe_reply(const Attempt& attempt) {
  if (attempt.reply->status == ReplyStatus::kAcknowledged &&
      attempt.replied_at < attempt.sent_at + kPanicTimeout) {
    std::erase_if(writes_, [&](const Write& write) { return write.attempt == &attempt; });
  }
}

void MuteChecker::observe_sink_attempt(const SinkAttempt& attempt) {
  if (attempt.command.verb > SinkVerb::kRestore) return;
  if (!attempt.reply) {
    writes_.push_back({attempt.command.verb == SinkVerb::kMute, kNever, &attempt});
  } else if (attempt.reply->status == ReplyStatus::kAcknowledged) {
    std::ranges::find(writes_, &attempt, &Write::attempt)->end = cluster_.get_time();
    // A mute needs no quorum, so a replaced sink can acknowledge it before its successor has it.
    // A member that the answer names gets it likewise, from the voter.
    if (cluster_.get_rig().has_sink_pairs() ? !attempt.reply->unconfirmed_sinks.empty()
                                            : attempt.addressed_old_sink) {
      forwarded_writes_.push_back({&attempt, eras_.at(attempt.voter), cluster_.get_time()});
    } else {
      replace_writes_before(attempt.sent_at);
    }
  }
}

void MuteChecker::replace_writes_before(GlobalTime time) {
  replacement_time_ = std::max(replacement_time_, time);
  std::erase_if(writes_, [&](const Write& write) { return write.end < time; });
}

void MuteChecker::check_forwarded_writes() {
  std::erase_if(forwarded_writes_, [&](ForwardedWrite& write) {
    const auto voter = write.attempt->voter;
    const Host& host = cluster_.get_host(voter);
    GlobalTime fault_end;
    for (const auto sink : cluster_.get_sinks()) {
      const Host& sink_host = cluster_.get_host(sink);
      // The only copy may be lost, and the times of two eras are not comparable.
      if (host.get_process_fault_end() > write.attempt->sent_at || write.era != eras_[sink])
        return true;
      if (!sink_host.is_running()) return false;
      if (!host.has_route_to(sink_host) || !sink_host.has_route_to(host))
        write.unreachable_time = cluster_.get_time();
      fault_end = std::max({fault_end, write.unreachable_time, sink_host.get_process_fault_end(),
                            cluster_.get_network().get_fault_end(voter, sink)});
    }
    if (fault_end + kCatchUpTimeout > cluster_.get_time()) return false;
    replace_writes_before(write.attempt->sent_at - kMaxSinkClockOffset);
    return true;
  });
}

void MuteChecker::observe_sink_tick(NodeId /*sink*/, const ClosedTick& tick) {
  if (!cluster_.get_rig().has_sink_pairs()) return;
  check_forwarded_writes();
  auto& is_explained = explained_values_[tick.tick];
  for (const auto& write : writes_) is_explained.at(write.muted ? 1 : 0) = true;
}

void MuteChecker::observe_displayed_tick(const DisplayedTick& displayed) {
  const auto& rig = cluster_.get_rig();
  const auto tick = displayed.tick.tick;
  const auto is_explained = explained_values_[tick];
  explained_values_.erase(explained_values_.begin(), explained_values_.upper_bound(tick));
  for (const auto surface : find_presented_surfaces(rig, displayed.tick).to_vector()) {
    const bool is_muted = displayed.muted_surfaces.contains(surface);
    if (is_explained.at(is_muted ? 1 : 0)) continue;
    throw Violation("tick {} has muted={} on {}, which no current command explains", tick.value,
                    is_muted, rig.surfaces[surface.value].name);
  }
}

void MuteChecker::observe_tick(const ClosedTick& tick) {
  if (cluster_.get_rig().has_sink_pairs()) return;
  check_forwarded_writes();
  if (std::ranges::count(writes_, tick.muted, &Write::muted) == 0) {
    throw Violation("tick {} has muted={}, which no current command explains", tick.tick.value,
                    tick.muted);
  }
}

}  // namespace cuelock::sim
