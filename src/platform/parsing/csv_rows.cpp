#include "parsing/csv_rows.h"

#include <csv.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "parsing/unicode.h"

namespace cuelock {
namespace {

/// These exceed the size of a worksheet, and bound the memory of a table.
constexpr std::size_t kMaxRowCount = 2'000'000;
constexpr std::size_t kMaxColumnCount = 16'384;
constexpr std::size_t kMaxCellCount = 16'000'000;

struct CsvRows {
  std::vector<CsvRow> rows;
  /// The first error, before which `rows` ends.
  Result<> status;
  CsvRow current_row;
  /// Of `rows`.
  std::size_t cell_count = 0;
  std::ptrdiff_t column_count = 0;
  char delimiter = ',';

  /// Returns whether parsing continues.
  bool check_limits() {
    if (status && (rows.size() > kMaxRowCount || current_row.size() > kMaxColumnCount ||
                   cell_count > kMaxCellCount)) {
      status = make_error(
          "row {}: a table may have at most {} rows, {} columns and {} cells outside empty rows",
          rows.size() + (current_row.empty() ? 0 : 1), kMaxRowCount, kMaxColumnCount,
          kMaxCellCount);
    }
    return status.has_value();
  }
};

/// Whether `field` is the text between two quotation marks that were meant literally, in different
/// rows: it has the tabs of a whole row, or each mark is a whole cell, as a ditto mark is.
bool spans_rows(std::string_view field, char delimiter, std::ptrdiff_t column_count) {
  if (field.find_first_of("\r\n") == std::string_view::npos) return false;
  if (delimiter == '\t' && column_count > 1 && std::ranges::count(field, '\t') >= column_count - 1)
    return true;
  field.remove_prefix(field.find_first_not_of(' '));
  field = field.substr(0, field.find_last_not_of(' ') + 1);
  const auto is_boundary = [&](char byte) {
    return byte == delimiter || byte == '\r' || byte == '\n';
  };
  return is_boundary(field.front()) && is_boundary(field.back()) &&
         (field.front() == delimiter || field.back() == delimiter);
}

void append_field(void* bytes, std::size_t size, void* context) {
  auto& result = *static_cast<CsvRows*>(context);
  if (!result.check_limits()) return;
  const std::string_view field(static_cast<const char*>(bytes), size);
  if (spans_rows(field, result.delimiter, result.column_count)) {
    result.status = make_error(
        "row {}, column {}: a quotation mark is closed only in a later row, which would merge the "
        "rows; remove the marks",
        result.rows.size() + 1, result.current_row.size() + 1);
    return;
  }
  result.current_row.push_back(boost::trim_copy(std::string(field)));
}

void append_row(int /*terminator*/, void* context) {
  auto& result = *static_cast<CsvRows*>(context);
  if (!result.check_limits()) return;
  auto& row = result.current_row;
  if (std::ranges::all_of(row, &std::string::empty)) row.clear();
  result.cell_count += row.size();
  result.column_count = std::max(result.column_count, std::ssize(row));
  result.rows.emplace_back(std::move_iterator(row.begin()), std::move_iterator(row.end()));
  row.clear();
}

CsvRows parse_csv_rows(std::string_view text, char delimiter) {
  // CSV_REPALL_NL reports empty rows, but would count CR and LF as one row each.
  const std::string input =
      boost::replace_all_copy(std::string(skip_byte_order_mark(text)), "\r\n", "\n");
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  csv_set_delim(&parser, delimiter);
  csv_set_space_func(&parser, [](unsigned char byte) { return static_cast<int>(byte == ' '); });
  CsvRows result{.delimiter = delimiter};
  const bool is_parsed = csv_parse(&parser, input.data(), input.size(), append_field, append_row,
                                   &result) == input.size() &&
                         csv_fini(&parser, append_field, append_row, &result) == 0;
  if (result.check_limits() && !is_parsed) {
    result.status = make_error("row {}, column {}: a quotation mark is misplaced or not closed",
                               result.rows.size() + 1, result.current_row.size() + 1);
  }
  csv_free(&parser);
  return result;
}

}  // namespace

Result<CsvTable> parse_csv_table(std::string_view text,
                                 const std::function<bool(const CsvRow&)>& is_header,
                                 std::string_view missing_header_message) {
  for (const char delimiter : {',', ';', '\t', '|'}) {
    auto parsed = parse_csv_rows(text, delimiter);
    auto& rows = parsed.rows;
    const std::size_t header_index = std::ranges::find_if(rows, is_header) - rows.begin();
    if (header_index == rows.size()) continue;
    if (!parsed.status) return tl::unexpected(parsed.status.error());
    return CsvTable{std::move(rows), header_index, delimiter};
  }
  return make_error("{}", missing_header_message);
}

Result<> check_row_length(const CsvRow& row, std::size_t row_index, const CsvRow& header) {
  for (std::size_t index = header.size(); index < row.size(); ++index) {
    if (row[index].empty()) continue;
    return make_error(
        "row {}, column {}: the header has only {} columns; quote fields that contain the "
        "separator",
        row_index + 1, index + 1, header.size());
  }
  return {};
}

}  // namespace cuelock
