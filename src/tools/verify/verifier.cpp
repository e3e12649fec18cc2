#include "verify/verifier.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "verify/checks/history_checks.h"
#include "verify/checks/log_checks.h"
#include "verify/performances.h"
#include "wire/operation_codec.h"

namespace cuelock {
namespace {

/// The first tick of a new cluster is a few frames after frame 0.
constexpr Duration kMaxFirstTickDelay = 1s;
/// A time service slews the clock of the recording, but not the show clock.
constexpr Duration kMaxOriginDrift = 2ms;

std::vector<std::size_t> list_abandoned_pairs(const SinkRound& round, const Rig& rig) {
  std::vector<std::size_t> pairs(round.epochs.size());
  std::iota(pairs.begin(), pairs.end(), 0);
  for (const SinkMember& member : round.members) std::erase(pairs, rig.get_pair(member.sink));
  return pairs;
}

std::deque<std::pair<LogIndex, Reschedule>> list_abandoning_rounds(const VerifierInput& evidence) {
  std::deque<std::pair<LogIndex, Reschedule>> rounds;
  if (!evidence.rig.has_sink_pairs()) return rounds;
  const Log& log = verify::select_authoritative_log(evidence.logs);
  for (LogIndex index(1); index <= log.get_last_index(); ++index) {
    const Operation operation = decode_entry(log.get_entry(index));
    const auto* reschedule = std::get_if<Reschedule>(&operation);
    if (reschedule != nullptr && reschedule->sinks &&
        !list_abandoned_pairs(*reschedule->sinks, evidence.rig).empty())
      rounds.emplace_back(index, *reschedule);
  }
  return rounds;
}

}  // namespace

Verifier::Verifier(VerifierInput evidence)
    : evidence_(std::move(evidence)),
      report_{.performances = verify::list_performances(evidence_.logs)},
      abandoning_rounds_(list_abandoning_rounds(evidence_)),
      interpreter_(verify::select_authoritative_log(evidence_.logs), report_) {}

Result<RecordedPerformance> Verifier::select_performance(std::int64_t number) {
  const auto& performances = report_.performances;
  if (number < 1 || number > std::ssize(performances)) {
    return make_error("performance is {}, but the log has performances 1 to {}", number,
                      performances.size());
  }
  return report_.selected_performance.emplace(performances[number - 1]);
}

const RecordedPerformance& Verifier::select_range(RecordedPerformance range) {
  range.number = report_.performances.back().number;
  range.name = report_.performances.back().name;
  return report_.selected_performance.emplace(std::move(range));
}

void Verifier::begin_sink_run(SinkMarker marker) {
  if (marker == SinkMarker::kPossiblyLost) interpreter_.permit_revocation();
  tick_checker_.begin_sink_run();
  is_new_sink_run_ = true;
}

void Verifier::omit_later_ticks() {
  interpreter_.permit_revocation();
  first_omitted_tick_ = last_tick_ + 1;
}

void Verifier::check_tick(const ClosedTick& tick, std::int64_t dropped_count) {
  track_tick(tick);
  tick_checker_.check_tick(tick, dropped_count);
}

void Verifier::check_displayed_tick(DisplayedTick displayed) {
  if (displayed.follows_outage) begin_sink_run(SinkMarker::kKept);
  track_tick(displayed.tick);
  tick_checker_.advance_release(displayed.tick.release_index);
  blank_abandoned_pairs(displayed);
  tick_checker_.check_tick(displayed.tick, displayed.dropped_count, &displayed);
}

void Verifier::blank_abandoned_pairs(DisplayedTick& displayed) {
  const Rig& rig = evidence_.rig;
  for (; !abandoning_rounds_.empty(); abandoning_rounds_.pop_front()) {
    const auto& [index, reschedule] = abandoning_rounds_.front();
    const SinkRound& round = reschedule.sinks.value();
    const LogIndex release_index = displayed.tick.release_index;
    // No other pair may be presenting, so that no tick has the round's release. Its frames are
    // comparable only within an era.
    const bool is_due = release_index >= round.release.index && round.era != round.position &&
                        reschedule.decision_frame > ShowFrame() &&
                        displayed.tick.tick >= reschedule.frame;
    if (release_index < index && !is_due) break;
    for (const auto pair : list_abandoned_pairs(round, rig))
      abandoned_epochs_[pair] = round.epochs[pair];
  }
  for (SinkTick& output : displayed.outputs) {
    if (output.tick.sink_epoch >= abandoned_epochs_[rig.get_pair(output.sink)]) continue;
    output.is_current = false;
    std::erase_if(displayed.tick.records, [&](const ClassifiedRecord& classified) {
      return displayed.sources[rig.get_surface(classified.player).value] == output.sink;
    });
    std::ranges::replace(displayed.sources, output.sink, std::optional<NodeId>());
  }
}

void Verifier::track_tick(const ClosedTick& tick) {
  if (std::exchange(is_new_sink_run_, false)) sink_run_starts_.insert(tick.tick);
  last_tick_ = tick.tick;
  track_sink_clock(tick);
}

void Verifier::track_sink_clock(const ClosedTick& tick) {
  const LocalTime previous_time = std::exchange(last_tick_time_, tick.presented_at);
  const ShowTime tick_start = evidence_.rig.frame_rate.get_frame_start(tick.tick);
  const LocalTime origin = tick.presented_at - tick.lateness - tick_start.time_since_epoch();
  if (sink_clocks_.empty()) {
    sink_clocks_.push_back({{tick.presented_at, LocalTime::max()}, origin});
  } else if (std::chrono::abs(origin - sink_clocks_.back().origin) > kMaxOriginDrift) {
    sink_clocks_.back().interval.end = tick.presented_at;
    sink_clocks_.push_back({{previous_time, LocalTime::max()}, origin});
  }
}

VerificationReport Verifier::finish_report() {
  tick_checker_.finish_recording(verify::find_stored_release(evidence_.logs));
  verify::check_log_agreement(evidence_, report_);
  const LogIndex majority_index = verify::find_majority_index(evidence_.logs);
  verify::check_logged_requests(evidence_, interpreter_, sink_run_starts_, first_omitted_tick_,
                                majority_index, report_);
  verify::check_history(evidence_.history, interpreter_, majority_index, report_);
  verify::check_request_reuse(evidence_, interpreter_, sink_clocks_, report_);
  for (const std::int64_t lead_frames : report_.cues.lead_frames) {
    if (lead_frames == evidence_.rig.lead_frames) continue;
    report_.warnings.push_back(fmt::format("cues ran with lead_frames {}; cluster.toml now has {}",
                                           lead_frames, evidence_.rig.lead_frames));
  }
  report_missing_frame_logs();
  if (!tick_checker_.has_presented_frame()) report_empty_recording();
  return report_;
}

void Verifier::report_missing_frame_logs() {
  const auto performance = report_.selected_performance.value_or(RecordedPerformance());
  std::optional<ShowFrame> first_tick;
  if (!sink_run_starts_.empty()) first_tick = *sink_run_starts_.begin();
  if (first_tick && *first_tick <= performance.start_frame) return;
  const auto add_cause = [&](std::string_view cause) {
    report_.incomplete = report_.lacks_earlier_frame_logs = true;
    report_.warnings.push_back(fmt::format("the first ticks are not checked: {}", cause));
  };
  if (evidence_.frame_logs_rotated) {
    add_cause("the oldest frame logs were removed to keep within frame_log_budget_mb");
    if (report_.selected_performance) report_.lacks_ticks = true;
  }
  const bool has_first_sink_run =
      first_tick && first_tick->value <= evidence_.rig.frame_rate.count_frames(kMaxFirstTickDelay);
  if (!has_first_sink_run &&
      interpreter_.is_sink_replaced_after(evidence_.rig, performance.start_index)) {
    add_cause(
        "the sink was replaced, and its former host has their frame logs; deployment.md says how "
        "to add them");
    report_.lacks_ticks = true;
  }
  if (report_.lacks_earlier_frame_logs || !report_.selected_performance || !first_tick) return;
  // A request runs only while a sink does, so an earlier one proves that frame logs are missing.
  const auto& requests = interpreter_.get_requests();
  if (std::any_of(requests.lower_bound(performance.start_index), requests.end(),
                  [&](const auto& entry) {
                    const verify::LoggedRequest& logged = entry.second;
                    return logged.acknowledged && logged.is_timed() &&
                           logged.stamped.assigned_frame < *first_tick;
                  })) {
    add_cause("their frame logs are missing, as after a change of the sink's disk or host");
    report_.lacks_ticks = true;
  }
}

void Verifier::report_empty_recording() {
  if (const auto& performance = report_.selected_performance;
      performance && !sink_run_starts_.empty()) {
    // An ended performance may have lost all its ticks for a cause that has its own warning.
    if (report_.lacks_earlier_frame_logs && performance->end_frame && report_.ticks.tick_count == 0)
      return;
    if (evidence_.is_live_copy && performance->start_frame > last_tick_) {
      report_.incomplete = report_.lacks_ticks = true;
      report_.warnings.emplace_back("the performance started after the frame logs were copied");
      return;
    }
  }
  report_.add_violation(Check::kEmptyRecording, "the recording has {} ticks and no presented frame",
                        report_.ticks.tick_count);
}

void Verifier::visit_requests(const RequestObserver& observe_request) const {
  for (const auto& [index, logged] : interpreter_.get_requests()) {
    if (report_.is_selected(index)) observe_request(logged);
  }
}

}  // namespace cuelock
