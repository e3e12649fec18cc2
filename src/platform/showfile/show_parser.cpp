#include <fmt/format.h>

#include <boost/algorithm/string/classification.hpp>
#include <unordered_map>

#include "parsing/table_reader.h"
#include "showfile/field_values.h"
#include "showfile/show_file.h"
#include "showfile/show_names.h"

namespace cuelock {
namespace {

/// toml++ searches all earlier arrays of tables for each [[header]], which takes quadratic time if
/// every cue has one. Inline arrays are not affected.
constexpr std::size_t kMaxActionHeaderCount = 200'000;

constexpr std::size_t kRevisionDigitCount = 16;

std::size_t count_action_headers(std::string_view text) {
  constexpr std::string_view kSuffix = "actions]]";
  std::size_t count = 0;
  for (auto offset = text.find(kSuffix); offset != std::string_view::npos;
       offset = text.find(kSuffix, offset + 1)) {
    ++count;
  }
  return count;
}

std::vector<std::string_view> list_action_keys(ActionType type) {
  switch (type) {
    case ActionType::kPlay:
      return {"type", "surfaces", "layer", "asset", "loop", "position", "position_frames"};
    case ActionType::kSeek:
      return {"type", "surfaces", "layer", "position", "position_frames"};
    case ActionType::kFade:
      return {"type", "surfaces", "layer", "opacity", "duration", "duration_frames"};
    default:
      return {"type", "surfaces", "layer"};
  }
}

std::string read_optional_text(const TableReader& table, std::string_view key) {
  return table.contains(key) ? table.get_text(key) : "";
}

class ShowParser {
 public:
  explicit ShowParser(const Rig& rig) : rig_(rig), names_(rig) {}

  Show read_show(const TableReader& root) {
    root.reject_unknown_keys(
        {"version", "base_revision", "name", "surface_groups", "console_groups", "lists"});
    Show show{.name = read_optional_text(root, "name")};
    for (const auto& table : root.get_optional_tables("surface_groups", kMaxGroupCount)) {
      table.reject_unknown_keys({"name", "surfaces"});
      show.surface_groups.push_back(
          {table.get_name("name"), read_surfaces(table), read_surface_names(table)});
      table.require_success("name", names_.add_group(show.surface_groups.back()));
    }
    for (const auto& table : root.get_optional_tables("console_groups", kMaxGroupCount)) {
      table.reject_unknown_keys({"name", "consoles"});
      show.console_groups.push_back({table.get_string("name"), table.get_strings("consoles")});
    }
    for (const auto& table : root.get_tables("lists", kMaxListCount)) {
      CueList list = read_list(table);
      if (std::ranges::count(show.lists, list.name, &CueList::name) > 0) {
        table.reject_key("name", fmt::format("is {:?}, as is that of an earlier list", list.name));
      }
      show.lists.push_back(std::move(list));
    }
    return show;
  }

 private:
  [[nodiscard]] CueList read_list(const TableReader& table) const {
    table.reject_unknown_keys({"name", "timecode_source", "timecode_rate", "cues"});
    CueList list{.name = table.get_text("name")};
    if (table.contains("timecode_source") || table.contains("timecode_rate")) {
      list.timecode_source = table.get_string("timecode_source");
      list.timecode_rate = table.parse_text("timecode_rate", parse_timecode_rate);
    }
    std::unordered_map<std::string, std::size_t> cue_indexes;
    for (const auto& cue_table : table.get_optional_tables("cues", kMaxShowActionCount)) {
      ShowCue cue = read_cue(cue_table, list);
      if (const auto [entry, is_new] = cue_indexes.emplace(cue.number, list.cues.size()); !is_new) {
        cue_table.reject_key(
            "number", fmt::format("is {:?}, as is that of cues[{}]", cue.number, entry->second));
      }
      list.cues.push_back(std::move(cue));
    }
    return list;
  }

