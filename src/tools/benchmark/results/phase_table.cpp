#include "benchmark/results/phase_table.h"

#include <algorithm>

#include "api/staged_media.h"
#include "benchmark/load/schedule.h"
#include "benchmark/results/statistics.h"
#include "verify/recording/cluster_files.h"
#include "verify/recording/evidence_files.h"

namespace cuelock {
namespace {

using enum TraceEvent;

constexpr auto kNever = ShowTime::max();
/// The time before the load in which round trips are sampled.
constexpr Duration kIdleInterval = 2s;
/// Per tick. The table omits rarer message types.
constexpr double kMinDatagramRate = 0.05;

struct CuePhase {
  std::string_view name;
  /// The least that it needs: one-way trips, and syncs.
  int hop_count = 0;
  int sync_count = 0;
  /// From the intended send time.
  std::vector<Duration> delays;

  void add_delay(const PhaseSample& sample, ShowTime time) {
    if (time != kNever) delays.push_back(time - sample.intended_at);
  }
};

/// The parts of the time from the stamp to the arrival of one surface's hold at the sink.
struct HoldPath {
  std::vector<Duration> to_player;
  std::vector<Duration> in_player;
  std::vector<Duration> to_sink;
};

struct SurfaceReport {
  ShowTime time;
  NodeId player;
  auto operator<=>(const SurfaceReport&) const = default;
};

struct ShowInterval {
  ShowTime start;
  ShowTime end;
};

double to_decimal_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

double compute_median_milliseconds(std::vector<Duration> durations) {
  return to_decimal_milliseconds(compute_percentiles(std::move(durations)).p50);
}

class PhaseTable {
 public:
  PhaseTable(const Rig& rig, const RigTrace& traces) : rig_(rig), traces_(traces) {}

  void add_sample(const PhaseSample& sample) {
    const auto release_time = traces_.find_time(sinks_, kReleased, sample.index);
    if (release_time == kNever) return;
    const auto stamp_time = traces_.find_time(voters_, kStamped, sample.index);
    const auto decision_time = traces_.find_time(sinks_, kDecided, sample.index);
    stamped_.add_delay(sample, stamp_time);
    committed_.add_delay(sample, traces_.find_time(voters_, kCommitted, sample.index));
    released_.add_delay(sample, release_time);
    if (rig_.has_sink_pairs()) {
      held_by_sinks_.add_delay(sample, find_last_time(sinks_, kMemberHeld, sample.index));
      proposed_.add_delay(sample, traces_.find_time(sinks_, kProposed, sample.index));
      released_by_sinks_.add_delay(sample, find_last_time(sinks_, kReleased, sample.index));
    }
    released_to_players_.add_delay(sample, find_last_time(players_, kAdopted, sample.index));
    decided_.add_delay(sample, decision_time);
    acknowledged_.add_delay(sample, sample.acknowledged_at);
    if (const auto adoptions = list_reports(kAdoptionReceived, sample.index, decision_time);
        !adoptions.empty())
      adopted_.add_delay(sample, adoptions.back().time);

    // A release need not wait for every surface, and later holds have not delayed it.
    const auto holds = list_reports(kHoldReceived, sample.index, release_time);
    auto window_end = release_time;
    if (!holds.empty()) {
      const auto& median_hold = holds[(holds.size() - 1) / 2];
      window_end = holds[((holds.size() * 9) - 1) / 10].time;
      held_by_half_.add_delay(sample, median_hold.time);
      held_by_most_.add_delay(sample, window_end);
      held_by_last_.add_delay(sample, holds.back().time);
      add_hold_path(median_path_, sample.index, stamp_time, median_hold);
      add_hold_path(last_path_, sample.index, stamp_time, holds.back());
      hold_count_ += holds.size();
      ++last_counts_[rig_.get_surface(holds.back().player)];
    }
    if (windows_.empty() || windows_.back().end < sample.intended_at)
      windows_.push_back({sample.intended_at, window_end});
    windows_.back().end = std::max(windows_.back().end, window_end);
    load_ = {windows_.front().start, std::max(load_.end, sample.acknowledged_at)};
  }

