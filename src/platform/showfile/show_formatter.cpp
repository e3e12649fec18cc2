// The text is written directly, because the formatter of toml++ sorts keys alphabetically.

#include <fmt/format.h>

#include <boost/algorithm/string/split.hpp>

#include "base/hash.h"
#include "showfile/action_fields.h"
#include "showfile/field_values.h"
#include "showfile/show_file.h"
#include "showfile/show_names.h"

namespace cuelock {
namespace {

/// Together these keep every line within the reader's limit on dots.
constexpr std::size_t kMaxLiteralDotCount = 30;
constexpr std::size_t kMaxStringsPerLine = 8;

std::string format_string(std::string_view value) {
  std::string text = "\"";
  std::size_t dot_count = 0;
  for (const unsigned char byte : value) {
    if (std::iscntrl(byte) != 0 || (byte == '.' && ++dot_count > kMaxLiteralDotCount)) {
      text += byte == '\n' ? "\\n" : fmt::format("\\u{:04X}", byte);
    } else {
      if (byte == '"' || byte == '\\') text += '\\';
      text += static_cast<char>(byte);
    }
  }
  return text + '"';
}

std::string format_strings(std::vector<std::string> values) {
  for (std::string& value : values) value = format_string(value);
  if (values.size() == 1) return values.front();
  if (values.size() <= kMaxStringsPerLine) return fmt::format("[{}]", fmt::join(values, ", "));
  return fmt::format("[\n  {},\n]", fmt::join(values, ",\n  "));
}

/// Seconds if three decimals are exact, and otherwise frames.
std::string format_time(std::int64_t frame_count, FrameRate rate) {
  const auto dividend = __int128_t{frame_count} * rate.denominator * 1000;
  if (dividend % rate.numerator != 0) return fmt::format("\"{}f\"", frame_count);
  const auto milliseconds = static_cast<std::int64_t>(dividend / rate.numerator);
  return fmt::to_string(static_cast<double>(milliseconds) / 1000);
}

/// Whether `next` follows `previous` both in the rig and by the number in its name.
bool is_successor(SurfaceId previous, SurfaceId next, const Rig& rig) {
  const auto [prefix, number] = split_numbered_name(rig.surfaces.at(previous.value).name);
  return next == previous + 1 &&
         split_numbered_name(rig.surfaces.at(next.value).name) == std::pair(prefix, number + 1);
}

/// Only a long run of consecutive numbers becomes a range, which the parser refuses on a rig whose
/// order changes its meaning.
std::string format_surface_set(const SurfaceSet& surfaces, const SurfaceNames& typed_names,
                               const Rig& rig) {
  std::vector<std::string> names;
  if (!typed_names.empty())
    return format_strings(boost::split(names, typed_names, [](char byte) { return byte == ' '; }));
  const auto ids = surfaces.to_vector();
  for (std::size_t first = 0; first < ids.size(); ++first) {
    std::size_t last = first;
    while (last + 1 < ids.size() && is_successor(ids[last], ids[last + 1], rig)) ++last;
    if (last - first < kMaxStringsPerLine || is_ambiguous_range(ids[first], ids[last], rig)) {
      last = first;
    }
    std::string& name = names.emplace_back(rig.surfaces.at(ids[first].value).name);
    // Only a range can address a surface that is itself named "all".
    if (last == first && name != kAllSurfacesName) continue;
    name.append(kRangeSeparator).append(rig.surfaces.at(ids[last].value).name);
    first = last;
  }
  return format_strings(std::move(names));
}

/// For a show that does not have the names.
SurfaceNames infer_surface_names(const SurfaceSet& surfaces,
                                 const std::vector<SurfaceGroup>& groups, const Rig& rig) {
  const auto group = std::ranges::find(groups, surfaces, &SurfaceGroup::surfaces);
  if (group != groups.end()) return group->name;
  // Such a show was loaded before any surface was added.
  return SurfaceNames(surfaces == rig.get_initial_surfaces() ? kAllSurfacesName : "");
}

std::string format_action(const Action& action, const SurfaceNames& surface_names, const Rig& rig) {
  std::string text =
      fmt::format("{{ type = \"{}\", surfaces = {}, layer = {}",
                  kActionNames.at(static_cast<std::size_t>(action.type)),
                  format_surface_set(action.surfaces, surface_names, rig), action.layer);
  if (action.type == ActionType::kPlay) {
    text += ", asset = " + format_string(rig.assets.at(action.asset.value).name);
  }
  if (action.loop) text += ", loop = true";
  if (action.type == ActionType::kSeek || action.position_frames != 0) {
    text += ", position = " + format_time(action.position_frames, rig.frame_rate);
  }
  if (action.type == ActionType::kFade)
    text += fmt::format(", opacity = {}", encode_opacity(action.opacity));
  if (action.type == ActionType::kFade || action.duration_frames != 0)
    text += ", duration = " + format_time(action.duration_frames, rig.frame_rate);
  if (!action.region.is_whole())
    text += fmt::format(", region = [{}]", fmt::join(encode_region(action.region), ", "));
  return text + " }";
}

void append_key(std::string& text, std::string_view key, std::string_view value) {
  text.append(key).append(" = ").append(value).append("\n");
}

void append_cue(std::string& text, const ShowCue& cue, TimecodeRate timecode_rate, const Show& show,
                const Rig& rig) {
  text += "\n[[lists.cues]]\n";
  append_key(text, "number", format_string(cue.number));
  if (!cue.label.empty()) append_key(text, "label", format_string(cue.label));
  if (cue.timecode_frame) {
    append_key(text, "timecode",
               format_string(format_timecode({timecode_rate, *cue.timecode_frame})));
  }
  if (cue.pre_wait_frames != 0) {
    append_key(text, "pre_wait", format_time(cue.pre_wait_frames, rig.frame_rate));
  }
  if (cue.continuation != Continuation::kNone) {
    append_key(text, "continuation", format_string(get_continuation_name(cue.continuation)));
  }
  if (cue.post_wait_frames != 0) {
    append_key(text, "post_wait", format_time(cue.post_wait_frames, rig.frame_rate));
  }
  if (cue.is_disabled) append_key(text, "disabled", "true");
  text += "actions = [";
  const auto& actions = cue.get_authored_actions();
  for (std::size_t index = 0; index < actions.size(); ++index) {
    const Action& action = actions[index];
    const auto names = cue.surface_names.empty()
                           ? infer_surface_names(action.surfaces, show.surface_groups, rig)
                           : cue.surface_names[index];
    text += "\n  " + format_action(action, names, rig) + ",";
  }
  text += actions.empty() ? "]\n" : "\n]\n";
}

}  // namespace

std::string format_show(const Show& show, const Rig& rig, std::string_view base_revision) {
  std::string text = fmt::format("version = {}\n", kShowFileVersion);
  if (!base_revision.empty()) append_key(text, "base_revision", format_string(base_revision));
  if (!show.name.empty()) append_key(text, "name", format_string(show.name));
  for (const SurfaceGroup& group : show.surface_groups) {
    text += "\n[[surface_groups]]\n";
    append_key(text, "name", format_string(group.name));
    const auto names = group.surface_names.value_or(infer_surface_names(group.surfaces, {}, rig));
    append_key(text, "surfaces", format_surface_set(group.surfaces, names, rig));
  }
  for (const ConsoleGroup& group : show.console_groups) {
    text += "\n[[console_groups]]\n";
    append_key(text, "name", format_string(group.name));
    append_key(text, "consoles", format_strings(group.consoles));
  }
  for (const CueList& list : show.lists) {
    text += "\n[[lists]]\n";
    append_key(text, "name", format_string(list.name));
    if (!list.timecode_source.empty()) {
      append_key(text, "timecode_source", format_string(list.timecode_source));
      append_key(text, "timecode_rate", format_string(get_rate_name(list.timecode_rate)));
    }
    for (const ShowCue& cue : list.cues) append_cue(text, cue, list.timecode_rate, show, rig);
  }
  return text;
}

std::string compute_revision(const Show& show, const Rig& rig) {
  return fmt::format("{:016x}", hash_bytes(format_show(show, rig.revert_names())));
}

}  // namespace cuelock
