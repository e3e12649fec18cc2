#include "sim/checkers/timing_checker.h"

#include "sequencer/panic_order.h"
#include "sim/checkers/duplicate_checks.h"
#include "voter/voter.h"
#include "wire/message_codec.h"

namespace cuelock::sim {
namespace {

constexpr Duration kReadinessCheckInterval = 100ms;
/// A cue is on time if its frame is within the lead of its send time plus this.
constexpr Duration kTransitAllowance = 2ms;
/// Two syncs, because one may be in progress, a round trip and four wake-ups take at most 6 ms.
constexpr Duration kCommitTimeout = 7ms;

/// A vote, its sync, and the new leader's first exchange with the followers and the sinks.
constexpr Duration kHandoverTimeout = 12ms;
/// A leader waits for 5 s before it hands over to a rack that has lost the leadership.
constexpr Duration kMaxHandoverDelay = 5s + kRecoveryTimeout;

/// docs/operating/cue-lists.md, "Duplicate GO": the longest wait of a console that takes over.
constexpr Duration kMaxTakeoverWait = 1s;

/// No operation may follow the fourth go to or back of one command.
bool exceeds_restore_limit(const Request& request) {
  const auto* command = std::get_if<TransportCommand>(&request.command);
  return command != nullptr &&
         std::count_if(command->operations.begin(), command->operations.end() - 1,
                       [](const auto& operation) {
                         return operation.verb == TransportVerb::kGoto ||
                                operation.verb == TransportVerb::kBack;
                       }) >= 4;
}

/// Whether another transport command was unanswered when `attempt` was sent, or at most one frame
/// earlier, and may have been refused for a reason of its own.
bool overlaps_refused_command(const Cluster& cluster, const Attempt& attempt) {
  const auto margin = cluster.get_rig().frame_rate.get_period() + kTransitAllowance;
  return std::ranges::any_of(cluster.get_attempts(), [&](const Attempt& other) {
    if (other.id == attempt.id || !std::holds_alternative<TransportCommand>(other.request.command))
      return false;
    if (!other.reply) return other.sent_at + kReplyTimeout >= attempt.sent_at;
    return other.reply->status != ReplyStatus::kAcknowledged &&
           other.reply->reason != RefusalReason::kEarlierGoRefused &&
           other.replied_at + margin >= attempt.sent_at;
  });
}

/// Whether a panic that ends `attempt` was sent while that was unanswered, and is not refused.
bool overlaps_panic(const Cluster& cluster, const Attempt& attempt) {
  return std::ranges::any_of(cluster.get_attempts(), [&](const Attempt& other) {
    return other.sent_at > attempt.sent_at && has_verb(other.request, is_panic) &&
           (!other.reply || other.reply->status != ReplyStatus::kRefused) &&
           is_ended_by_panic(attempt.request);
  });
}

LogPosition read_marked_release(Cluster& cluster, NodeId sink) {
  auto& disk = cluster.get_host(sink).get_disk();
  if (cluster.get_rig().has_sink_pairs())
    return decode_member_marker(disk.read_member_marker()).value_or(MemberMarker()).state.release;
  const auto marker = disk.read_marker().value_or(Marker());
  return {Term(marker[0]), LogIndex(marker[1])};
}

}  // namespace

TimingChecker::TimingChecker(Cluster& cluster) : cluster_(cluster), rig_(cluster.get_rig()) {
  cluster.add_observer(*this);
  schedule_readiness_check();
}

void TimingChecker::schedule_readiness_check() {
  cluster_.get_scheduler().schedule_task(kReadinessCheckInterval, [this] {
    check_recovery();
    schedule_readiness_check();
  });
}

void TimingChecker::check_recovery() const {
  if (cluster_.get_fault_end() + kRecoveryTimeout <= cluster_.get_time()) check_readiness();
}

void TimingChecker::check_readiness() const {
  if (cluster_.get_time() < handover_time_ + kHandoverTimeout) return;
  if (!restored_releases_.empty())
    throw Violation("a sink lacks old entries without a recent fault");
  for (const NodeId node : rig_.list_voters_and_sinks()) {
    const auto status = cluster_.get_host(node).get_status();
    if (!status.ready || status.redundant != (rig_.voter_count > 1)) {
      throw Violation("{} reports ready={} redundant={} without a recent fault",
                      rig_.get_node_name(node), status.ready, status.redundant);
    }
  }
}

GlobalTime TimingChecker::get_player_fault_end(NodeId player) const {
  auto& host = cluster_.get_host(player);
  return std::max({host.get_process_fault_end(), host.get_media().get_fault_end(),
                   unserved_times_[player.value],
                   cluster_.get_network().get_fault_end(player, rig_.get_first_sink())});
}

void TimingChecker::observe_tick(const ClosedTick& tick) {
  if (rig_.has_sink_pairs()) return;
  const auto now = last_tick_time_ = cluster_.get_time();
  const auto presented = find_presented_surfaces(rig_, tick);
  if (!presented.empty()) last_presentation_time_ = now;
  if (cluster_.get_host(rig_.get_first_sink()).get_process_fault_end() + kCatchUpTimeout > now)
    return;
  for (const auto surface : (rig_.get_all_surfaces() - presented).to_vector()) {
    for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
      const auto player = rig_.get_player(surface, slot);
      if (get_player_fault_end(player) + kCatchUpTimeout > now) continue;
      throw Violation("P3: tick {} is blank although {} is running and connected", tick.tick.value,
                      rig_.get_node_name(player));
    }
  }
}