  [[nodiscard]] ShowCue read_cue(const TableReader& table, const CueList& list) const {
    table.reject_unknown_keys(
        {"number", "label", "timecode", "pre_wait", "continuation", "post_wait", "actions"});
    ShowCue cue{.number = normalize_cue_number(table.get_text("number")),
                .label = read_optional_text(table, "label")};
    if (table.contains("pre_wait")) cue.pre_wait_frames = read_time(table, "pre_wait");
    if (table.contains("post_wait")) cue.post_wait_frames = read_time(table, "post_wait");
    if (table.contains("continuation")) {
      cue.continuation = table.parse_text("continuation", parse_continuation);
    }
    if (cue.post_wait_frames != 0 && cue.continuation == Continuation::kNone) {
      table.reject_key("post_wait", "requires a continuation");
    }
    if (table.contains("timecode")) {
      if (list.timecode_source.empty()) {
        table.reject_key("timecode", "requires timecode_source and timecode_rate in its list");
      }
      cue.timecode_frame = table.parse_text("timecode", parse_trigger, list.timecode_rate);
    }
    for (const auto& action_table : table.get_optional_tables("actions", kMaxActionCount)) {
      cue.actions.push_back(read_action(action_table));
      cue.surface_names.push_back(read_surface_names(action_table));
    }
    table.require_success("", validate_show_cue(cue, rig_));
    return cue;
  }

  [[nodiscard]] Action read_action(const TableReader& table) const {
    Action action{.type = table.parse_text("type", parse_action_type)};
    table.reject_unknown_keys(list_action_keys(action.type));
    action.surfaces = read_surfaces(table);
    action.layer = table.get_integer("layer", {0, kLayerCount - 1}, 0);
    if (action.type == ActionType::kPlay) {
      action.asset = table.require_value("asset", names_.find_asset(table.get_string("asset")));
      action.loop = table.get_boolean("loop", false);
      action.position_frames = read_frame_count(table, "position", 0);
    } else if (action.type == ActionType::kSeek) {
      action.position_frames = read_frame_count(table, "position");
    } else if (action.type == ActionType::kFade) {
      action.opacity = table.parse_text("opacity", parse_opacity);
      action.duration_frames = read_frame_count(table, "duration");
    }
    return action;
  }

  [[nodiscard]] SurfaceSet read_surfaces(const TableReader& table) const {
    return table.require_value("surfaces", names_.find_surfaces(table.get_strings("surfaces")));
  }

  [[nodiscard]] SurfaceNames read_surface_names(const TableReader& table) const {
    return names_.join_surface_names(table.get_strings("surfaces"));
  }

  [[nodiscard]] std::int64_t read_time(const TableReader& table, std::string_view key) const {
    return table.parse_text(key, parse_time, rig_.frame_rate, TimeUnit::kSeconds);
  }

  /// Reads either the time `key` or the integer "`key`_frames".
  [[nodiscard]] std::int64_t read_frame_count(const TableReader& table, const std::string& key,
                                              std::optional<std::int64_t> fallback = {}) const {
    const std::string frames_key = key + "_frames";
    if (!table.contains(frames_key)) {
      return fallback && !table.contains(key) ? *fallback : read_time(table, key);
    }
    if (table.contains(key)) table.reject_key(key, "cannot be combined with " + frames_key);
    return table.get_integer(frames_key, {0, kMaxFrameCount});
  }

  const Rig& rig_;
  ShowNames names_;
};

}  // namespace

Result<ShowFile> parse_show_file(std::string_view text, const Rig& rig,
                                 std::string_view source_name) {
  if (text.size() > kMaxShowFileBytes) {
    return make_error("{} has {} bytes; the limit is {}", source_name, text.size(),
                      kMaxShowFileBytes);
  }
  if (const auto count = count_action_headers(text); count > kMaxActionHeaderCount) {
    return make_error(
        "{} has {} [[lists.cues.actions]] headers; the limit is {}, so write actions = [...]",
        source_name, count, kMaxActionHeaderCount);
  }
  ShowFile file;
  const auto parsed =
      read_toml_text(text, source_name, kShowFileVersion, [&](const TableReader& root) {
        file = {ShowParser(rig).read_show(root), read_optional_text(root, "base_revision")};
        if (!file.base_revision.empty() &&
            (file.base_revision.size() != kRevisionDigitCount ||
             !std::ranges::all_of(file.base_revision, boost::is_xdigit())))
          root.reject_key("base_revision", "must be the value that an export has written");
      });
  if (!parsed) return tl::unexpected(parsed.error());
  if (const auto valid = validate_show(file.show, rig); !valid) {
    return make_error("{}: {}", source_name, valid.error().message);
  }
  return file;
}

Result<Show> parse_show(std::string_view text, const Rig& rig, std::string_view source_name) {
  return parse_show_file(text, rig, source_name).map([](ShowFile file) {
    return std::move(file.show);
  });
}

}  // namespace cuelock
