#include "showfile/cue_sheet.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <set>
#include <utility>

#include "parsing/unicode.h"
#include "showfile/sheet_columns.h"
#include "showfile/sheet_readers.h"

namespace cuelock {
namespace {

Result<CsvTable> parse_sheet_table(std::string_view bytes, const std::string& encoding) {
  if (bytes.size() > kMaxCueSheetBytes) {
    return make_error("the sheet has {} bytes; the limit is {}", bytes.size(), kMaxCueSheetBytes);
  }
  if (bytes.starts_with("PK\x03\x04"))
    return make_error("this is a workbook; save the sheet as CSV");
  const auto text = decode_text(bytes, encoding);
  if (!text) {
    return make_error(
        "{}; save the sheet as CSV in UTF-8, or pass --encoding, such as windows-1252",
        text.error().message);
  }
  // Text that was pasted into a spreadsheet often has no-break spaces.
  return parse_csv_table(
      boost::replace_all_copy(*text, "\u00a0", " "),
      [](const CsvRow& row) { return is_eos_header(row) || is_spreadsheet_header(row); },
      "no row is a header; expected \"Cue\" and at least one more column, such as \"Label\" or "
      "\"Asset\"");
}

/// A cue that was renumbered on the desk would otherwise lose its actions unnoticed.
void report_removed_cues(const CueList& base, const CueList& imported, ImportedShow& result) {
  std::set<std::string_view> numbers;
  for (const ShowCue& cue : imported.cues) numbers.insert(cue.number);
  std::vector<std::string_view> removed;
  for (const ShowCue& cue : base.cues) {
    if (!cue.actions.empty() && !numbers.contains(cue.number)) removed.emplace_back(cue.number);
  }
  if (removed.empty()) return;
  result.notices.push_back(fmt::format(
      "removed these cues of list {:?} and their actions, because the sheet lacks them: {}",
      base.name, fmt::join(removed, ", ")));
}

ImportedShow merge_content(SheetContent content, const Show& base) {
  ImportedShow result{.show = base};
  auto& lists = result.show.lists;
  for (ListBuilder& builder : content.lists) {
    const auto list = std::ranges::find(lists, builder.get_name(), &CueList::name);
    CueList& merged = list == lists.end() ? lists.emplace_back() : *list;
    const CueList replaced = std::exchange(merged, builder.take_list());
    report_removed_cues(replaced, merged, result);
  }
  if (!content.ignored_headers.empty()) {
    result.notices.push_back(
        fmt::format("ignored the columns {:?}", fmt::join(content.ignored_headers, ", ")));
  }
  if (content.has_numeric_continuations)
    result.notices.emplace_back("read the continuation 1 as auto-continue and 2 as auto-follow");
  for (const auto& [description, omission] : content.omissions) {
    result.notices.push_back(fmt::format("ignored {}: {}, the first in row {}", description,
                                         omission.row_count, omission.first_row_number));
  }
  return result;
}

}  // namespace

Result<ImportedShow> import_cue_sheet(std::string_view bytes, const Rig& rig,
                                      const ImportOptions& options) {
  auto table = parse_sheet_table(bytes, options.encoding);
  if (!table) return tl::unexpected(table.error());
  try {
    SheetContent content = is_eos_header(table->rows[table->header_index])
                               ? read_eos_export(*std::move(table), rig, options)
                               : read_spreadsheet(*table, rig, options);
    if (content.lists.empty()) return make_error("the sheet has no cue");
    ImportedShow result = merge_content(std::move(content), options.base);
    return validate_show(result.show, rig).map([&] { return std::move(result); });
  } catch (const SheetError& error) {
    return make_error("{}", error.what());
  }
}

}  // namespace cuelock
