#include "consensus/leader.h"

#include <map>

#include "consensus/election_timer.h"

namespace cuelock {
namespace {

constexpr Duration kHealthTimeout = 50ms;
constexpr Duration kQuorumTimeout = 150ms;
/// A link may pass heartbeats but no large datagram. Loss delays a large entry for less than this.
constexpr Duration kMaxStallDuration = 2s;
/// Less than kHeartbeatInterval, so that only one heartbeat follows the last answered one.
constexpr Duration kMinSilenceTimeout = 2ms;
/// The leader polls this soon after a request, so that a later poll reveals a long step.
constexpr Duration kSendTolerance = 1ms;
constexpr std::int64_t kMaxInFlightEntryCount = 2048;
/// A follower empties its socket faster than the leader fills it.
constexpr int kMaxBatchesPerPoll = 4;
constexpr std::int64_t kMaxHealthyLag = 2 * kMaxInFlightEntryCount;
constexpr Duration kSlowSyncDuration = 50ms;
constexpr int kHandoverSpeedRatio = 4;

}  // namespace

bool Leader::Progress::can_store_entries() const {
  return sync_duration <= kMaxHealthySyncDuration && stall_duration <= kMaxStallDuration;
}

Leader::Leader(NodeContext& context, VoterStore& store, const VoteTracker& vote_tracker)
    : context_(context),
      store_(store),
      vote_tracker_(vote_tracker),
      first_index_(store.append_operation(TermStart{})),
      progress_(context.rig.voter_count),
      pipelines_(context.rig.voter_count, {first_index_ - 1, first_index_ - 1}),
      links_(context.rig.voter_count) {
  for (std::size_t voter = 0; voter < progress_.size(); ++voter) {
    if (const auto recovery_state = vote_tracker.granted_votes.at(voter)) {
      progress_[voter] = {.incarnation = vote_tracker.incarnations.at(voter),
                          .recovery_state = *recovery_state,
                          .reply_time = context.now};
    }
  }
}

template <typename Predicate>
bool Leader::has_quorum_where(QuorumRule rule, Predicate predicate) const {
  GrantedVotes granted_votes;
  for (std::size_t voter = 0; voter < progress_.size(); ++voter) {
    const auto& progress = progress_[voter];
    // A voter that restarted after its vote may have forgotten a later term.
    const bool counts = progress.recovery_state == RecoveryState::kAdmitted ||
                        progress.incarnation == vote_tracker_.incarnations.at(voter);
    if (counts && predicate(progress)) granted_votes.at(voter) = progress.recovery_state;
  }
  return has_quorum(rule, granted_votes, progress_.size());
}

void Leader::receive_reply(const Origin& origin, const AppendReply& reply) {
  auto& progress = progress_.at(origin.node.value);
  // A restarted voter may have lost what its previous incarnation acknowledged.
  if (progress.incarnation != origin.incarnation) progress = {.incarnation = origin.incarnation};
  if (reply.received_index > progress.received_index ||
      progress.received_index == store_.get_log().get_last_index()) {
    progress.stall_duration = {};
  } else {
    progress.stall_duration += std::min(context_.now - progress.reply_time, kHealthTimeout);
  }
  progress.recovery_state = std::max(progress.recovery_state, reply.recovery_state);
  progress.received_index = std::max(progress.received_index, reply.received_index);
  progress.durable_index = std::max(progress.durable_index, reply.durable_index);
  progress.sync_duration = reply.sync_duration;
  progress.has_fast_sink_link = reply.has_fast_sink_link;
  progress.reply_time = context_.now;

  losses_.observe_reply(origin, reply);
  auto& link = links_[origin.node.value];
  link.unanswered_since = kDistantFuture;
  if (reply.request_sent_at) link.round_trips.add_sample(origin.arrival - *reply.request_sent_at);

  // Every later datagram of a batch with a gap is rejected too; one rewind answers them all.
  auto& pipeline = pipelines_[origin.node.value];
  if (reply.resend_after && (*reply.resend_after < pipeline.window_start ||
                             reply.request_sent_at >= pipeline.rewind_time)) {
    const auto after = std::min(*reply.resend_after, pipeline.sent_index);
    pipeline = {after, after, context_.now};
  }
  pipeline.window_start = std::max(pipeline.window_start, progress.received_index);
  pipeline.sent_index = std::max(pipeline.sent_index, progress.received_index);
}

void Leader::poll() {
  auto& own = progress_[context_.id.value];
  // Requests leave at the end of their step. `own.reply_time` is the start of the previous one.
  for (auto& link : links_) {
    if (link.unanswered_since == own.reply_time)
      link.unanswered_since = std::max(link.unanswered_since, context_.now - kSendTolerance);
  }
  losses_.poll(context_.now - kSendTolerance, std::max(get_reply_timeout(), kMinSilenceTimeout));
  own = {context_.incarnation,
         store_.get_recovery_state(),
         store_.get_log().get_last_index(),
         store_.get_durable().last_index,
         own.readmit_index,
         store_.get_sync_duration(),
         context_.now};
  for (NodeId voter; voter.value < progress_.size(); ++voter) {
    auto& progress = progress_[voter.value];
    if (progress.recovery_state != RecoveryState::kAdmitted &&
        progress.incarnation != Incarnation() && progress.readmit_index == LogIndex()) {
      progress.readmit_index = store_.append_operation(Readmit{voter, progress.incarnation});
    }
  }
  const auto has_first_entry = [&](const Progress& progress) {
    return progress.durable_index >= first_index_;
  };
  if (has_quorum_where(QuorumRule::kOrdinary, has_first_entry))
    vote_tracker_.rule = QuorumRule::kOrdinary;
}

void Leader::send_requests(LogIndex commit_index, const LeaderNotice& notice, Duration peak_gap) {
  const auto reply_timeout = get_reply_timeout();
  if (is_majority_silent(reply_timeout)) return context_.wake_at(context_.now + kHeartbeatInterval);
  if (commit_index != sent_commit_index_ || notice.accepting != sent_accepting_) {
    next_heartbeat_time_ = context_.now;
  }
  sent_commit_index_ = commit_index;
  sent_accepting_ = notice.accepting;
  const bool heartbeat_due = context_.check_interval(next_heartbeat_time_, kHeartbeatInterval);

  // Followers that need the same messages share them, so that each is encoded once.
  const auto& log = store_.get_log();
  std::map<std::tuple<LogIndex, LogIndex, LogIndex>, std::vector<NodeId>> groups;
  for (NodeId voter; voter.value < progress_.size(); ++voter) {
    const auto& pipeline = pipelines_[voter.value];
    const auto last =
        std::min(log.get_last_index(), pipeline.window_start + kMaxInFlightEntryCount);
    if (voter == context_.id || (pipeline.sent_index == last && !heartbeat_due)) continue;
    groups[{pipeline.sent_index, last, progress_[voter.value].readmit_index}].push_back(voter);
  }
  for (const auto& [range, voters] : groups) {
    const auto [after, last, readmit_index] = range;
    // A heartbeat attaches at `sent_index`, so a follower that lost a datagram rejects it.
    auto slices = log.copy_batch(after, last);
    for (int count = 1; count < kMaxBatchesPerPoll && slices.back().get_last_index() < last;
         ++count) {
      std::ranges::move(log.copy_batch(slices.back().get_last_index(), last),
                        std::back_inserter(slices));
    }
    for (const auto voter : voters) {
      auto& unanswered_since = links_[voter.value].unanswered_since;
      unanswered_since = std::min(unanswered_since, context_.now);
      losses_.observe_request(voter);
    }
    context_.wake_at(context_.now + kSendTolerance);
    for (auto& slice : slices) {
      for (const auto voter : voters) pipelines_[voter.value].sent_index = slice.get_last_index();
      context_.multicast_message(
          voters, AppendRequest{store_.get_term(), std::move(slice), commit_index, readmit_index,
                                progress_[voters.front().value].incarnation,
                                get_healthy_voters(commit_index), notice, ++sent_count_,
                                context_.now, reply_timeout, peak_gap});
    }
  }
}

LogIndex Leader::find_commit_index() const {
  LogIndex commit_index;
  for (const auto& candidate : progress_) {
    const auto index = candidate.durable_index;
    // Counting copies does not commit an entry of an earlier term (Raft, figure 8).
    if (index >= first_index_ && index > commit_index &&
        has_quorum_where(vote_tracker_.rule,
                         [&](const Progress& other) { return other.durable_index >= index; })) {
      commit_index = index;
    }
  }
  return commit_index;
}

bool Leader::has_live_quorum() const {
  return has_quorum_where(vote_tracker_.rule, [&](const Progress& progress) {
    return context_.now - progress.reply_time < kQuorumTimeout && progress.can_store_entries();
  });
}

Duration Leader::get_reply_timeout() const {
  std::vector<Duration> timeouts;
  for (std::size_t voter = 0; voter < links_.size(); ++voter) {
    const auto timeout = links_[voter].round_trips.get_timeout({});
    if (timeout > Duration() && context_.now - progress_[voter].reply_time < kQuorumTimeout)
      timeouts.push_back(timeout);
  }
  const auto follower_count = links_.size() / 2;
  if (follower_count == 0 || timeouts.size() < follower_count) return {};
  std::ranges::sort(timeouts);
  return timeouts[follower_count - 1];
}

bool Leader::is_majority_silent(Duration reply_timeout) const {
  const auto deadline = context_.now - std::max(reply_timeout, kMinSilenceTimeout);
  const auto silent_count = std::ranges::count_if(
      links_, [&](const Link& link) { return link.unanswered_since < deadline; });
  return reply_timeout > Duration() && 2 * silent_count >= std::ssize(links_);
}

VoterSet Leader::get_healthy_voters(LogIndex commit_index) const {
  VoterSet healthy;
  for (std::size_t voter = 0; voter < progress_.size(); ++voter) {
    const auto& progress = progress_[voter];
    healthy[voter] = progress.recovery_state == RecoveryState::kAdmitted &&
                     context_.now - progress.reply_time < kHealthTimeout &&
                     progress.can_store_entries() &&
                     (voter == context_.id.value ||
                      commit_index - pipelines_[voter].window_start <= kMaxHealthyLag);
  }
  return healthy;
}

LogIndex Leader::get_readmit_index() const {
  return progress_[context_.id.value].readmit_index;
}

template <typename Predicate>
std::optional<NodeId> Leader::find_current_follower(LogIndex commit_index,
                                                    Predicate predicate) const {
  const auto& own = progress_[context_.id.value];
  const auto healthy = get_healthy_voters(commit_index);
  for (NodeId voter; voter.value < progress_.size(); ++voter) {
    const auto& progress = progress_[voter.value];
    if (healthy[voter.value] && progress.received_index == own.received_index &&
        progress.durable_index >= commit_index && predicate(progress)) {
      return voter;
    }
  }
  return std::nullopt;
}

std::optional<NodeId> Leader::find_successor(LogIndex commit_index) const {
  const auto& own = progress_[context_.id.value];
  if (own.sync_duration < kSlowSyncDuration || own.durable_index >= commit_index)
    return std::nullopt;
  return find_current_follower(commit_index, [&](const Progress& progress) {
    return progress.sync_duration * kHandoverSpeedRatio < own.sync_duration;
  });
}

std::optional<NodeId> Leader::find_fast_follower(LogIndex commit_index, VoterSet voters,
                                                 bool needs_fast_link) const {
  // A successor with a slow disk would hand back.
  return find_current_follower(commit_index, [&](const Progress& progress) {
    return voters[&progress - progress_.data()] &&
           (progress.has_fast_sink_link || !needs_fast_link) &&
           progress.sync_duration < kSlowSyncDuration;
  });
}

}  // namespace cuelock
