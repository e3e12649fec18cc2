// What each kind of fault does. fault_injector.cpp decides when and where.

#include "sim/faults/fault_injector.h"

namespace cuelock::sim {
namespace {

constexpr Duration kMinRunWithoutMarker = 1500ms;

auto draw_file(Random& random, MemorySegments& segments) {
  return std::next(segments.files.begin(), random.draw_integer(0, std::ssize(segments.files) - 1));
}

}  // namespace

std::vector<FaultInjector::FaultKind> FaultInjector::list_fault_kinds() {
  using enum Target;
  return {
      {"crash_process", kAnyNode, &FaultInjector::crash_process},
      {"crash_group", kAnyNode, &FaultInjector::crash_group},
      {"crash_all_voters", kVoter, &FaultInjector::crash_all_voters},
      {"pause_process", kAnyNode, &FaultInjector::pause_process},
      {"reboot_host", kAnyNode, &FaultInjector::reboot_host},
      {"reboot_group", kAnyNode, &FaultInjector::reboot_group},
      {"reboot_rig", kAnyNode, &FaultInjector::reboot_rig},
      {"duplicate_player", kPlayer, &FaultInjector::duplicate_player},
      {"force_recovery", kVoter, &FaultInjector::force_recovery},
      {"replace_host", kAnyNode, &FaultInjector::replace_host},
      {"replace_sink", kAnyNode, &FaultInjector::replace_sink},
      {"isolate_node", kAnyNode, &FaultInjector::isolate_node},
      {"partition_network", kAnyNode, &FaultInjector::partition_network},
      {"cut_random_links", kAnyNode, &FaultInjector::cut_random_links},
      {"clog_links", kAnyNode, &FaultInjector::clog_links},
      {"drop_messages", kAnyNode, &FaultInjector::drop_messages},
      {"drop_message_type", kAnyNode, &FaultInjector::drop_message_type},
      {"reorder_messages", kAnyNode, &FaultInjector::reorder_messages},
      {"forge_unreachable", kVoter, &FaultInjector::forge_unreachable},
      {"delay_media", kPlayer, &FaultInjector::delay_media},
      {"delay_disks", kVoterOrSink, &FaultInjector::delay_disks},
      {"fail_disk", kVoterOrSink, &FaultInjector::fail_disk},
      {"fail_reads", kVoterOrSink, &FaultInjector::fail_reads},
      {"outdate_marker", kVoterOrSink, &FaultInjector::outdate_marker},
      {"erase_disk", kVoterOrSink, &FaultInjector::erase_disk},
      {"erase_sink_without_voters", kPlayer, &FaultInjector::erase_sink_without_voters},
      {"roll_back_disk", kVoterOrSink, &FaultInjector::roll_back_disk},
      {"flip_bit", kVoterOrSink, &FaultInjector::flip_bit},
      {"remove_segment", kVoterOrSink, &FaultInjector::remove_segment},
  };
}

void FaultInjector::crash_process(NodeId node, Duration duration) {
  cluster_.get_host(node).kill_process();
  schedule_start(node, duration);
}

void FaultInjector::crash_group(NodeId node, Duration duration) {
  for (const auto member : draw_group(node)) {
    crash_process(member, random_.draw_duration(duration / 2, duration));
  }
}

void FaultInjector::crash_all_voters(NodeId /*node*/, Duration duration) {
  for (const auto voter : cluster_.get_voters()) crash_process(voter, duration);
}

void FaultInjector::pause_process(NodeId node, Duration duration) {
  cluster_.get_host(node).pause_process(duration);
}

void FaultInjector::reboot_host(NodeId node, Duration duration) {
  cluster_.get_host(node).cut_power();
  schedule_start(node, random_.draw_duration(duration / 2, duration));
}

void FaultInjector::reboot_group(NodeId node, Duration duration) {
  for (const auto member : draw_group(node)) reboot_host(member, duration);
}

void FaultInjector::reboot_rig(NodeId /*node*/, Duration duration) {
  for (const auto node : cluster_.get_nodes()) reboot_host(node, duration);
}

void FaultInjector::duplicate_player(NodeId node, Duration duration) {
  auto& host = cluster_.get_duplicate_host(node);
  host.start_process();
  schedule_step(4 * duration, [&host] { host.kill_process(); });
}

/// The voters lose power, a bare majority returns at once, and the operator does not wait.
void FaultInjector::force_recovery(NodeId node, Duration duration) {
  for (std::size_t rank = 0; rank < rig_.voter_count; ++rank) {
    const NodeId voter((node.value + rank) % rig_.voter_count);
    if (random_.draw_chance(20)) continue;
    reboot_host(voter, rank <= rig_.voter_count / 2 ? duration / 8 : duration);
  }
  schedule_step(duration / 8, [this, node] {
    auto& host = cluster_.get_host(node);
    forget_readmitted_voters();
    if (!host.is_running() || !damaged_voters_.empty()) return;
    host.force_recovery();
    forced_recovery_end_ = std::max(cluster_.get_time(), host.get_pause_end()) + 6s;
  });
}

void FaultInjector::isolate_node(NodeId node, Duration duration) {
  cut_group({node}, duration);
}

void FaultInjector::partition_network(NodeId node, Duration duration) {
  cut_group(draw_group(node), duration);
}

/// Cuts both directions or one, and sometimes leaves a node that reaches both sides.
void FaultInjector::cut_group(const NodeList& group, Duration duration) {
  auto others = exclude_nodes(cluster_.get_nodes(), group);
  if (random_.draw_chance(30)) std::erase(others, draw_node());
  const auto directions = random_.draw_index(4);
  if (directions != 0) network_.add_fault(group, others, kLinkDown, duration);
  if (directions != 1) network_.add_fault(others, group, kLinkDown, duration);
}

void FaultInjector::cut_random_links(NodeId /*node*/, Duration duration) {
  const auto percent = random_.draw_integer(5, 50);
  for (const auto source : cluster_.get_nodes()) {
    for (const auto destination : cluster_.get_nodes()) {
      if (!random_.draw_chance(percent)) continue;
      network_.add_fault({source}, {destination}, kLinkDown, duration);
    }
  }
}

/// Clogs the links of `node` one at a time, and unclogs them in another order.
void FaultInjector::clog_links(NodeId node, Duration duration) {
  for (const auto peer : cluster_.get_nodes()) {
    schedule_step(random_.draw_duration(0s, duration / 4), [this, node, peer, duration] {
      network_.add_two_way_fault({node}, {peer}, {.clogged = true},
                                 random_.draw_duration(0s, duration));
    });
  }
}

void FaultInjector::drop_messages(NodeId node, Duration duration) {
  degrade_links(node, {.loss_percent = random_.draw_integer(1, 30)}, 2 * duration);
}

void FaultInjector::drop_message_type(NodeId node, Duration duration) {
  const auto type_index = draw_message_type();
  const auto filter = [type_index](const Message& message) {
    return message.index() == type_index;
  };
  degrade_links(node, {.loss_percent = 100, .filter = filter}, duration);
}

void FaultInjector::reorder_messages(NodeId node, Duration duration) {
  degrade_links(node,
                {.duplicate_percent = random_.draw_integer(0, 30),
                 .delay_percent = random_.draw_integer(0, 100),
                 .max_delay = random_.draw_log_uniform_duration(1ms, 2s)},
                2 * duration);
}

/// No timing check is suspended, because false reports about a running process must be harmless.
void FaultInjector::forge_unreachable(NodeId node, Duration duration) {
  for (auto count = random_.draw_integer(1, 200); count > 0; --count) {
    schedule_step(random_.draw_duration(0s, duration), [this, node] {
      cluster_.get_host(random_.draw_element(cluster_.get_voters())).enqueue_unreachable(node);
    });
  }
}

/// Affects the links of `node`, or every link.
void FaultInjector::degrade_links(NodeId node, const LinkFault& fault, Duration duration) {
  if (random_.draw_chance(50)) {
    network_.add_two_way_fault({node}, cluster_.get_nodes(), fault, duration);
  } else {
    network_.add_fault(cluster_.get_nodes(), cluster_.get_nodes(), fault, duration);
  }
}

void FaultInjector::delay_media(NodeId node, Duration duration) {
  const auto max_delay = random_.draw_log_uniform_duration(2ms, 500ms);
  for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
    const auto player = rig_.get_player(rig_.get_surface(node), slot);
    if (player != node && random_.draw_chance(50)) continue;
    cluster_.get_host(player).get_media().delay_loads(1ms, max_delay, duration);
  }
}

