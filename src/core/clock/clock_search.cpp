#include "clock/clock_search.h"

#include "clock/clock_bound.h"
#include "clock/clock_follower.h"

namespace cuelock {
namespace {

constexpr Duration kStartProbeInterval = 20ms;
/// How long to collect replies after the first. The short time applies if the marker, or a reply
/// from every node, already rules out a step back.
constexpr Duration kShortCollectionTime = 5ms;
constexpr Duration kCollectionTime = 100ms;
/// Probes required after the first reply, because a stall can exceed kCollectionTime.
constexpr int kCollectionProbeCount = 4;
/// After this time an unusable sample is discarded.
constexpr Duration kMaxCollectionTime = 1s;
/// How long a sink with an unconfirmed marker waits for nodes that start together with it.
constexpr Duration kMarkerConfirmationTimeout = 500ms;
/// A clock that is further below the highest limit has missed a later era.
constexpr Duration kMaxLimitLead = 20s;
/// A clock that is further before a presented tick has followed a sink with a stale marker.
constexpr Duration kMaxPresentedLead = 100ms;

std::vector<NodeId> list_probed_nodes(const NodeContext& context) {
  const auto& rig = context.rig;
  auto nodes = rig.list_voters_and_sinks();
  std::erase(nodes, context.id);
  std::ranges::copy(list_pair_players(rig, context.id), std::back_inserter(nodes));
  return nodes;
}

}  // namespace

ClockSearch::ClockSearch(NodeContext& context, ClockBound stored_bound,
                         std::optional<ShowTime> marked_time)
    : context_(context),
      probed_nodes_(list_probed_nodes(context)),
      bound_(stored_bound),
      highest_limit_(stored_bound.limit),
      marked_time_(marked_time) {}

void ClockSearch::receive_bound(NodeId sender, const ClockReply& reply) {
  if (reply.prober != context_.incarnation) return;
  if (context_.rig.get_role(sender) == Role::kVoter &&
      reply.recovery_state != RecoveryState::kEmpty)
    voters_with_bound_.set(sender.value);
  if (bound_.precedes(reply.bound)) {
    best_sample_.reset();
    extrapolated_offsets_.clear();
  }
  if (reply.marked_bound && context_.rig.is_sink(sender)) {
    peer_marked_times_[sender] = reply.marked_bound->presented_time;
  } else if (reply.marked_bound) {
    marked_players_.insert(sender);
    has_newer_player_checkpoint_ =
        has_newer_player_checkpoint_ || proves_marker_stale(*reply.marked_bound);
  }
  if (reply.bound.sink_generation >= get_host_generation(context_.incarnation))
    highest_presented_time_ = std::max(highest_presented_time_, reply.bound.presented_time);
  highest_limit_ = std::max(highest_limit_, reply.bound.limit);
  bound_.merge_bound(reply.bound);
}

void ClockSearch::receive_reply(const Origin& origin, const ClockReply& reply) {
  if (reply.prober != context_.incarnation) return;
  first_reply_time_ = std::min(first_reply_time_, context_.now);
  answered_nodes_[origin.node] = reply.locked;
  if (context_.rig.get_role(origin.node) == Role::kVoter) {
    auto& recovery_state = answered_voters_.at(origin.node.value);
    recovery_state = std::max(recovery_state, std::optional(reply.recovery_state));
    recovery_forced_ = recovery_forced_ || reply.recovery_forced;
  }
  receive_bound(origin.node, reply);
  if (reply.bound.precedes(bound_)) return;
  if (reply.extrapolated_time) {
    extrapolated_offsets_[origin.node] =
        reply.extrapolated_time->time_since_epoch() - reply.probe_sent_at.time_since_epoch();
  }
  if (!reply.locked) return;
  const ClockEstimator sample(make_clock_sample(reply, origin.arrival));
  if (best_sample_ && (reply.source.rank < source_.rank ||
                       (reply.source.rank == source_.rank &&
                        best_sample_->get_error(context_.now) <= sample.get_error(context_.now))))
    return;
  source_ = reply.source;
  best_sample_ = sample;
  sender_error_ = reply.error;
}

std::optional<ShowTime> ClockSearch::find_start_time() {
  discard_unusable_sample();
  discard_stale_marker();
  if (!is_collection_complete() || (!may_trust_marker() && !has_voter_quorum()))
    return std::nullopt;
  if (!marked_time_) discard_outdated_sample();
  return choose_start_time(marked_time_);
}

std::optional<ShowTime> ClockSearch::find_running_time(std::int64_t min_generation) {
  discard_unusable_sample();
  has_failed_ = is_collection_complete();
  if (!has_failed_ || !best_sample_ || bound_.sink_generation < min_generation) return std::nullopt;
  has_failed_ = false;
  return choose_start_time(marked_time_);
}

std::optional<ShowTime> ClockSearch::find_era_start_time() {
  discard_unusable_sample();
  const auto has_answered = [&](const SinkMember& member) {
    return member.sink == context_.id || answered_nodes_.contains(member.sink);
  };
  if (!is_collection_complete() || !has_voter_quorum() ||
      !std::ranges::all_of(context_.sink_round.members, has_answered))
    return std::nullopt;
  auto last_marked_time = marked_time_.value_or(ShowTime());
  for (const auto& [sink, time] : peer_marked_times_)
    last_marked_time = std::max(last_marked_time, time);
  highest_presented_time_ = std::max(highest_presented_time_, last_marked_time);
  discard_outdated_sample();
  // A sink without a marker may have presented past the markers of the others.
  const bool has_every_marker = marked_time_ &&
                                peer_marked_times_.size() + 1 == context_.rig.sink_count &&
                                !is_after_tick(bound_, last_marked_time);
  if (has_every_marker) return choose_start_time(last_marked_time);
  marked_time_.reset();
  return std::max(last_marked_time, choose_start_time(std::nullopt));
}

bool ClockSearch::is_after_tick(const ClockBound& bound, ShowTime tick_start) const {
  const auto& rate = context_.rig.frame_rate;
  return rate.get_frame_at(std::max(bound.era, bound.presented_time)) >
         rate.get_frame_at(tick_start);
}

// A sink has run without this marker: as another user, or on another host.
bool ClockSearch::proves_marker_stale(const ClockBound& bound) const {
  // A replaced sink may present later ticks than its successor.
  return marked_time_ && bound.sink_generation >= get_host_generation(context_.incarnation) &&
         is_after_tick(bound, *marked_time_);
}

void ClockSearch::discard_stale_marker() {
  // A player's marker may be from an era that never reached the voters, so they take precedence.
  const bool is_stale =
      proves_marker_stale(bound_) || (!is_marker_confirmed() && has_newer_player_checkpoint_);
  if (!is_stale || !is_collection_complete()) return;
  context_.record_event("stale_marker_discarded");
  marked_time_.reset();
}

// Only voters that could elect a leader are sure to know the latest era. A sink without its marker
// presents nothing before it has a leader, so it needs them anyway.
bool ClockSearch::has_voter_quorum() const {
  const auto voter_count = context_.rig.voter_count;
  return has_quorum(QuorumRule::kCold, answered_voters_, voter_count) ||
         has_quorum(recovery_forced_ ? QuorumRule::kForced : QuorumRule::kUnanimous,
                    answered_voters_, voter_count);
}

// The sender's own error does not count: while no sink runs, the followers' clocks are the show
// time.
bool ClockSearch::is_best_sample_unusable() const {
  return best_sample_ && best_sample_->get_error(context_.now) - sender_error_ >
                             context_.rig.frame_rate.get_period() / 2;
}

void ClockSearch::discard_unusable_sample() {
  if (!is_best_sample_unusable()) return;
  const auto locked_count =
      std::ranges::count_if(answered_nodes_, [](const auto& node) { return node.second; });
  // Without a locked node, the sender of the sample has restarted and cannot send a better one.
  if (locked_count > 0 && !context_.check_deadline(first_reply_time_ + kMaxCollectionTime)) return;
  best_sample_.reset();
  // A few survivors on slow links count as unreachable. Most of a running rig is worth the wait.
  if (2 * locked_count < std::ssize(answered_nodes_)) return;
  context_.record_event("clock_probes_too_slow");
  answered_nodes_.clear();
  first_reply_time_ = kDistantFuture;
  collection_probe_count_ = 0;
}

bool ClockSearch::is_collection_complete() {
  if (is_best_sample_unusable()) return false;
  const bool has_all_replies = answered_nodes_.size() == probed_nodes_.size();
  if ((marked_time_ || has_all_replies) && best_sample_ &&
      best_sample_->get_error(context_.now) <= kTargetClockError)
    return context_.check_deadline(first_reply_time_ + kShortCollectionTime);
  return context_.check_deadline(first_reply_time_ + kCollectionTime) &&
         collection_probe_count_ >= kCollectionProbeCount;
}

// A node that has kept running, or a majority of the disks, would have shown a stale marker.
bool ClockSearch::is_marker_confirmed() const {
  return best_sample_ || 2 * voters_with_bound_.count() > context_.rig.voter_count;
}

bool ClockSearch::may_trust_marker() {
  if (!marked_time_) return false;
  if (is_marker_confirmed()) return true;
  // Without a witness, a former host with its old disk looks exactly like a current one.
  // A voter and a few players may share the sink's host, or its side of a partition of a running
  // rig. Half of the players suffice with a voter, because they can present every surface.
  const auto player_count = context_.rig.surfaces.size() * kSlotCount;
  const std::size_t answered_count = std::ranges::count_if(answered_nodes_, [&](const auto& node) {
    return context_.rig.get_role(node.first) == Role::kPlayer;
  });
  const bool has_voter_and_players = voters_with_bound_.any() && 2 * answered_count >= player_count;
  return (has_voter_and_players || 2 * marked_players_.size() > player_count) &&
         context_.check_deadline(first_reply_time_ + kMarkerConfirmationTimeout);
}

// A sink can move its followers to an earlier time, but it cannot lower their limit.
void ClockSearch::discard_outdated_sample() {
  if (best_sample_ &&
      best_sample_->to_show_time(context_.now) <
          std::max(bound_.limit - kMaxLimitLead, highest_presented_time_ - kMaxPresentedLead)) {
    best_sample_.reset();
  }
}

ShowTime ClockSearch::choose_start_time(std::optional<ShowTime> marked_time) {
  if (best_sample_)
    return std::max(marked_time.value_or(ShowTime()), best_sample_->to_show_time(context_.now));
  // With a marker, a new era does not jump ahead: voters may never learn of it, and a later sink
  // could then inherit the old era from a survivor.
  if (marked_time) return std::max(*marked_time, bound_.era + 1ns);
  bound_.limit = highest_limit_;
  if (bound_.limit == ShowTime()) return bound_.era;
  return choose_era_start(bound_.limit, list_extrapolations(), is_latest_era_known());
}

bool ClockSearch::is_latest_era_known() const {
  // Fewer disks may all have missed an era, which skipped an unknown time.
  const auto voter_count = context_.rig.voter_count;
  const bool has_every_disk = std::ranges::all_of(
      std::span(answered_voters_).first(voter_count),
      [](auto recovery_state) { return recovery_state >= RecoveryState::kUnverified; });
  return has_every_disk || has_quorum(QuorumRule::kCold, answered_voters_, voter_count);
}

std::vector<ShowTime> ClockSearch::list_extrapolations() const {
  std::vector<ShowTime> times;
  if (const auto time = extrapolate_era(bound_, context_.wall_time)) times.push_back(*time);
  for (const auto& [node, offset] : extrapolated_offsets_)
    times.emplace_back(context_.now.time_since_epoch() + offset);
  return times;
}

void ClockSearch::probe_nodes() {
  if (!context_.check_interval(next_probe_time_, kStartProbeInterval)) return;
  if (first_reply_time_ <= context_.now) ++collection_probe_count_;
  context_.multicast_message(probed_nodes_, ClockProbe{context_.now});
}

}  // namespace cuelock
