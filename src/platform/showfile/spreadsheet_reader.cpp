#include <fmt/format.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>

#include "showfile/action_fields.h"
#include "showfile/sheet_columns.h"
#include "showfile/sheet_readers.h"
#include "showfile/show_names.h"

namespace cuelock {
namespace {

using enum SheetColumn;

constexpr std::array kTimingColumns{kTimecode,     kStart,      kPreWait, kContinuation,
                                    kAutoContinue, kAutoFollow, kPostWait};
/// A row has an action if it has one of these. A checkbox or a layer may be filled in on every row.
constexpr std::array kActionColumns{kAction, kSurfaces, kAsset, kPosition, kOpacity};

/// Types of cue in QLab and similar programs that do nothing on a surface.
constexpr std::array kForeignCueTypes{"audio", "sound", "mic",   "light", "lighting", "network",
                                      "osc",   "midi",  "group", "memo",  "wait",     "script"};

class SpreadsheetReader {
 public:
  SpreadsheetReader(const CsvTable& table, const Rig& rig, const ImportOptions& options)
      : table_(table), rig_(rig), options_(options), columns_(table), names_(rig) {
    for (const SurfaceGroup& group : options.base.surface_groups) {
      if (const auto added = names_.add_group(group); !added)
        throw SheetError(added.error().message);
    }
  }

  SheetContent read_rows() && {
    const CsvRow& header = table_.rows[table_.header_index];
    check_marker_unit();
    for (row_index_ = table_.header_index + 1; row_index_ < table_.rows.size(); ++row_index_) {
      if (table_.rows[row_index_] == header) continue;
      if (const auto valid = check_row_length(table_.rows[row_index_], row_index_, header);
          !valid) {
        throw SheetError(valid.error().message);
      }
      read_row();
    }
    finish_cue();
    if (empty_stop_layer_ && has_upper_layers_) {
      empty_stop_layer_->reject_value(
          "the sheet plays on layers other than 0, so a stop requires a layer number or \"all\"");
    }
    for (ListBuilder& list : content_.lists) {
      if (!columns_.has_column(kAction) && !columns_.has_column(kAsset)) list.copy_base_actions();
      if (columns_.has_column(kStart)) list.sort_by_trigger();
    }
    content_.ignored_headers = columns_.list_ignored_headers();
    return std::move(content_);
  }

 private:
  [[nodiscard]] SheetCell get_cell(SheetColumn column) const {
    return columns_.get_cell(row_index_, column);
  }

  /// A cleared checkbox is no value.
  [[nodiscard]] bool has_value(SheetColumn column) const {
    const SheetCell cell = get_cell(column);
    return column == kAutoContinue || column == kAutoFollow ? cell.read_boolean()
                                                            : !cell.is_empty();
  }

  [[nodiscard]] bool has_any_value(const auto& columns) const {
    return std::ranges::any_of(columns, [&](auto column) { return has_value(column); });
  }

  [[nodiscard]] std::int64_t read_time(SheetColumn column, FrameRate rate) const {
    return get_cell(column).read_time(rate, columns_.get_unit(column).value_or(TimeUnit::kSeconds));
  }

  /// Reaper writes seconds with decimals, and both samples and absolute frames as integers.
  void check_marker_unit() const {
    std::optional<SheetCell> integer_cell;
    for (std::size_t index = table_.header_index + 1; index < table_.rows.size(); ++index) {
      const SheetCell cell = columns_.get_cell(index, kStart);
      if (cell.get_text().find_first_not_of("0123456789") != std::string_view::npos) return;
      if (!integer_cell && !cell.is_empty()) integer_cell = cell;
    }
    if (integer_cell && !columns_.get_unit(kStart)) {
      integer_cell->reject_value(
          "integers may be seconds, frames or samples; export with the ruler in seconds, or name "
          "the column \"Start (s)\"");
    }
  }

  void read_row() {
    const SheetCell number = get_cell(kNumber);
    if (const auto keyword = normalize_keyword(number.get_text());
        keyword.ends_with("total") || keyword == "totals") {
      content_.record_omission("totals", number);
      return;
    }
    const auto type = normalize_keyword(get_cell(kAction).get_text());
    const bool is_foreign = std::ranges::count(kForeignCueTypes, type) > 0;
    const bool has_action = !is_foreign && has_any_value(kActionColumns);
    if (is_foreign) content_.record_omission("actions of types other than video", number);
    if (!has_action &&
        get_cell(kDuration).get_text().find_first_of("123456789") != std::string_view::npos) {
      content_.record_omission("fade times without an action", number);
    }
    if (!get_cell(kList).is_empty()) select_list();
    const bool is_foreign_cue = is_foreign && type != "memo" && !number.is_empty();
    if (!has_action && !is_foreign_cue && !has_any_value(kTimingColumns) && is_heading()) {
      if (!number.is_empty() || !get_cell(kLabel).is_empty())
        content_.record_omission("headings", number);
      return;
    }
    const bool repeats_number =
        cue_ != nullptr &&
        number.get_text() == columns_.get_cell(cue_row_index_, kNumber).get_text();
    if (number.is_empty() || (repeats_number && (has_action || is_foreign))) {
      check_continuation_row();
    } else {
      read_cue();
    }
    if (is_foreign && type != "memo") foreign_type_cell_ = get_cell(kAction);
    if (!has_action) return;
    append_actions();
    if (cue_->actions.size() > kMaxActionCount) {
      number.reject_value(fmt::format("a cue may have at most {} actions", kMaxActionCount));
    }
  }

