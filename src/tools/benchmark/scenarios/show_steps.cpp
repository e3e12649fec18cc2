#include "benchmark/scenarios/show_steps.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "benchmark/harness/network_cut.h"
#include "system/clock.h"

namespace cuelock {
namespace {

constexpr int kGoCount = 5;
/// Longer than the window in which a second GO is a duplicate.
constexpr Duration kGoInterval = 150ms;
constexpr Duration kPrimaryStallDuration = 400ms;
constexpr Duration kFadeDuration = 3s;
constexpr Duration kKillDelayInFade = 500ms;
/// A node is killed in the middle of this burst, with cues at every step of the cue path.
constexpr Duration kKillBurstDuration = 100ms;
constexpr Duration kCutOffDuration = 1s;
constexpr Duration kCutOffDelayInBurst = 200ms;
constexpr int kCutOffCueCount = 5;
/// SIGSTOP is asynchronous, so the recorded cut-off starts this long after it.
constexpr Duration kSignalDeliveryMargin = 50ms;

template <typename... Arguments>
void print_event(Benchmark& benchmark, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  benchmark.get_progress().print_event(fmt::format(format, std::forward<Arguments>(arguments)...));
}

TimeInterval start_burst(Benchmark& benchmark, Duration duration) {
  const auto burst_size = benchmark.get_options().burst_size;
  return benchmark.start_load(
      {.burst_size = burst_size, .cue_interval = duration / static_cast<std::int64_t>(burst_size)});
}

/// A tick from now on must have a record of `player` with `verdict`.
void expect_verdict(Benchmark& benchmark, std::string description, NodeId player, Verdict verdict) {
  benchmark.get_evidence().expect_record(
      std::move(description), {.start = read_slewed_clock(), .end = kDistantFuture},
      [=](const auto& classified) {
        return classified.player == player && classified.verdict == verdict;
      });
}

/// Each cue goes to `voter` first. The consoles retry until the majority is back.
void send_cues_to_minority(Benchmark& benchmark, NodeId voter) {
  std::vector<Submission> submissions;
  for (int index = 0; index < kCutOffCueCount; ++index) {
    const auto cue = benchmark.get_workload().generate_cue();
    benchmark.exclude_from_statistics(cue);
    submissions.push_back(
        {.offset = kCutOffDuration * index / kCutOffCueCount, .cues = {cue}, .first_voter = voter});
  }
  benchmark.start_submissions(std::move(submissions));
}

/// The largest minority that contains `leader`.
VoterSet select_minority(const Rig& rig, NodeId leader) {
  VoterSet minority;
  for (std::size_t distance = 0; distance < rig.voter_count / 2; ++distance) {
    minority.set((leader.value + distance) % rig.voter_count);
  }
  return minority;
}

}  // namespace

void fire_list_cues(Benchmark& benchmark) {
  print_event(benchmark, "GO: the consoles fire cues 1 to {} of the list \"main\"", kGoCount);
  for (int number = 1; number <= kGoCount; ++number) {
    const auto frame = benchmark.submit_cue(benchmark.get_workload().make_go());
    if (std::ranges::none_of(benchmark.wait_for_replies(), [&](const ClientAttempt& attempt) {
          return get_acknowledged_frame(attempt) == frame &&
                 attempt.reply->cue_number == std::to_string(number);
        })) {
      benchmark.get_evidence().report_missing(fmt::format("a GO that fired cue {}", number));
    }
    benchmark.get_cluster().sleep_for(kGoInterval);
  }
}

void send_instant_bursts(Benchmark& benchmark) {
  const auto burst_size = benchmark.get_options().burst_size;
  for (const bool as_array : {true, false}) {
    print_event(benchmark, "Burst: {} cues at one instant, as {}", burst_size,
                as_array ? "one array" : "separate requests");
    benchmark.start_load({.burst_size = burst_size, .as_array = as_array});
    benchmark.wait_for_replies();
  }
}

void send_spread_burst(Benchmark& benchmark) {
  print_event(benchmark, "Burst: {} cues over one second", benchmark.get_options().burst_size);
  start_burst(benchmark, 1s);
}

void send_duplicate_requests(Benchmark& benchmark) {
  const auto cue = benchmark.get_workload().generate_cue();
  print_event(benchmark, "Duplicates: {} is sent to every voter and must run once", cue.request_id);
  std::vector<Submission> submissions;
  for (const auto voter : benchmark.get_rig().list_nodes(Role::kVoter)) {
    submissions.push_back({.cues = {cue}, .first_voter = voter});
  }
  benchmark.start_submissions(std::move(submissions));
}

void stall_primary(Benchmark& benchmark) {
  auto& cluster = benchmark.get_cluster();
  const auto start = read_slewed_clock();
  const auto& rig = benchmark.get_rig();
  const auto surface = benchmark.draw_fault_surface();
  start_burst(benchmark, 1s);
  const auto primary = cluster.wait_until_healthy().surfaces.at(surface.value).on_air.value();
  cluster.signal_node(primary, SIGSTOP);
  print_event(benchmark, "Fault: primary {} is stopped for {} ms in a burst",
              rig.get_node_name(primary), kPrimaryStallDuration / 1ms);
  cluster.sleep_for(kPrimaryStallDuration);
  const auto resume_time = read_slewed_clock();
  cluster.signal_node(primary, SIGCONT);

  const auto status = cluster.wait_until_healthy().surfaces.at(surface.value);
  benchmark.get_evidence().expect_stale_epoch(primary, status.epoch, resume_time);
  print_event(benchmark, "       {} is on air with epoch {}; {} is the standby",
              rig.get_node_name(status.on_air.value()), status.epoch.value,
              rig.get_node_name(status.standby.value()));
  benchmark.record_fault({"a stalled primary", {start, read_slewed_clock()}});
}

void kill_primary_in_fade(Benchmark& benchmark) {
  auto& cluster = benchmark.get_cluster();
  const auto start = read_slewed_clock();
  const auto& rig = benchmark.get_rig();
  const auto surface = benchmark.draw_fault_surface();
  const auto fade_frames = rig.frame_rate.count_frames(kFadeDuration);
  const auto fade_start = benchmark.submit_cue(benchmark.get_workload().make_cue(
      {{.type = ActionType::kPlay, .surfaces = rig.get_all_surfaces(), .loop = true},
       {.type = ActionType::kFade,
        .surfaces = rig.get_all_surfaces(),
        .duration_frames = fade_frames}}));
  cluster.sleep_for(kKillDelayInFade);
  const auto before = cluster.wait_until_healthy().surfaces.at(surface.value);
  const auto primary = before.on_air.value();
  print_event(benchmark, "Fault: primary {} is killed in a fade", rig.get_node_name(primary));
  cluster.kill_player(primary);
  benchmark.get_evidence().expect_takeover("a takeover during the fade", rig.get_partner(primary),
                                           before.epoch, fade_start + fade_frames);

  cluster.start_node(primary);
  const auto after = cluster.wait_until_healthy().surfaces.at(surface.value);
  print_event(benchmark, "       {} took over at frame {} of {}; {} has restarted",
              rig.get_node_name(after.on_air.value()), after.takeover_frame - fade_start,
              fade_frames, rig.get_node_name(primary));
  benchmark.record_fault({"a killed primary", {start, read_slewed_clock()}});
}

void kill_leader_in_burst(Benchmark& benchmark) {
  auto& cluster = benchmark.get_cluster();
  const auto start = read_slewed_clock();
  const auto& rig = benchmark.get_rig();
  const auto before = cluster.wait_until_healthy();
  const auto leader = before.leader.value();
  print_event(benchmark, "Fault: leader {} is killed in a burst", rig.get_node_name(leader));
  const auto burst = start_burst(benchmark, kKillBurstDuration);
  cluster.kill_node_at(leader, burst.start + (kKillBurstDuration / 2));
  benchmark.wait_for_replies();

  cluster.start_node(leader);
  const auto after = benchmark.expect_election(before.term);
  print_event(benchmark, "       {} is the leader; {} has restarted and caught up",
              rig.get_node_name(after.leader.value()), rig.get_node_name(leader));
  benchmark.record_fault({"a killed leader", {start, read_slewed_clock()}, after.term});
}

void kill_sink_in_burst(Benchmark& benchmark) {
  auto& cluster = benchmark.get_cluster();
  const auto& rig = benchmark.get_rig();
  const auto start = read_slewed_clock();
  const auto sink = cluster.wait_until_healthy().arbiter.value();
  print_event(benchmark, "Fault: {}, the arbiter, is killed in a burst", rig.get_node_name(sink));
  const auto burst = start_burst(benchmark, kKillBurstDuration);
  cluster.kill_node_at(sink, burst.start + (kKillBurstDuration / 2));
  benchmark.wait_for_replies();

  cluster.start_node(sink);
  const auto after = cluster.wait_until_healthy();
  print_event(benchmark, "       {} is the arbiter; {} has restarted and presents again",
              rig.get_node_name(after.arbiter.value()), rig.get_node_name(sink));
  benchmark.record_fault({.description = "a killed sink",
                          .interval = {start, read_slewed_clock()},
                          .final_term = after.term,
                          .nodes = {sink},
                          .excludes_sinks = true});
}

void restart_empty_standby(Benchmark& benchmark) {
  auto& cluster = benchmark.get_cluster();
  const auto start = read_slewed_clock();
  const auto surface = benchmark.draw_fault_surface();
  const auto standby = cluster.wait_until_healthy().surfaces.at(surface.value).standby.value();
  const auto& node = cluster.get_config().get_node(standby);
  print_event(benchmark, "Fault: standby {} restarts in a burst with an empty data directory",
              node.name);
  cluster.kill_player(standby);
  cluster.clear_data_directory(standby);
  expect_verdict(benchmark, "a good record from the restarted standby", standby, Verdict::kStandby);

  start_burst(benchmark, 1s);
  cluster.start_node(standby);
  print_event(benchmark, "       {} has fetched {} log entries and can take over", node.name,
              cluster.wait_until_healthy().release_index.value);
  benchmark.record_fault({"a restarted standby", {start, read_slewed_clock()}});
}

/// To the remaining voters, a stopped majority is indistinguishable from a partition, and a signal
/// needs no privileges.
void stop_voter_majority(Benchmark& benchmark) {
  auto& cluster = benchmark.get_cluster();
  const auto start = read_slewed_clock();
  const auto& rig = benchmark.get_rig();
  const auto leader = cluster.wait_until_healthy().leader.value();
  const auto minority = select_minority(rig, leader);
  auto majority = rig.list_nodes(Role::kVoter);
  std::erase_if(majority, [&](NodeId voter) { return minority.test(voter.value); });
  auto scheduled_cue = benchmark.get_workload().generate_cue();
  scheduled_cue.delay_frames = rig.frame_rate.count_frames(kCutOffDuration * 3 / 4);
  benchmark.exclude_from_statistics(scheduled_cue);
  const auto due_frame = benchmark.submit_cue(scheduled_cue);

  for (const auto voter : majority) cluster.signal_node(voter, SIGSTOP);
  print_event(benchmark, "Fault: {} of {} voters are stopped for {} s; a cue is due at frame {}",
              majority.size(), rig.voter_count, kCutOffDuration / 1s, due_frame.value);
  cluster.sleep_for(kSignalDeliveryMargin);
  TimeInterval interval{.start = read_slewed_clock()};
  send_cues_to_minority(benchmark, leader);
  print_event(benchmark, "       {} new cues go to the minority; the on-time figure excludes them",
              kCutOffCueCount);
  cluster.sleep_for(kCutOffDuration);
  interval.end = read_slewed_clock();
  for (const auto voter : majority) cluster.signal_node(voter, SIGCONT);

  benchmark.record_cut_off({.voters = minority, .interval = interval});
  benchmark.get_evidence().expect_record("the scheduled cue's frame, presented without a majority",
                                         interval, [=](const auto& classified) {
                                           return classified.verdict == Verdict::kPresented &&
                                                  classified.record.show_frame == due_frame;
                                         });
  benchmark.wait_for_replies();
  const auto after = cluster.wait_until_healthy();
  print_event(benchmark, "       The voters have resumed; {} is the leader",
              rig.get_node_name(after.leader.value()));
  benchmark.record_fault({"a stopped majority", {start, read_slewed_clock()}, after.term});
}

void cut_off_minority(Benchmark& benchmark) {
  auto& cluster = benchmark.get_cluster();
  const auto start = read_slewed_clock();
  const auto before = cluster.wait_until_healthy();
  const auto leader = before.leader.value();
  const auto minority = select_minority(benchmark.get_rig(), leader);
  print_event(benchmark, "Fault: {} voters, including leader {}, are cut off for {} s in a burst",
              minority.count(), benchmark.get_rig().get_node_name(leader), kCutOffDuration / 1s);
  auto voters = benchmark.get_rig().list_nodes(Role::kVoter);
  std::erase_if(voters, [&](NodeId voter) { return !minority.test(voter.value); });
  NetworkCut cut(benchmark.get_config(), voters);
  cluster.sleep_until(start_burst(benchmark, 1s).start + kCutOffDelayInBurst);
  cut.start_cut();
  TimeInterval interval{.start = read_slewed_clock()};
  send_cues_to_minority(benchmark, leader);
  cluster.sleep_for(kCutOffDuration);
  interval.end = read_slewed_clock();
  NetworkCut::end_cut();

  benchmark.record_cut_off({.voters = minority, .interval = interval});
  benchmark.wait_for_replies();
  const auto after = benchmark.expect_election(before.term);
  benchmark.record_fault({"a cut-off minority", {start, read_slewed_clock()}, after.term});
}

}  // namespace cuelock
