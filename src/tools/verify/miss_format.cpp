#include "verify/miss_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/value.hpp>
#include <span>

#include "verify/report.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxMissedLineCount = 200;
constexpr std::size_t kMaxUnverifiedLineCount = 20;
constexpr std::size_t kMaxSurfaceNamesPerLine = 8;

/// For example: cue 12 of list "main" (request "foh-17", acknowledged).
std::string format_cue_identity(const MissedCue& cue) {
  const auto list_cue =
      cue.list.empty() ? "" : fmt::format(" {} of list {:?}", cue.cue_number, cue.list);
  const auto entry = cue.request_id.empty() ? fmt::format("index {}", cue.log_index.value)
                                            : fmt::format("request {:?}", cue.request_id);
  return fmt::format("{}{} ({}, {})", cue.command, list_cue, entry,
                     cue.acknowledged ? "acknowledged" : "not acknowledged");
}

std::string format_missed_surfaces(const MissedCue& cue, const MissFigures& misses) {
  const auto names = list_surface_names(cue, misses);
  if (names.size() <= kMaxSurfaceNamesPerLine) return fmt::to_string(fmt::join(names, ", "));
  if (names.size() == misses.surface_names.size())
    return fmt::format("all {} surfaces", names.size());
  return fmt::format("{} and {} more",
                     fmt::join(std::span(names).first(kMaxSurfaceNamesPerLine), ", "),
                     names.size() - kMaxSurfaceNamesPerLine);
}

std::string format_cue_lines(std::string_view label, const MissedCueList& list,
                             std::size_t max_line_count, const MissFigures& misses) {
  const auto cues = std::span(list.cues).first(std::min(list.cues.size(), max_line_count));
  std::string text;
  for (const MissedCue& cue : cues) {
    text += fmt::format("{:<17}frame {}: {} on {}: {}\n", label, cue.frame.value,
                        format_cue_identity(cue), format_missed_surfaces(cue, misses),
                        describe_miss_cause(cue.cause).description);
  }
  if (const auto omitted_count = list.total_count - std::ssize(cues); omitted_count > 0)
    text += fmt::format("{:<17}and {} more; see --json\n", label, omitted_count);
  return text;
}

boost::json::array encode_missed_cues(const MissedCueList& list, const MissFigures& misses) {
  boost::json::array cues;
  for (const MissedCue& cue : list.cues) {
    const auto names = list_surface_names(cue, misses);
    boost::json::object object{{"request_id", cue.request_id},
                               {"log_index", cue.log_index.value},
                               {"command", cue.command},
                               {"frame", cue.frame.value},
                               {"surfaces", boost::json::array(names.begin(), names.end())},
                               {"cause", describe_miss_cause(cue.cause).name},
                               {"acknowledged", cue.acknowledged}};
    if (!cue.list.empty()) object.insert({{"list", cue.list}, {"cue_number", cue.cue_number}});
    cues.push_back(std::move(object));
  }
  return cues;
}

}  // namespace

std::vector<std::string> list_surface_names(const MissedCue& cue, const MissFigures& misses) {
  std::vector<std::string> names;
  cue.surfaces.visit_members(
      [&](SurfaceId surface) { names.push_back(misses.surface_names.at(surface.value)); });
  return names;
}

std::string format_miss_lines(const MissFigures& misses) {
  return format_cue_lines("Missed cue", misses.missed, kMaxMissedLineCount, misses) +
         format_cue_lines("Unverified cue", misses.unverified, kMaxUnverifiedLineCount, misses);
}

boost::json::object encode_misses(const MissFigures& misses) {
  return {{"missed_count", misses.missed.total_count},
          {"missed_cues", encode_missed_cues(misses.missed, misses)},
          {"unverified_count", misses.unverified.total_count},
          {"unverified_cues", encode_missed_cues(misses.unverified, misses)}};
}

}  // namespace cuelock
