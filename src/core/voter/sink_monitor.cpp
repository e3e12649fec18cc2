#include "voter/sink_monitor.h"

#include <algorithm>
#include <set>

namespace cuelock {
namespace {

constexpr Duration kSinkProbeInterval = 2ms;
/// For a sink without a role, whose failure can delay cues but leaves nobody in doubt.
constexpr Duration kSlowProbeInterval = 8ms;
/// The lag that makes a sink silent depends on its recent ones. The first value covers two lost
/// probes. With the second, a new round still ends the doubt in time.
constexpr Duration kMinSilentLag = 4ms;
constexpr Duration kMaxArbiterLag = 6ms;
/// A cue that waits for another member this long still runs within 90 ms.
constexpr Duration kMaxMemberLag = 12ms;
/// Applies while no other sink answers either.
constexpr std::size_t kMaxUnansweredCount = 16;
/// A sink with this many gaps in its recent answers repairs a burst too slowly.
constexpr std::size_t kMinLossCount = 3;
constexpr Duration kLagWindow = 1s;
/// A sink that falls silent again within the first time counts as silent until it has answered for
/// the second. A single stall has no penalty, because the pair has no redundancy meanwhile.
constexpr Duration kFlapInterval = 30ms;
constexpr Duration kFlapPenalty = 50ms;
/// The penalty also follows a silence of this length, while the clock of a restarted sink settles.
constexpr Duration kRestartDuration = 100ms;
/// Three suspicions within the first time denote a bad host, until it has had none for the second.
constexpr Duration kUnsteadyWindow = 1s;
constexpr Duration kUnsteadyDuration = 500ms;
constexpr Duration kObservationInterval = 20ms;
constexpr Duration kObservationLifetime = 50ms;
constexpr std::size_t kMinRackCount = 3;

}  // namespace

SinkMonitor::SinkMonitor(NodeContext& context) : context_(context), links_(context.rig.sink_count) {
  std::set<std::size_t> racks;
  for (const auto voter : context.rig.list_nodes(Role::kVoter))
    racks.insert(context.rig.get_rack(voter));
  has_racks_ = racks.size() >= kMinRackCount;
}

Duration SinkMonitor::get_lag(const Link& link) const {
  if (link.unanswered_times.empty() || answered_time_ < link.unanswered_times.front())
    return Duration::min();
  return answered_time_ - link.unanswered_times.front();
}

bool SinkMonitor::is_silent(const Link& link, bool is_arbiter) const {
  const auto limit = std::clamp(std::ranges::max(link.max_lags) + kSinkProbeInterval, kMinSilentLag,
                                is_arbiter ? kMaxArbiterLag : kMaxMemberLag);
  const auto& times = link.unanswered_times;
  const auto is_lossless = [](const Link& other) {
    return other.losses.none() && !other.is_silent;
  };
  return times.size() >= kMaxUnansweredCount ||
         (link.losses.count() >= kMinLossCount && std::ranges::any_of(links_, is_lossless)) ||
         (get_lag(link) >= limit && times.size() > 1 && times[1] <= answered_time_);
}

void SinkMonitor::receive_answer(const Origin& origin, const SinkProbe& probe) {
  if (probe.prober != context_.incarnation) return;
  auto& link = links_.at(context_.rig.get_sink_index(origin.node));
  auto& times = link.unanswered_times;
  if (times.empty() || probe.sent_at < times.front()) return;
  link.max_lags[0] = std::max(link.max_lags[0], get_lag(link));
  // An outage or a change of the delay makes only one gap.
  (link.losses <<= 1)[0] = times.front() < probe.sent_at;
  times.erase(times.begin(), std::ranges::upper_bound(times, probe.sent_at));
  answered_time_ = std::max(answered_time_, probe.sent_at);
}

void SinkMonitor::receive_observation(const Origin& origin, const SinkObservation& observation) {
  auto& last = observations_.at(origin.node.value);
  if (origin.incarnation == last.sender && observation.sent_at < last.observation.sent_at) return;
  last = {observation, origin.arrival, origin.incarnation};
}

bool SinkMonitor::is_prober(VoterSet healthy_voters, std::optional<NodeId> leader) const {
  const auto& rig = context_.rig;
  // The leader is the busiest voter.
  const auto get_rank = [&](NodeId voter) { return std::pair(voter == leader, voter); };
  for (NodeId voter; has_racks_ && voter.value < rig.voter_count; ++voter) {
    if (healthy_voters[voter.value] && rig.get_rack(voter) == rig.get_rack(context_.id) &&
        get_rank(voter) < get_rank(context_.id))
      return false;
  }
  return true;
}

void SinkMonitor::poll(VoterSet healthy_voters, std::optional<NodeId> leader) {
  if (is_prober(healthy_voters, leader)) {
    send_probes();
    observe_sinks();
  } else {
    std::ranges::fill(links_, Link());
  }
  update_verdict();
}

void SinkMonitor::update_verdict() {
  const auto previous = std::exchange(verdict_, {find_agreement()});
  for (std::size_t index = 0; index < histories_.size(); ++index) {
    if ((verdict_.silent_sinks >> index) % 2 == 0) continue;
    auto& [start_times, steady_time] = histories_[index];
    if ((previous.silent_sinks >> index) % 2 == 0) {
      context_.record_event("sink_suspected");
      std::ranges::rotate(start_times, start_times.begin() + 1);
      start_times.back() = context_.now;
    }
    if (start_times.back() - kUnsteadyWindow < start_times.front())
      steady_time = context_.now + kUnsteadyDuration;
  }
}

std::uint64_t SinkMonitor::find_unsteady_sinks() const {
  std::uint64_t sinks = 0;
  for (std::size_t index = 0; index < histories_.size(); ++index) {
    if (context_.now < histories_[index].steady_time) sinks |= std::uint64_t{1} << index;
  }
  return sinks;
}

void SinkMonitor::send_probes() {
  if (!context_.check_deadline(probe_time_ + kSinkProbeInterval)) return;
  probe_time_ = context_.now;
  context_.wake_at(probe_time_ + kSinkProbeInterval);
  const auto& round = context_.sink_round;
  std::vector<NodeId> sinks;
  for (const auto sink : context_.rig.list_sinks()) {
    auto& link = links_[context_.rig.get_sink_index(sink)];
    if (sink != round.arbiter && sink != round.witness && get_lag(link) < Duration() &&
        link.losses.none() && context_.now < link.probe_time + kSlowProbeInterval)
      continue;
    link.probe_time = context_.now;
    // The front stays, so that any later answer counts.
    if (link.unanswered_times.size() > 2 * kMaxUnansweredCount)
      link.unanswered_times.erase(link.unanswered_times.begin() + 2);
    link.unanswered_times.push_back(context_.now);
    sinks.push_back(sink);
  }
  context_.multicast_message(sinks, SinkProbe{context_.incarnation, context_.now});
}

void SinkMonitor::observe_sinks() {
  const bool is_window_over = context_.check_interval(next_window_time_, kLagWindow);
  SinkObservation observation{.sent_at = context_.now};
  for (std::size_t index = 0; index < links_.size(); ++index) {
    auto& link = links_[index];
    if (is_window_over) link.max_lags = {Duration(), link.max_lags[0]};
    const bool was_silent =
        std::exchange(link.is_silent,
                      is_silent(link, context_.rig.get_sink(index) == context_.sink_round.arbiter));
    if (link.is_silent && !was_silent)
      link.has_penalty = context_.now < link.recovery_time + kFlapInterval;
    if (link.is_silent && !link.unanswered_times.empty() &&
        link.unanswered_times.front() < context_.now - kRestartDuration)
      link.has_penalty = true;
    if (was_silent) link.recovery_time = context_.now;
    if (link.is_silent || (link.has_penalty && context_.now < link.recovery_time + kFlapPenalty))
      observation.silent_sinks |= std::uint64_t{1} << index;
  }
  publish_observation(observation);
}

void SinkMonitor::publish_observation(const SinkObservation& observation) {
  const bool has_silent_member =
      std::ranges::any_of(context_.sink_round.members, [&](const SinkMember& member) {
        return has_sink(context_.rig, observation.silent_sinks, member.sink);
      });
  const auto previous =
      std::exchange(observations_.at(context_.id.value), {observation, context_.now});
  const auto interval = has_silent_member ? kSinkProbeInterval : kObservationInterval;
  if (observation.silent_sinks == previous.observation.silent_sinks &&
      context_.now < publish_time_ + interval)
    return;
  publish_time_ = context_.now;
  auto voters = context_.rig.list_nodes(Role::kVoter);
  std::erase(voters, context_.id);
  context_.multicast_message(voters, observation);
}

std::uint64_t SinkMonitor::find_agreement() const {
  const auto& rig = context_.rig;
  std::uint64_t sinks = 0;
  for (std::size_t index = 0; index < links_.size(); ++index) {
    std::optional<std::size_t> first_rack;
    bool has_two_racks = false;
    std::size_t voter_count = 0;
    for (NodeId voter; voter.value < rig.voter_count; ++voter) {
      const auto& [observation, time, sender] = observations_.at(voter.value);
      if (context_.now - time > kObservationLifetime ||
          (observation.silent_sinks >> index) % 2 == 0)
        continue;
      ++voter_count;
      first_rack = first_rack.value_or(rig.get_rack(voter));
      has_two_racks = has_two_racks || first_rack != rig.get_rack(voter);
    }
    if (has_racks_ ? has_two_racks : 2 * voter_count > rig.voter_count)
      sinks |= std::uint64_t{1} << index;
  }
  return sinks;
}

}  // namespace cuelock
