#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace cuelock {

using CsvRow = std::vector<std::string>;

struct CsvTable {
  /// Includes titles and empty rows, so that index + 1 is the row number in a spreadsheet.
  /// An empty row has no fields.
  std::vector<CsvRow> rows;
  std::size_t header_index = 0;
  char delimiter = ',';
};

/// The delimiter is the comma, semicolon, tab or bar with which some row satisfies `is_header`.
/// Removes a UTF-8 byte-order mark and the white space around each field.
[[nodiscard]] Result<CsvTable> parse_csv_table(std::string_view text,
                                               const std::function<bool(const CsvRow&)>& is_header,
                                               std::string_view missing_header_message);

/// Fails if `row` has a value beyond the last column of `header`.
[[nodiscard]] Result<> check_row_length(const CsvRow& row, std::size_t row_index,
                                        const CsvRow& header);

}  // namespace cuelock
