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
  } else if (marker_store_ != nullptr) {
    if (const auto marker = marker_store_->read_marker())
      reply.marked_bound = decode_marker(*marker);
  }
  context_.send_message(origin.node, reply);
  // The sink probes only while it restarts, and its clock may then step.
  if (context_.rig.is_sink(origin.node)) start_settling();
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

void ClockFollower::receive_reply(const Origin& origin, const ClockReply& reply) {
  const bool from_sink = context_.rig.is_sink(origin.node);
  if (from_sink && reply.bound.era == bound_.era && !reply.bound.precedes(bound_))
    bound_.merge_presented_tick(reply.bound);
  if (!reply.locked || reply.prober != context_.incarnation) return;
  if (from_sink ? reply.bound.sink_generation < bound_.sink_generation
                : reply.bound.precedes(bound_))
    return;

  const auto sample = make_clock_sample(reply, origin.arrival);
  std::ranges::rotate(round_trips_, round_trips_.begin() + 1);
  round_trips_.back() = std::min(2 * (sample.error - reply.error), kMaxRoundTrip);
  context_.round_trip = std::ranges::min(round_trips_);
  const bool same_era = estimate_ && reply.bound.era == bound_.era;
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
      from_sink || !same_era || sample.error < estimate_->get_error(context_.now);
  if (!is_better) return;
  settling_sample_count_ = 0;
  if (!can_lock && !accept_slow_sample(sample)) return;
  if (estimate_) context_.record_event("clock_stepped");
  estimate_.emplace(sample);
  bound_.copy_era(reply.bound);
}

void ClockFollower::merge_bound(const ClockBound& bound) {
  const bool is_later_era = bound_.precedes(bound);
  bound_.merge_bound(bound);
  if (!is_later_era) return;
  estimate_.reset();
  settling_sample_count_ = 0;
}

void ClockFollower::poll() {
  if (estimate_)
    renew_clock_bound(bound_, estimate_->to_show_time(context_.now), context_.wall_time);
  if (estimate_ && marker_store_ != nullptr) marker_store_->write_marker(encode_marker(bound_));
  const bool settling = settling_sample_count_.has_value();
  auto interval = settling ? kSettlingProbeInterval : kProbeInterval;
  if (!estimate_ && context_.now - last_sink_reply_time_ > kProbeInterval)
    interval = kWaitingProbeInterval;
  if (context_.now >= last_probe_time_ + interval) {
    last_probe_time_ = context_.now;
    context_.send_message(context_.rig.get_arbiter(), ClockProbe{context_.now},
                          settling ? Delivery::kUrgent : Delivery::kDeferred);
    if (context_.now - last_sink_reply_time_ > kUnansweredProbeLimit * interval) {
      const NodeId voter((context_.id.value + ++fallback_count_) % context_.rig.voter_count);
      if (voter != context_.id) context_.send_message(voter, ClockProbe{context_.now});
    }
  }
  if (settling) context_.wake_at(last_probe_time_ + interval);
}

std::optional<ShowFrame> ClockFollower::get_frame_at(LocalTime time) const {
  if (!estimate_) return std::nullopt;
  return context_.rig.frame_rate.get_frame_at(std::max(estimate_->to_show_time(time), ShowTime()));
}

}  // namespace cuelock
