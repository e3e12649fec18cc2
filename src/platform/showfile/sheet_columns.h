#pragma once

#include <array>
#include <cstdint>

#include "showfile/sheet_cell.h"

namespace cuelock {

enum class SheetColumn : std::uint8_t {
  kList,
  kNumber,
  // The fields of a cue.
  kLabel,
  kDescription,  ///< The label of a sheet without kLabel.
  kTimecode,
  kStart,  ///< A Reaper marker's position.
  kPreWait,
  kContinuation,
  kAutoContinue,
  kAutoFollow,
  kPostWait,
  // The fields of an action.
  kAction,
  kSurfaces,
  kLayer,
  kAsset,
  kLoop,
  kPosition,
  kOpacity,
  kDuration,
  kCount,
};

/// Whether `row` names the column of cue numbers and another known one.
[[nodiscard]] bool is_spreadsheet_header(const CsvRow& row);

/// Locates the columns of a spreadsheet by their headers. It throws SheetError.
class SheetColumns {
 public:
  /// `table` must outlive this object.
  explicit SheetColumns(const CsvTable& table);

  [[nodiscard]] bool has_column(SheetColumn column) const {
    return get_location(column).index != kAbsent;
  }
  /// Empty if the sheet lacks `column`.
  [[nodiscard]] SheetCell get_cell(std::size_t row_index, SheetColumn column) const {
    return {table_, row_index, get_location(column).index};
  }
  /// The unit that the header of `column` states, as in "Pre-wait (ms)".
  [[nodiscard]] std::optional<TimeUnit> get_unit(SheetColumn column) const {
    return get_location(column).unit;
  }
  [[nodiscard]] std::vector<std::string> list_ignored_headers() const;

 private:
  static constexpr std::size_t kAbsent = SIZE_MAX;
  struct Location {
    std::size_t index = kAbsent;
    std::optional<TimeUnit> unit;
  };

  [[nodiscard]] const Location& get_location(SheetColumn column) const {
    return locations_.at(static_cast<std::size_t>(column));
  }
  void set_location(SheetColumn column, Location location) {
    locations_.at(static_cast<std::size_t>(column)) = location;
  }

  const CsvTable& table_;
  std::array<Location, static_cast<std::size_t>(SheetColumn::kCount)> locations_;
};

}  // namespace cuelock