  void append_actions() {
    Action action = read_action();
    const SheetCell cell = get_cell(kLayer);
    const bool is_stop = action.type == ActionType::kStop;
    const auto append_action = [&] {
      cue_->actions.push_back(action);
      cue_->surface_names.push_back(names_.join_surface_names(read_surface_names()));
    };
    if (is_stop && normalize_keyword(cell.get_text()) == "all") {
      for (; action.layer < kLayerCount; ++action.layer) append_action();
      return;
    }
    action.layer = cell.read_layer();
    if (is_stop && cell.is_empty() && !empty_stop_layer_) empty_stop_layer_ = cell;
    if (action.type == ActionType::kPlay && action.layer > 0) has_upper_layers_ = true;
    append_action();
  }

  void select_list() {
    ListBuilder* const list = &content_.select_list(get_cell(kList), options_);
    if (std::exchange(list_, list) != list) finish_cue();
  }

  /// As a cue, a heading such as "Act 1" or "Encore" would consume a GO.
  [[nodiscard]] bool is_heading() const {
    const std::string_view number = get_cell(kNumber).get_text();
    return get_cell(kNumber).is_empty() ||
           (get_cell(kLabel).is_empty() &&
            (number.find(' ') != std::string_view::npos ||
             number.find_first_of("0123456789") == std::string_view::npos));
  }

  /// A row that adds an action may repeat the fields of its cue, but not change them.
  void check_continuation_row() const {
    if (cue_ == nullptr) get_cell(kNumber).reject_value("the cue number is missing");
    const auto check_column = [&](SheetColumn column) {
      const SheetCell cell = get_cell(column);
      if (!has_value(column) ||
          cell.get_text() == columns_.get_cell(cue_row_index_, column).get_text())
        return;
      cell.reject_value(fmt::format(
          "this row continues cue {} of row {}, which has another value; give it a cue number of "
          "its own, or clear the cell",
          cue_->number, cue_row_index_ + 1));
    };
    check_column(kLabel);
    std::ranges::for_each(kTimingColumns, check_column);
  }

  void finish_cue() {
    if (cue_ == nullptr) return;
    if (const auto cell = std::exchange(foreign_type_cell_, std::nullopt);
        cell && cue_->actions.empty() && cue_->continuation == Continuation::kAutoFollow) {
      cell->reject_value(
          "a cue of this type is not played, so an auto-follow cannot wait for its end; use an "
          "auto-continue, with the cue's duration in the column Post-wait");
    }
    columns_.get_cell(cue_row_index_, kNumber).require_success(validate_show_cue(*cue_, rig_));
    cue_ = nullptr;
  }

  void read_cue() {
    finish_cue();
    if (list_ == nullptr) select_list();
    cue_ = &list_->add_cue(get_cell(kNumber));
    cue_row_index_ = row_index_;
    cue_->pre_wait_frames = read_time(kPreWait, rig_.frame_rate);
    cue_->continuation = read_continuation();
    cue_->post_wait_frames = read_time(kPostWait, rig_.frame_rate);
    if (cue_->post_wait_frames != 0 && cue_->continuation == Continuation::kNone) {
      get_cell(kPostWait).reject_value("a post-wait requires an auto-continue or an auto-follow");
    }
    cue_->label = get_cell(kLabel).read_label();
    read_trigger();
  }

  /// QLab numbers its continue modes.
  [[nodiscard]] Continuation read_continue_mode() {
    const SheetCell cell = get_cell(kContinuation);
    const std::string_view text = cell.get_text();
    if (cell.is_empty() || text == "0") return Continuation::kNone;
    if (text != "1" && text != "2") return cell.require_value(parse_continuation(text));
    if (columns_.get_unit(kContinuation))
      cell.reject_value("a time belongs in the column Post-wait");
    content_.has_numeric_continuations = true;
    return text == "1" ? Continuation::kAutoContinue : Continuation::kAutoFollow;
  }

  [[nodiscard]] Continuation read_continuation() {
    auto continuation = read_continue_mode();
    for (const SheetColumn column : {kAutoContinue, kAutoFollow}) {
      if (!get_cell(column).read_boolean()) continue;
      if (continuation != Continuation::kNone) {
        get_cell(column).reject_value("another column already sets this cue's continuation");
      }
      continuation =
          column == kAutoFollow ? Continuation::kAutoFollow : Continuation::kAutoContinue;
    }
    return continuation;
  }

