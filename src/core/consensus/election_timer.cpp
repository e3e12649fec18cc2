#include "consensus/election_timer.h"

#include <algorithm>

#include "base/hash.h"

namespace cuelock {
namespace {

constexpr Duration kElectionTimeout = 20ms;
constexpr Duration kHeartbeatTolerance = 1ms;
constexpr Duration kRankInterval = 3ms;
constexpr Duration kRecoveryDelay = 100ms;
constexpr int kMaxDoublingCount = 5;

}  // namespace

ElectionTimer::ElectionTimer(const NodeContext& context)
    : context_(context), last_leader_(context.rig.voter_count - 1), contact_time_(context.now) {}

void ElectionTimer::observe_leader(NodeId leader) {
  last_leader_ = leader;
  election_count_ = 0;
  restart();
}

void ElectionTimer::observe_leader_exit() {
  exit_time_ = exit_time_.value_or(std::max(context_.now, get_overdue_time()));
}

LocalTime ElectionTimer::get_overdue_time() const {
  return contact_time_ + kHeartbeatInterval + kHeartbeatTolerance;
}

void ElectionTimer::count_election() {
  ++election_count_;
}

void ElectionTimer::restart() {
  contact_time_ = context_.now;
  exit_time_.reset();
}

void ElectionTimer::start_attempt() {
  attempt_time_ = context_.now;
}

LocalTime ElectionTimer::get_deadline(RecoveryState recovery_state) const {
  const auto start = std::max(
      contact_time_ + (recovery_state == RecoveryState::kAdmitted ? Duration() : kRecoveryDelay),
      attempt_time_);
  const auto timeout = get_timeout();
  if (election_count_ == 0 && attempt_time_ < contact_time_) {
    // The first attempt goes by rank, so that votes do not split. The last leader ranks last.
    const auto voter_count = context_.rig.voter_count;
    const auto rank = (context_.id.value + voter_count - last_leader_.value - 1) % voter_count;
    return std::min(start + timeout, exit_time_.value_or(kDistantFuture)) +
           static_cast<int>(rank) * kRankInterval;
  }
  const auto random = hash_integers(context_.incarnation.value, start.time_since_epoch().count());
  return start + timeout + Duration(random % static_cast<std::uint64_t>(timeout.count()));
}

bool ElectionTimer::is_leader_expected(bool leader_exited) const {
  // A report of an exit is not authenticated, so it cannot depose a leader whose heartbeats arrive.
  return context_.now - contact_time_ < (leader_exited && election_count_ == 0
                                             ? kHeartbeatInterval + (kHeartbeatTolerance / 2)
                                             : get_timeout() * 3 / 4);
}

bool ElectionTimer::is_recovery_due() const {
  return context_.now - contact_time_ >= kRecoveryDelay;
}

Duration ElectionTimer::get_timeout() const {
  return kElectionTimeout * (1 << std::clamp(election_count_ - 1, 0, kMaxDoublingCount));
}

}  // namespace cuelock
