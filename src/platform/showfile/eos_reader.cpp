// An Eos export is a series of sections: START_<name>, a header, rows, and END_<name>. TARGETS
// holds the cues, and SHOWCONTROL the events that trigger them.

#include <fmt/format.h>

#include "showfile/sheet_readers.h"

namespace cuelock {
namespace {

constexpr std::string_view kCueTargetType = "1";
constexpr std::string_view kEventTargetType = "28";

class EosReader {
 public:
  EosReader(CsvTable table, const Rig& rig, const ImportOptions& options)
      : table_(std::move(table)), rig_(rig), options_(options) {}

  SheetContent read_sections() && {
    read_section("targets", kCueTargetType, &EosReader::read_cue);
    has_only_events_ = content_.lists.empty();
    read_section("showcontrol", kEventTargetType, &EosReader::read_event);
    for (ListBuilder& list : content_.lists) list.copy_base_actions();
    return std::move(content_);
  }

 private:
  /// Calls `read_row` for each row of the section `name` whose TARGET_TYPE is `target_type`.
  void read_section(const std::string& name, std::string_view target_type,
                    void (EosReader::*read_row)()) {
    std::optional<std::size_t> start_index;
    for (row_index_ = 0; row_index_ < table_.rows.size(); ++row_index_) {
      const CsvRow& row = table_.rows[row_index_];
      const std::string marker = row.empty() ? "" : normalize_keyword(row.front());
      if (marker == "start" + name) {
        start_index = row_index_;
        headers_.clear();
      } else if (marker == "end" + name) {
        start_index.reset();
      } else if (start_index && headers_.empty() && is_eos_header(row)) {
        table_.header_index = row_index_;
        std::ranges::transform(row, std::back_inserter(headers_), normalize_keyword);
      } else if (start_index &&
                 normalize_cue_number(get_cell("targettype").get_text()) == target_type) {
        (this->*read_row)();
      }
    }
    if (start_index) {
      throw SheetError(fmt::format(
          "row {}, column 1: the section has no END row; the file is truncated", *start_index + 1));
    }
  }

  /// Empty if the section lacks the column.
  [[nodiscard]] SheetCell get_cell(std::string_view header) const {
    return {table_, row_index_,
            static_cast<std::size_t>(std::ranges::find(headers_, header) - headers_.begin())};
  }

  void read_cue() {
    const SheetCell part = get_cell("partnumber");
    if (!part.is_empty() && normalize_cue_number(part.get_text()) != "0") {
      content_.record_omission("cue parts", part);
      return;
    }
    // An unquoted separator in a label would move another value into FOLLOW.
    if (table_.rows[row_index_].size() > headers_.size() && !get_cell("label").is_empty()) {
      get_cell("label").reject_value(
          "the row has more fields than the header; quote a label that contains the separator");
    }
    ShowCue& cue =
        content_.select_list(get_cell("targetlistnumber"), options_).add_cue(get_cell("targetid"));
    cue.label = get_cell("label").read_label();
    if (const SheetCell link = get_cell("link"); !link.is_empty()) {
      content_.record_omission("links, and the follows of linked cues", link);
    } else if (!get_cell("follow").is_empty()) {
      cue.continuation = Continuation::kAutoContinue;
      cue.post_wait_frames = read_follow_time();
    }
  }

  /// A follow, such as F3, counts from the start of the lighting cue. A hang, such as H3 or H-1,
  /// counts from its end, which no clip marks, so both become an auto-continue.
  [[nodiscard]] std::int64_t read_follow_time() const {
    const SheetCell cell = get_cell("follow");
    const std::string_view text = cell.get_text();
    const std::string_view prefix = text.substr(0, text.find_first_not_of("FfHh -"));
    std::int64_t frame_count =
        cell.remove_prefix(prefix.size()).read_time(rig_.frame_rate, TimeUnit::kSeconds);
    if (prefix.ends_with('-')) frame_count = -frame_count;
    if (normalize_keyword(prefix) == "h") {
      const SheetCell duration = get_cell("duration");
      if (duration.is_empty()) cell.reject_value("a hang requires the cue's DURATION");
      frame_count += duration.read_time(rig_.frame_rate, TimeUnit::kSeconds);
    }
    if (frame_count < 0) cell.reject_value(fmt::format("{:?} is before the cue's start", text));
    return frame_count;
  }

  /// A timecode event has HH:MM:SS:FF and an action such as "Cue  1 / 5", or "Cue 5" for list 1.
  void read_event() {
    const SheetCell time = get_cell("timeaddress");
    const SheetCell action = get_cell("action");
    if (get_cell("targetid").get_text() == "0") return;  // The settings of the event list.
    const auto is_separator = [](char character) { return character == ':' || character == ';'; };
    if (std::ranges::count_if(time.get_text(), is_separator) != 3 ||
        normalize_keyword(action.get_text().substr(0, 4)) != "cue") {
      content_.record_omission("events that do not fire a cue from timecode", action);
      return;
    }
    const std::string_view target = action.get_text().substr(3);
    const std::size_t slash = target.find('/');
    const bool has_list = slash != std::string_view::npos;
    const std::string name = has_list ? normalize_cue_number(target.substr(0, slash)) : "1";
    auto list = std::ranges::find(content_.lists, name, &ListBuilder::get_name);
    if (list == content_.lists.end() && has_only_events_) {
      content_.lists.emplace_back(name, options_).copy_base_cues();
      list = std::prev(content_.lists.end());
    }
    const std::string number = normalize_cue_number(has_list ? target.substr(slash + 1) : target);
    ShowCue* const cue = list == content_.lists.end() ? nullptr : list->find_cue(number);
    if (cue == nullptr)
      action.reject_value(fmt::format("the export lacks {:?}{}", action.get_text(),
                                      has_only_events_ ? ", and no --base has it" : ""));
    if (cue->timecode_frame)
      action.reject_value("an earlier event fires this cue; a cue has one trigger");
    list->set_trigger(
        *cue, time,
        time.require_value(parse_trigger(time.get_text(), list->get_timecode_rate(time))));
  }

  CsvTable table_;
  const Rig& rig_;
  const ImportOptions& options_;
  SheetContent content_;
  /// The keywords of the current section's header.
  std::vector<std::string> headers_;
  std::size_t row_index_ = 0;
  bool has_only_events_ = false;
};

}  // namespace

bool is_eos_header(const CsvRow& row) {
  return row.size() > 1 &&
         std::ranges::count(row, std::string_view("targettype"), normalize_keyword) > 0;
}

SheetContent read_eos_export(CsvTable table, const Rig& rig, const ImportOptions& options) {
  return EosReader(std::move(table), rig, options).read_sections();
}

}  // namespace cuelock
