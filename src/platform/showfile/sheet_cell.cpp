#include "showfile/sheet_cell.h"

#include <fmt/format.h>

#include <charconv>
#include <regex>
#include <set>

#include "parsing/unicode.h"

namespace cuelock {
namespace {

std::string_view get_field(const CsvRow& row, std::size_t index) {
  return index < row.size() ? row[index] : std::string_view();
}

/// What a spreadsheet makes of a cue number such as 1.5, 1-2, 1.2.10 or 1E3, depending on its
/// locale.
bool is_converted_number(const std::string& text) {
  static const std::regex kPattern(
      R"((\d{4}[-./]\d\d?[-./]\d\d?|\d\d?[-./]\d\d?[-./]\d{4})([ T].*)?|\d\d?/\d\d?/\d\d|)"
      R"(0\d\.\d\d\.\d\d|\d\d\.0\d\.\d\d|\d\d?[-.] ?[^\d\s]{3,5}\.?|)"
      R"((JAN|FEB|MAR|MRZ|APR|MA[IY]|JU[LN]|AUG|SEP|O[CK]T|NOV|DE[CZ])[-. ]\d\d|\d([.,]\d+)?E[+-]\d+|)"
      R"(#.*[!?#]|#?N/A|NAN|INF)",
      std::regex::icase);
  // The length limit bounds the recursion of std::regex.
  return text.find_first_not_of("0123456789") != std::string::npos &&
         text.size() <= kMaxCueNumberBytes && std::regex_match(text, kPattern);
}

}  // namespace

SheetCell::SheetCell(const CsvTable& table, std::size_t row_index, std::size_t column_index)
    : text_(get_field(table.rows[row_index], column_index)),
      header_(get_field(table.rows[table.header_index], column_index)),
      row_index_(row_index),
      column_index_(column_index),
      delimiter_(table.delimiter) {}

bool SheetCell::is_empty() const {
  return text_.empty() || text_ == "-" || text_ == "\u2013" || text_ == "\u2014";
}

SheetCell SheetCell::remove_prefix(std::size_t byte_count) const {
  SheetCell cell = *this;
  cell.text_.remove_prefix(byte_count);
  return cell;
}

std::string SheetCell::read_cue_number() const {
  std::string_view text = text_;
  // The two notations that make a spreadsheet keep a number as text: '1.5 and ="1.5".
  if (text.starts_with('\'')) text.remove_prefix(1);
  if (text.size() > 3 && text.starts_with("=\"") && text.ends_with('"')) {
    text = text.substr(2, text.size() - 3);
  }
  if (text == text_ && is_converted_number(std::string(text))) {
    reject_value(fmt::format(
        "{:?} looks like a spreadsheet's conversion of a cue number; format the column as text and "
        "enter it again",
        text));
  }
  // Full-width digits become ASCII, which is what a console sends.
  const std::string folded = fold_case(std::string(text));
  if (std::ranges::all_of(folded, isascii)) text = folded;
  std::string number = normalize_cue_number(replace_decimal_comma(text));
  if (number.empty() || number.size() > kMaxCueNumberBytes) {
    reject_value(fmt::format("a cue number must have 1 to {} bytes", kMaxCueNumberBytes));
  }
  return number;
}

std::string SheetCell::read_label() const {
  if (text_.size() > kMaxLabelBytes) {
    reject_value(
        fmt::format("the label has {} bytes; the limit is {}", text_.size(), kMaxLabelBytes));
  }
  return std::string(text_);
}

std::int64_t SheetCell::read_time(FrameRate rate, TimeUnit default_unit) const {
  if (is_empty()) return 0;
  const auto frame_count =
      require_value(parse_time(replace_decimal_comma(text_), rate, default_unit));
  if (frame_count != 0 && std::ranges::count(text_, ':') == 2 && text_.ends_with(":00")) {
    reject_value(fmt::format(
        "{:?} is ambiguous, because spreadsheets append :00 to m:ss; write the time in seconds",
        text_));
  }
  return frame_count;
}

std::int64_t SheetCell::read_opacity() const {
  std::string text(text_);
  std::ranges::replace(text, ',', '.');
  if (header_.find('%') != std::string_view::npos && !text.ends_with('%')) text += '%';
  return require_value(parse_opacity(text));
}

std::size_t SheetCell::read_layer() const {
  if (is_empty()) return 0;
  const std::string text = normalize_cue_number(replace_decimal_comma(text_));
  const std::string_view digits = text;
  std::size_t layer = kLayerCount;
  if (std::from_chars(digits.begin(), digits.end(), layer).ptr != digits.end() ||
      layer >= kLayerCount) {
    reject_value(fmt::format("{:?} must be an integer from 0 to {}", text_, kLayerCount - 1));
  }
  return layer;
}

bool SheetCell::read_boolean() const {
  static const std::set<std::string> kTrue{"yes", "y",    "true", "1",    "x",
                                           "on",  "loop", "wahr", "vrai", "\u2713"};
  static const std::set<std::string> kFalse{"no", "n", "false", "0", "off", "falsch", "faux"};
  const std::string keyword = normalize_keyword(text_);
  if (is_empty() || kFalse.contains(keyword)) return false;
  if (!kTrue.contains(keyword)) reject_value(fmt::format("{:?} must be yes or no", text_));
  return true;
}

void SheetCell::reject_value(std::string_view problem) const {
  throw SheetError(fmt::format("row {}, column {} ({}): {}", get_row_number(), column_index_ + 1,
                               header_, problem));
}

std::string SheetCell::replace_decimal_comma(std::string_view text) const {
  std::string result(text);
  const std::size_t offset = text.find(',');
  if (offset == std::string_view::npos) return result;
  const auto decimals =
      text.substr(0, text.find_first_not_of("0123456789", offset + 1)).substr(offset + 1);
  // Spreadsheets separate fields with semicolons only in locales that have a decimal comma.
  if (decimals.size() == 3 && offset <= 3 && !text.starts_with('0') && delimiter_ != ';') {
    reject_value(
        fmt::format("{:?} is ambiguous; write a decimal point, and no digit grouping", text));
  }
  result[offset] = '.';
  return result;
}

}  // namespace cuelock
