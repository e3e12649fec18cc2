#include "verify/report_format.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "verify/miss_format.h"

namespace cuelock {
namespace {

namespace json = boost::json;

/// The text report lists this many gaps and this many warnings.
constexpr std::size_t kMaxTextListLength = 10;

std::string format_promises(const VerificationReport& report) {
  constexpr std::array kStatusLabels{"held", "VIOLATED", "no evidence", "MISSED"};
  std::string text;
  for (const auto& [name, title, status, summary] : report.evaluate_promises()) {
    text += fmt::format("{}  {:<11}  {}\n{:17}{}\n", name,
                        kStatusLabels.at(static_cast<std::size_t>(status)), title, "", summary);
  }
  for (const auto& [check, violations] : report.violations) {
    text += fmt::format("\n{} ({}):\n", get_check_name(check), violations.count);
    for (const auto& example : violations.examples) text += fmt::format("  {}\n", example);
  }
  return text;
}

std::string format_defects(const DefectCounts& defects) {
  return fmt::format("{} (split {}, blank {}, rewound {}, skipped {}, wrong content {}, late {})",
                     defects.any, defects.split, defects.blank, defects.rewound, defects.skipped,
                     defects.wrong_content, defects.late);
}

template <typename... Arguments>
std::string format_row(std::string_view label, fmt::format_string<Arguments...> format,
                       Arguments&&... arguments) {
  return fmt::format("{:<17}{}\n", label,
                     fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <typename Element, typename Formatter>
std::string format_list(std::string_view label, const std::vector<Element>& elements,
                        Formatter format_element, std::size_t unlisted_count = 0) {
  std::string text;
  for (std::size_t index = 0; index < std::min(elements.size(), kMaxTextListLength); ++index) {
    text += format_row(label, "{}", format_element(elements[index]));
  }
  if (elements.size() > kMaxTextListLength) {
    text += format_row(label, "and {} more", elements.size() + unlisted_count - kMaxTextListLength);
  }
  return text;
}

std::string format_gap(const RecordingGap& gap) {
  if (gap.min_outage) {
    return fmt::format(
        "after tick {}: the sink was down for at least {:.1f} s; the show clock resumed at tick {}",
        gap.last_tick.value, *gap.min_outage / 1.0s, gap.next_tick.value);
  }
  return fmt::format("ticks {} to {}: {}", gap.last_tick.value + 1, gap.next_tick.value - 1,
                     gap.sink_restarted ? "the sink restarted" : "not stored in the frame log");
}

std::string format_blackout(const Blackout& blackout) {
  return fmt::format("from tick {}: {}", blackout.first_tick.value, describe_blackout(blackout));
}

std::string format_performance(const RecordedPerformance& performance) {
  return fmt::format(
      "{} {:?} from frame {}{}", performance.number, performance.name,
      performance.start_frame.value,
      performance.end_frame ? fmt::format(" to {}", performance.end_frame->value - 1) : "");
}

std::string format_performances(const VerificationReport& report) {
  if (report.performances.size() <= 1) return {};
  const auto& selected = report.selected_performance;
  return format_list("Performance", selected ? std::vector{*selected} : report.performances,
                     format_performance);
}

std::string format_figures(const VerificationReport& report) {
  const TickFigures& ticks = report.ticks;
  const CueFigures& cues = report.cues;
  return format_row(
             "Ticks",
             "{} from tick {} (start-up {}, shutdown {}); sink runs {}; missing in between {}",
             ticks.tick_count, ticks.first_tick.value_or(ShowFrame()).value,
             ticks.startup_tick_count, ticks.shutdown_tick_count, ticks.sink_run_count,
             ticks.missing_tick_count) +
         format_row("Defective ticks", "{}", format_defects(ticks.defects)) +
         format_row("  outside stalls", "{}", format_defects(ticks.defects_outside_stalls)) +
         format_row("Tick lateness", "at most {:.2f} ms",
                    std::chrono::duration<double, std::milli>(ticks.max_lateness).count()) +
         format_row("Takeovers", "{} (at most {} blank ticks each); dark intervals {}",
                    ticks.takeover_count, ticks.max_takeover_blank_ticks,
                    ticks.dark_interval_count) +
         format_row("Records", "{} presented, {} standby, {} rejected for a stale epoch",
                    ticks.presented_count, ticks.standby_count, ticks.stale_epoch_count) +
         format_row("Cues", "{} released, {} acknowledged, {} cancelled, {} refused, {} revoked",
                    cues.released_count, cues.acknowledged_count, cues.cancelled_count,
                    cues.refused_count, cues.revoked_count) +
         format_row("Deferrals", "{} (at most {} frames each)", cues.deferred_count,
                    cues.max_deferral_frames) +
         format_row("Client attempts", "{}", report.history.attempt_count) +
         format_list("Sink pair", report.pairs, describe_pair) +
         format_list("Exclusion", report.exclusions, describe_exclusion,
                     report.exclusion_count - report.exclusions.size()) +
         format_performances(report) + format_list("Blackout", report.blackouts, format_blackout) +
         format_list("Gap", ticks.gaps, format_gap, ticks.gap_count - ticks.gaps.size()) +
         format_list("Warning", report.warnings, std::identity());
}

json::object encode_defects(const DefectCounts& defects) {
  return {{"any", defects.any},         {"split", defects.split},
          {"blank", defects.blank},     {"rewound", defects.rewound},
          {"skipped", defects.skipped}, {"wrong_content", defects.wrong_content},
          {"late", defects.late}};
}

json::object encode_tick_figures(const TickFigures& ticks, const Rig& rig) {
  json::array takeovers;
  for (const ObservedTakeover& takeover : ticks.takeovers) {
    takeovers.push_back({{"surface", rig.surfaces.at(takeover.surface.value).name},
                         {"tick", takeover.tick.value},
                         {"node", rig.get_node_name(takeover.player)},
                         {"epoch", takeover.epoch.value},
                         {"blank_tick_count", takeover.blank_tick_count},
                         {"after_dark", takeover.after_dark}});
  }
  json::array gaps;
  for (const RecordingGap& gap : ticks.gaps) {
    gaps.push_back({{"last_tick", gap.last_tick.value},
                    {"next_tick", gap.next_tick.value},
                    {"sink_restarted", gap.sink_restarted}});
    if (gap.min_outage) gaps.back().as_object()["min_outage_ms"] = *gap.min_outage / 1ms;
  }
  return {{"tick_count", ticks.tick_count},
          {"sink_run_count", ticks.sink_run_count},
          {"presented_count", ticks.presented_count},
          {"standby_count", ticks.standby_count},
          {"stale_epoch_count", ticks.stale_epoch_count},
          {"defects", encode_defects(ticks.defects)},
          {"defects_outside_stalls", encode_defects(ticks.defects_outside_stalls)},
          {"startup_tick_count", ticks.startup_tick_count},
          {"shutdown_tick_count", ticks.shutdown_tick_count},
          {"dark_interval_count", ticks.dark_interval_count},
          {"cut_off_tick_count", ticks.cut_off_tick_count},
          {"max_lateness_ns", ticks.max_lateness.count()},
          {"takeover_count", ticks.takeover_count},
          {"max_takeover_blank_ticks", ticks.max_takeover_blank_ticks},
          {"takeovers", takeovers},
          {"missing_tick_count", ticks.missing_tick_count},
          {"gap_count", ticks.gap_count},
          {"gaps", gaps}};
}

json::array encode_blackouts(const std::vector<Blackout>& blackouts) {
  json::array array;
  for (const Blackout& blackout : blackouts) {
    array.push_back({{"first_tick", blackout.first_tick.value},
                     {"duration_ms", blackout.get_duration() / 1ms},
                     {"sink_down_ms", blackout.sink_down_duration / 1ms},
                     {"muted_ms", blackout.muted_duration / 1ms},
                     {"blank_ms", blackout.blank_duration / 1ms}});
  }
  return array;
}

json::object encode_sink_figures(const VerificationReport& report) {
  json::array pairs;
  for (const PairFigures& pair : report.pairs) {
    pairs.push_back({{"main", pair.main_name},
                     {"backup", pair.backup_name},
                     {"non_redundant_ms", pair.non_redundant_duration / 1ms},
                     {"max_non_redundant_ms", pair.max_non_redundant_duration / 1ms},
                     {"backup_tick_count", pair.backup_tick_count}});
  }
  json::array exclusions;
  for (const auto& [sink_name, log_index, frame, readmission_frame] : report.exclusions) {
    exclusions.push_back(
        {{"sink", sink_name}, {"log_index", log_index.value}, {"frame", frame.value}});
    if (readmission_frame)
      exclusions.back().as_object()["readmission_frame"] = readmission_frame->value;
  }
  return {
      {"pairs", pairs}, {"exclusion_count", report.exclusion_count}, {"exclusions", exclusions}};
}

json::object encode_cue_figures(const CueFigures& cues) {
  return {{"release_index", cues.release_index.value},
          {"released_count", cues.released_count},
          {"acknowledged_count", cues.acknowledged_count},
          {"observed_count", cues.observed_count},
          {"unobserved_count", cues.unobserved_count},
          {"cancelled_count", cues.cancelled_count},
          {"refused_count", cues.refused_count},
          {"deferred_count", cues.deferred_count},
          {"max_deferral_frames", cues.max_deferral_frames},
          {"revoked_count", cues.revoked_count}};
}

json::array encode_performances(const VerificationReport& report) {
  json::array performances;
  for (const RecordedPerformance& performance : report.performances) {
    json::object object{{"number", performance.number},
                        {"name", performance.name},
                        {"checked", report.is_selected(performance.start_index)},
                        {"start_frame", performance.start_frame.value}};
    if (performance.end_frame) object["end_frame"] = performance.end_frame->value;
    performances.push_back(std::move(object));
  }
  return performances;
}

}  // namespace

std::string describe_blackout(const Blackout& blackout) {
  std::vector<std::string> causes;
  for (const auto& [duration, cause] : {std::pair{blackout.sink_down_duration, "without a sink"},
                                        {blackout.muted_duration, "muted after a restart"},
                                        {blackout.blank_duration, "blank or late"}}) {
    if (duration > 0ns) causes.push_back(fmt::format("{:.2f} s {}", duration / 1.0s, cause));
  }
  return fmt::format("{:.2f} s ({})", blackout.get_duration() / 1.0s, fmt::join(causes, ", "));
}

std::string describe_pair(const PairFigures& pair) {
  return fmt::format("{} and {}: not redundant for {:.2f} s (at most {:.2f} s at once); {} from {}",
                     pair.main_name, pair.backup_name, pair.non_redundant_duration / 1.0s,
                     pair.max_non_redundant_duration / 1.0s,
                     format_quantity(pair.backup_tick_count, "tick"), pair.backup_name);
}

std::string describe_exclusion(const SinkExclusion& exclusion) {
  const auto& readmission = exclusion.readmission_frame;
  return fmt::format(
      "{} in frame {}, {}", exclusion.sink_name, exclusion.frame.value,
      readmission ? fmt::format("readmitted in frame {}", readmission->value) : "not readmitted");
}

std::string format_result(const VerificationReport& report, bool strict) {
  constexpr std::array kResultLabels{"passed", "INTERRUPTED", "FAILED"};
  const ShowResult result = report.get_result(strict);
  std::string text = kResultLabels.at(static_cast<std::size_t>(result));
  if (result == ShowResult::kPassed)
    return report.incomplete ? text + ", but the recording is INCOMPLETE" : text;
  std::vector<std::string> causes{report.describe_interruptions()};
  if (strict && report.ticks.defects_outside_stalls.any > 0)
    causes.emplace_back("defective ticks outside host stalls");
  if (report.incomplete) causes.emplace_back("the recording is INCOMPLETE");
  std::erase(causes, "");
  return causes.empty() ? text : fmt::format("{}: {}", text, fmt::join(causes, "; "));
}

std::string format_report_text(const VerificationReport& report, bool strict) {
  return format_promises(report) + "\n" + format_figures(report) +
         format_miss_lines(report.misses) +
         format_row("Verification", "{}", format_result(report, strict));
}

std::string format_report_json(const VerificationReport& report, const Rig& rig, bool strict) {
  json::object promises;
  for (const auto& [name, title, status, summary] : report.evaluate_promises()) {
    promises[name] = {{"status", kPromiseStatusNames.at(static_cast<std::size_t>(status))},
                      {"summary", summary}};
  }
  json::object violations;
  for (const auto& [check, found] : report.violations) {
    violations[get_check_name(check)] = {
        {"count", found.count},
        {"examples", json::array(found.examples.begin(), found.examples.end())}};
  }
  return json::serialize(json::object{
      {"passed", report.has_passed(strict)},
      {"result", kShowResultNames.at(static_cast<std::size_t>(report.get_result(strict)))},
      {"incomplete", report.incomplete},
      {"promises", promises},
      {"violations", violations},
      {"ticks", encode_tick_figures(report.ticks, rig)},
      {"cues", encode_cue_figures(report.cues)},
      {"blackouts", encode_blackouts(report.blackouts)},
      {"sinks", encode_sink_figures(report)},
      {"misses", encode_misses(report.misses)},
      {"history", json::object{{"attempt_count", report.history.attempt_count},
                               {"retried_request_count", report.history.retried_request_count},
                               {"cut_off_attempt_count", report.history.cut_off_attempt_count}}},
      {"performances", encode_performances(report)},
      {"warnings", json::array(report.warnings.begin(), report.warnings.end())}});
}

}  // namespace cuelock