void FaultInjector::delay_disks(NodeId node, Duration duration) {
  const auto max_delay = random_.draw_log_uniform_duration(4ms, 400ms);
  const auto min_delay = random_.draw_duration(1ms, max_delay);
  for (const auto target : random_.draw_chance(40) ? cluster_.get_voters() : NodeList{node}) {
    cluster_.get_host(target).get_disk().delay_syncs(min_delay, max_delay, 2 * duration);
  }
}

void FaultInjector::fail_disk(NodeId node, Duration duration) {
  cluster_.get_host(node).get_disk().fail_writes(duration);
  schedule_start(node, duration);
}

/// One process starts while a part of its log is unreadable, and the next one after that.
void FaultInjector::fail_reads(NodeId node, Duration duration) {
  auto& disk = cluster_.get_host(node).get_disk();
  auto content = disk.read_log();
  disk.fail_reads(content.files.empty() ? 0 : draw_file(random_, content)->first, duration);
  if (random_.draw_chance(50)) {
    crash_process(node, duration / 4);
  } else {
    reboot_host(node, duration / 4);
  }
  schedule_step(duration, [this, node] { crash_process(node, 1ms); });
}

/// The node runs without its marker, as another user or on another host, and then finds it again.
void FaultInjector::outdate_marker(NodeId node, Duration duration) {
  auto& host = cluster_.get_host(node);
  const auto marker = host.get_disk().read_marker();
  const auto member_marker = host.get_disk().read_member_marker();
  reboot_host(node, duration);
  if (marker) restore_marker(host, *marker, member_marker, duration);
}

