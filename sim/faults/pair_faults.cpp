// The kinds of faults that only a rig with sink pairs gets. None causes an ICMP error.

#include "sim/faults/fault_injector.h"

namespace cuelock::sim {
namespace {

constexpr std::int64_t kRackLossPercent = 20;
/// Around the timeouts of failure detection and of readmission.
constexpr Duration kMinRepeatedFault = 2ms;
constexpr Duration kMaxRepeatedFault = 150ms;

}  // namespace

std::vector<FaultInjector::FaultKind> FaultInjector::list_single_failures() {
  using enum Target;
  return {
      {"silence_sink", kSink, &FaultInjector::crash_silently},
      {"pause_sink", kSink, &FaultInjector::pause_process},
      {"pause_repeatedly", kSink, &FaultInjector::pause_repeatedly},
      {"cut_one_direction", kSink, &FaultInjector::cut_one_direction},
      {"reboot_sink", kSink, &FaultInjector::reboot_host},
      {"erase_sink", kSink, &FaultInjector::erase_disk},
      {"roll_back_sink", kSink, &FaultInjector::roll_back_disk},
      {"flip_sink_bit", kSink, &FaultInjector::flip_bit},
      {"replace_one_sink", kSink, &FaultInjector::replace_host},
      {"cut_one_link", kVoterOrSink, &FaultInjector::cut_one_link},
      {"reboot_rack", kAnyNode, &FaultInjector::reboot_rack},
      {"cut_off_rack", kAnyNode, &FaultInjector::cut_off_rack},
      {"flap_rack", kAnyNode, &FaultInjector::flap_rack},
      {"degrade_rack", kAnyNode, &FaultInjector::degrade_rack},
  };
}

std::vector<FaultInjector::FaultKind> FaultInjector::list_multiple_failures() {
  using enum Target;
  return {
      {"lose_sink_and_leader", kSink, &FaultInjector::lose_sink_and_leader},
      {"lose_sink_and_quorum", kSink, &FaultInjector::lose_sink_and_quorum},
      {"lose_both_roles", kSink, &FaultInjector::lose_both_roles},
      {"restart_in_turn", kAnyNode, &FaultInjector::restart_in_turn},
  };
}

void FaultInjector::crash_silently(NodeId node, Duration duration) {
  network_.add_two_way_fault({node}, cluster_.get_nodes(), kLinkDown, duration);
  crash_process(node, duration);
}

void FaultInjector::lose_node(NodeId node, Duration duration) {
  constexpr std::array kWays{&FaultInjector::crash_silently, &FaultInjector::pause_process,
                             &FaultInjector::reboot_host, &FaultInjector::isolate_node};
  const auto inject = random_.draw_element(kWays);
  (this->*inject)(node, random_.draw_duration(duration / 2, duration));
}

void FaultInjector::repeat_fault(Duration duration, const std::function<void(Duration)>& inject) {
  const auto max_length = random_.draw_log_uniform_duration(kMinRepeatedFault, kMaxRepeatedFault);
  const auto max_gap = random_.draw_log_uniform_duration(kMinRepeatedFault, 2 * kMaxRepeatedFault);
  for (Duration delay{}; delay < duration;) {
    const auto length = random_.draw_duration(max_length / 2, max_length);
    schedule_step(delay, [inject, length] { inject(length); });
    delay += length + random_.draw_duration(max_gap / 2, max_gap);
  }
}

void FaultInjector::pause_repeatedly(NodeId node, Duration duration) {
  repeat_fault(duration, [this, node](Duration length) { pause_process(node, length); });
}

void FaultInjector::cut_one_direction(NodeId node, Duration duration) {
  if (random_.draw_chance(50)) {
    network_.add_fault({node}, cluster_.get_nodes(), kLinkDown, duration);
  } else {
    network_.add_fault(cluster_.get_nodes(), {node}, kLinkDown, duration);
  }
}

void FaultInjector::cut_one_link(NodeId node, Duration duration) {
  auto peer = draw_node();
  while (peer == node) peer = draw_node();
  const auto directions = random_.draw_index(4);
  if (directions != 0) network_.add_fault({node}, {peer}, kLinkDown, duration);
  if (directions != 1) network_.add_fault({peer}, {node}, kLinkDown, duration);
}

void FaultInjector::reboot_rack(NodeId node, Duration duration) {
  for (const auto member : cluster_.list_rack_nodes(cluster_.get_rack(node)))
    reboot_host(member, duration);
}

void FaultInjector::add_uplink_fault(NodeId node, const LinkFault& fault, Duration duration) {
  const auto rack = cluster_.list_rack_nodes(cluster_.get_rack(node));
  network_.add_two_way_fault(rack, exclude_nodes(cluster_.get_nodes(), rack), fault, duration);
}

void FaultInjector::cut_off_rack(NodeId node, Duration duration) {
  add_uplink_fault(node, kLinkDown, duration);
}

void FaultInjector::flap_rack(NodeId node, Duration duration) {
  repeat_fault(duration, [this, node](Duration length) { cut_off_rack(node, length); });
}

void FaultInjector::degrade_rack(NodeId node, Duration duration) {
  add_uplink_fault(node, {.loss_percent = kRackLossPercent}, duration);
}

/// The second loss hits the round that follows the first.
void FaultInjector::lose_sink_and_voters(NodeId sink, const NodeList& voters, Duration duration) {
  const auto offset = random_.draw_duration(-10ms, 20ms);
  schedule_step(-offset, [=, this] { lose_node(sink, duration); });
  for (const auto voter : voters) schedule_step(offset, [=, this] { lose_node(voter, duration); });
}

void FaultInjector::lose_sink_and_leader(NodeId node, Duration duration) {
  lose_sink_and_voters(node, {cluster_.find_leader().value_or(NodeId())}, duration);
}

void FaultInjector::lose_sink_and_quorum(NodeId node, Duration duration) {
  lose_sink_and_voters(node, cluster_.get_voters(), duration);
}

void FaultInjector::lose_both_roles(NodeId /*node*/, Duration duration) {
  const auto round = cluster_.get_sink_round();
  for (const auto sink : {round.arbiter, round.witness})
    schedule_step(random_.draw_duration(0s, 10ms), [=, this] { lose_node(sink, duration); });
}

/// The operator does not wait for each node to catch up.
void FaultInjector::restart_in_turn(NodeId /*node*/, Duration duration) {
  const auto interval = duration / 4;
  Duration delay{};
  for (const auto node : rig_.list_voters_and_sinks()) {
    schedule_step(delay, [=, this] { crash_process(node, interval / 2); });
    delay += interval;
  }
}

}  // namespace cuelock::sim
