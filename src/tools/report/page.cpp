// Builds the data for page.mustache. This file writes no markup, and the template escapes every
// value, so users' text stays text.

#include "report/page.h"

#include <fmt/format.h>

#include <kainjow/mustache.hpp>

#include "api/reply_json.h"
#include "base/invariant.h"
#include "report/plot.h"
#include "report/wall_clock.h"
#include "verify/miss_format.h"
#include "verify/report_format.h"

namespace cuelock::report {
namespace {

using Data = kainjow::mustache::data;
using Object = kainjow::mustache::object;
using List = kainjow::mustache::list;

constexpr auto kEmbeddedFiles = std::to_array<std::pair<std::string_view, std::string_view>>({
#include "page_template.inc"
});

/// Indexed by the alternative of Command.
constexpr std::array kCommandNames{"cue", "cancel", "service", "media", "transport", "show", "rig"};
static_assert(kCommandNames.size() == std::variant_size_v<Command>);

std::string format_count(std::int64_t count) {
  return fmt::format("{}", fmt::group_digits(count));
}

List encode_list(const auto& elements, const auto& encode_element) {
  List list;
  for (const auto& element : elements) list.emplace_back(encode_element(element));
  return list;
}

Object encode_mark(const AxisMark& mark) {
  return {{"position", fmt::format("{:.1f}", mark.position)}, {"label", mark.label}};
}

Object encode_table(std::int64_t total_count, const List& rows) {
  return {{"total_count", format_count(total_count)},
          {"row_count", format_count(std::ssize(rows))},
          {"truncated", total_count > std::ssize(rows)},
          {"has_rows", !rows.empty()},
          {"rows", rows}};
}

Object encode_promise(const PromiseResult& promise) {
  return {{"name", promise.name},
          {"title", promise.title},
          {kPromiseStatusNames.at(static_cast<std::size_t>(promise.status)), true},
          {"summary", promise.summary}};
}

Object encode_violations(const std::pair<const Check, Violations>& entry) {
  return {{"name", std::string(get_check_name(entry.first))},
          {"count", format_count(entry.second.count)},
          {"examples", encode_list(entry.second.examples, std::identity())}};
}

Object encode_defects(const DefectCounts& defects) {
  return {{"any", format_count(defects.any)},
          {"split", format_count(defects.split)},
          {"blank", format_count(defects.blank)},
          {"rewound", format_count(defects.rewound)},
          {"skipped", format_count(defects.skipped)},
          {"wrong_content", format_count(defects.wrong_content)},
          {"late", format_count(defects.late)}};
}

struct PageEncoder {
  const PerformanceSummary& summary;
  const VerificationReport& verification;
  const CueLabels& labels;
  const Rig& rig;
  TimeAxis axis{summary.performance.start_frame, summary.last_frame, rig.frame_rate};

  [[nodiscard]] Object encode_request(const verify::LoggedRequest& logged) const {
    const StampedRequest& stamped = logged.stamped;
    const auto deferral = stamped.assigned_frame - stamped.requested_frame;
    Object row{{"time", logged.is_timed() ? axis.format_time(stamped.received_frame) : ""},
               {"request_id", stamped.request.request_id},
               {"console", stamped.request.console},
               {"requested_frame", fmt::to_string(stamped.requested_frame.value)},
               {"assigned_frame", fmt::to_string(stamped.assigned_frame.value)}};
    if (deferral > 0) row.emplace("deferral", format_count(deferral));
    if (logged.refused) row.emplace("reason", std::string(get_reason_code(logged.refusal_reason)));
    const auto add_operation = [&](const auto& operation) {
      const auto label =
          labels.find_label(operation.list, operation.cue_number, logged.position.index);
      row.insert({{"verb", std::string(get_verb_name(operation.verb))},
                  {"list", operation.list},
                  {"cue_number", operation.cue_number},
                  {"label", label}});
    };
    if (!logged.get_operations().empty()) {
      add_operation(logged.get_operations().front());
    } else if (const auto* command = std::get_if<TransportCommand>(&stamped.request.command)) {
      add_operation(command->operations.at(0));
    } else {
      row.emplace("verb", kCommandNames.at(stamped.request.command.index()));
    }
    return row;
  }

  /// Each table has its key set, by which the template selects the heading.
  [[nodiscard]] List encode_request_tables() const {
    const std::array tables{std::pair{"deferrals", &summary.deferrals},
                            std::pair{"refusals", &summary.refusals},
                            std::pair{"unconfirmed", &summary.unconfirmed_requests},
                            std::pair{"transport", &summary.transport_commands}};
    return encode_list(tables, [&](const auto& entry) {
      const auto [key, table] = entry;
      const auto rows =
          encode_list(table->rows, std::bind_front(&PageEncoder::encode_request, this));
      Object object = encode_table(table->total_count, rows);
      object.insert({{"key", key}, {key, true}});
      return object;
    });
  }

