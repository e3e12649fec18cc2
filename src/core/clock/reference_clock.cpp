#include "clock/reference_clock.h"

#include <utility>

#include "clock/clock_bound.h"

namespace cuelock {
namespace {

/// A voter stores its bound once a second, and probes the sink four times a second.
constexpr Duration kMaxStoredBoundAge = 1300ms;
/// While no source runs, the bounds grow without limit but the sinks' clocks are the show time.
/// With this maximum in their replies, players still lock to them, and they to each other.
constexpr Duration kMaxReportedError = 2500us;
/// A sink that takes the time of a younger era has started together with the rig.
constexpr Duration kMaxColdEraAge = 1s;
/// When a partition ends, a player that has the time supplies it within this time.
constexpr Duration kPlayerReplyTimeout = 500ms;

}  // namespace

ReferenceClock::ReferenceClock(NodeContext& context, ClockBound stored_bound,
                               std::optional<ShowTime> marked_time)
    : context_(context), previous_bound_(stored_bound) {
  // A sink of a pair writes its marker before it has the time.
  if (context.rig.has_sink_pairs() && marked_time == ShowTime()) marked_time.reset();
  search_.emplace(context, stored_bound, marked_time);
}

void ReferenceClock::answer_probe(const Origin& origin, const ClockProbe& probe) {
  ClockReply reply{
      .prober = origin.incarnation, .probe_sent_at = probe.sent_at, .bound = get_bound()};
  if (!running_) {
    if (context_.rig.is_player(origin.node))
      player_probe_time_ = std::min(player_probe_time_, context_.now);
    if (!context_.rig.is_sink(origin.node)) return;
    reply.extrapolated_time = extrapolate_era(reply.bound, context_.wall_time);
    if (const auto time = search_->get_marked_time())
      reply.marked_bound = ClockBound{.presented_time = *time};
    context_.send_message(origin.node, reply);
    if (origin.node == context_.sink_round.arbiter && !probe.is_periodic)
      context_.send_message(origin.node, ClockProbe{context_.now, true});
    return;
  }
  // An answer would make the voter overwrite its evidence of a later run.
  if (context_.rig.get_role(origin.node) == Role::kVoter && unchecked_voters_[origin.node.value]) {
    context_.send_message(origin.node, ClockProbe{context_.now});
    return;
  }
  reply.locked = true;
  reply.received_at = estimate_show_time(origin.arrival);
  reply.sent_at = estimate_show_time(context_.now);
  reply.error = get_error();
  reply.source = source_;
  // A restarted arbiter continues the time with its own rate.
  if (follower_ && origin.node == context_.sink_round.arbiter && !probe.is_periodic)
    follower_->start_settling();
  context_.send_message(origin.node, reply, origin.delivery);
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
      search_->proves_marker_stale(reply.bound)) {
    is_marker_stale_ = true;
  } else {
    unchecked_voters_.reset(sender.value);
  }
}

void ReferenceClock::receive_bound(const Origin& origin, const ClockReply& reply) {
  if (running_) return receive_reply(origin, reply);
  search_->receive_bound(origin.node, reply);
}

void ReferenceClock::receive_reply(const Origin& origin, const ClockReply& reply) {
  if (!running_) return search_->receive_reply(origin, reply);
  check_late_reply(origin.node, reply);
  if (follower_) follow_reply(origin, reply);
}

void ReferenceClock::follow_reply(const Origin& origin, const ClockReply& reply) {
  last_reading_ = {context_.now, to_show_time(context_.now)};
  follower_->receive_reply(origin, reply);
  const auto& bound = follower_->get_bound();
  if (bound.era != bound_.era || bound.sink_generation != bound_.sink_generation) {
    set_time(last_reading_.show_time);
    stop_clock();
    return;
  }
  source_ = follower_->get_source();
}

bool ReferenceClock::has_waiting_player() const {
  return player_probe_time_ < context_.now - kPlayerReplyTimeout;
}

bool ReferenceClock::is_locked() const {
  const auto& round = context_.sink_round;
  return running_ &&
         (!context_.rig.has_sink_pairs() ||
          (round.era != LogPosition() && bound_.sink_generation == round.clock_generation));
}

void ReferenceClock::poll() {
  const auto& rig = context_.rig;
  if (running_ && rig.has_sink_pairs() &&
      bound_.sink_generation < context_.sink_round.clock_generation) {
    // The round may rest on stale reports. Its arbiter then continues the time.
    const ClockSample sample{context_.now, to_show_time(context_.now), get_error()};
    stop_clock();
    search_->set_own_sample(sample);
  } else if (!running_) {
    if (const auto start_time = find_start_time()) start_clock(*start_time);
  }
  if (!running_) return search_->probe_nodes();
  if (rig.has_sink_pairs()) update_role();
  if (follower_) follower_->poll();
  renew_clock_bound(bound_, to_show_time(context_.now), context_.wall_time);
}

std::optional<ShowTime> ReferenceClock::find_start_time() {
  if (!context_.rig.has_sink_pairs()) return search_->find_start_time();
  if (may_start_era()) return search_->find_era_start_time();
  return search_->find_running_time(context_.sink_round.clock_generation);
}