  void read_trigger() {
    const bool is_marker = columns_.has_column(kStart);
    const SheetCell cell = get_cell(is_marker ? kStart : kTimecode);
    if (cell.is_empty() && is_marker) cell.reject_value("the marker's position is missing");
    if (cell.is_empty()) return;
    const std::string_view text = cell.get_text();
    if (is_marker && std::ranges::count(text, '.') == 2) {
      cell.reject_value(fmt::format(
          "{:?} is in measures and beats; export with the ruler in seconds or timecode", text));
    }
    const TimecodeRate rate = list_->get_timecode_rate(cell);
    const bool is_elapsed_time =
        is_marker && std::ranges::count_if(text, boost::is_any_of(":;")) < 3;
    list_->set_trigger(*cue_, cell,
                       is_elapsed_time ? read_time(kStart, get_frame_rate(rate))
                                       : cell.require_value(parse_trigger(text, rate)));
  }

  [[nodiscard]] SheetCell get_required_cell(SheetColumn column, std::string_view name) const {
    const SheetCell cell = get_cell(column);
    if (!cell.is_empty()) return cell;
    // The value may be under a header that is not recognized.
    const auto headers = columns_.list_ignored_headers();
    const auto hint =
        headers.empty() ? "" : fmt::format("; ignored the columns {:?}", fmt::join(headers, ", "));
    if (columns_.has_column(column)) cell.reject_value("this row's action requires a value" + hint);
    get_cell(kNumber).reject_value(
        fmt::format("this row's action requires a column {:?}{}", name, hint));
  }

  /// Without its layer.
  [[nodiscard]] Action read_action() const {
    Action action;
    if (!get_cell(kAction).is_empty() || get_cell(kAsset).is_empty()) {
      const SheetCell cell = get_required_cell(kAction, "Action");
      if (normalize_keyword(cell.get_text()) != "video")
        action.type = cell.require_value(parse_action_type(cell.get_text()));
    }
    action.surfaces = read_surfaces();
    action.loop = get_cell(kLoop).read_boolean();
    action.position_frames = read_time(kPosition, rig_.frame_rate);
    action.duration_frames = read_time(kDuration, rig_.frame_rate);
    if (action.type == ActionType::kPlay) {
      const SheetCell cell = get_required_cell(kAsset, "Asset");
      action.asset = cell.require_value(names_.find_asset(std::string(cell.get_text())));
    } else if (action.type == ActionType::kSeek) {
      std::ignore = get_required_cell(kPosition, "Position");
    } else if (action.type == ActionType::kFade) {
      action.opacity = get_required_cell(kOpacity, "Opacity").read_opacity();
      std::ignore = get_required_cell(kDuration, "Duration");
    }
    reject_unused_values(action);
    get_cell(action.position_frames == 0 ? kAsset : kPosition)
        .require_success(validate_actions({action}, rig_));
    return action;
  }

  [[nodiscard]] std::vector<std::string> read_surface_names() const {
    std::vector<std::string> names;
    boost::split(names, get_cell(kSurfaces).get_text(), boost::is_any_of(" ,;+|\n"));
    std::erase(names, "");
    return names;
  }

  [[nodiscard]] SurfaceSet read_surfaces() const {
    const SheetCell cell = get_required_cell(kSurfaces, "Surfaces");
    auto surfaces = names_.find_surfaces(read_surface_names());
    if (!surfaces && options_.base.surface_groups.empty()) {
      surfaces.error().message += "; groups require --base, such as --base DIR/show.toml";
    }
    return cell.require_value(surfaces);
  }

  /// The author of a fade time on a `play` row expects a fade, which ignoring it would lose.
  void reject_unused_values(const Action& action) const {
    const bool is_play = action.type == ActionType::kPlay;
    const bool is_fade = action.type == ActionType::kFade;
    const SheetCell opacity = get_cell(kOpacity);
    for (const auto& [column, is_unused] :
         {std::pair{kAsset, !is_play && !get_cell(kAsset).is_empty()},
          {kLoop, !is_play && action.loop},
          {kPosition, !is_play && action.type != ActionType::kSeek && action.position_frames != 0},
          {kOpacity, !is_fade && !opacity.is_empty() && opacity.read_opacity() != kFullOpacity},
          {kDuration, !is_fade && action.duration_frames != 0}}) {
      if (!is_unused) continue;
      get_cell(column).reject_value(fmt::format(
          "{} does not use this value; clear it, or move it to a row for another action",
          kActionNames.at(static_cast<std::size_t>(action.type))));
    }
  }

  const CsvTable& table_;
  const Rig& rig_;
  const ImportOptions& options_;
  SheetColumns columns_;
  ShowNames names_;
  SheetContent content_;

  std::size_t row_index_ = 0;
  ListBuilder* list_ = nullptr;
  /// The cue that a row without a number continues, and its first row.
  ShowCue* cue_ = nullptr;
  std::size_t cue_row_index_ = 0;
  /// Set if `cue_` has an ignored action that may take time.
  std::optional<SheetCell> foreign_type_cell_;
  /// The first empty Layer cell of a stop, which may mean layer 0 or every layer.
  std::optional<SheetCell> empty_stop_layer_;
  bool has_upper_layers_ = false;
};

}  // namespace

SheetContent read_spreadsheet(const CsvTable& table, const Rig& rig, const ImportOptions& options) {
  return SpreadsheetReader(table, rig, options).read_rows();
}

}  // namespace cuelock
