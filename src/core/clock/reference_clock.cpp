#include "clock/reference_clock.h"

#include <utility>

#include "clock/clock_bound.h"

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
/// A voter stores its bound once a second, and probes the sink four times a second.
constexpr Duration kMaxStoredBoundAge = 1300ms;
/// A clock that is further below the highest limit has missed a later era.
constexpr Duration kMaxLimitLead = 20s;
/// A clock that is further before a presented tick has followed a sink with a stale marker.
constexpr Duration kMaxPresentedLead = 100ms;

}  // namespace

ReferenceClock::ReferenceClock(NodeContext& context, ClockBound stored_bound,
                               std::optional<ShowTime> marked_time)
    : context_(context),
      bound_(stored_bound),
      highest_limit_(stored_bound.limit),
      stored_limit_(stored_bound.limit),
      marked_time_(marked_time) {}

void ReferenceClock::answer_probe(const Origin& origin, const ClockProbe& probe) {
  if (!running_) return;
  // An answer would make the voter overwrite its evidence of a later run.
  if (context_.rig.get_role(origin.node) == Role::kVoter && unchecked_voters_[origin.node.value]) {
    context_.send_message(origin.node, ClockProbe{context_.now});
    return;
  }
  context_.send_message(origin.node,
                        ClockReply{.prober = origin.incarnation,
                                   .probe_sent_at = probe.sent_at,
                                   .locked = true,
                                   .received_at = to_show_time(origin.arrival),
                                   .sent_at = to_show_time(context_.now),
                                   .bound = bound_},
                        origin.delivery);
}

void ReferenceClock::send_presented_time(const std::vector<NodeId>& nodes) {
  context_.multicast_message(nodes, ClockReply{.bound = bound_}, Delivery::kDeferred);
}

void ReferenceClock::check_late_reply(NodeId sender, const ClockReply& reply) {
  if (reply.prober != context_.incarnation || context_.rig.get_role(sender) != Role::kVoter ||
      !unchecked_voters_[sender.value])
    return;
  // The voter may have the current era from another voter, but not a tick that is yet to come.
  if ((reply.bound.era != bound_.era || reply.bound.presented_time > bound_.presented_time) &&
      proves_marker_stale(reply.bound)) {
    is_marker_stale_ = true;
  } else {
    unchecked_voters_.reset(sender.value);
  }
}

void ReferenceClock::receive_bound(NodeId sender, const ClockReply& reply) {
  check_late_reply(sender, reply);
  if (running_ || reply.prober != context_.incarnation) return;
  if (context_.rig.get_role(sender) == Role::kVoter &&
      reply.recovery_state != RecoveryState::kEmpty)
    voters_with_bound_.set(sender.value);
  if (bound_.precedes(reply.bound)) {
    best_sample_.reset();
    extrapolated_offsets_.clear();
  }
  if (reply.marked_bound) {
    marked_players_.insert(sender);
    has_newer_player_checkpoint_ =
        has_newer_player_checkpoint_ || proves_marker_stale(*reply.marked_bound);
  }
  if (reply.bound.sink_generation >= get_host_generation(context_.incarnation))
    highest_presented_time_ = std::max(highest_presented_time_, reply.bound.presented_time);
  highest_limit_ = std::max(highest_limit_, reply.bound.limit);
  bound_.merge_bound(reply.bound);
}

void ReferenceClock::receive_reply(const Origin& origin, const ClockReply& reply) {
  check_late_reply(origin.node, reply);
  if (running_ || reply.prober != context_.incarnation) return;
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
  if (best_sample_ && best_sample_->get_error(context_.now) <= sample.get_error(context_.now))
    return;
  best_sample_ = sample;
  sender_error_ = reply.error;
}

void ReferenceClock::poll() {
  if (!running_) {
    discard_unusable_sample();
    discard_stale_marker();
    const auto start_time = choose_start_time();
    if (!start_time) {
      probe_nodes();
      return;
    }
    running_ = true;
    if (marked_time_ && !is_marker_confirmed()) unchecked_voters_ = ~voters_with_bound_;
    has_skipped_ = !is_show_in_progress() && bound_.limit > ShowTime();
    downtime_start_ = marked_time_.value_or(has_skipped_ ? bound_.limit : *start_time);
    bound_.sink_generation = get_host_generation(context_.incarnation);
    // Cue log version 3 has no presented time, but no tick after its limit was recorded.
    if (has_skipped_ && !bound_.wall_origin && bound_.presented_time == ShowTime())
      bound_.presented_time = bound_.limit;
    bound_.presented_time = std::min(bound_.presented_time, *start_time);
    // The marker, a running node and a current disk each know the last tick that had a cue.
    const bool is_exact = is_show_in_progress() || stored_limit_ >= bound_.presented_time;
    previous_presented_time_ =
        std::min(bound_.presented_time + (is_exact ? Duration() : kMaxStoredBoundAge), *start_time);
    offset_ = start_time->time_since_epoch() - context_.now.time_since_epoch();
    if (best_sample_) {
      context_.record_event("clock_inherited");
    } else {
      context_.record_event("clock_era_started");
      bound_.era = bound_.limit = *start_time;
    }
  }
  renew_clock_bound(bound_, to_show_time(context_.now), context_.wall_time);
}