  [[nodiscard]] Object encode_missed_cue(const MissedCue& cue) const {
    const auto names = list_surface_names(cue, verification.misses);
    return {{"time", axis.format_time(cue.frame)},
            {"frame", fmt::to_string(cue.frame.value)},
            {"verb", cue.command},
            {"list", cue.list},
            {"cue_number", cue.cue_number},
            {"label", labels.find_label(cue.list, cue.cue_number, cue.log_index)},
            {"request_id", cue.request_id},
            {"all_surfaces", cue.surfaces == rig.get_all_surfaces()},
            {"surfaces", fmt::to_string(fmt::join(names, ", "))},
            {"cause", describe_miss_cause(cue.cause).description},
            {"acknowledged", cue.acknowledged}};
  }

  [[nodiscard]] Object encode_miss_table(const std::string& key, const MissedCueList& list) const {
    const auto cues = std::span(list.cues).first(std::min(list.cues.size(), kMaxRowCount));
    const auto rows = encode_list(cues, std::bind_front(&PageEncoder::encode_missed_cue, this));
    Object object = encode_table(list.total_count, rows);
    object.insert({{"key", key}, {key, true}});
    return object;
  }

  [[nodiscard]] Object encode_takeovers() const {
    const auto encode_takeover = [&](const ObservedTakeover& takeover) {
      return Object{{"time", axis.format_time(takeover.tick)},
                    {"position", fmt::format("{:.1f}", axis.get_position(takeover.tick))},
                    {"frame", fmt::to_string(takeover.tick.value)},
                    {"surface", rig.surfaces.at(takeover.surface.value).name},
                    {"player", rig.get_node_name(takeover.player)},
                    {"epoch", fmt::to_string(takeover.epoch.value)},
                    {"blank_tick_count", format_count(takeover.blank_tick_count)},
                    {"after_dark", takeover.after_dark}};
    };
    const TickFigures& ticks = verification.ticks;
    return encode_table(ticks.takeover_count, encode_list(ticks.takeovers, encode_takeover));
  }

  [[nodiscard]] Object encode_exclusions() const {
    const auto encode_exclusion = [&](const SinkExclusion& exclusion) {
      const auto& readmission = exclusion.readmission_frame;
      return Object{{"time", axis.format_time(exclusion.frame)},
                    {"frame", fmt::to_string(exclusion.frame.value)},
                    {"sink", exclusion.sink_name},
                    {"readmission_time", readmission ? axis.format_time(*readmission) : ""}};
    };
    return encode_table(static_cast<std::int64_t>(verification.exclusion_count),
                        encode_list(verification.exclusions, encode_exclusion));
  }

  [[nodiscard]] Object encode_blank_intervals() const {
    const auto encode_interval = [&](const ObservedBlankInterval& interval) {
      return Object{{"time", axis.format_time(interval.first_tick)},
                    {"frame", fmt::to_string(interval.first_tick.value)},
                    {"surface", rig.surfaces.at(interval.surface.value).name},
                    {"blank_tick_count", format_count(interval.tick_count)}};
    };
    const TickFigures& ticks = verification.ticks;
    return encode_table(ticks.blank_interval_count,
                        encode_list(ticks.blank_intervals, encode_interval));
  }

  [[nodiscard]] Object encode_plot(const std::string& key, const TimeSeries& series) const {
    const Plot plot = draw_plot(series, axis);
    const SampleSummary total = series.compute_total();
    return {{key, true},
            {"has_samples", total.count > 0},
            {"sample_count", format_count(total.count)},
            {"mean", fmt::format("{:.2f}", total.get_mean())},
            {"maximum", fmt::format("{:.1f}", total.max)},
            {"mean_path", plot.mean_path},
            {"maximum_path", plot.maximum_path},
            {"value_marks", encode_list(plot.value_marks, encode_mark)}};
  }

  /// Empty if the time of day of `frame` is unknown.
  [[nodiscard]] std::string format_wall_clock(ShowFrame frame, std::string_view pattern) const {
    const auto time = find_wall_time(summary.clock_bounds, rig.frame_rate.get_frame_start(frame));
    return time ? format_wall_time(*time, pattern) : "";
  }

  [[nodiscard]] Object encode_overview() const {
    const auto first_tick = verification.ticks.first_tick.value_or(axis.first_frame);
    const auto encode_event = [&](const ShowEvent& event) {
      const auto frame = event.is_lower_bound ? std::max(event.frame, first_tick) : event.frame;
      const auto time_of_day = format_wall_clock(frame, "%T");
      return Object{{"time_of_day", time_of_day},
                    {"has_time_of_day", !time_of_day.empty()},
                    {"time", axis.format_time(frame)},
                    {"is_lower_bound", event.is_lower_bound},
                    {"description", event.description}};
    };
    const auto events = summary.events.list_events(verification, rig);
    const auto format_date = [&](ShowFrame frame) {
      const auto date = format_wall_clock(frame, "%A %F, %T %Z");
      return date.empty() ? "an unknown date and time" : date;
    };
    const auto& show_name = summary.events.get_show_name();
    return {{"show_name", show_name.empty() ? "Unnamed show" : show_name},
            {"start", format_date(first_tick)},
            {"end", format_date(axis.last_frame)},
            {"events", encode_list(events, encode_event)},
            {"truncated", summary.events.is_truncated(verification)}};
  }