  [[nodiscard]] Result<std::string> format_table() const {
    if (windows_.empty()) return make_error("the traces cover no acknowledged cue");
    const auto leader = std::ranges::max(
        voters_, {}, [&](NodeId voter) { return traces_.get_records(voter, kStamped).size(); });
    auto followers = voters_;
    std::erase(followers, leader);
    auto text = format_phases() + format_last_surfaces();
    std::vector<std::pair<std::string, std::vector<NodeId>>> roles{
        {"leader", {leader}}, {"follower", followers}, {"player", players_}};
    for (const NodeId sink : sinks_ | std::views::reverse)
      roles.insert(roles.begin(), {rig_.get_node_name(sink), {sink}});
    text += "Until 90% hold, %  receiving computing sending waiting\n";
    for (const auto& [name, nodes] : roles) text += format_activities(name, nodes);
    text += "Datagrams per node and tick, in/out\n";
    for (const auto& [name, nodes] : roles) text += format_datagrams(name, nodes);
    return text;
  }

 private:
  [[nodiscard]] ShowTime find_last_time(std::span<const NodeId> nodes, TraceEvent event,
                                        LogIndex index) const {
    auto time = ShowTime::min();
    for (const NodeId node : nodes)
      time = std::max(time, traces_.find_time({&node, 1}, event, index));
    return time;
  }

  /// The first report of each surface that has covered `index` by `deadline`, in order of arrival.
  [[nodiscard]] std::vector<SurfaceReport> list_reports(TraceEvent event, LogIndex index,
                                                        ShowTime deadline) const {
    std::vector<SurfaceReport> reports;
    for (SurfaceId surface; surface.value < rig_.surfaces.size(); ++surface) {
      SurfaceReport first{kNever};
      for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
        const auto player = rig_.get_player(surface, slot);
        first = std::min(first, {traces_.find_time(sinks_, event, index, player), player});
      }
      if (first.time != kNever && first.time <= deadline) reports.push_back(first);
    }
    std::ranges::sort(reports);
    return reports;
  }

  void add_hold_path(HoldPath& path, LogIndex index, ShowTime stamp_time,
                     const SurfaceReport& hold) const {
    const std::array players{hold.player};
    const auto arrival_time = traces_.find_time(players, kEntriesReceived, index);
    const auto send_time = traces_.find_time(players, kHoldSent, index);
    if (stamp_time == kNever || send_time == kNever || arrival_time > send_time) return;
    path.to_player.push_back(arrival_time - stamp_time);
    path.in_player.push_back(send_time - arrival_time);
    path.to_sink.push_back(hold.time - send_time);
  }

  /// In milliseconds.
  [[nodiscard]] double compute_median(TraceEvent event, ShowInterval interval) const {
    std::vector<Duration> durations;
    for (const auto node : rig_.list_nodes()) {
      for (const auto& record : traces_.get_records(node, event)) {
        if (interval.start <= record.time && record.time < interval.end)
          durations.emplace_back(record.value);
      }
    }
    return compute_median_milliseconds(std::move(durations));
  }

  [[nodiscard]] std::string format_phases() const {
    // Under load, a round trip includes the queues that the limit is meant to expose.
    const auto round_trip = compute_median(kRoundTrip, {load_.start - kIdleInterval, load_.start});
    const auto sync_time = compute_median(kSync, load_);
    auto text =
        fmt::format("Round trip {:.2f} ms, sync {:.2f} ms\n{:<18}{:>7}{:>7}{:>7}{:>7}{:>8}\n",
                    round_trip, sync_time, "Phase, ms", "p50", "p99", "max", "limit", "samples");
    for (const auto* phase :
         {&stamped_, &committed_, &held_by_half_, &held_by_most_, &held_by_last_, &held_by_sinks_,
          &proposed_, &released_, &released_by_sinks_, &released_to_players_, &adopted_, &decided_,
          &acknowledged_}) {
      if (phase->delays.empty()) continue;
      const auto [p50, p99, max] = compute_percentiles(phase->delays);
      text += fmt::format("{:<18}{:7.1f}{:7.1f}{:7.1f}{:7.1f}{:8}\n", phase->name,
                          to_decimal_milliseconds(p50), to_decimal_milliseconds(p99),
                          to_decimal_milliseconds(max),
                          (phase->hop_count * round_trip / 2) + (phase->sync_count * sync_time),
                          phase->delays.size());
    }
    return text;
  }

