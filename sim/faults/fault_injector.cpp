#include "sim/faults/fault_injector.h"

#include "sim/checkers/timing_checker.h"
#include "sim/tracer.h"

namespace cuelock::sim {
namespace {

constexpr Duration kMinFaultDuration = 2ms;

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster, Triggers& triggers, const FaultOptions& options,
                             Duration duration)
    : cluster_(cluster),
      triggers_(triggers),
      rig_(cluster.get_rig()),
      random_(cluster.get_random()),
      network_(cluster.get_network()),
      options_(options),
      end_(cluster.get_time() + duration) {
  auto kinds = list_fault_kinds();
  if (options.has_single_failures) {
    kinds = list_single_failures();
  } else if (rig_.has_sink_pairs()) {
    std::ranges::copy(list_single_failures(), std::back_inserter(kinds));
    std::ranges::copy(list_multiple_failures(), std::back_inserter(kinds));
  }
  while (enabled_kinds_.empty()) {
    for (const auto& kind : kinds) {
      if (random_.draw_chance(options.enabled_percent)) enabled_kinds_.push_back(kind);
    }
  }
  if (options.has_single_failures) {
    schedule_single_failure();
    return;
  }
  const auto first_delay = random_.draw_duration(0s, std::min(duration, options.mean_interval));
  schedule_step(first_delay, [this] {
    inject_random_fault(draw_node());
    schedule_next_fault();
  });
}

void FaultInjector::schedule_next_fault() {
  // Some faults follow closely, so that they hit the recovery from the previous one.
  const auto delay = random_.draw_chance(30)
                         ? random_.draw_log_uniform_duration(500us, 200ms)
                         : random_.draw_duration(0s, 3 * options_.mean_interval);
  schedule_step(delay, [this] {
    if (random_.draw_chance(options_.triggered_percent)) {
      arm_trigger();
    } else {
      inject_random_fault(draw_node());
    }
    schedule_next_fault();
  });
}

void FaultInjector::schedule_single_failure() {
  schedule_step(random_.draw_duration(50ms, 100ms), [this] {
    if (cluster_.get_fault_end() + kRecoveryTimeout + 50ms < cluster_.get_time() &&
        !triggers_.has_pending_triggers()) {
      if (random_.draw_chance(options_.triggered_percent)) {
        triggers_.run_after_message(
            [this](const Message& message) {
              return is_message<MemberUpdate>(message) && random_.draw_chance(10);
            },
            [this](NodeId node) { inject_random_fault(node); });
      } else {
        inject_random_fault(draw_node());
      }
    }
    schedule_single_failure();
  });
}

std::size_t FaultInjector::draw_message_type() {
  // The types that only sink pairs send are last.
  return random_.draw_index(rig_.has_sink_pairs() ? std::variant_size_v<Message>
                                                  : Message(MemberUpdate()).index());
}

void FaultInjector::arm_trigger() {
  const auto inject = [this](NodeId node) { inject_random_fault(node); };
  if (random_.draw_chance(40)) {
    triggers_.run_after_event([this](auto /*name*/) { return random_.draw_chance(30); }, inject);
    return;
  }
  const auto type_index = draw_message_type();
  const auto has_type = [this, type_index](const Message& message) {
    return message.index() == type_index && random_.draw_chance(50);
  };
  // Most messages are heartbeats. Those that follow new entries are steps of the cue path.
  const auto has_entries = [](const Message& message) {
    const auto* append = std::get_if<AppendRequest>(&message);
    const auto* update = std::get_if<FeedUpdate>(&message);
    return (append != nullptr && !append->slice.entries.empty()) ||
           (update != nullptr && !update->slice.entries.empty());
  };
  triggers_.run_after_message(has_entries, [this, has_type, inject](NodeId /*sender*/) {
    triggers_.run_after_message(has_type, inject);
  });
}

void FaultInjector::inject_random_fault(NodeId node) {
  if (cluster_.get_time() > end_) return;
  const auto kind = random_.draw_element(enabled_kinds_);
  while (!is_target(kind.target, node)) node = draw_node();
  const auto duration =
      random_.draw_chance(50)
          ? random_.draw_duration(kMinFaultDuration, options_.max_duration)
          : random_.draw_log_uniform_duration(kMinFaultDuration, options_.max_duration);
  cluster_.report_fault(
      kind.name, fmt::format("{} duration={}", rig_.get_node_name(node), format_seconds(duration)));
  (this->*kind.inject)(node, duration);
}

NodeId FaultInjector::draw_node() {
  if (random_.draw_chance(25)) return random_.draw_element(rig_.list_nodes(Role::kPlayer));
  if (random_.draw_chance(25)) return draw_sink();
  const auto voter = random_.draw_element(cluster_.get_voters());
  return random_.draw_chance(50) ? cluster_.find_leader().value_or(voter) : voter;
}

NodeId FaultInjector::draw_sink() {
  return rig_.has_sink_pairs() ? random_.draw_element(cluster_.get_sinks()) : rig_.get_first_sink();
}

NodeList FaultInjector::draw_group(NodeId member) {
  NodeList group;
  std::string names;
  const auto percent = random_.draw_integer(20, 70);
  for (const auto node : cluster_.get_nodes()) {
    if (node != member && !random_.draw_chance(percent)) continue;
    group.push_back(node);
    names += rig_.get_node_name(node) + " ";
  }
  cluster_.report_fault("select_group", names);
  return group;
}

bool FaultInjector::is_target(Target target, NodeId node) const {
  const auto role = rig_.get_role(node);
  if (target == Target::kVoter) return role == Role::kVoter;
  if (target == Target::kSink) return role == Role::kSink;
  if (target == Target::kPlayer) return role == Role::kPlayer;
  return target == Target::kAnyNode || role != Role::kPlayer;
}

void FaultInjector::schedule_start(NodeId node, Duration delay) {
  schedule_step(delay, [this, node] { cluster_.start_process(node); });
}

void FaultInjector::schedule_step(Duration delay, Scheduler::Task task) {
  if (cluster_.get_time() + delay > end_) return;
  cluster_.get_scheduler().schedule_task(delay, std::move(task));
}

}  // namespace cuelock::sim