bool TimingChecker::is_steady_source(NodeId source, NodeId node, LogPosition release,
                                     Duration duration) const {
  // Before the first tick, only its answers to fetches show that a player lacks the entries.
  if (const auto served = served_positions_.find(source); served != served_positions_.end()) {
    const auto [position, time] = served->second;
    if (position < release && time + kCatchUpTimeout > cluster_.get_time()) return false;
  }
  return std::max({cluster_.get_host(source).get_process_fault_end(),
                   cluster_.get_host(node).get_process_fault_end(),
                   cluster_.get_network().get_fault_end(source, node),
                   behind_times_[rig_.get_node_index(source)]}) +
             duration <=
         cluster_.get_time();
}

bool TimingChecker::can_fetch(const NodeList& sources, NodeId node, LogPosition release,
                              Duration duration) const {
  return std::ranges::any_of(
      sources, [&](NodeId source) { return is_steady_source(source, node, release, duration); });
}

void TimingChecker::observe_sink_tick(NodeId sink, const ClosedTick& tick) {
  const auto restored = restored_releases_.find(sink);
  if (restored == restored_releases_.end()) return;
  const auto release = restored->second;
  NodeList behind;
  for (const auto player : rig_.list_nodes(Role::kPlayer)) {
    if (std::ranges::count(rig_.list_sinks(rig_.get_surface(player)), sink) > 0)
      behind.push_back(player);
  }
  for (const auto& classified : tick.records) {
    if (classified.verdict <= Verdict::kStandby) std::erase(behind, classified.player);
  }
  for (const auto node : rig_.list_voters_and_sinks()) {
    if (restored_releases_.contains(node) ||
        !cluster_.get_host(node).get_disk().get_synced_log().log.contains(release))
      behind.push_back(node);
  }
  for (const auto node : behind) behind_times_[rig_.get_node_index(node)] = cluster_.get_time();
  if (backfill_start_time_ + kCatchUpTimeout <= cluster_.get_time() &&
      can_fetch(cluster_.get_voters(), sink, release, kCatchUpTimeout))
    throw Violation("{} lacks old entries although a voter has them", rig_.get_node_name(sink));
}

void TimingChecker::observe_fetch(NodeId player, NodeId sink, const FetchRequest& fetch) {
  const auto restored = restored_releases_.find(sink);
  if (restored == restored_releases_.end() || fetch.positions.front() >= restored->second) return;
  auto sources = exclude_nodes(rig_.list_sinks(rig_.get_surface(player)), {sink});
  sources.push_back(rig_.get_partner(player));
  sources.insert(sources.end(), cluster_.get_voters().begin(), cluster_.get_voters().end());
  // Only the ticks show whether a source is behind.
  if (!can_fetch(sources, player, restored->second, 2 * rig_.frame_rate.get_period()))
    unserved_times_[player.value] = cluster_.get_time();
}

void TimingChecker::check_handover(NodeId leader) {
  const auto now = cluster_.get_time();
  const auto previous_time = std::exchange(handover_time_, now);
  const auto fault_end = cluster_.get_fault_end();
  if (fault_end + kRecoveryTimeout <= previous_time || fault_end + kMaxHandoverDelay < now) {
    throw Violation("voter-{} hands over for the second time, or over {} s, after the last fault",
                    leader.value, kMaxHandoverDelay / 1s);
  }
  cluster_.get_scheduler().schedule_task(kHandoverTimeout, [this] { check_recovery(); });
}

void TimingChecker::record_held_requests(NodeId leader) {
  const auto& host = cluster_.get_host(leader);
  if (!host.is_running()) return;
  for (const auto& attempt : cluster_.get_attempts()) {
    if (!attempt.reply && host.get_voter().is_waiting_for_takeover(attempt.request))
      hold_times_.try_emplace(attempt.id, cluster_.get_time());
  }
}

