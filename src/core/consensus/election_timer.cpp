#include "consensus/election_timer.h"

#include <algorithm>

#include "base/hash.h"

namespace cuelock {
namespace {

/// Tolerates the loss of a heartbeat that no earlier gap has predicted.
constexpr Duration kMinElectionTimeout = 3 * kHeartbeatInterval;
/// A longer timeout delays cues by more than a needless election does.
constexpr Duration kMaxElectionTimeout = 20ms;
/// The gap that gives kMaxElectionTimeout.
constexpr Duration kMaxPeakGap = (kMaxElectionTimeout - kHeartbeatInterval) * 2 / 3;
/// The peak gap falls by 1 ms per second.
constexpr int kPeakDecayDivisor = 1000;
constexpr Duration kHeartbeatTolerance = 1ms;
constexpr Duration kRankInterval = 3ms;
constexpr Duration kRecoveryDelay = 100ms;
constexpr int kMaxDoublingCount = 5;

}  // namespace

ElectionTimer::ElectionTimer(const NodeContext& context)
    : context_(context),
      last_leader_(context.rig.voter_count - 1),
      contact_time_(context.now),
      poll_time_(context.now),
      peak_gap_(kMaxPeakGap),
      peak_time_(context.now) {}

void ElectionTimer::observe_leader(NodeId leader) {
  if (leader == last_leader_ && election_count_ == 0) add_gap(context_.now - contact_time_);
  last_leader_ = leader;
  election_count_ = 0;
  deferral_end_.reset();
  restart();
}

void ElectionTimer::observe_leader_exit() {
  exit_time_ = exit_time_.value_or(std::max(context_.now, get_overdue_time()));
}

void ElectionTimer::observe_resignation(bool is_candidate) {
  if (!std::exchange(has_leader_resigned_, true) && is_candidate) succession_time_ = context_.now;
}

void ElectionTimer::observe_poll(bool has_leader) {
  const auto stall = context_.now - std::exchange(poll_time_, context_.now) - get_max_sleep();
  if (has_leader && stall > kHeartbeatTolerance)
    contact_time_ = std::min(context_.now, contact_time_ + stall);
}

void ElectionTimer::add_gap(Duration gap) {
  if (gap > kMaxNoiseGap || gap <= get_peak_gap()) return;
  peak_gap_ = std::min(gap, kMaxPeakGap);
  peak_time_ = context_.now;
}

Duration ElectionTimer::get_max_sleep() {
  return kHeartbeatInterval + kHeartbeatTolerance;
}

void ElectionTimer::count_election() {
  ++election_count_;
}

void ElectionTimer::restart() {
  contact_time_ = context_.now;
  exit_time_.reset();
  has_leader_resigned_ = false;
  succession_time_ = kDistantFuture;
}

void ElectionTimer::start_attempt() {
  attempt_time_ = context_.now;
}

bool ElectionTimer::defer_attempt(Duration duration) {
  if (election_count_ > 0 || deferral_end_) return false;
  deferral_end_ = context_.now + duration;
  attempt_time_ = kDistantPast;
  return true;
}

LocalTime ElectionTimer::get_deadline(RecoveryState recovery_state) const {
  const auto start = std::max(
      contact_time_ + (recovery_state == RecoveryState::kAdmitted ? Duration() : kRecoveryDelay),
      attempt_time_);
  const auto timeout = get_timeout();
  if (election_count_ == 0 && attempt_time_ < contact_time_) {
    // All campaign at once, because loss leaves it open who has the longest log. The others yield.
    if (succession_time_ != kDistantFuture && recovery_state == RecoveryState::kAdmitted)
      return deferral_end_.value_or(succession_time_);
    // The first attempt goes by rank, so that votes do not split.
    return std::max(std::min(start + timeout, exit_time_.value_or(kDistantFuture)),
                    deferral_end_.value_or(kDistantPast)) +
           get_rank(context_.id) * kRankInterval;
  }
  const auto random = hash_integers(context_.incarnation.value, start.time_since_epoch().count());
  // The timeout decays between two calls, and a remainder of it would change at random.
  constexpr std::int64_t kStepCount = 1024;
  return start + timeout + (timeout * static_cast<std::int64_t>(random % kStepCount) / kStepCount);
}

bool ElectionTimer::is_leader_expected(bool leader_exited) const {
  if (has_leader_resigned_) return false;
  // A report of an exit is not authenticated, so it cannot depose a leader whose heartbeats arrive.
  return context_.now - contact_time_ < (leader_exited && election_count_ == 0
                                             ? kHeartbeatInterval + (kHeartbeatTolerance / 2)
                                             : get_timeout() * 3 / 4);
}

bool ElectionTimer::is_recovery_due() const {
  return context_.now - contact_time_ >= kRecoveryDelay;
}

int ElectionTimer::get_rank(NodeId voter) const {
  const auto voter_count = context_.rig.voter_count;
  return static_cast<int>((voter.value + voter_count - last_leader_.value - 1) % voter_count);
}

Duration ElectionTimer::get_peak_gap() const {
  return peak_gap_ - ((context_.now - peak_time_) / kPeakDecayDivisor);
}

Duration ElectionTimer::get_timeout() const {
  return std::max(kMinElectionTimeout, (get_peak_gap() * 3 / 2) + kHeartbeatInterval) *
         (1 << std::clamp(election_count_ - 1, 0, kMaxDoublingCount));
}

}  // namespace cuelock
