#include "benchmark/results/statistics.h"

#include <algorithm>

namespace cuelock {
namespace {

/// A cue is on time if it is presented within the lead plus this transit time.
constexpr Duration kTransitAllowance = 2ms;

}  // namespace

std::optional<ShowFrame> get_acknowledged_frame(const ClientAttempt& attempt) {
  if (!attempt.reply || attempt.reply->status != ReplyStatus::kAcknowledged) return std::nullopt;
  return attempt.reply->assigned_frame;
}

void CueTable::add_attempts(std::span<const ClientAttempt> attempts) {
  for (const auto& attempt : attempts) {
    auto& cue = cues_[attempt.request.request_id];
    cue.intended_at = std::min(cue.intended_at, attempt.intended_at);
    cue.sent_at = std::min(cue.sent_at, attempt.sent_at);
    cue.has_delay = attempt.request.delay_frames.has_value();
    if (const auto frame = get_acknowledged_frame(attempt)) {
      cue.acknowledged_at = std::min(cue.acknowledged_at, attempt.replied_at);
      cue.assigned_frame = frame;
      cue.is_deferred = *frame != attempt.reply->requested_frame;
    }
    if (attempt.reply && attempt.reply->status == ReplyStatus::kRefused)
      cue.refusal_latencies.push_back(attempt.replied_at - attempt.intended_at);
  }
}

std::vector<CueTimes> CueTable::list_cues(const IdPredicate& is_selected) const {
  std::vector<CueTimes> cues;
  for (const auto& [request_id, cue] : cues_) {
    if (!is_selected || is_selected(request_id)) cues.push_back(cue);
  }
  return cues;
}

Percentiles compute_percentiles(std::vector<Duration> samples) {
  if (samples.empty()) return {};
  std::ranges::sort(samples);
  const auto get_percentile = [&](std::size_t percent) {
    return samples[((samples.size() * percent) - 1) / 100];
  };
  return {.p50 = get_percentile(50), .p99 = get_percentile(99), .max = samples.back()};
}

TickSummary summarize_tick(const ClosedTick& tick, const Rig& rig,
                           std::optional<SurfaceId> ignored_surface) {
  const auto presented_count = std::ranges::count_if(tick.records, [&](const auto& record) {
    return record.verdict == Verdict::kPresented &&
           (!ignored_surface || rig.get_surface(record.player) != ignored_surface);
  });
  const auto blank_count = std::ssize(rig.surfaces) - (ignored_surface ? 1 : 0) - presented_count;
  return {.nominal_start = tick.presented_at - tick.lateness,
          .defective = blank_count > 0 || tick.lateness > rig.frame_rate.get_period(),
          .blank_count = blank_count,
          .lateness = tick.lateness,
          .release_index = tick.release_index};
}

Duration get_on_time_limit(const Rig& rig) {
  return (rig.lead_frames * rig.frame_rate.get_period()) + kTransitAllowance;
}

double CueStatistics::compute_percent(std::int64_t count) const {
  const auto basis_points = count * 10'000 / std::max<std::int64_t>(cue_count, 1);
  return static_cast<double>(basis_points) / 100;
}

CueStatistics compute_cue_statistics(std::span<const ClientAttempt> attempts,
                                     const std::unordered_set<std::string>& excluded_ids,
                                     const TickSummaries& ticks, const Rig& rig) {
  const auto is_included = [&](const std::string& id) { return !excluded_ids.contains(id); };
  return compute_cue_statistics(CueTable(attempts).list_cues(is_included), ticks, rig);
}

CueStatistics compute_cue_statistics(std::span<const CueTimes> cues, const TickSummaries& ticks,
                                     const Rig& rig) {
  const auto period = rig.frame_rate.get_period();
  const auto limit = get_on_time_limit(rig);
  CueStatistics statistics;
  std::vector<Duration> send_delays;
  std::map<LocalTime, Duration> burst_latencies;
  std::vector<Duration> refusal_latencies;
  for (const CueTimes& cue : cues) {
    std::ranges::copy(cue.refusal_latencies, std::back_inserter(refusal_latencies));
    ++statistics.cue_count;
    send_delays.push_back(cue.sent_at - cue.intended_at);
    if (!cue.assigned_frame) {
      if (!cue.refusal_latencies.empty()) ++statistics.refused_count;
      continue;
    }

    ++statistics.acknowledged_count;
    if (cue.is_deferred) ++statistics.deferred_count;
    auto& burst_latency = burst_latencies[cue.intended_at];
    burst_latency = std::max(burst_latency, cue.acknowledged_at - cue.intended_at);
    const auto tick = ticks.find(*cue.assigned_frame);
    if (tick == ticks.end()) continue;

    const auto cue_to_screen = tick->second.nominal_start - cue.intended_at;
    statistics.max_cue_to_screen_frames = std::max(
        statistics.max_cue_to_screen_frames, std::chrono::duration<double>(cue_to_screen) / period);
    if (cue_to_screen <= limit && !tick->second.defective) ++statistics.on_time_count;
  }
  std::vector<Duration> latencies;
  std::ranges::transform(burst_latencies, std::back_inserter(latencies),
                         [](const auto& entry) { return entry.second; });
  statistics.acknowledgement_latency = compute_percentiles(std::move(latencies));
  statistics.send_delay = compute_percentiles(std::move(send_delays));
  statistics.refusal_count = std::ssize(refusal_latencies);
  statistics.refusal_latency = compute_percentiles(std::move(refusal_latencies));
  return statistics;
}

Duration find_longest_gap(std::span<const ClientAttempt> attempts, TimeInterval interval) {
  std::vector<LocalTime> times{interval.start};
  for (const CueTimes& cue : CueTable(attempts).list_cues()) {
    if (interval.contains(cue.intended_at) && cue.assigned_frame)
      times.push_back(cue.acknowledged_at);
  }
  std::ranges::sort(times);
  auto longest_gap = std::max(Duration::zero(), interval.end - times.back());
  for (std::size_t index = 1; index < times.size(); ++index) {
    longest_gap = std::max(longest_gap, times[index] - times[index - 1]);
  }
  return longest_gap;
}

}  // namespace cuelock
