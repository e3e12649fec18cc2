#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/environment/cluster.h"
#include "sim/workload/triggers.h"

namespace cuelock::sim {

struct FaultOptions {
  /// The probability that each kind of fault is enabled. A run with few kinds repeats them often
  /// enough to reach states that a uniform mix would not (swarm testing).
  std::int64_t enabled_percent = 100;
  /// The probability that a fault waits for a protocol step and hits the node that takes it.
  std::int64_t triggered_percent = 0;
  Duration mean_interval{};
  Duration max_duration{};
  /// For sink pairs: only failures that no display may show, each after the recovery from the last.
  bool has_single_failures = false;
};

/// Injects random, overlapping faults within the fault model of docs/internals/simulator.md.
class FaultInjector {
 public:
  /// Schedules at least one fault in the next `duration`, and starts none after it.
  FaultInjector(Cluster& cluster, Triggers& triggers, const FaultOptions& options,
                Duration duration);

 private:
  enum class Target : std::uint8_t { kAnyNode, kVoter, kVoterOrSink, kSink, kPlayer };

  struct FaultKind {
    std::string_view name;
    Target target;
    void (FaultInjector::*inject)(NodeId node, Duration duration);
  };

  [[nodiscard]] static std::vector<FaultKind> list_fault_kinds();
  void schedule_next_fault();
  void schedule_single_failure();
  [[nodiscard]] std::size_t draw_message_type();
  void arm_trigger();
  /// Hits `node`, or a random node if the drawn kind does not apply to its role.
  void inject_random_fault(NodeId node);
  [[nodiscard]] NodeId draw_node();
  [[nodiscard]] NodeId draw_sink();
  [[nodiscard]] NodeList draw_group(NodeId member);
  [[nodiscard]] bool is_target(Target target, NodeId node) const;
  void schedule_start(NodeId node, Duration delay);
  /// Runs `task` after `delay`, unless that is after the end of the faults.
  void schedule_step(Duration delay, Scheduler::Task task);

  // Process faults, in fault_kinds.cpp like the rest.
  void crash_process(NodeId node, Duration duration);
  void crash_group(NodeId node, Duration duration);
  void crash_all_voters(NodeId node, Duration duration);
  void pause_process(NodeId node, Duration duration);
  void reboot_host(NodeId node, Duration duration);
  void reboot_group(NodeId node, Duration duration);
  void reboot_rig(NodeId node, Duration duration);
  void duplicate_player(NodeId node, Duration duration);
  void force_recovery(NodeId node, Duration duration);
  // These two are in host_replacement.cpp.
  void replace_host(NodeId node, Duration duration);
  void replace_sink(NodeId node, Duration duration);

  // Network faults.
  void isolate_node(NodeId node, Duration duration);
  void partition_network(NodeId node, Duration duration);
  void cut_random_links(NodeId node, Duration duration);
  void clog_links(NodeId node, Duration duration);
  void drop_messages(NodeId node, Duration duration);
  void drop_message_type(NodeId node, Duration duration);
  void reorder_messages(NodeId node, Duration duration);
  void forge_unreachable(NodeId node, Duration duration);
  void cut_group(const NodeList& group, Duration duration);
  void degrade_links(NodeId node, const LinkFault& fault, Duration duration);

  // Faults of sink pairs, in pair_faults.cpp.
  [[nodiscard]] static std::vector<FaultKind> list_single_failures();
  [[nodiscard]] static std::vector<FaultKind> list_multiple_failures();
  void crash_silently(NodeId node, Duration duration);
  void pause_repeatedly(NodeId node, Duration duration);
  void cut_one_direction(NodeId node, Duration duration);
  void cut_one_link(NodeId node, Duration duration);
  void reboot_rack(NodeId node, Duration duration);
  void cut_off_rack(NodeId node, Duration duration);
  void flap_rack(NodeId node, Duration duration);
  void degrade_rack(NodeId node, Duration duration);
  void lose_sink_and_leader(NodeId node, Duration duration);
  void lose_sink_and_quorum(NodeId node, Duration duration);
  void lose_both_roles(NodeId node, Duration duration);
  void restart_in_turn(NodeId node, Duration duration);
  void lose_sink_and_voters(NodeId sink, const NodeList& voters, Duration duration);
  /// Crashes, pauses, reboots or isolates it.
  void lose_node(NodeId node, Duration duration);
  /// Calls `inject` with the length of each repetition.
  void repeat_fault(Duration duration, const std::function<void(Duration)>& inject);
  /// Affects the links between the rack of `node` and the other racks.
  void add_uplink_fault(NodeId node, const LinkFault& fault, Duration duration);

  // Storage faults.
  void delay_media(NodeId node, Duration duration);
  void delay_disks(NodeId node, Duration duration);
  void fail_disk(NodeId node, Duration duration);
  void fail_reads(NodeId node, Duration duration);
  void outdate_marker(NodeId node, Duration duration);
  void restore_marker(Host& host, const Marker& marker, const std::string& member_marker,
                      Duration duration);
  void erase_disk(NodeId node, Duration duration);
  void erase_sink_without_voters(NodeId node, Duration duration);
  void roll_back_disk(NodeId node, Duration duration);
  void flip_bit(NodeId node, Duration duration);
  void remove_segment(NodeId node, Duration duration);
  /// Restarts `node` with `content` on its disk, if the fault model allows another loss.
  void replace_disk(NodeId node, MemorySegments content, Duration duration);
  /// Records that `voter` loses its disk, unless that exceeds the fault model.
  [[nodiscard]] bool reserve_disk_loss(NodeId voter, bool looks_valid);
  void forget_readmitted_voters();

  Cluster& cluster_;
  Triggers& triggers_;
  const Rig& rig_;
  Random& random_;
  Network& network_;
  FaultOptions options_;
  GlobalTime end_;
  std::vector<FaultKind> enabled_kinds_;
  /// Voters that lost synced data and have not been seen admitted since, and whether their disk
  /// may still look valid.
  std::map<NodeId, bool> damaged_voters_;
  /// A replacement may commit long after it was proposed, and only then loses the disk.
  std::map<NodeId, std::int64_t> proposed_generations_;
  /// A forced election tolerates no damaged disk, and its permission outlasts the command.
  GlobalTime forced_recovery_end_;
};

}  // namespace cuelock::sim
