#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "showfile/cue_sheet.h"
#include "showfile/sheet_cell.h"

namespace cuelock {

/// Collects the cues of one imported list. It throws SheetError.
class ListBuilder {
 public:
  /// `options` must outlive the builder.
  ListBuilder(std::string_view name, const ImportOptions& options);

  [[nodiscard]] const std::string& get_name() const { return list_.name; }
  /// The result is valid until the next call.
  ShowCue& add_cue(const SheetCell& number_cell);
  [[nodiscard]] ShowCue* find_cue(const std::string& number);

  /// Rejects `trigger_cell` if the list has no rate.
  [[nodiscard]] TimecodeRate get_timecode_rate(const SheetCell& trigger_cell) const;
  /// Adds the timecode offset to `frame_number`. The sum wraps at midnight.
  void set_trigger(ShowCue& cue, const SheetCell& trigger_cell, std::int64_t frame_number);

  /// No cue may be added or looked up afterwards.
  void sort_by_trigger();
  /// Adds the cues of the replaced list, without their triggers. Requires an empty list.
  void copy_base_cues();
  /// Gives each cue the actions that its number has in the replaced list.
  void copy_base_actions();
  [[nodiscard]] CueList take_list() { return std::move(list_); }

 private:
  struct CueLocation {
    std::size_t cue_index;
    std::size_t row_number;
  };

  const ImportOptions& options_;
  const CueList* base_list_ = nullptr;
  std::string timecode_source_ = "main";
  std::optional<TimecodeRate> timecode_rate_;
  std::int64_t offset_frames_ = 0;
  CueList list_;
  std::unordered_map<std::string, CueLocation> locations_;
};

/// What a reader has found in a cue sheet.
struct SheetContent {
  struct Omission {
    std::size_t first_row_number = 0;
    std::size_t row_count = 0;
  };

  std::deque<ListBuilder> lists;
  std::vector<std::string> ignored_headers;
  bool has_numeric_continuations = false;
  /// By description.
  std::map<std::string_view, Omission> omissions;

  /// The list that `name_cell` names, or else the default list. Creates it if it is new.
  ListBuilder& select_list(const SheetCell& name_cell, const ImportOptions& options);
  /// `description` is a string literal.
  void record_omission(std::string_view description, const SheetCell& cell);
};

}  // namespace cuelock
