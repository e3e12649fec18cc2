#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace cuelock {

using CsvRow = std::vector<std::string>;

struct CsvRows {
  /// Includes empty rows, so that index + 1 is the row number in a spreadsheet.
  std::vector<CsvRow> rows;
  /// A quoting error, before which `rows` ends.
  Result<> status;
};

/// Removes a UTF-8 byte-order mark and the white space around each field.
[[nodiscard]] CsvRows parse_csv_rows(std::string_view text, char delimiter);

}  // namespace cuelock