void ReferenceClock::start_clock(ShowTime start_time) {
  const auto& sample = search_->get_sample();
  const auto marked_time = search_->get_marked_time();
  const bool is_follower = context_.rig.has_sink_pairs() && !may_start_era();
  running_ = true;
  player_probe_time_ = kDistantFuture;
  bound_ = search_->get_bound();
  const bool joins_new_era = is_follower && start_time - bound_.era < kMaxColdEraAge;
  is_show_in_progress_ = marked_time || (sample && !joins_new_era);
  has_skipped_ = !is_show_in_progress_ && bound_.limit > ShowTime();
  downtime_start_ = marked_time.value_or(has_skipped_ ? bound_.limit : start_time);
  if (is_follower) {
    // The arbiter chose the start of any later era, so only this sink's own state bounds its gap.
    const auto last_time = marked_time.value_or(previous_bound_.limit);
    has_skipped_ = last_time > ShowTime() && bound_.era > previous_bound_.era;
    downtime_start_ = std::min(marked_time || has_skipped_ ? last_time : start_time, start_time);
  } else if (context_.rig.has_sink_pairs()) {
    bound_.sink_generation = context_.sink_round.clock_generation;
    permitted_era_.reset();
    prompt_other_sinks();
  } else {
    bound_.sink_generation = get_host_generation(context_.incarnation);
    unchecked_voters_ = search_->get_unchecked_voters();
  }
  // Cue log version 3 has no presented time, but no tick after its limit was recorded.
  if (has_skipped_ && !sample && !bound_.wall_origin && bound_.presented_time == ShowTime())
    bound_.presented_time = bound_.limit;
  bound_.presented_time = std::min(bound_.presented_time, start_time);
  // The marker, a running node and a current disk each know the last tick that had a cue.
  const bool is_exact = marked_time || sample || previous_bound_.limit >= bound_.presented_time;
  previous_presented_time_ =
      std::min(bound_.presented_time + (is_exact ? Duration() : kMaxStoredBoundAge), start_time);
  set_time(start_time);
  source_ = is_follower ? search_->get_source() : ClockSource();
  if (is_follower) follower_.emplace(context_, bound_, sample.value(), source_);
  if (sample) {
    context_.record_event("clock_inherited");
  } else {
    context_.record_event("clock_era_started");
    bound_.era = bound_.limit = start_time;
    bound_.has_skipped = has_skipped_;
  }
}

void ReferenceClock::stop_clock() {
  context_.record_event("clock_era_ended");
  const auto time = to_show_time(context_.now);
  set_time(time);
  running_ = false;
  previous_bound_ = bound_;
  search_.emplace(context_, bound_, time);
}

void ReferenceClock::prompt_other_sinks() {
  context_.multicast_message(context_.rig.list_other_sinks(context_.id), ClockProbe{context_.now});
}

void ReferenceClock::set_time(ShowTime time) {
  follower_.reset();
  offset_ = time.time_since_epoch() - context_.now.time_since_epoch();
  last_reading_ = {context_.now, time};
}

void ReferenceClock::update_role() {
  const auto& round = context_.sink_round;
  if (is_locked() && round.arbiter == context_.id && source_.rank <= round.position) {
    if (follower_) {
      context_.record_event("clock_source_started");
      set_time(to_show_time(context_.now));
    }
    source_ = {round.position, context_.incarnation};
  } else if (!follower_) {
    // The new source continues its estimate of this clock.
    last_reading_ = {context_.now, to_show_time(context_.now), kTargetClockError};
    follower_.emplace(context_, bound_, ClockEstimator(last_reading_), source_);
  }
}

ShowTime ReferenceClock::estimate_show_time(LocalTime time) const {
  return follower_ ? follower_->get_estimate()->to_show_time(time)
                   : ShowTime(time.time_since_epoch() + offset_);
}

ShowTime ReferenceClock::to_show_time(LocalTime time) const {
  const auto estimate = estimate_show_time(time);
  return time >= last_reading_.local_time ? std::max(estimate, last_reading_.show_time) : estimate;
}

LocalTime ReferenceClock::to_local_time(ShowTime time) const {
  if (!follower_) return LocalTime(time.time_since_epoch() - offset_);
  const auto estimate = follower_->get_estimate()->to_local_time(time);
  return time <= last_reading_.show_time ? std::min(estimate, last_reading_.local_time) : estimate;
}

Duration ReferenceClock::get_error() const {
  return follower_ ? std::min(follower_->get_error().value(), kMaxReportedError) : Duration();
}

bool ReferenceClock::skip_past(ShowTime reached_time) {
  if (follower_ || to_show_time(context_.now) >= reached_time) return false;
  context_.record_event("clock_behind_log");
  bound_.has_skipped = has_skipped_ = true;
  downtime_start_ = std::max(reached_time, bound_.limit);
  bound_.era = *downtime_start_ + kLostStateMargin;
  set_time(bound_.era);
  renew_clock_bound(bound_, bound_.era, context_.wall_time);
  prompt_other_sinks();
  return true;
}

Downtime ReferenceClock::take_downtime(ShowFrame tick) {
  const auto start = std::exchange(downtime_start_, std::nullopt);
  if (!start) return {};
  return {tick - context_.rig.frame_rate.get_frame_at(*start) - 1, has_skipped_};
}

}  // namespace cuelock
