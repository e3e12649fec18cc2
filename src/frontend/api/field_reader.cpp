#include "api/field_reader.h"

#include <fmt/format.h>

#include <cmath>

#include "api/json_reader.h"
#include "base/invariant.h"
#include "parsing/unicode.h"

namespace cuelock {
namespace {

std::string describe_element(JsonElement json) {
  if (json.is_array()) return describe_json(boost::json::array());
  if (json.is_object()) return describe_json(boost::json::object());
  if (json.is_string()) return describe_json(boost::json::string(std::string_view(json)));
  const bool is_fraction = json.type() == simdjson::dom::element_type::DOUBLE;
  return is_fraction ? describe_json(double(json)) : simdjson::minify(json);
}

}  // namespace

JsonParser::JsonParser() {
  constexpr std::size_t kInitialCapacityBytes = 128U << 10U;
  CUELOCK_INVARIANT(parser_.allocate(kInitialCapacityBytes, kMaxJsonDepth + 1) ==
                    simdjson::SUCCESS);
}

Result<JsonElement> JsonParser::parse_document(std::string_view text) {
  const auto json = skip_byte_order_mark(text);
  JsonElement root;
  const auto error =
      json.empty() ? simdjson::EMPTY : parser_.parse(json.data(), json.size()).get(root);
  if (error == simdjson::SUCCESS) return root;
  // simdjson does not report where an error is.
  if (const auto value = parse_json(text); !value) return tl::unexpected(value.error());
  return make_error("invalid JSON: {}", error == simdjson::NUMBER_ERROR
                                            ? "a number does not fit in 64 bits"
                                            : simdjson::error_message(error));
}

FieldReader::FieldReader(JsonElement json) {
  if (simdjson::dom::object object; json.get(object) == simdjson::SUCCESS) {
    for (const auto [key, value] : object) fields_.push_back({key, value});
  } else {
    reject_value("the value", json, "an object");
  }
}

std::size_t FieldReader::read_choice(std::string_view key,
                                     std::span<const std::string_view> choices) {
  const auto index =
      static_cast<std::size_t>(std::ranges::find(choices, read_string(key)) - choices.begin());
  if (index < choices.size()) return index;
  reject_field(key, fmt::format("one of {}", fmt::join(choices, ", ")));
  return 0;
}

void FieldReader::reject_value(std::string_view name, JsonElement json,
                               std::string_view expectation) {
  if (error_) return;
  error_ = {fmt::format("{} is {}; it must be {}", name, describe_element(json), expectation)};
}

void FieldReader::reject_field(std::string_view key, std::string_view expectation) {
  if (const auto json = read_required<JsonElement>(key)) reject_value(key, *json, expectation);
}

Result<> FieldReader::finish_reading() const {
  if (error_) return tl::unexpected(*error_);
  for (const auto& field : fields_) {
    if (field.is_known) continue;
    std::vector<std::string_view> keys;
    std::ranges::unique_copy(std::span(known_keys_).first(known_key_count_),
                             std::back_inserter(keys));
    return make_error("{} is an unknown field; the fields are {}",
                      describe_json(boost::json::string(field.key)), fmt::join(keys, ", "));
  }
  return {};
}

std::optional<std::int64_t> FieldReader::convert_fraction(std::string_view key, JsonElement json) {
  if (double number = 0; json.get(number) == simdjson::SUCCESS && std::trunc(number) == number &&
                         std::abs(number) < 0x1p63) {
    return static_cast<std::int64_t>(number);
  }
  reject_value(key, json, "a 64-bit integer");
  return std::nullopt;
}

void FieldReader::reject_missing_field(std::string_view key) {
  if (!error_) error_ = {fmt::format("{} is missing", key)};
}

void FieldReader::reject_element(std::string_view key, std::size_t index, JsonElement json,
                                 const Error& error) {
  const auto name = fmt::format("{}[{}]", key, index);
  if (!json.is_object()) reject_value(name, json, "an object");
  if (!error_) error_ = {fmt::format("{}.{}", name, error.message)};
}

}  // namespace cuelock