  [[nodiscard]] std::string format_last_surfaces() const {
    if (last_counts_.empty()) return "No hold preceded a release\n";
    const auto sample_count = held_by_last_.delays.size();
    const auto& [surface, count] =
        *std::ranges::max_element(last_counts_, {}, [](const auto& entry) { return entry.second; });
    auto text = fmt::format(
        "Holds before a release: {} surfaces on average; {} were ever last, {} in {}%\n",
        hold_count_ / sample_count, last_counts_.size(), rig_.surfaces.at(surface.value).name,
        100 * count / sample_count);
    for (const auto& [name, path] : {std::pair{"median", &median_path_}, {"last", &last_path_}}) {
      if (path->to_sink.empty()) continue;
      text += fmt::format(
          "  {:<7}p50: stamp to player {:.1f}, in the player {:.1f}, to the sink {:.1f}\n", name,
          compute_median_milliseconds(path->to_player),
          compute_median_milliseconds(path->in_player), compute_median_milliseconds(path->to_sink));
    }
    return text;
  }

  /// Sums the values of the records whose time is in one of the sorted `intervals`, per node and
  /// per nanosecond of those intervals.
  [[nodiscard]] double compute_rate(std::span<const NodeId> nodes,
                                    std::span<const ShowInterval> intervals, TraceEvent event,
                                    std::size_t subject = 0) const {
    double sum = 0;
    for (const auto node : nodes) {
      for (const auto& record : traces_.get_records(node, event, subject)) {
        const auto found = std::ranges::lower_bound(intervals, record.time, {}, &ShowInterval::end);
        if (found != intervals.end() && found->start <= record.time)
          sum += static_cast<double>(record.value);
      }
    }
    Duration duration{};
    for (const auto& [start, end] : intervals) duration += end - start;
    return sum / static_cast<double>(duration.count() * std::ssize(nodes));
  }

  [[nodiscard]] std::string format_activities(std::string_view role,
                                              std::span<const NodeId> nodes) const {
    if (nodes.empty()) return {};
    const auto receiving = 100 * compute_rate(nodes, windows_, kReceiving);
    const auto computing = 100 * compute_rate(nodes, windows_, kComputing);
    const auto sending = 100 * compute_rate(nodes, windows_, kSending);
    return fmt::format("  {:<16}{:10.0f}{:10.0f}{:8.0f}{:8.0f}\n", role, receiving, computing,
                       sending, 100 - receiving - computing - sending);
  }

  [[nodiscard]] std::string format_datagrams(std::string_view role,
                                             std::span<const NodeId> nodes) const {
    if (nodes.empty()) return {};
    const auto period = static_cast<double>(rig_.frame_rate.get_period().count());
    const auto& types = traces_.get_message_types();
    std::string text;
    double received_total = 0;
    double sent_total = 0;
    for (std::size_t type = 0; type < types.size(); ++type) {
      const auto received = period * compute_rate(nodes, {&load_, 1}, kDatagramsReceived, type);
      const auto sent = period * compute_rate(nodes, {&load_, 1}, kDatagramsSent, type);
      received_total += received;
      sent_total += sent;
      if (received + sent >= kMinDatagramRate)
        text += fmt::format(" {} {:.1f}/{:.1f}", types[type], received, sent);
    }
    return fmt::format("  {} {:.1f}/{:.1f}:{}\n", role, received_total, sent_total, text);
  }

  const Rig& rig_;
  const RigTrace& traces_;
  const std::vector<NodeId> voters_ = rig_.list_nodes(Role::kVoter);
  const std::vector<NodeId> sinks_ = rig_.list_nodes(Role::kSink);
  const std::vector<NodeId> players_ = rig_.list_nodes(Role::kPlayer);

