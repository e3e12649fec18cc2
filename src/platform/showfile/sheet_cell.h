#pragma once

#include <stdexcept>
#include <string_view>

#include "parsing/csv_rows.h"
#include "showfile/field_values.h"

namespace cuelock {

/// Bad input in a cue sheet. import_cue_sheet turns it into an Error.
class SheetError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// One cell of a cue sheet. Its readers undo a spreadsheet's formatting where that has only one
/// meaning, and otherwise throw SheetError.
class SheetCell {
 public:
  /// The cell is empty if its row has no such column. `table` must outlive it.
  SheetCell(const CsvTable& table, std::size_t row_index, std::size_t column_index);

  [[nodiscard]] std::string_view get_text() const { return text_; }
  [[nodiscard]] std::size_t get_row_number() const { return row_index_ + 1; }
  /// A dash also denotes no value.
  [[nodiscard]] bool is_empty() const;
  /// The same cell without its first `byte_count` bytes.
  [[nodiscard]] SheetCell remove_prefix(std::size_t byte_count) const;

  /// A result of normalize_cue_number.
  [[nodiscard]] std::string read_cue_number() const;
  [[nodiscard]] std::string read_label() const;
  /// Frames at `rate`; 0 for an empty cell.
  [[nodiscard]] std::int64_t read_time(FrameRate rate, TimeUnit default_unit) const;
  /// A percentage if the cell or its header has a percent sign.
  [[nodiscard]] std::int64_t read_opacity() const;
  /// 0 for an empty cell.
  [[nodiscard]] std::size_t read_layer() const;
  /// False for an empty cell.
  [[nodiscard]] bool read_boolean() const;

  template <typename Value>
  [[nodiscard]] Value require_value(Result<Value> result) const {
    if (!result) reject_value(result.error().message);
    return *std::move(result);
  }
  void require_success(const Result<>& result) const {
    if (!result) reject_value(result.error().message);
  }
  /// Throws `problem` with the row, the column and its header.
  [[noreturn]] void reject_value(std::string_view problem) const;

 private:
  /// `text` with a point in place of a decimal comma.
  [[nodiscard]] std::string replace_decimal_comma(std::string_view text) const;

  std::string_view text_;
  std::string_view header_;
  std::size_t row_index_;
  std::size_t column_index_;
  char delimiter_;
};

}  // namespace cuelock
