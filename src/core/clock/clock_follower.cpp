#include "clock/clock_follower.h"

#include "clock/clock_bound.h"

namespace cuelock {
namespace {

constexpr Duration kSettlingProbeInterval = 20ms;
/// A thousand players may wait for the sink to start.
constexpr Duration kWaitingProbeInterval = 60ms;
constexpr Duration kProbeInterval = 250ms;
constexpr int kUnansweredProbeLimit = 3;
/// Settling ends at kTargetClockError, but no earlier than the minimum, by which a restarting sink
/// has started its clock. The maximum ends it on a network whose round trip is always too long.
constexpr int kMinSettlingSampleCount = 8;
constexpr int kMaxSettlingSampleCount = 50;
/// On a supported network the error may never reach the target, and the probes load the sink.
constexpr Duration kSlowNetworkClockError = 2500us;
constexpr int kSlowNetworkSampleCount = 16;
/// A leader without a clock would refuse every cue. With a larger error, the round trip is too long
/// for a leader to keep its quorum.
constexpr Duration kMaxVoterClockError = 80ms;
constexpr Duration kAccurateSampleTimeout = 1s;
/// Timers that follow a longer round trip would delay repairs after the fault has ended.
constexpr Duration kMaxRoundTrip = 8ms;

Marker encode_marker(const ClockBound& bound) {
  return {static_cast<std::uint64_t>(bound.sink_generation),
          static_cast<std::uint64_t>(bound.era.time_since_epoch().count()),
          static_cast<std::uint64_t>(bound.presented_time.time_since_epoch().count())};
}

ClockBound decode_marker(const Marker& marker) {
  return {.era = ShowTime(Duration(marker[1])),
          .sink_generation = static_cast<std::int64_t>(marker[0]),
          .presented_time = ShowTime(Duration(marker[2]))};
}

}  // namespace

std::vector<NodeId> list_pair_players(const Rig& rig, NodeId sink) {
  auto players = rig.list_nodes(Role::kPlayer);
  std::erase_if(players, [&](NodeId player) {
    return rig.surfaces[rig.get_surface(player).value].pair != rig.get_pair(sink);
  });
  return players;
}

ClockFollower::ClockFollower(NodeContext& context, ClockBound bound, const ClockEstimator& estimate,
                             ClockSource source)
    : ClockFollower(context, bound) {
  estimate_ = estimate;
  source_ = source;
}

ClockFollower::ClockFollower(NodeContext& context, ClockBound stored_bound,
                             MarkerStore* marker_store)
    : context_(context),
      bound_(stored_bound),
      marker_store_(marker_store),
      last_sink_reply_time_(context.now) {}

void ClockFollower::answer_probe(const Origin& origin, const ClockProbe& probe,
                                 RecoveryState recovery_state, bool recovery_forced) {
  ClockReply reply{.prober = origin.incarnation,
                   .probe_sent_at = probe.sent_at,
                   .bound = bound_,
                   .recovery_state = recovery_state,
                   .recovery_forced = recovery_forced,
                   .extrapolated_time = extrapolate_era(bound_, context_.wall_time)};
  if (estimate_) {
    reply.locked = true;
    reply.received_at = estimate_->to_show_time(origin.arrival);
    reply.sent_at = estimate_->to_show_time(context_.now);
    reply.error = estimate_->get_error(context_.now);
    reply.source = source_;
  } else if (marker_store_ != nullptr) {
    if (const auto marker = marker_store_->read_marker())
      reply.marked_bound = decode_marker(*marker);
  }
  context_.send_message(origin.node, reply);
  // The clock of a sink that restarts may step.
  if (context_.rig.is_sink(origin.node) && !probe.is_periodic) start_settling();
}

void ClockFollower::start_settling() {
  settling_sample_count_ = 0;
  if (!estimate_) last_sink_reply_time_ = context_.now;
}

void ClockFollower::count_settling_sample(LocalTime probe_sent_at) {
  // Overlapping round trips have waited in the same queue, so they count as one.
  if (!settling_sample_count_ || probe_sent_at < last_counted_time_) return;
  last_counted_time_ = context_.now;
  const auto error = get_error();
  auto required_count =
      error <= kSlowNetworkClockError ? kSlowNetworkSampleCount : kMaxSettlingSampleCount;
  if (error <= kTargetClockError) required_count = kMinSettlingSampleCount;
  if (++*settling_sample_count_ >= required_count) settling_sample_count_.reset();
}

bool ClockFollower::accept_slow_sample(const ClockSample& sample) {
  if (estimate_ || context_.rig.get_role(context_.id) != Role::kVoter ||
      sample.error > kMaxVoterClockError)
    return false;
  first_slow_sample_time_ = first_slow_sample_time_.value_or(context_.now);
  return context_.now - *first_slow_sample_time_ >= kAccurateSampleTimeout;
}

bool ClockFollower::is_outdated(const ClockReply& reply, bool from_sink) const {
  const auto& bound = reply.bound;
  if (bound.sink_generation != bound_.sink_generation)
    return bound.sink_generation < bound_.sink_generation;
  if (estimate_ && reply.source.rank < source_.rank) return true;
  // Only the source can return to an era that precedes one which it has not heard of.
  const bool is_source = from_sink && (!context_.rig.has_sink_pairs() || !estimate_ ||
                                       reply.source.rank > source_.rank);
  return !is_source && bound.era < bound_.era;
}

void ClockFollower::receive_reply(const Origin& origin, const ClockReply& reply) {
  const bool from_sink = context_.rig.is_sink(origin.node);
  if (from_sink && reply.bound.era == bound_.era && !reply.bound.precedes(bound_))
    bound_.merge_presented_tick(reply.bound);
  if (!reply.locked || reply.prober != context_.incarnation || is_outdated(reply, from_sink))
    return;

  const auto sample = make_clock_sample(reply, origin.arrival);
  std::ranges::rotate(round_trips_, round_trips_.begin() + 1);
  round_trips_.back() = std::min(2 * (sample.error - reply.error), kMaxRoundTrip);
  if (!context_.rig.is_sink(context_.id)) context_.round_trip = std::ranges::min(round_trips_);
  const bool same_era = estimate_ && reply.bound.era == bound_.era;
  // Within a rank the source changes when the arbiter restarts, which the sinks learn first.
  const bool is_current_source = from_sink || reply.source.rank > source_.rank;
  if (same_era && is_current_source) {
    if (reply.source.incarnation != source_.incarnation) {
      estimate_->change_source(sample);
      // The time of a pair is continuous, and the probes of all players would load its new round.
      if (!context_.rig.has_sink_pairs() || !context_.rig.is_player(context_.id))
        settling_sample_count_ = 0;
    }
    source_ = reply.source;
  }
  const bool is_consistent = same_era && estimate_->is_consistent(sample);
  const bool can_lock = sample.error <= context_.rig.frame_rate.get_period() / 2;
  if (can_lock) first_slow_sample_time_.reset();
  // A sink whose replies are too slow to use counts as unreachable, so the voters are asked.
  if (from_sink && (is_consistent || can_lock)) last_sink_reply_time_ = context_.now;
  if (is_consistent) {
    estimate_->add_sample(sample);
    bound_.copy_era(reply.bound);
    count_settling_sample(reply.probe_sent_at);
    return;
  }
  const bool is_better =
      is_current_source || !same_era || sample.error < estimate_->get_error(context_.now);
  if (!is_better) return;
  settling_sample_count_ = 0;
  if (!can_lock && !accept_slow_sample(sample)) return;
  if (estimate_) context_.record_event("clock_stepped");
  estimate_.emplace(sample);
  source_ = reply.source;
  bound_.copy_era(reply.bound);
}

void ClockFollower::merge_bound(const ClockBound& bound) {
  const bool is_later_era = bound_.precedes(bound);
  bound_.merge_bound(bound);
  if (!is_later_era) return;
  estimate_.reset();
  settling_sample_count_ = 0;
}

std::vector<NodeId> ClockFollower::list_preferred_sinks() const {
  const auto& rig = context_.rig;
  if (rig.is_player(context_.id)) return rig.list_sinks(rig.get_surface(context_.id));
  if (estimate_ && rig.is_sink(arbiter_) && arbiter_ != context_.id) return {arbiter_};
  return rig.list_other_sinks(context_.id);
}

void ClockFollower::probe_fallback_nodes() {
  const auto& rig = context_.rig;
  const auto index = context_.id.value + ++fallback_count_;
  const auto probe_one = [&](const std::vector<NodeId>& nodes) {
    if (!nodes.empty() && nodes[index % nodes.size()] != context_.id)
      context_.send_message(nodes[index % nodes.size()], ClockProbe{context_.now, true});
  };
  probe_one(rig.list_nodes(Role::kVoter));
  if (rig.has_sink_pairs() && !rig.is_player(context_.id)) probe_one(rig.list_sinks());
  // Without voters, only the players may connect a sink to the source.
  if (rig.is_sink(context_.id)) probe_one(list_pair_players(rig, context_.id));
}

void ClockFollower::poll() {
  if (arbiter_ != context_.sink_round.arbiter) start_settling();
  arbiter_ = context_.sink_round.arbiter;
  if (estimate_)
    renew_clock_bound(bound_, estimate_->to_show_time(context_.now), context_.wall_time);
  if (estimate_ && marker_store_ != nullptr) marker_store_->write_marker(encode_marker(bound_));
  const bool settling = settling_sample_count_.has_value();
  auto interval = settling ? kSettlingProbeInterval : kProbeInterval;
  if (!estimate_ && context_.now - last_sink_reply_time_ > kProbeInterval)
    interval = kWaitingProbeInterval;
  if (context_.now >= last_probe_time_ + interval) {
    last_probe_time_ = context_.now;
    context_.multicast_message(list_preferred_sinks(), ClockProbe{context_.now, true},
                               settling ? Delivery::kUrgent : Delivery::kDeferred);
    if (context_.now - last_sink_reply_time_ > kUnansweredProbeLimit * interval)
      probe_fallback_nodes();
  }
  if (settling) context_.wake_at(last_probe_time_ + interval);
}

std::optional<ShowFrame> ClockFollower::get_frame_at(LocalTime time) const {
  if (!estimate_) return std::nullopt;
  return context_.rig.frame_rate.get_frame_at(std::max(estimate_->to_show_time(time), ShowTime()));
}

}  // namespace cuelock
