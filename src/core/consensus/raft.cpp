#include "consensus/raft.h"

#include "base/invariant.h"
#include "base/overloaded.h"

namespace cuelock {
namespace {

/// How far a follower with a conflicting entry asks the leader to go back per round trip.
constexpr std::int64_t kBacktrackEntryCount = 256;
constexpr Duration kResignationInterval = 1ms;
constexpr Duration kResignationDuration = 20ms;
/// If the successor loses packets too, the whole network does, and no election would help.
constexpr Duration kSharedLossDuration = 2s;

}  // namespace

Raft::Raft(NodeContext& context, VoterStore& store)
    : context_(context), store_(store), timer_(context), role_(Follower()) {}

void Raft::receive_message(const Origin& origin, const Message& message) {
  std::visit(Overloaded{
                 [&](const VoteRequest& request) {
                   request.pre_vote ? handle_pre_vote(origin, request)
                                    : handle_vote(origin, request);
                 },
                 [&](const VoteReply& reply) {
                   if (!reply.pre_vote) observe_term(reply.term);
                   auto* candidate = std::get_if<Candidate>(&role_);
                   if (candidate != nullptr) candidate->receive_reply(origin, reply);
                 },
                 [&](const AppendRequest& request) { handle_append(origin, request); },
                 [&](const AppendReply& reply) {
                   observe_term(reply.term);
                   auto* leader = std::get_if<Leader>(&role_);
                   if (leader != nullptr && reply.term == store_.get_term()) {
                     leader->receive_reply(origin, reply);
                     check_needless_election(origin);
                   }
                 },
                 [&](const Handover& handover) { handle_handover(origin.node, handover); },
                 [&](const ReadmissionQuery& query) {
                   if (!get_leader()) marker_verifier_.answer_query(origin, query);
                 },
                 [&](const ReadmissionReport& report) {
                   marker_verifier_.receive_report(origin.node, report);
                 },
                 [](const auto&) {},
             },
             message);
}

void Raft::handle_pre_vote(const Origin& origin, const VoteRequest& request) {
  const bool granted =
      !is_leader() &&
      !timer_.is_leader_expected(request.leader_exited && request.term == store_.get_term()) &&
      request.last_position >= store_.get_log().get_last_position();
  context_.send_message(origin.node, VoteReply{store_.get_term(), origin.incarnation, true, granted,
                                               store_.get_recovery_state()});
  if (granted) yield_to_candidate(origin.node, request.last_position);
  if (auto* leader = std::get_if<Leader>(&role_)) leader->observe_candidate(origin.node);
}

void Raft::yield_to_candidate(NodeId voter, LogPosition last_position) {
  // The voters' timeouts differ, so ranks alone do not separate their attempts. Of two that
  // overlap, each candidate has the other's request before it has its own replies.
  const auto* candidate = std::get_if<Candidate>(&role_);
  if (candidate != nullptr &&
      (candidate->is_voting() || (last_position == store_.get_log().get_last_position() &&
                                  timer_.get_rank(voter) > timer_.get_rank(context_.id))))
    return;
  if (timer_.defer_attempt(2 * reply_timeout_) && candidate != nullptr) step_down();
}

void Raft::handle_vote(const Origin& origin, const VoteRequest& request) {
  observe_term(request.term);
  auto& state = store_.get_hard_state();
  const bool has_voted = state.voted_for != Incarnation();
  if (request.term < state.term || (has_voted && state.voted_for != origin.incarnation) ||
      request.last_position < store_.get_log().get_last_position()) {
    context_.send_message(origin.node,
                          VoteReply{.term = state.term, .candidate = origin.incarnation});
    return;
  }
  if (!has_voted) timer_.count_election();
  state.voted_for = origin.incarnation;
  become_follower().waiting_candidate = origin.node;
}

void Raft::handle_append(const Origin& origin, const AppendRequest& request) {
  if (request.term < store_.get_term()) {
    context_.send_message(origin.node, AppendReply{.term = store_.get_term(),
                                                   .recovery_state = store_.get_recovery_state()});
    return;
  }
  if (request.term == resigned_term_) return;
  observe_term(request.term);
  timer_.observe_leader(origin.node);
  silent_leader_.reset();
  auto& follower = become_follower();
  follower.leader = origin.node;
  follower.request_sent_at = std::max(follower.request_sent_at, {request.sent_at});
  follower.first_request_sent_at = std::min(follower.first_request_sent_at, request.sent_at);
  follower.probe_timer.reset();
  if (request.sequence >= follower.last_sequence) {
    follower.last_sequence = request.sequence;
    notice_ = request.notice;
    healthy_voters_ = request.healthy_voters;
    timer_.add_gap(request.peak_gap);
    set_reply_timeout(request.reply_timeout);
  }
  if (request.readmit_incarnation == context_.incarnation && follower.readmit_index == LogIndex()) {
    follower.readmit_index = request.readmit_index;
  }

  const auto& log = store_.get_log();
  const auto previous = request.slice.previous;
  if (log.contains(previous)) {
    merge_slice(request.slice);
    follower.received_index = std::max(follower.received_index, request.slice.get_last_index());
  } else {
    const auto after = previous.index > log.get_last_index()
                           ? log.get_last_index()
                           : std::max(LogIndex(), previous.index - kBacktrackEntryCount);
    follower.resend_after = std::min(after, follower.resend_after.value_or(after));
  }
  commit_index_ = std::max(commit_index_, std::min(request.commit_index, follower.received_index));
}

void Raft::check_needless_election(const Origin& origin) {
  if (!silent_leader_ || silent_leader_->id != origin.node) return;
  const auto gap = origin.arrival - silent_leader_->contact_time;
  silent_leader_.reset();
  if (gap > kMaxNoiseGap) return;
  context_.record_event("needless_election");
  ++needless_election_count_;
  timer_.add_gap(gap);
}

void Raft::set_reply_timeout(Duration timeout) {
  if (timeout > Duration()) reply_timeout_ = std::max(timeout, kMinReplyTimeout);
}

void Raft::merge_slice(const LogSlice& slice) {
  const auto conflict = store_.merge_slice(slice);
  if (conflict && *conflict <= commit_index_) {
    // Only a new generation, elected after more disks were lost than Raft tolerates, gets here.
    context_.record_event("committed_entries_replaced");
    commit_index_ = *conflict - 1;
  }
}

void Raft::adopt_released_slice(const LogSlice& slice) {
  CUELOCK_INVARIANT(!get_leader());
  if (slice.entries.empty() || !store_.get_log().contains(slice.previous)) return;
  context_.record_event("entries_adopted_from_sink");
  step_down();
  observe_term(slice.entries.back().term);
  merge_slice(slice);
}

void Raft::poll(bool may_campaign, const RecoveryPermission& permission) {
  timer_.observe_poll(get_leader() && !is_leader());
  // However slow the disk, an election gets its full timeout after the vote is synced.
  if (!get_leader() && !store_.is_vote_durable() &&
      store_.get_hard_state().voted_for != Incarnation())
    timer_.restart();
  store_.poll();
  if (!get_leader()) marker_verifier_.poll(may_campaign && permission.sink_term.has_value());
  if (!is_leader()) poll_election(may_campaign, permission);
  if (auto* leader = std::get_if<Leader>(&role_)) poll_leader(*leader);
  if (const auto* follower = std::get_if<Follower>(&role_))
    check_readmission(follower->readmit_index);
}

void Raft::poll_election(bool may_campaign, const RecoveryPermission& permission) {
  if (context_.now >= timer_.get_deadline(store_.get_recovery_state())) {
    if (const auto leader = get_leader(); leader && !timer_.has_leader_exited())
      silent_leader_ = {*leader, timer_.get_contact_time()};
    timer_.start_attempt();
    role_.emplace<Candidate>(context_, store_, reply_timeout_, timer_.has_leader_exited());
  }
  auto* candidate = std::get_if<Candidate>(&role_);
  if (candidate == nullptr) return;
  if (!may_campaign) {
    step_down();
    return;
  }
  const bool was_voting = candidate->is_voting();
  if (candidate->poll(timer_.is_recovery_due() ? permission : RecoveryPermission())) {
    context_.record_event("leader_elected");
    const auto vote_tracker = candidate->get_vote_tracker();
    role_.emplace<Leader>(context_, store_, vote_tracker);
  } else if (candidate->is_voting() && !was_voting) {
    timer_.count_election();
  }
}

void Raft::poll_leader(Leader& leader) {
  timer_.observe_leader(context_.id);
  leader.poll();
  set_reply_timeout(leader.get_reply_timeout());
  commit_index_ = std::max(commit_index_, leader.find_commit_index());
  healthy_voters_ = leader.get_healthy_voters(commit_index_);
  check_readmission(leader.get_readmit_index());
  const bool is_lossy = leader.get_losses().is_own_rack_lossy();
  const bool is_loss_shared = shared_loss_time_ > context_.now - kSharedLossDuration;
  if (is_lossy && is_loss_shared) shared_loss_time_ = context_.now;
  if (!leader.has_live_quorum()) {
    context_.record_event("leader_lost_quorum");
    step_down();
  } else if (is_lossy && !is_loss_shared) {
    resign_leadership();
  } else if (const auto successor = leader.find_successor(commit_index_)) {
    context_.record_event("slow_disk_handover");
    hand_over(*successor);
  } else if (sink_round_trips_.is_slow()) {
    if (const auto follower = leader.find_fast_follower(commit_index_)) {
      context_.record_event("slow_link_handover");
      hand_over(*follower);
    }
  }
}

void Raft::offer_leadership(VoterSet voters) {
  const auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr || voters.none()) return;
  voters &= ~leader->get_losses().get_lossy_voters();
  if (const auto follower = leader->find_fast_follower(commit_index_, voters,
                                                       sink_round_trips_.is_fast(context_.now))) {
    context_.record_event("placement_handover");
    hand_over(*follower);
  }
}

