#include "api/json_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/parser.hpp>
#include <boost/json/serialize.hpp>

#include "parsing/unicode.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxQuotedBytes = 160;

const boost::json::value kNull;
const boost::json::array kEmptyArray;

/// `prefix` is the text before the error.
tl::unexpected<Error> make_syntax_error(std::string_view prefix, boost::json::error_code error) {
  const auto line = std::ranges::count(prefix, '\n') + 1;
  const auto line_start = prefix.rfind('\n') + 1;
  return make_error("invalid JSON at line {}, column {}: {}", line, prefix.size() - line_start + 1,
                    error == boost::json::error::too_deep
                        ? fmt::format("nesting exceeds {} levels", kMaxJsonDepth)
                        : error.message());
}

}  // namespace

Result<boost::json::value> parse_json(std::string_view text, boost::json::storage_ptr storage) {
  text = skip_byte_order_mark(text);
  boost::json::parser parser({}, {.max_depth = kMaxJsonDepth});
  parser.reset(std::move(storage));
  boost::json::error_code error;
  const auto offset = parser.write(text, error);
  if (error) return make_syntax_error(text.substr(0, offset), error);
  return parser.release();
}

Result<boost::json::array> parse_json_sequence(std::string_view text) {
  text = skip_byte_order_mark(text);
  boost::json::parser parser(
      {}, {.max_depth = kMaxJsonDepth, .allow_comments = true, .allow_trailing_commas = true});
  boost::json::array documents;
  for (std::size_t offset = 0; offset < text.size(); parser.reset()) {
    boost::json::error_code error;
    offset += parser.write_some(text.substr(offset), error);
    if (error) return make_syntax_error(text.substr(0, offset), error);
    documents.push_back(parser.release());
  }
  return documents;
}

std::string describe_json(const boost::json::value& value) {
  if (value.is_array()) return "an array";
  if (value.is_object()) return "an object";
  if (value.is_double()) return fmt::to_string(value.get_double());
  if (value.is_string() && value.get_string().size() > kMaxQuotedBytes) {
    return fmt::format("a string of {} bytes", value.get_string().size());
  }
  return serialize(value);
}

ObjectReader::ObjectReader(const boost::json::value& value) : object_(value.if_object()) {
  if (object_ == nullptr) reject_value("the value", value, "an object");
}

bool ObjectReader::has_field(std::string_view key) {
  const auto* value = find_field(key);
  return value != nullptr && !value->is_null();
}

std::string_view ObjectReader::read_string(std::string_view key) {
  const auto& value = read_value(key);
  if (value.is_string()) return value.get_string();
  reject_value(key, value, "a string");
  return {};
}

std::int64_t ObjectReader::read_integer(std::string_view key) {
  const auto& value = read_value(key);
  boost::json::error_code error;
  const auto integer = value.to_number<std::int64_t>(error);
  if (error) reject_value(key, value, "a 64-bit integer");
  return integer;
}

std::optional<std::int64_t> ObjectReader::read_optional_integer(std::string_view key) {
  if (!has_field(key)) return std::nullopt;
  return read_integer(key);
}

bool ObjectReader::read_boolean(std::string_view key) {
  const auto& value = read_value(key);
  if (value.is_bool()) return value.get_bool();
  reject_value(key, value, "true or false");
  return false;
}

const boost::json::array& ObjectReader::read_array(std::string_view key) {
  const auto& value = read_value(key);
  if (value.is_array()) return value.get_array();
  reject_value(key, value, "an array");
  return kEmptyArray;
}

const boost::json::value& ObjectReader::read_value(std::string_view key) {
  if (const auto* value = find_field(key)) return *value;
  record_error(fmt::format("{} is missing", key));
  return kNull;
}

std::size_t ObjectReader::read_choice(std::string_view key,
                                      std::span<const std::string_view> choices) {
  const auto choice = std::ranges::find(choices, read_string(key));
  if (choice != choices.end()) return static_cast<std::size_t>(choice - choices.begin());
  reject_field(key, fmt::format("one of {}", fmt::join(choices, ", ")));
  return 0;
}

void ObjectReader::record_error(std::string message) {
  if (!error_) error_ = Error{std::move(message)};
}

void ObjectReader::reject_value(std::string_view name, const boost::json::value& value,
                                std::string_view expectation) {
  record_error(fmt::format("{} is {}; it must be {}", name, describe_json(value), expectation));
}

void ObjectReader::reject_unknown_fields() {
  if (error_) return;
  for (const auto& field : *object_) {
    if (std::ranges::find(known_keys_, std::string_view(field.key())) == known_keys_.end()) {
      record_error(fmt::format("{} is an unknown field; the fields are {}",
                               describe_json(field.key()), fmt::join(known_keys_, ", ")));
      return;
    }
  }
}

const boost::json::value* ObjectReader::find_field(std::string_view key) {
  if (known_keys_.empty() || known_keys_.back() != key) known_keys_.push_back(key);
  return object_ == nullptr ? nullptr : object_->if_contains(key);
}

}  // namespace cuelock