void TimingChecker::observe_event(NodeId node, std::string_view name) {
  if (name == "console_request_held") record_held_requests(node);
  if (name == "placement_handover") check_handover(node);
  if (name == "backfill_started") {
    restored_releases_[node] = read_marked_release(cluster_, node);
    // A sink of a pair can resume from a player without a restart.
    if (rig_.has_sink_pairs()) backfill_start_time_ = cluster_.get_time();
  }
  if (name == "log_backfilled") restored_releases_.erase(node);
}

bool TimingChecker::can_obtain_release(LogPosition release, NodeId player, GlobalTime start) const {
  const auto has_release = [&](NodeId node) {
    auto& host = cluster_.get_host(node);
    return host.is_running() && host.get_disk().get_synced_log().log.contains(release);
  };
  const auto reported = reported_positions_.find(player);
  if (reported != reported_positions_.end() && reported->second >= release) return true;
  const auto served = served_positions_.find(player);
  return served == served_positions_.end() || served->second.first >= release ||
         served->second.second < start || has_release(rig_.get_first_sink()) ||
         std::ranges::any_of(cluster_.get_voters(), has_release);
}

void TimingChecker::observe_sink_start(NodeId sink, bool has_marker) {
  restored_releases_.erase(sink);
  if (rig_.has_sink_pairs() || !has_marker) return;
  const auto start = cluster_.get_time();
  // The sink needs one player that has the time and the log from before the restart.
  const auto is_source = [this, start, release = read_marked_release(cluster_, sink),
                          last_tick_time = last_tick_time_](NodeId player) {
    return get_player_fault_end(player) + kCatchUpTimeout <= last_tick_time &&
           can_obtain_release(release, player, start);
  };
  cluster_.get_scheduler().schedule_task(kCatchUpTimeout, [this, start, is_source] {
    if (last_presentation_time_ < start &&
        cluster_.get_host(rig_.get_first_sink()).get_process_fault_end() == start &&
        std::ranges::any_of(rig_.list_nodes(Role::kPlayer), is_source)) {
      throw Violation("the sink presented nothing within {} ms of a restart with its marker",
                      kCatchUpTimeout / 1ms);
    }
  });
}

void TimingChecker::observe_message(NodeId sender, NodeId destination, const Message& message,
                                    std::optional<GlobalTime> /*arrival*/) {
  if (const auto* fetch = std::get_if<FetchRequest>(&message);
      fetch != nullptr && rig_.is_player(sender))
    observe_fetch(sender, destination, *fetch);
  if (const auto* update = std::get_if<FeedUpdate>(&message);
      update != nullptr && rig_.get_role(sender) == Role::kPlayer) {
    served_positions_[sender] = {update->target, cluster_.get_time()};
  }
  if (const auto* report = std::get_if<PlayerReport>(&message))
    reported_positions_[sender] = std::max(report->release, report->held);
  const auto* request = std::get_if<AppendRequest>(&message);
  if (request == nullptr || request->term < leader_term_) return;
  if (std::exchange(leader_term_, request->term) != request->term) append_times_.clear();
  append_times_.try_emplace(request->slice.get_last_index(), cluster_.get_time());
  append_times_.erase(append_times_.begin(), append_times_.upper_bound(request->commit_index));
  if (append_times_.empty()) return;
  check_commit_index(sender, *request);
  const auto [index, append_time] = *append_times_.begin();
  if (cluster_.get_time() > append_time + kCommitTimeout &&
      get_voter_recovery_time() <= cluster_.get_time()) {
    throw Violation("voter-{} did not commit entry {} within {} ms without a recent voter fault",
                    sender.value, index.value, kCommitTimeout / 1ms);
  }
}

void TimingChecker::observe_delivery(NodeId receiver, const DeliveredMessage& delivered) {
  const auto* reply = std::get_if<AppendReply>(delivered.message.get());
  if (reply == nullptr) return;
  auto& [incarnation, position] = reported_syncs_[{receiver, delivered.sender}];
  // Incarnations are unordered, so a delayed reply of an ended process looks like a restart.
  if (std::exchange(incarnation, delivered.sender_incarnation) != delivered.sender_incarnation)
    position = {};
  if (reply->recovery_state == RecoveryState::kAdmitted)
    position = std::max(position, LogPosition{reply->term, reply->durable_index});
}