bool ReferenceClock::skip_past(ShowTime reached_time) {
  if (to_show_time(context_.now) >= reached_time) return false;
  context_.record_event("clock_behind_log");
  has_skipped_ = true;
  downtime_start_ = std::max(reached_time, bound_.limit);
  bound_.era = *downtime_start_ + kLostStateMargin;
  offset_ = bound_.era.time_since_epoch() - context_.now.time_since_epoch();
  renew_clock_bound(bound_, bound_.era, context_.wall_time);
  return true;
}

Downtime ReferenceClock::take_downtime(ShowFrame tick) {
  const auto start = std::exchange(downtime_start_, std::nullopt);
  if (!start) return {};
  return {tick - context_.rig.frame_rate.get_frame_at(*start) - 1, has_skipped_};
}

// A sink has run without this marker: as another user, or on another host.
bool ReferenceClock::proves_marker_stale(const ClockBound& bound) const {
  // A replaced sink may present later ticks than its successor.
  if (!marked_time_ || bound.sink_generation < get_host_generation(context_.incarnation))
    return false;
  const auto& rate = context_.rig.frame_rate;
  return rate.get_frame_at(std::max(bound.era, bound.presented_time)) >
         rate.get_frame_at(*marked_time_);
}

void ReferenceClock::discard_stale_marker() {
  // A player's marker may be from an era that never reached the voters, so they take precedence.
  const bool is_stale =
      proves_marker_stale(bound_) || (!is_marker_confirmed() && has_newer_player_checkpoint_);
  if (!is_stale || !is_collection_complete()) return;
  context_.record_event("stale_marker_discarded");
  marked_time_.reset();
}

// Only voters that could elect a leader are sure to know the latest era. A sink without its marker
// presents nothing before it has a leader, so it needs them anyway.
bool ReferenceClock::has_voter_quorum() const {
  const auto voter_count = context_.rig.voter_count;
  return has_quorum(QuorumRule::kCold, answered_voters_, voter_count) ||
         has_quorum(recovery_forced_ ? QuorumRule::kForced : QuorumRule::kUnanimous,
                    answered_voters_, voter_count);
}

// The sender's own error does not count: while no sink runs, the followers' clocks are the show
// time.
bool ReferenceClock::is_best_sample_unusable() const {
  return best_sample_ && best_sample_->get_error(context_.now) - sender_error_ >
                             context_.rig.frame_rate.get_period() / 2;
}

void ReferenceClock::discard_unusable_sample() {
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

bool ReferenceClock::is_collection_complete() {
  if (is_best_sample_unusable()) return false;
  const bool has_all_replies = answered_nodes_.size() + 1 == context_.rig.get_node_count();
  if ((marked_time_ || has_all_replies) && best_sample_ &&
      best_sample_->get_error(context_.now) <= kTargetClockError)
    return context_.check_deadline(first_reply_time_ + kShortCollectionTime);
  return context_.check_deadline(first_reply_time_ + kCollectionTime) &&
         collection_probe_count_ >= kCollectionProbeCount;
}

// A node that has kept running, or a majority of the disks, would have shown a stale marker.
bool ReferenceClock::is_marker_confirmed() const {
  return best_sample_ || 2 * voters_with_bound_.count() > context_.rig.voter_count;
}

bool ReferenceClock::may_trust_marker() {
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

std::optional<ShowTime> ReferenceClock::choose_start_time() {
  if (!is_collection_complete() || (!may_trust_marker() && !has_voter_quorum()))
    return std::nullopt;
  // A sink can move its followers to an earlier time, but it cannot lower their limit.
  if (!marked_time_ && best_sample_ &&
      best_sample_->to_show_time(context_.now) <
          std::max(bound_.limit - kMaxLimitLead, highest_presented_time_ - kMaxPresentedLead)) {
    best_sample_.reset();
  }
  if (best_sample_)
    return std::max(marked_time_.value_or(ShowTime()), best_sample_->to_show_time(context_.now));
  // With a marker, a new era does not jump ahead: voters may never learn of it, and a later sink
  // could then inherit the old era from a survivor.
  if (marked_time_) return std::max(*marked_time_, bound_.era + 1ns);
  bound_.limit = highest_limit_;
  if (bound_.limit == ShowTime()) return bound_.era;
  return choose_era_start(bound_.limit, list_extrapolations(), is_latest_era_known());
}

bool ReferenceClock::is_latest_era_known() const {
  // Fewer disks may all have missed an era, which skipped an unknown time.
  const auto voter_count = context_.rig.voter_count;
  const bool has_every_disk = std::ranges::all_of(
      std::span(answered_voters_).first(voter_count),
      [](auto recovery_state) { return recovery_state >= RecoveryState::kUnverified; });
  return has_every_disk || has_quorum(QuorumRule::kCold, answered_voters_, voter_count);
}

std::vector<ShowTime> ReferenceClock::list_extrapolations() const {
  std::vector<ShowTime> times;
  if (const auto time = extrapolate_era(bound_, context_.wall_time)) times.push_back(*time);
  for (const auto& [node, offset] : extrapolated_offsets_)
    times.emplace_back(context_.now.time_since_epoch() + offset);
  return times;
}

void ReferenceClock::probe_nodes() {
  if (!context_.check_interval(next_probe_time_, kStartProbeInterval)) return;
  if (first_reply_time_ <= context_.now) ++collection_probe_count_;
  for (const auto role : {Role::kVoter, Role::kPlayer}) {
    context_.multicast_message(context_.rig.list_nodes(role), ClockProbe{context_.now});
  }
}

}  // namespace cuelock
