#include <fmt/format.h>

#include <boost/algorithm/string/classification.hpp>
#include <unordered_map>

#include "parsing/table_reader.h"
#include "showfile/action_fields.h"
#include "showfile/canvas.h"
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
      return {"type",     "surfaces",        "layer",    "asset",           "loop",
              "position", "position_frames", "duration", "duration_frames", "canvas",
              "region"};
    case ActionType::kStop:
      return {"type", "surfaces", "layer", "duration", "duration_frames"};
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

Region read_region(const TableReader& table) {
  std::vector<double> edges;
  if (const auto* array = table.get_toml_table()["region"].as_array()) {
    for (const auto& edge : *array) edges.push_back(edge.value_or(-1.0));
  }
  const auto region = decode_region(edges);
  if (!region) table.reject_key("region", fmt::format("must be {}", kRegionExpectation));
  return *region;
}

class ShowParser {
 public:
  explicit ShowParser(const Rig& rig) : rig_(rig), names_(rig) {}

  Show read_show(const TableReader& root) {
    root.reject_unknown_keys({"version", "base_revision", "name", "surface_groups", "canvases",
                              "console_groups", "lists"});
    Show show{.name = read_optional_text(root, "name")};
    for (const auto& table : root.get_optional_tables("surface_groups", kMaxGroupCount)) {
      table.reject_unknown_keys({"name", "surfaces"});
      show.surface_groups.push_back(
          {table.get_name("name"), read_surfaces(table), read_surface_names(table)});
      table.require_success("name", names_.add_group(show.surface_groups.back()));
    }
    for (const auto& table : root.get_optional_tables("canvases", kMaxGroupCount)) {
      auto& group = show.surface_groups.emplace_back(table.get_name("name"), SurfaceSet(), "");
      const Canvas& canvas = canvases_[group.name] = read_canvas(table);
      for (const CanvasPart& part : canvas) group.surfaces.insert(part.surface);
      if (group.surfaces.to_vector().size() < canvas.size())
        table.reject_key("", "has a surface more than once");
      table.require_success("name", names_.add_group(group));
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
  [[nodiscard]] Canvas read_canvas(const TableReader& table) const {
    if (!table.contains("regions")) {
      table.reject_unknown_keys({"name", "surfaces", "columns"});
      std::vector<SurfaceId> surfaces;
      for (const auto& name : table.get_strings("surfaces")) {
        std::ranges::copy(table.require_value("surfaces", names_.find_surfaces({name})).to_vector(),
                          std::back_inserter(surfaces));
        if (surfaces.size() > rig_.surfaces.size())
          table.reject_key("", "has a surface more than once");
      }
      const auto column_count = table.get_integer("columns", {1, std::ssize(surfaces)});
      if (std::ssize(surfaces) % column_count != 0)
        table.reject_key("columns", fmt::format("must divide the {} surfaces", surfaces.size()));
      return make_grid_canvas(surfaces, column_count);
    }
    table.reject_unknown_keys({"name", "width", "height", "regions"});
    const auto width = table.get_integer("width", {1, kRegionScale});
    const auto height = table.get_integer("height", {1, kRegionScale});
    Canvas canvas;
    for (const auto& part : table.get_tables("regions", kMaxSurfaceCount)) {
      part.reject_unknown_keys({"surfaces", "x", "y", "width", "height"});
      const auto x = part.get_integer("x", {0, width - 1});
      const auto y = part.get_integer("y", {0, height - 1});
      const auto region = make_region(x, y, part.get_integer("width", {1, width - x}),
                                      part.get_integer("height", {1, height - y}), width, height);
      for (const SurfaceId surface : read_surfaces(part).to_vector())
        canvas.push_back({surface, region});
    }
    return canvas;
  }

  [[nodiscard]] CueList read_list(const TableReader& table) {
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

  [[nodiscard]] ShowCue read_cue(const TableReader& table, const CueList& list) {
    table.reject_unknown_keys({"number", "label", "timecode", "pre_wait", "continuation",
                               "post_wait", "disabled", "actions"});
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
      Action action = read_action(action_table);
      if (action_table.contains("canvas")) {
        append_canvas_plays(action, find_canvas(action_table), cue.actions);
        if (cue.actions.size() > kMaxActionCount) break;
        cue.surface_names.resize(cue.actions.size());
      } else {
        action.surfaces = read_surfaces(action_table);
        cue.actions.push_back(action);
        cue.surface_names.push_back(read_surface_names(action_table));
      }
    }
    cue.is_disabled = table.get_boolean("disabled", false);
    if (cue.is_disabled) std::swap(cue.actions, cue.disabled_actions);
    if (action_count_ += cue.get_cost(); action_count_ > kMaxShowActionCount)
      table.reject_key(
          "", fmt::format("exceeds the limit of {} actions in a show", kMaxShowActionCount));
    table.require_success("", validate_show_cue(cue, rig_));
    return cue;
  }

  /// Leaves the surfaces unset.
  [[nodiscard]] Action read_action(const TableReader& table) const {
    Action action{.type = table.parse_text("type", parse_action_type)};
    table.reject_unknown_keys(list_action_keys(action.type));
    action.layer = table.get_integer("layer", {0, kLayerCount - 1}, 0);
    if (action.type == ActionType::kPlay) {
      action.asset = table.require_value("asset", names_.find_asset(table.get_string("asset")));
      action.loop = table.get_boolean("loop", false);
      action.position_frames = read_frame_count(table, "position", 0);
      if (table.contains("region")) action.region = read_region(table);
    } else if (action.type == ActionType::kSeek) {
      action.position_frames = read_frame_count(table, "position");
    } else if (action.type == ActionType::kFade) {
      action.opacity = table.parse_text("opacity", parse_opacity);
      action.duration_frames = read_frame_count(table, "duration");
    }
    if (action.replaces_clip()) action.duration_frames = read_frame_count(table, "duration", 0);
    return action;
  }

  [[nodiscard]] const Canvas& find_canvas(const TableReader& table) const {
    for (const auto* key : {"surfaces", "region"}) {
      if (table.contains(key)) table.reject_key(key, "cannot be combined with canvas");
    }
    const auto canvas = canvases_.find(table.get_string("canvas"));
    if (canvas == canvases_.end()) table.reject_key("canvas", "is not the name of a canvas");
    return canvas->second;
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
  std::unordered_map<std::string, Canvas> canvases_;
  /// Bounds the memory that canvases expand to.
  std::size_t action_count_ = 0;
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