void TimingChecker::check_commit_index(NodeId leader, const AppendRequest& request) const {
  const LogPosition next{request.term, request.commit_index + 1};
  const auto synced_count = std::ranges::count_if(cluster_.get_voters(), [&](NodeId voter) {
    if (!cluster_.get_host(voter).get_disk().get_synced_log().log.contains(next)) return false;
    if (voter == leader) return true;
    const auto entry = reported_syncs_.find({leader, voter});
    if (entry == reported_syncs_.end()) return false;
    const auto& [incarnation, position] = entry->second;
    return position.term == next.term && position.index >= next.index;
  });
  if (2 * synced_count > std::ssize(cluster_.get_voters()) && request.healthy_voters.all() &&
      get_voter_recovery_time() <= cluster_.get_time()) {
    throw Violation("voter-{} did not commit entry {}, which a majority has reported as synced",
                    leader.value, next.index.value);
  }
}

GlobalTime TimingChecker::get_voter_recovery_time() const {
  GlobalTime end;
  for (const auto voter : cluster_.get_voters()) {
    auto& host = cluster_.get_host(voter);
    end = std::max({end, host.get_process_fault_end() + kCatchUpTimeout,
                    host.get_disk().get_fault_end() + kCatchUpTimeout});
    for (const auto peer : cluster_.get_voters()) {
      end = std::max(end, cluster_.get_network().get_fault_end(voter, peer) + kCatchUpTimeout);
    }
  }
  return end;
}

void TimingChecker::observe_request(const Attempt& attempt) {
  first_attempts_.try_emplace(attempt.request.request_id, attempt.id);
  if (!cluster_.get_host(attempt.voter).is_running()) return;
  cluster_.get_scheduler().schedule_task(kReplyTimeout, [this, &attempt] {
    const auto fault_end = cluster_.get_host(attempt.voter).get_process_fault_end();
    if (!attempt.reply && fault_end <= attempt.sent_at) {
      throw Violation("voter-{} did not answer request {} within {} ms", attempt.voter.value,
                      attempt.request.request_id, kReplyTimeout / 1ms);
    }
  });
}

void TimingChecker::observe_reply(const Attempt& attempt) {
  if (cluster_.get_fault_end() + kRecoveryTimeout > attempt.sent_at) return;
  const auto& reply = *attempt.reply;
  if (reply.reason == RefusalReason::kRequestIdReused) return;
  if (reply.log_index == LogIndex()) {
    throw Violation("request {} got no final answer (reason {}) without a recent fault",
                    attempt.request.request_id, static_cast<int>(reply.reason));
  }
  if (first_attempts_.at(attempt.request.request_id) == attempt.id &&
      (std::holds_alternative<Cue>(attempt.request.command) ||
       std::holds_alternative<TransportCommand>(attempt.request.command))) {
    check_cue_deadline(attempt);
  }
}

void TimingChecker::check_cue_deadline(const Attempt& attempt) const {
  const auto& reply = *attempt.reply;
  using enum RefusalReason;
  // These refusals are checked against the final log.
  if (std::ranges::count(
          std::array{kUnknownAsset, kUnknownCue, kEndOfList, kDuplicateGo, kConsoleNotFollowed},
          reply.reason) > 0)
    return;
  if (reply.reason == kEarlierGoRefused && overlaps_refused_command(cluster_, attempt)) return;
  if (reply.reason == kScheduleFull && exceeds_restore_limit(attempt.request)) return;
  const auto compute_due_frame = [&](Duration wait) {
    return cluster_.get_show_frame(attempt.sent_at + kTransitAllowance + wait) + rig_.lead_frames;
  };
  // A request may wait only if the leader has held it before the end of its lead.
  // `check_duplicate_gos` checks the least wait.
  const auto hold_time = hold_times_.find(attempt.id);
  const auto wait = can_wait_for_takeover(attempt.request) && hold_time != hold_times_.end() &&
                            cluster_.get_show_frame(hold_time->second) < compute_due_frame(0s)
                        ? kMaxTakeoverWait + (2 * rig_.frame_rate.get_period())
                        : Duration();
  if (wait > Duration() && reply.reason == kCancelledByPanic && overlaps_panic(cluster_, attempt))
    return;
  const auto due_frame = std::max(reply.requested_frame, compute_due_frame(wait));
  if (reply.status == ReplyStatus::kAcknowledged && reply.assigned_frame <= due_frame) return;
  if (reply.reason == RefusalReason::kTooLate &&
      due_frame > reply.requested_frame + attempt.request.max_delay_frames) {
    return;
  }
  throw Violation(
      "cue {} was due at frame {} but got status {}, reason {} and frame {} without a recent fault",
      attempt.request.request_id, due_frame.value, static_cast<int>(reply.status),
      static_cast<int>(reply.reason), reply.assigned_frame.value);
}

}  // namespace cuelock::sim