  // The shortest path is console, leader, followers, sink, players, sink, console.
  CuePhase stamped_{"Stamped", 1};
  CuePhase committed_{"Committed", 3, 1};
  CuePhase held_by_half_{"Held by half", 3};
  CuePhase held_by_most_{"Held by 90%", 3};
  CuePhase held_by_last_{"Held by the last", 3};
  CuePhase held_by_sinks_{"Held by all sinks", 2};
  CuePhase proposed_{"Proposed", 3, 1};
  /// A proposal travels from the arbiter to the witness.
  const int latch_hop_count_ = rig_.has_sink_pairs() ? 1 : 0;
  CuePhase released_{rig_.has_sink_pairs() ? "Latched" : "Released", 3 + latch_hop_count_, 1};
  CuePhase released_by_sinks_{"Known to all sinks", 5, 1};
  CuePhase released_to_players_{"On all players", 4 + latch_hop_count_, 1};
  CuePhase adopted_{"Last confirmation", 5 + latch_hop_count_, 1};
  CuePhase decided_{"Outcome sent", 5 + latch_hop_count_, 1};
  CuePhase acknowledged_{"Acknowledged", 6 + latch_hop_count_, 1};

  HoldPath median_path_;
  HoldPath last_path_;
  std::size_t hold_count_ = 0;
  /// How often each surface's hold was the last.
  std::map<SurfaceId, std::size_t> last_counts_;
  /// The disjoint intervals in which some sample waited for 90% of its holds, or for its release.
  std::vector<ShowInterval> windows_;
  ShowInterval load_;
};

/// Maps the start of each recorded tick on the sink's clock, which the history uses, to show time.
Result<std::map<LocalTime, ShowTime>> read_tick_starts(const ClusterConfig& config) {
  std::map<LocalTime, ShowTime> starts;
  DamageList damage;  // The verifier reports it.
  const auto add_tick = [&](const RecordedTick& recorded, bool /*first_of_sink_run*/) {
    const auto& tick = recorded.tick;
    starts[tick.presented_at - tick.lateness] = config.rig.frame_rate.get_frame_start(tick.tick);
  };
  return read_frame_logs(config, add_tick, damage).map([&] { return std::move(starts); });
}

std::vector<PhaseSample> list_phase_samples(std::span<const ClientAttempt> attempts,
                                            const std::map<LocalTime, ShowTime>& tick_starts) {
  // By intended send time and request id, the attempt that was acknowledged, or null.
  std::map<LocalTime, std::map<std::string_view, const ClientAttempt*>> groups;
  for (const auto& attempt : attempts) {
    auto& acknowledged = groups[attempt.intended_at][attempt.request.request_id];
    if (get_acknowledged_frame(attempt)) acknowledged = &attempt;
  }
  std::vector<PhaseSample> samples;
  for (const auto& [intended_at, cues] : groups | std::views::drop(kWarmUpLoad.burst_count)) {
    const auto tick = tick_starts.lower_bound(intended_at);
    const auto cue_attempts = cues | std::views::values;
    if (tick == tick_starts.end() || std::ranges::count(cue_attempts, nullptr) > 0) continue;
    auto& sample = samples.emplace_back(tick->second + (intended_at - tick->first));
    for (const auto* attempt : cue_attempts) {
      sample.index = std::max(sample.index, attempt->reply.value().log_index);
      sample.acknowledged_at =
          std::max(sample.acknowledged_at, tick->second + (attempt->replied_at - tick->first));
    }
  }
  return samples;
}

}  // namespace

Result<std::string> format_phase_table(const Rig& rig, const RigTrace& traces,
                                       std::span<const PhaseSample> samples) {
  PhaseTable table(rig, traces);
  for (const auto& sample : samples) table.add_sample(sample);
  return table.format_table();
}

Result<std::string> read_phase_table(const ClusterConfig& config) {
  const auto traces = RigTrace::read_traces(config);
  if (!traces) return tl::unexpected(traces.error());
  const auto history =
      read_history_file(config.directory / kHistoryFileName, load_name_index(config));
  if (!history) return tl::unexpected(history.error());
  return read_tick_starts(config).and_then([&](const auto& tick_starts) {
    return format_phase_table(config.rig, *traces,
                              list_phase_samples(history->attempts, tick_starts));
  });
}

}  // namespace cuelock
