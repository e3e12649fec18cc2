#include "showfile/sheet_columns.h"

#include <fmt/format.h>

#include <map>
#include <set>

namespace cuelock {
namespace {

using enum SheetColumn;

constexpr std::size_t kMaxHeaderKeywordBytes = 32;

struct Header {
  SheetColumn column;
  std::optional<TimeUnit> unit;
};

std::map<std::string_view, SheetColumn> map_header_keywords() {
  const std::map<SheetColumn, std::vector<std::string_view>> synonyms{
      {kList, {"list", "cuelist", "listname"}},
      {kNumber,
       {"cue", "number", "cuenumber", "cueno", "cue#", "q", "q#", "qnumber", "no", "nr", "#"}},
      {kLabel, {"label", "name", "cuename", "cuelabel", "title"}},
      {kDescription, {"description"}},
      {kTimecode, {"timecode", "tc", "smpte", "ltc"}},
      {kStart, {"start"}},
      {kPreWait, {"prewait", "pre", "delay"}},
      {kContinuation, {"continuation", "continue", "continuemode", "follow"}},
      {kAutoContinue, {"autocontinue"}},
      {kAutoFollow, {"autofollow"}},
      {kPostWait, {"postwait", "post", "followtime"}},
      {kAction, {"action", "type", "actiontype", "command"}},
      {kSurfaces, {"surfaces", "surface", "screens", "screen", "outputs", "output"}},
      {kLayer, {"layer"}},
      {kAsset, {"asset", "media", "clip", "file", "filename", "content"}},
      {kLoop, {"loop"}},
      {kPosition, {"position", "inpoint", "in"}},
      {kOpacity, {"opacity", "intensity", "level"}},
      {kDuration, {"duration", "fade", "fadetime", "fadeduration"}}};
  std::map<std::string_view, SheetColumn> columns;
  for (const auto& [column, keywords] : synonyms) {
    for (const std::string_view keyword : keywords) columns.emplace(keyword, column);
  }
  return columns;
}

/// A header is a synonym, optionally followed by a unit of time.
std::optional<Header> parse_header(std::string_view text) {
  static const auto kColumns = map_header_keywords();
  const std::string keyword = normalize_keyword(text);
  if (keyword.size() > kMaxHeaderKeywordBytes) return std::nullopt;
  for (std::string_view name = keyword; !name.empty(); name.remove_suffix(1)) {
    const auto unit = find_time_unit(std::string_view(keyword).substr(name.size()));
    if (!unit && name != keyword) continue;
    if (const auto entry = kColumns.find(name); entry != kColumns.end())
      return Header{entry->second, unit};
  }
  return std::nullopt;
}

}  // namespace

bool is_spreadsheet_header(const CsvRow& row) {
  if (row.size() < 2) return false;
  std::set<SheetColumn> columns;
  for (const std::string& field : row) {
    if (const auto header = parse_header(field)) columns.insert(header->column);
  }
  return columns.size() >= 2 && columns.contains(kNumber);
}

SheetColumns::SheetColumns(const CsvTable& table) : table_(table) {
  const CsvRow& row = table.rows[table.header_index];
  for (std::size_t index = 0; index < row.size(); ++index) {
    const auto header = parse_header(row[index]);
    if (!header) continue;
    if (const std::size_t other = get_location(header->column).index; other != kAbsent) {
      SheetCell(table, table.header_index, index)
          .reject_value(fmt::format("column {} ({}) has the same meaning; rename one of them",
                                    other + 1, row[other]));
    }
    set_location(header->column, {index, header->unit});
  }
  if (!has_column(kLabel)) set_location(kLabel, get_location(kDescription));
  set_location(kDescription, {});
  // In a sheet that cannot describe an action, "Type" is another program's type of cue.
  if (!has_column(kSurfaces) && !has_column(kAsset) &&
      normalize_keyword(get_cell(table.header_index, kAction).get_text()) == "type") {
    set_location(kAction, {});
  }
  // Except in Reaper's export, "Start" is often the time of day in a running order.
  if (get_cell(table.header_index, kNumber).get_text() != "#" || has_column(kTimecode)) {
    set_location(kStart, {});
  }
}

std::vector<std::string> SheetColumns::list_ignored_headers() const {
  std::vector<std::string> headers;
  for (std::size_t index = 0; const std::string& header : table_.rows[table_.header_index]) {
    if (std::ranges::count(locations_, index++, &Location::index) == 0 && !header.empty()) {
      headers.push_back(header);
    }
  }
  return headers;
}

}  // namespace cuelock
