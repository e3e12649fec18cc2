#include "sim/open_loop_load.h"

#include <cstdlib>

#include "wire/operation_codec.h"

namespace cuelock::sim {
namespace {

constexpr Duration kReleaseSampleInterval = 100us;

Percentiles compute_percentiles(std::vector<Duration> samples) {
  if (samples.empty()) return {};
  std::ranges::sort(samples);
  return {samples[samples.size() / 2], samples[samples.size() * 99 / 100]};
}

std::string format_percentiles(const Percentiles& percentiles) {
  return fmt::format("{:.1f}/{:.1f}", percentiles.p50 / 1.0ms, percentiles.p99 / 1.0ms);
}

/// The sum of `counts`, and each of them as text, divided by `divisor`.
std::pair<double, std::string> summarize_counts(const DatagramCounts& counts, double divisor) {
  double sum = 0;
  std::string text;
  for (const auto& [key, count] : counts) {
    const auto rate = static_cast<double>(count) / divisor;
    sum += rate;
    if (rate < 0.005) continue;
    text += fmt::format("{}{}:{}={:.2f}", text.empty() ? "" : " ",
                        key.first == Direction::kSent ? "out" : "in", key.second, rate);
  }
  return {sum, text};
}

/// The first acknowledged one, or else the first one that has a reply. Null without a reply.
const Attempt* find_answered_attempt(const std::array<const Attempt*, 2>& attempts) {
  const auto* first = std::ranges::min(attempts, {}, [](const Attempt* attempt) {
    return std::tuple(!attempt->reply,
                      !attempt->reply || attempt->reply->status != ReplyStatus::kAcknowledged,
                      attempt->replied_at);
  });
  return first->reply ? first : nullptr;
}

}  // namespace

std::int64_t read_load_setting(const char* variable_name, std::int64_t default_value) {
  const char* value = std::getenv(variable_name);
  return value == nullptr ? default_value : std::stoll(value);
}

std::string format_load_result(const LoadResult& result) {
  return fmt::format(
      "cues={} on_time={:.2f}% max_deferral={} worst_ms={:.1f} run_per_s={:.0f} unacknowledged={} "
      "unconfirmed={} "
      "blank={} takeovers={} reschedules={} elections={} release_ms={} acknowledgement_ms={} "
      "sink_datagrams={:.2f} ({})",
      result.cue_count, result.on_time_percent, result.max_deferral_frames,
      result.max_latency / 1.0ms, result.run_rate, result.unacknowledged_count,
      result.unconfirmed_count, result.blank_count, result.takeover_count, result.reschedule_count,
      result.election_count, format_percentiles(result.release_latency),
      format_percentiles(result.acknowledgement_latency), result.sink_datagram_rate,
      result.sink_datagram_rates);
}

OpenLoopLoad::OpenLoopLoad(Cluster& cluster, Duration duration, std::uint64_t seed,
                           const SurfaceSet& excluded_surfaces)
    : cluster_(cluster),
      rig_(cluster.get_rig()),
      duration_(duration),
      surfaces_(rig_.get_all_surfaces() - excluded_surfaces),
      random_(seed),
      workload_(
          rig_, seed,
          cluster.get_attempts().empty() ? "" : fmt::format("{}-", cluster.get_attempts().size())) {
  cluster.add_observer(*this);
}

void OpenLoopLoad::use_redundant_consoles(std::size_t console_count) {
  console_count_ = console_count;
  sends_copies_ = true;
}

void OpenLoopLoad::add_stream(std::int64_t cues_per_second) {
  for (auto count = cues_per_second * duration_ / 1s; count > 0; --count) {
    const auto delay = random_.draw_duration(0s, duration_);
    schedule_cue(delay, random_.draw_index(console_count_));
  }
}

void OpenLoopLoad::add_bursts(std::int64_t cue_count, Duration interval, Duration spread) {
  for (Duration start{}; start + interval <= duration_; start += interval) {
    const auto delay = start + random_.draw_duration(0s, rig_.frame_rate.get_period());
    for (std::int64_t index = 0; index < cue_count; ++index)
      schedule_cue(delay + random_.draw_duration(0s, spread), index % console_count_);
  }
}

void OpenLoopLoad::schedule_cue(Duration delay, std::size_t console_index) {
  cluster_.get_scheduler().schedule_task(delay, [this, console_index] {
    auto request = workload_.generate_cue();
    request.console = fmt::format("console-{}", console_index);
    for (auto& action : std::get<Cue>(request.command).actions) {
      action.surfaces = action.surfaces - (rig_.get_all_surfaces() - surfaces_);
      if (action.surfaces.empty()) action.surfaces.insert(surfaces_.to_vector().front());
    }
    const auto& voters = cluster_.get_voters();
    const auto submit = [&](std::size_t index) {
      return &cluster_.submit_request(voters[index % voters.size()], request);
    };
    const auto* attempt = submit(console_index);
    attempts_.push_back({attempt, sends_copies_ ? submit(console_index + 1) : attempt});
  });
}

void OpenLoopLoad::observe_tick(const ClosedTick& tick) {
  result_.blank_count += std::ssize(surfaces_.to_vector());
  for (const auto& classified : tick.records) {
    const auto surface = rig_.get_surface(classified.player);
    if (classified.verdict != Verdict::kPresented || !surfaces_.contains(surface)) continue;
    --result_.blank_count;
    auto& on_air = on_air_players_.try_emplace(surface, classified.player).first->second;
    if (std::exchange(on_air, classified.player) != classified.player) ++result_.takeover_count;
  }
}

void OpenLoopLoad::advance_and_sample() {
  cluster_.advance_time(kReleaseSampleInterval);
  if (!rig_.has_sink_pairs()) release_times_.try_emplace(get_release_index(), cluster_.get_time());
}

void OpenLoopLoad::observe_member_marker(NodeId /*sink*/, const MemberMarker& marker) {
  const auto index = marker.state.release.index;
  if (release_times_.lower_bound(index) == release_times_.end())
    release_times_.emplace(index, cluster_.get_time());
}

LogIndex OpenLoopLoad::get_release_index() const {
  LogIndex index;
  for (const auto sink : cluster_.get_sinks()) {
    const auto& host = cluster_.get_host(sink);
    if (host.is_running()) index = std::max(index, host.get_status().release_index);
  }
  return index;
}

LoadResult OpenLoopLoad::run_load() {
  const auto start = cluster_.get_time();
  const auto first_index = get_release_index() + 1;
  cluster_.get_network().get_queues().reset_counts();
  while (cluster_.get_time() < start + duration_) advance_and_sample();
  summarize_datagrams();
  for (const auto& attempts : attempts_) {
    while (find_answered_attempt(attempts) == nullptr) advance_and_sample();
  }
  cluster_.advance_time(rig_.lead_frames * rig_.frame_rate.get_period());
  summarize_replies(start);

  const auto voter = cluster_.find_leader().value_or(NodeId());
  const auto& log = cluster_.get_host(voter).get_disk().get_synced_log().log;
  for (auto index = first_index; index <= log.get_last_index(); ++index) {
    const auto entry = log.get_entry(index);
    if (std::holds_alternative<Reschedule>(decode_entry(entry))) ++result_.reschedule_count;
    if (entry.term != log.get_position(index - 1).term) ++result_.election_count;
  }
  return result_;
}

void OpenLoopLoad::summarize_datagrams() {
  const auto tick_count = static_cast<double>(rig_.frame_rate.count_frames(duration_));
  const auto& queues = cluster_.get_network().get_queues();
  for (const auto node : cluster_.get_nodes()) {
    std::tie(result_.datagram_rates[node], result_.datagram_breakdowns[node]) =
        summarize_counts(queues.get_counts(node), tick_count);
  }
  std::tie(result_.sink_datagram_rate, result_.sink_datagram_rates) =
      summarize_counts(queues.get_counts(cluster_.get_sink_round().arbiter),
                       tick_count * static_cast<double>(rig_.surfaces.size()));
}

void OpenLoopLoad::summarize_replies(GlobalTime start) {
  std::vector<Duration> release_latencies;
  std::vector<Duration> acknowledgement_latencies;
  auto end = start + duration_;
  std::int64_t on_time_count = 0;
  for (const auto& attempts : attempts_) {
    const auto* attempt = find_answered_attempt(attempts);
    const auto& reply = *attempt->reply;
    if (reply.status == ReplyStatus::kUnconfirmed) ++result_.unconfirmed_count;
    if (reply.status != ReplyStatus::kAcknowledged) continue;
    if (reply.assigned_frame == reply.requested_frame) ++on_time_count;
    result_.max_deferral_frames =
        std::max(result_.max_deferral_frames, reply.assigned_frame - reply.requested_frame);
    result_.max_latency =
        std::max(result_.max_latency, rig_.frame_rate.get_frame_start(reply.assigned_frame) -
                                          cluster_.get_show_time(attempt->sent_at));
    const auto release = release_times_.lower_bound(reply.log_index);
    if (release == release_times_.end())
      throw Violation("entry {} is acknowledged but not released", reply.log_index.value);
    end = std::max(end, release->second);
    release_latencies.push_back(release->second - attempt->sent_at);
    acknowledgement_latencies.push_back(attempt->replied_at - attempt->sent_at);
  }
  result_.cue_count = std::ssize(attempts_);
  result_.unacknowledged_count = result_.cue_count - std::ssize(release_latencies);
  result_.on_time_percent =
      100.0 * static_cast<double>(on_time_count) / static_cast<double>(result_.cue_count);
  result_.run_rate = static_cast<double>(release_latencies.size()) /
                     std::chrono::duration<double>(end - start).count();
  result_.release_latency = compute_percentiles(std::move(release_latencies));
  result_.acknowledgement_latency = compute_percentiles(std::move(acknowledgement_latencies));
}

}  // namespace cuelock::sim
