#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <optional>
#include <regex>

#include "model/request.h"
#include "parsing/csv_rows.h"
#include "parsing/unicode.h"
#include "staging/source_timing.h"
#include "system/files.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxTableBytes = 8U << 20U;
/// Bounds the recursion of std::regex.
constexpr std::size_t kMaxNumberBytes = 32;

enum Column : std::uint8_t { kFile, kFrameCount, kFrameRate, kColumnCount };

/// The index in a row of each Column.
using ColumnIndexes = std::array<std::size_t, kColumnCount>;

std::optional<Column> parse_column_name(std::string name) {
  static const std::map<std::string, Column> kColumns{
      {"file", kFile},         {"filename", kFile},       {"framecount", kFrameCount},
      {"frames", kFrameCount}, {"framerate", kFrameRate}, {"fps", kFrameRate}};
  std::erase_if(name, [](unsigned char byte) { return std::isalnum(byte) == 0; });
  const auto match = kColumns.find(boost::to_lower_copy(name));
  return match == kColumns.end() ? std::nullopt : std::optional(match->second);
}

std::optional<ColumnIndexes> parse_header(const CsvRow& row) {
  ColumnIndexes indexes{};
  for (const std::optional<Column> column : {kFile, kFrameCount, kFrameRate}) {
    if (std::ranges::count(row, column, parse_column_name) != 1) return std::nullopt;
    indexes[*column] = std::ranges::find(row, column, parse_column_name) - row.begin();
  }
  return indexes;
}

/// Accepts digit grouping and a fraction of zeros, in any locale's spelling.
Result<std::int64_t> parse_frame_count(const std::string& text) {
  static const std::regex kAmbiguous(R"(\d{1,3}[.,]000)");
  static const std::regex kInteger(
      "(\\d{1,12}|[1-9]\\d{0,2}([.,' ]|\u00a0|\u202f|\u2019)\\d{3}(\\2\\d{3}){0,2})([.,]00?)?");
  std::smatch match;
  if (text.size() <= kMaxNumberBytes && std::regex_match(text, match, kInteger)) {
    if (std::regex_match(text, kAmbiguous)) {
      return make_error("\"{}\" is ambiguous; write the frame count without separators", text);
    }
    std::string digits = match[1];
    std::erase_if(digits, [](unsigned char byte) { return std::isdigit(byte) == 0; });
    if (const std::int64_t count = std::stoll(digits); count >= 1 && count <= kMaxFrameCount)
      return count;
  }
  return make_error("\"{}\" must be an integer from 1 to {}", text, kMaxFrameCount);
}

/// Accepts a decimal comma, trailing zeros and the unit.
Result<FrameRate> parse_rate_field(std::string text) {
  static const std::regex kSuffix(R"((?:(\.\d*[1-9])0*|\.0+)?(?: ?fps)?$)", std::regex::icase);
  std::ranges::replace(text, ',', '.');
  return parse_frame_rate(text.size() > kMaxNumberBytes ? text
                                                        : std::regex_replace(text, kSuffix, "$1"));
}

Result<std::string> find_file(const std::string& text, const std::set<std::string>& files) {
  if (files.contains(text)) return text;
  std::string path = text;
  std::ranges::replace(path, '\\', '/');
  path = std::filesystem::path(path).lexically_normal();
  if (files.contains(path)) return path;
  return make_error(
      "\"{}\" is not in the source directory; write the relative path with its extension, and save "
      "the table as UTF-8",
      text);
}

Result<TimingTable> parse_rows(std::vector<CsvRow> rows, std::size_t header_index,
                               const std::set<std::string>& files) {
  const CsvRow& header = rows[header_index];
  const ColumnIndexes indexes = parse_header(header).value_or(ColumnIndexes());
  TimingTable table;
  for (std::size_t index = header_index + 1; index < rows.size(); ++index) {
    const auto get_field = [&](Column column) {
      return indexes[column] < rows[index].size() ? rows[index][indexes[column]] : "";
    };
    const auto reject_field = [&](Column column, const std::string& problem) {
      return make_error("row {}, column {} ({}): {}", index + 1, indexes[column] + 1,
                        header[indexes[column]], problem);
    };
    const bool is_empty =
        (get_field(kFile) + get_field(kFrameCount) + get_field(kFrameRate)).empty();
    if (is_empty || rows[index] == header) continue;
    const auto file = find_file(normalize_unicode(get_field(kFile)), files);
    if (!file) return reject_field(kFile, file.error().message);
    if (const auto valid = check_row_length(rows[index], index, header); !valid) {
      return tl::unexpected(valid.error());
    }
    const auto frame_count = parse_frame_count(get_field(kFrameCount));
    if (!frame_count) return reject_field(kFrameCount, frame_count.error().message);
    const auto frame_rate = parse_rate_field(get_field(kFrameRate));
    if (!frame_rate) return reject_field(kFrameRate, frame_rate.error().message);
    const SourceTiming timing{*frame_count, *frame_rate};
    if (table.emplace(*file, timing).first->second != timing) {
      return reject_field(kFile, fmt::format("an earlier row has other values for \"{}\"", *file));
    }
  }
  return table;
}

Result<TimingTable> parse_table(std::string_view text, const std::set<std::string>& files) {
  auto table = parse_csv_table(
      text, [](const CsvRow& row) { return parse_header(row).has_value(); },
      "no row has each of the headers file, frame_count and frame_rate once; the table must be CSV "
      "in UTF-8");
  if (!table) return tl::unexpected(table.error());
  return parse_rows(std::move(table->rows), table->header_index, files);
}

}  // namespace

Result<TimingTable> read_timing_table(const std::filesystem::path& path,
                                      const std::set<std::string>& files) {
  const auto text = read_file(path, kMaxTableBytes);
  if (!text) return tl::unexpected(text.error());
  auto table = parse_table(*text, files);
  if (!table) return make_error("{}: {}", path.string(), table.error().message);
  return table;
}

}  // namespace cuelock
