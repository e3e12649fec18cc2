#include "sim/environment/network.h"

namespace cuelock::sim {
namespace {

constexpr Duration kMinLatency = 20us;
constexpr Duration kMaxLatency = 400us;
constexpr Duration kMinFaultDelay = 200us;
/// A longer wait in a host's queue disrupts the link, as a delay by a fault does.
constexpr Duration kTolerableQueueWait = 3ms;

}  // namespace

NodeList exclude_nodes(NodeList nodes, const NodeList& excluded) {
  for (const auto node : excluded) std::erase(nodes, node);
  return nodes;
}

Network::Network(const Scheduler& scheduler, Random& random, const Rig& rig)
    : scheduler_(scheduler),
      rig_(rig),
      random_(random),
      max_latency_(random.draw_duration(kMinLatency, kMaxLatency)),
      queues_(scheduler, rig),
      links_(rig.get_node_count() * rig.get_node_count()) {}

void Network::add_fault(const NodeList& sources, const NodeList& destinations,
                        const LinkFault& fault, Duration duration) {
  const auto now = scheduler_.get_time();
  fault_end_ = std::max(fault_end_, now + duration);
  for (const auto source : sources) {
    for (const auto destination : destinations) {
      auto& link = links_[get_link_index(source, destination)];
      // A link without traffic would otherwise keep every expired fault.
      std::erase_if(link.faults, [&](const auto& active) { return active.end <= now; });
      link.faults.push_back({fault, now, now + duration});
      link.fault_end = std::max(link.fault_end, now + duration);
    }
  }
}

void Network::add_two_way_fault(const NodeList& left, const NodeList& right, const LinkFault& fault,
                                Duration duration) {
  add_fault(left, right, fault, duration);
  add_fault(right, left, fault, duration);
}

void Network::set_profile(const NetworkProfile& profile) {
  profile_ = profile;
  queues_.set_packet_cost(profile.packet_cost);
  queues_.set_bundling(profile.uses_bundles);
}

std::optional<GlobalTime> Network::pass_queue(NodeId source, NodeId destination,
                                              Direction direction,
                                              const Transmission& transmission) {
  const bool is_sent = direction == Direction::kSent;
  const auto start =
      queues_.enqueue_datagrams(is_sent ? source : destination, direction, transmission);
  const auto wait_end = start.value_or(scheduler_.get_time() + HostQueues::kMaxWait);
  auto& link = links_[get_link_index(source, destination)];
  if (wait_end > scheduler_.get_time() + kTolerableQueueWait)
    link.disruption_end = std::max(link.disruption_end, wait_end);
  if (!start) return std::nullopt;
  // The destination receives the first datagrams while the source sends the later ones.
  return *start + ((is_sent ? 1 : transmission.datagram_count) * queues_.get_packet_cost());
}

void Network::clear_faults() {
  if (std::exchange(profile_, std::nullopt)) queues_.set_packet_cost({});
  const auto now = scheduler_.get_time();
  fault_end_ = std::min(fault_end_, now);
  for (auto& link : links_) {
    link.faults.clear();
    link.fault_end = std::min(link.fault_end, now);
  }
}

Network::ArrivalTimes Network::route_message(NodeId source, NodeId destination,
                                             const Message& message, GlobalTime departure,
                                             bool is_sender_paused) {
  auto& link = links_[get_link_index(source, destination)];
  const auto latency =
      profile_ ? profile_->delay + random_.draw_exponential_duration(profile_->mean_jitter)
               : random_.draw_duration(kMinLatency, max_latency_);
  auto arrival = std::max(departure + latency, link.last_arrival);
  // A message held by a paused sender must not delay those of a process that replaces it.
  if (!is_sender_paused) link.last_arrival = arrival;
  if (link.faults.empty()) return {arrival};

  std::erase_if(link.faults,
                [&](const auto& active) { return active.end <= scheduler_.get_time(); });
  std::int64_t loss_percent = 0;
  for (const auto& active : link.faults) loss_percent += active.fault.loss_percent;
  const auto timely_arrival = arrival;
  std::optional<Duration> duplicate_delay;
  for (const auto& [fault, start, end] : link.faults) {
    if (fault.filter && !fault.filter(message)) continue;
    if (random_.draw_chance(fault.loss_percent)) {
      if (loss_percent > kTolerableLossPercent)
        link.disruption_end = std::max(link.disruption_end, timely_arrival);
      return {};
    }
    arrival += fault.fixed_delay;
    if (fault.clogged) arrival = std::max(arrival, end + latency);
    const auto delay = random_.draw_log_uniform_duration(kMinFaultDelay, fault.max_delay);
    if (random_.draw_chance(fault.duplicate_percent)) {
      duplicate_delay = delay;
    } else if (random_.draw_chance(fault.delay_percent)) {
      arrival += delay;
    }
  }
  if (arrival > timely_arrival) link.disruption_end = std::max(link.disruption_end, arrival);
  if (duplicate_delay) return {arrival, arrival + *duplicate_delay};
  return {arrival};
}

bool Network::is_down_since(NodeId source, NodeId destination, GlobalTime start) const {
  return std::ranges::any_of(links_[get_link_index(source, destination)].faults,
                             [&](const ActiveFault& active) {
                               return active.fault.loss_percent == 100 && !active.fault.filter &&
                                      active.start <= start && scheduler_.get_time() < active.end;
                             });
}

GlobalTime Network::get_fault_end(NodeId left, NodeId right) const {
  return std::max(links_[get_link_index(left, right)].fault_end,
                  links_[get_link_index(right, left)].fault_end);
}

GlobalTime Network::get_disruption_end(NodeId left, NodeId right) const {
  return std::max(links_[get_link_index(left, right)].disruption_end,
                  links_[get_link_index(right, left)].disruption_end);
}

}  // namespace cuelock::sim