void Raft::hand_over(NodeId successor) {
  context_.send_message(successor, Handover{store_.get_term()});
  step_down();
}

void Raft::handle_handover(NodeId leader, const Handover& handover) {
  if (handover.term != store_.get_term()) return;
  if (!handover.is_resignation) {
    role_.emplace<Candidate>(context_, store_, reply_timeout_).start_vote(QuorumRule::kOrdinary);
    return;
  }
  const bool is_other_rack = context_.rig.get_rack(leader) != context_.rig.get_rack(context_.id);
  if (is_other_rack) shared_loss_time_ = context_.now;
  if (std::exchange(resigned_term_, handover.term) == handover.term) return;
  timer_.observe_resignation(is_other_rack);
  silent_leader_.reset();
  if (get_leader()) step_down();
}

void Raft::resign_leadership() {
  context_.record_event("lossy_leader_resigned");
  step_down();
  timer_.observe_resignation(false);
  become_follower().resignation_end = context_.now + kResignationDuration;
}

void Raft::repeat_resignation(Follower& follower) {
  if (context_.now >= follower.resignation_end ||
      !context_.check_interval(follower.next_resignation_time, kResignationInterval))
    return;
  auto voters = context_.rig.list_nodes(Role::kVoter);
  std::erase(voters, context_.id);
  context_.multicast_message(voters, Handover{store_.get_term(), true});
}

