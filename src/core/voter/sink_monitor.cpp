#include "voter/sink_monitor.h"

#include <algorithm>
#include <set>

namespace cuelock {
namespace {

constexpr Duration kSinkProbeInterval = 2ms;
/// A timeout exceeds the shortest round trip by this much, depending on the longest. The first
/// value covers two lost probes. With the second, a new round still ends the doubt in time.
constexpr Duration kMinSilenceMargin = 4500us;
constexpr Duration kMaxSilenceMargin = 8ms;
constexpr Duration kInitialSilenceTimeout = 20ms;
constexpr Duration kRoundTripWindow = 1s;
constexpr Duration kSteadyDuration = 100ms;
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

Duration SinkMonitor::Link::get_timeout() const {
  const auto minimum = std::ranges::min(min_round_trips);
  if (minimum == Duration::max()) return kInitialSilenceTimeout;
  const auto margin = (std::ranges::max(max_round_trips) - minimum) + kSinkProbeInterval;
  return minimum + std::clamp(margin, kMinSilenceMargin, kMaxSilenceMargin);
}

void SinkMonitor::receive_answer(const Origin& origin, const SinkProbe& probe) {
  if (probe.prober != context_.incarnation) return;
  auto& link = links_.at(context_.rig.get_sink_index(origin.node));
  const auto round_trip = origin.arrival - probe.sent_at;
  // An answer that has waited through a stall says nothing about the network.
  if (round_trip < kSteadyDuration) {
    link.min_round_trips[0] = std::min(link.min_round_trips[0], round_trip);
    link.max_round_trips[0] = std::max(link.max_round_trips[0], round_trip);
  }
  if (probe.sent_at < link.unanswered_since) return;
  link.steady_since = std::min(link.steady_since, context_.now);
  // After a stall of this voter, the next probe left later than one interval.
  link.unanswered_since = probe.sent_at == probe_time_
                              ? kDistantFuture
                              : std::max(probe.sent_at + kSinkProbeInterval, resume_time_);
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
    probe_sinks();
  } else {
    std::ranges::fill(links_, Link());
  }
  const auto previous = std::exchange(verdict_, {find_agreement(&SinkObservation::silent_sinks),
                                                 find_agreement(&SinkObservation::steady_sinks)});
  if ((verdict_.silent_sinks & ~previous.silent_sinks) != 0)
    context_.record_event("sink_suspected");
}

void SinkMonitor::probe_sinks() {
  const bool is_window_over = context_.check_interval(next_window_time_, kRoundTripWindow);
  const bool is_due = context_.check_deadline(probe_time_ + kSinkProbeInterval);
  if (is_due) {
    if (context_.now - probe_time_ > 2 * kSinkProbeInterval) resume_time_ = context_.now;
    probe_time_ = context_.now;
    context_.wake_at(probe_time_ + kSinkProbeInterval);
    context_.multicast_message(context_.rig.list_sinks(),
                               SinkProbe{context_.incarnation, context_.now});
  }
  SinkObservation observation;
  for (std::size_t index = 0; index < links_.size(); ++index) {
    auto& link = links_[index];
    if (is_due) link.unanswered_since = std::min(link.unanswered_since, context_.now);
    if (is_window_over && link.min_round_trips[0] != Duration::max()) {
      link.min_round_trips = {Duration::max(), link.min_round_trips[0]};
      link.max_round_trips = {Duration(), link.max_round_trips[0]};
    }
    if (link.unanswered_since != kDistantFuture &&
        context_.check_deadline(link.unanswered_since + link.get_timeout())) {
      observation.silent_sinks |= std::uint64_t{1} << index;
      link.steady_since = kDistantFuture;
    } else if (link.steady_since <= context_.now - kSteadyDuration) {
      observation.steady_sinks |= std::uint64_t{1} << index;
    }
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
  if (observation == previous.observation && context_.now < publish_time_ + interval) return;
  publish_time_ = context_.now;
  auto voters = context_.rig.list_nodes(Role::kVoter);
  std::erase(voters, context_.id);
  context_.multicast_message(voters, observation);
}

std::uint64_t SinkMonitor::find_agreement(std::uint64_t SinkObservation::* field) const {
  const auto& rig = context_.rig;
  std::uint64_t sinks = 0;
  for (std::size_t index = 0; index < links_.size(); ++index) {
    std::optional<std::size_t> first_rack;
    bool has_two_racks = false;
    std::size_t voter_count = 0;
    for (NodeId voter; voter.value < rig.voter_count; ++voter) {
      const auto& [observation, time] = observations_.at(voter.value);
      if (context_.now - time > kObservationLifetime || (observation.*field >> index) % 2 == 0)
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
