#include "clock/reference_clock.h"

namespace cuelock {
namespace {

constexpr Duration kStartProbeInterval = 20ms;
/// How long to collect replies after the first. The short time applies if the marker, or a reply
/// from every node, already rules out a step back.
constexpr Duration kShortCollectionTime = 5ms;
constexpr Duration kCollectionTime = 100ms;
/// Probes required after the first reply, because a stall can exceed kCollectionTime.
constexpr int kCollectionProbeCount = 4;
/// For a best sample whose round trip exceeds a tick.
constexpr Duration kMaxCollectionTime = 1s;
/// The first probes leave late if the sink replays a long log, so their replies are often worse.
constexpr Duration kMaxEarlyError = 1ms;
/// How long a sink may have presented without any voter's knowledge before it lost its marker and
/// its latest limit. A reboot of the rig takes about as long, so few scheduled cues are skipped.
constexpr Duration kLostStateMargin = 5min;
/// Twice the distance at which nodes keep the limit ahead of their clocks.
constexpr Duration kMaxLimitLead = 20s;

}  // namespace

ReferenceClock::ReferenceClock(NodeContext& context, ClockBound stored_bound,
                               std::optional<ShowTime> marked_time)
    : context_(context), bound_(stored_bound), marked_time_(marked_time) {}

void ReferenceClock::answer_probe(const Origin& origin, const ClockProbe& probe) {
  if (!running_) return;
  context_.send_message(origin.node,
                        ClockReply{.prober = origin.incarnation,
                                   .probe_sent_at = probe.sent_at,
                                   .locked = true,
                                   .received_at = to_show_time(origin.arrival),
                                   .sent_at = to_show_time(context_.now),
                                   .bound = bound_},
                        origin.delivery);
}

void ReferenceClock::receive_reply(const Origin& origin, const ClockReply& reply) {
  if (running_ || reply.prober != context_.incarnation) return;
  first_reply_time_ = std::min(first_reply_time_, context_.now);
  answered_nodes_.insert(origin.node);
  if (context_.rig.get_role(origin.node) == Role::kVoter) {
    auto& standing = answered_voters_.at(origin.node.value);
    standing = std::max(standing, std::optional(reply.standing));
    recovery_forced_ = recovery_forced_ || reply.recovery_forced;
  }
  if (bound_.precedes(reply.bound)) {
    best_sample_.reset();
    bound_.copy_era(reply.bound);
  }
  bound_.limit = std::max(bound_.limit, reply.bound.limit);
  if (!reply.locked || reply.bound.precedes(bound_)) return;
  const auto sample = make_clock_sample(reply, origin.arrival);
  if (best_sample_ && best_sample_->error <= sample.error) return;
  best_sample_ = sample;
  best_round_trip_ = 2 * (sample.error - reply.error);
}

void ReferenceClock::poll() {
  if (!running_) {
    const auto start_time = choose_start_time();
    if (!start_time) {
      probe_nodes();
      return;
    }
    running_ = true;
    bound_.sink_generation = get_host_generation(context_.incarnation);
    offset_ = start_time->time_since_epoch() - context_.now.time_since_epoch();
    if (best_sample_) {
      context_.record_event("clock_inherited");
    } else {
      context_.record_event("clock_era_started");
      bound_.era = *start_time;
    }
  }
  renew_clock_bound(bound_, to_show_time(context_.now));
}

bool ReferenceClock::skip_past(ShowTime reached_time) {
  if (to_show_time(context_.now) >= reached_time) return false;
  context_.record_event("clock_behind_log");
  bound_.era = std::max(reached_time, bound_.limit) + kLostStateMargin;
  offset_ = bound_.era.time_since_epoch() - context_.now.time_since_epoch();
  renew_clock_bound(bound_, bound_.era);
  return true;
}

// Only voters that could elect a leader are sure to know the latest era. A sink without its marker
// presents nothing before it has a leader, so it needs them anyway.
bool ReferenceClock::has_voter_quorum() const {
  const auto voter_count = context_.rig.voter_count;
  return has_quorum(QuorumRule::kCold, answered_voters_, voter_count) ||
         has_quorum(recovery_forced_ ? QuorumRule::kForced : QuorumRule::kUnanimous,
                    answered_voters_, voter_count);
}

bool ReferenceClock::is_collection_complete() {
  const bool has_all_replies = answered_nodes_.size() + 1 == context_.rig.get_node_count();
  if ((marked_time_ || has_all_replies) && best_sample_ && best_sample_->error <= kMaxEarlyError)
    return context_.check_deadline(first_reply_time_ + kShortCollectionTime);
  const bool is_delayed = best_sample_ && best_round_trip_ > context_.rig.frame_rate.get_period();
  const auto collection_time = is_delayed ? kMaxCollectionTime : kCollectionTime;
  return context_.check_deadline(first_reply_time_ + collection_time) &&
         collection_probe_count_ >= kCollectionProbeCount;
}

std::optional<ShowTime> ReferenceClock::choose_start_time() {
  if (!is_collection_complete() || (!marked_time_ && !has_voter_quorum())) return std::nullopt;
  // A sink can move its followers to an earlier time, but it cannot lower their limit.
  if (!marked_time_ && best_sample_ &&
      ClockEstimator(*best_sample_).to_show_time(context_.now) + kMaxLimitLead < bound_.limit) {
    best_sample_.reset();
  }
  if (best_sample_)
    return std::max(marked_time_.value_or(ShowTime()),
                    ClockEstimator(*best_sample_).to_show_time(context_.now));
  // With a marker, a new era does not jump ahead: voters may never learn of it, and a later sink
  // could then inherit the old era from a survivor.
  if (marked_time_) return std::max(*marked_time_, bound_.era + 1ns);
  return bound_.limit > ShowTime() ? bound_.limit + kLostStateMargin : bound_.era;
}

void ReferenceClock::probe_nodes() {
  if (!context_.check_interval(next_probe_time_, kStartProbeInterval)) return;
  if (first_reply_time_ <= context_.now) ++collection_probe_count_;
  for (const auto role : {Role::kVoter, Role::kPlayer}) {
    context_.multicast_message(context_.rig.list_nodes(role), ClockProbe{context_.now});
  }
}

}  // namespace cuelock
