#include "parsing/csv_rows.h"

#include <csv.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "parsing/unicode.h"

namespace cuelock {
namespace {

void append_field(void* bytes, std::size_t size, void* rows) {
  static_cast<std::vector<CsvRow>*>(rows)->back().push_back(
      boost::trim_copy(std::string(std::string_view(static_cast<const char*>(bytes), size))));
}

void append_row(int /*terminator*/, void* rows) {
  static_cast<std::vector<CsvRow>*>(rows)->emplace_back();
}

struct CsvRows {
  std::vector<CsvRow> rows;
  /// A quoting error, before which `rows` ends.
  Result<> status;
};

CsvRows parse_csv_rows(std::string_view text, char delimiter) {
  // CSV_REPALL_NL reports empty rows, but would count CR and LF as one row each.
  const std::string input =
      boost::replace_all_copy(std::string(skip_byte_order_mark(text)), "\r\n", "\n");
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  csv_set_delim(&parser, delimiter);
  csv_set_space_func(&parser, [](unsigned char byte) { return static_cast<int>(byte == ' '); });
  CsvRows result{.rows = {CsvRow()}};
  auto& rows = result.rows;
  if (csv_parse(&parser, input.data(), input.size(), append_field, append_row, &rows) !=
          input.size() ||
      csv_fini(&parser, append_field, append_row, &rows) != 0) {
    result.status = make_error("row {}, column {}: a quotation mark is misplaced or not closed",
                               rows.size(), rows.back().size() + 1);
  }
  csv_free(&parser);
  rows.pop_back();
  return result;
}

}  // namespace

Result<CsvTable> parse_csv_table(std::string_view text,
                                 const std::function<bool(const CsvRow&)>& is_header,
                                 std::string_view missing_header_message) {
  for (const char delimiter : {',', ';', '\t', '|'}) {
    auto [rows, status] = parse_csv_rows(text, delimiter);
    const std::size_t header_index = std::ranges::find_if(rows, is_header) - rows.begin();
    if (header_index == rows.size()) continue;
    if (!status) return tl::unexpected(status.error());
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