void Raft::observe_clock_reply(const Origin& origin, const ClockReply& reply) {
  if (context_.rig.is_sink(origin.node) && reply.prober == context_.incarnation)
    sink_round_trips_.add_reply(reply, origin.arrival);
}

void Raft::check_readmission(LogIndex readmit_index) {
  const auto& log = store_.get_log();
  if (readmit_index > LogIndex() && readmit_index <= commit_index_ &&
      log.contains({store_.get_term(), readmit_index})) {
    store_.complete_readmission(readmit_index);
  }
}

void Raft::flush(const LeaderNotice& notice) {
  store_.start_write();
  if (auto* leader = std::get_if<Leader>(&role_)) {
    notice_ = notice;
    leader->send_requests(commit_index_, notice, timer_.get_peak_gap());
    return;
  }
  if (auto* follower = std::get_if<Follower>(&role_)) {
    repeat_resignation(*follower);
    send_replies(*follower);
  }
  context_.wake_at(timer_.get_deadline(store_.get_recovery_state()));
  if (get_leader()) context_.wake_at(context_.now + ElectionTimer::get_max_sleep());
}

void Raft::send_replies(Follower& follower) {
  const auto& state = store_.get_hard_state();
  if (follower.waiting_candidate && store_.is_vote_durable()) {
    context_.send_message(
        *follower.waiting_candidate,
        VoteReply{state.term, state.voted_for, false, true, store_.get_recovery_state()});
    follower.waiting_candidate.reset();
  }
  // This reply need not wait for the term to be synced: the leader counts only entries of its own
  // term, and the record that stores one also stores the term.
  const auto durable_index = std::min(follower.received_index, store_.get_durable().last_index);
  // A silent leader's host tells whether its process has ended, long before the election timeout.
  const bool probe_due = follower.leader && context_.check_deadline(timer_.get_overdue_time()) &&
                         follower.probe_timer.check_due(context_, reply_timeout_);
  if (follower.leader &&
      (follower.request_sent_at || probe_due || durable_index > follower.reported_durable_index)) {
    context_.send_message(
        *follower.leader,
        AppendReply{state.term, follower.received_index, durable_index, follower.resend_after,
                    store_.get_recovery_state(), store_.get_sync_duration(),
                    sink_round_trips_.is_fast(context_.now), follower.request_sent_at,
                    follower.request_sent_at
                        ? *follower.request_sent_at - follower.first_request_sent_at
                        : Duration()},
        probe_due ? Delivery::kProbe : Delivery::kUrgent);
    follower.request_sent_at.reset();
    follower.first_request_sent_at = kDistantFuture;
    follower.resend_after.reset();
    follower.reported_durable_index = durable_index;
  }
}

void Raft::observe_term(Term term) {
  auto& state = store_.get_hard_state();
  if (term <= state.term) return;
  state.term = term;
  state.voted_for = {};
  step_down();
}

void Raft::observe_unreachable(NodeId node) {
  if (get_leader() == node) timer_.observe_leader_exit();
}

void Raft::step_down() {
  role_.emplace<Follower>(Follower());
}

Raft::Follower& Raft::become_follower() {
  if (!std::holds_alternative<Follower>(role_)) step_down();
  return std::get<Follower>(role_);
}

std::optional<NodeId> Raft::get_leader() const {
  if (is_leader()) return context_.id;
  const auto* follower = std::get_if<Follower>(&role_);
  return follower != nullptr ? follower->leader : std::nullopt;
}

}  // namespace cuelock