void FaultInjector::restore_marker(Host& host, const Marker& marker,
                                   const std::string& member_marker, Duration duration) {
  const auto node = host.get_id();
  if (&host != &cluster_.get_host(node)) return;
  // By then every node has heard the later run, and every voter has stored that.
  if (cluster_.get_fault_end() + kMinRunWithoutMarker > cluster_.get_time()) {
    schedule_step(100ms,
                  [=, this, &host] { restore_marker(host, marker, member_marker, duration); });
    return;
  }
  if (!rig_.is_sink(node) && !reserve_disk_loss(node, false)) return;
  cluster_.report_fault("restore_marker", rig_.get_node_name(node));
  crash_group(node, duration);
  host.get_disk().restore_outdated_marker(marker, member_marker);
}

void FaultInjector::erase_disk(NodeId node, Duration duration) {
  replace_disk(node, {}, duration);
}

/// The sink must resume from one player's projection, and then meets a player without a log.
void FaultInjector::erase_sink_without_voters(NodeId node, Duration duration) {
  crash_all_voters(node, 2 * duration);
  erase_disk(draw_sink(), duration / 8);
  crash_process(node, duration);
}

void FaultInjector::roll_back_disk(NodeId node, Duration duration) {
  schedule_step(random_.draw_log_uniform_duration(5ms, 4s),
                [this, node, duration, backup = cluster_.get_host(node).get_disk().read_log()] {
                  replace_disk(node, backup, duration);
                });
}

void FaultInjector::flip_bit(NodeId node, Duration duration) {
  auto content = cluster_.get_host(node).get_disk().read_log();
  if (!content.files.empty()) {
    // Most of a block is padding, and a damaged last record looks like a torn write.
    const bool is_last = random_.draw_chance(30);
    auto& file = (is_last ? std::prev(content.files.end()) : draw_file(random_, content))->second;
    const auto last_block = (file.size() - 1) / kDiskBlockBytes;
    const auto start =
        kDiskBlockBytes * (is_last ? last_block : random_.draw_index(last_block + 1));
    auto& byte = file[start + random_.draw_index(std::min<std::size_t>(128, file.size() - start))];
    byte = static_cast<char>(byte ^ (1 << random_.draw_index(8)));
  }
  replace_disk(node, std::move(content), duration);
}

void FaultInjector::remove_segment(NodeId node, Duration duration) {
  auto content = cluster_.get_host(node).get_disk().read_log();
  if (!content.files.empty()) content.files.erase(draw_file(random_, content));
  replace_disk(node, std::move(content), duration);
}

void FaultInjector::replace_disk(NodeId node, MemorySegments content, Duration duration) {
  if (random_.draw_chance(50)) {
    crash_process(node, duration);
  } else {
    reboot_host(node, duration);
  }
  if (!rig_.is_sink(node) && !reserve_disk_loss(node, !content.files.empty())) return;
  cluster_.report_fault("replace_disk", fmt::format("{} segments={}", rig_.get_node_name(node),
                                                    content.files.size()));
  cluster_.get_host(node).get_disk().replace_content(std::move(content));
}

bool FaultInjector::reserve_disk_loss(NodeId voter, bool looks_valid) {
  forget_readmitted_voters();
  auto damaged = damaged_voters_;
  damaged[voter] = looks_valid;
  const auto undetectable_count =
      std::ranges::count_if(damaged, [](const auto& entry) { return entry.second; });
  if (cluster_.get_time() < forced_recovery_end_ || damaged.size() > rig_.voter_count / 2 ||
      undetectable_count > 1)
    return false;
  damaged_voters_ = damaged;
  return true;
}

void FaultInjector::forget_readmitted_voters() {
  std::erase_if(damaged_voters_, [&](const auto& voter) {
    const auto& host = cluster_.get_host(voter.first);
    return host.is_running() && host.get_generation() >= proposed_generations_[voter.first] &&
           host.get_status().recovery_state == RecoveryState::kAdmitted;
  });
}

}  // namespace cuelock::sim