  [[nodiscard]] Object encode_page() const {
    const TickFigures& ticks = verification.ticks;
    const MissFigures& misses = verification.misses;
    const auto& leads = verification.cues.lead_frames;
    const auto encode_gap = [&](const RecordingGap& gap) {
      return Object{{"time", axis.format_time(gap.last_tick)},
                    {"count", format_count(gap.next_tick - gap.last_tick - 1)},
                    {"sink_restarted", gap.sink_restarted},
                    {"has_min_outage", gap.min_outage.has_value()},
                    {"min_outage", fmt::format("{:.1f} s", gap.min_outage.value_or(0s) / 1.0s)}};
    };
    const auto& blackouts = verification.blackouts;
    const auto listed_blackouts =
        std::span(blackouts).first(std::min(blackouts.size(), kMaxListedEvents));
    const auto encode_blackout = [&](const Blackout& blackout) {
      return Object{{"time", axis.format_time(blackout.first_tick)},
                    {"description", describe_blackout(blackout)}};
    };
    const auto encode_refusal_count = [](const auto& entry) {
      return Object{{"name", std::string(get_reason_code(entry.first))},
                    {"count", format_count(entry.second)}};
    };
    return {{"performance_number", fmt::to_string(summary.performance.number)},
            {"performance_name", summary.performance.name},
            {"overview", encode_overview()},
            {"duration", axis.format_time(axis.last_frame + 1)},
            {"first_frame", fmt::to_string(axis.first_frame.value)},
            {"last_frame", fmt::to_string(axis.last_frame.value)},
            {"surface_count", fmt::to_string(rig.surfaces.size())},
            {"frame_rate", format_frame_rate(rig.frame_rate)},
            {"lead_frames", leads.empty() ? fmt::to_string(rig.lead_frames)
                                          : fmt::to_string(fmt::join(leads, " and "))},
            {kShowResultNames.at(static_cast<std::size_t>(verification.get_result())), true},
            {"interruptions", verification.describe_interruptions()},
            {"blackouts",
             encode_table(std::ssize(blackouts), encode_list(listed_blackouts, encode_blackout))},
            {"incomplete", verification.incomplete},
            {"first_tick", fmt::to_string(ticks.first_tick.value_or(axis.first_frame).value)},
            {"promises", encode_list(verification.evaluate_promises(), encode_promise)},
            {"violations", encode_list(verification.violations, encode_violations)},
            {"warnings", encode_list(verification.warnings, std::identity())},
            {"gaps", encode_table(ticks.gap_count, encode_list(ticks.gaps, encode_gap))},
            {"tick_count", format_count(ticks.tick_count)},
            {"muted_tick_count", format_count(summary.muted_tick_count)},
            {"has_defects", ticks.defects.any > 0},
            {"defect_quantity", format_quantity(ticks.defects.any, "defective tick")},
            {"defects", encode_defects(ticks.defects)},
            {"defect_count_outside_stalls", format_count(ticks.defects_outside_stalls.any)},
            {"max_takeover_blank_ticks", format_count(ticks.max_blank_ticks_before_takeover)},
            {"acknowledged_count", format_count(verification.cues.acknowledged_count)},
            {"cancelled_count", format_count(verification.cues.cancelled_count)},
            {"deferred_count", format_count(verification.cues.deferred_count)},
            {"max_deferral_frames", format_count(verification.cues.max_deferral_frames)},
            {"refused_count", format_count(summary.refusals.total_count)},
            {"refusal_counts", encode_list(summary.refusal_counts, encode_refusal_count)},
            {"has_missed_cues", misses.missed.total_count > 0},
            {"missed_count", format_count(misses.missed.total_count)},
            {"unverified_count", format_count(misses.unverified.total_count)},
            {"miss_tables", List{encode_miss_table("missed", misses.missed),
                                 encode_miss_table("unverified", misses.unverified)}},
            {"takeovers", encode_takeovers()},
            {"has_pairs", rig.has_sink_pairs()},
            {"pairs", encode_list(verification.pairs, describe_pair)},
            {"exclusions", encode_exclusions()},
            {"blank_intervals", encode_blank_intervals()},
            {"request_tables", encode_request_tables()},
            {"time_marks", encode_list(axis.list_marks(), encode_mark)},
            {"plots", List{encode_plot("cue_latency", summary.cue_latency),
                           encode_plot("acknowledgement_latency", summary.acknowledgement_latency),
                           encode_plot("tick_lateness", summary.tick_lateness)}}};
  }
};

}  // namespace

std::string render_page(const PerformanceSummary& summary, const VerificationReport& verification,
                        const CueLabels& labels, const Rig& rig) {
  kainjow::mustache::mustache page_template{std::string(kEmbeddedFiles[0].second)};
  CUELOCK_INVARIANT(page_template.is_valid());
  return page_template.render(Data(PageEncoder{summary, verification, labels, rig}.encode_page()));
}

}  // namespace cuelock::report
