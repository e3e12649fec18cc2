#pragma once

// JSON input of the cue path. It reads simdjson's tape, and allocates only to report an error
// (journal/http-input-path.md). Documents off that path use json_reader.h.

#include <simdjson.h>

#include <boost/container/small_vector.hpp>
#include <optional>
#include <span>

#include "base/result.h"

namespace cuelock {

using JsonElement = simdjson::dom::element;

class JsonParser {
 public:
  JsonParser();
  /// Has the limits and the errors of parse_json. The result is valid until the next call.
  [[nodiscard]] Result<JsonElement> parse_document(std::string_view text);

 private:
  simdjson::dom::parser parser_;
};

/// Reads the fields of one object and keeps the first error, like ObjectReader.
class FieldReader {
 public:
  explicit FieldReader(JsonElement json);

  /// Whether an optional field is present. A null counts as absent.
  [[nodiscard]] bool has_field(std::string_view key) {
    const auto* json = find_field(key);
    return json != nullptr && !json->is_null();
  }

  /// `Value` is std::string_view, std::int64_t, double, bool, simdjson::dom::array or JsonElement.
  /// The result is unset after an error.
  template <typename Value>
  std::optional<Value> read_required(std::string_view key) {
    if (const auto* json = find_field(key)) return convert_value<Value>(key, *json);
    reject_missing_field(key);
    return std::nullopt;
  }
  template <typename Value>
  std::optional<Value> read_optional(std::string_view key) {
    const auto* json = find_field(key);
    return json == nullptr || json->is_null() ? std::nullopt : convert_value<Value>(key, *json);
  }
  std::string_view read_string(std::string_view key) {
    return read_required<std::string_view>(key).value_or("");
  }
  std::int64_t read_integer(std::string_view key) {
    return read_required<std::int64_t>(key).value_or(0);
  }
  /// The index of a string in `choices`.
  std::size_t read_choice(std::string_view key, std::span<const std::string_view> choices);

  /// Calls `visit_element` with a FieldReader for each object of an array.
  void visit_objects(std::string_view key, const auto& visit_element) {
    const auto array = read_required<simdjson::dom::array>(key);
    if (!array) return;
    for (std::size_t index = 0; const JsonElement json : *array) {
      FieldReader reader(json);
      visit_element(reader);
      if (const auto result = reader.finish_reading(); !result) {
        reject_element(key, index, json, result.error());
        break;
      }
      ++index;
    }
  }

  /// Records the error "<name> is <json>; it must be <expectation>".
  void reject_value(std::string_view name, JsonElement json, std::string_view expectation);
  void reject_field(std::string_view key, std::string_view expectation);
  /// The first error, or else an error for a field that no earlier call named.
  [[nodiscard]] Result<> finish_reading() const;

 private:
  struct Field {
    std::string_view key;
    JsonElement value;
    bool is_known = false;
  };

  /// Of fields with the same key, the last one counts. Inlining makes `key` a constant.
  [[gnu::always_inline]] const JsonElement* find_field(std::string_view key) {
    known_keys_.at(known_key_count_++) = key;
    const JsonElement* value = nullptr;
    for (auto& field : fields_) {
      if (field.key != key) continue;
      field.is_known = true;
      value = &field.value;
    }
    return value;
  }

  template <typename Value>
  std::optional<Value> convert_value(std::string_view key, JsonElement json) {
    if constexpr (std::is_same_v<Value, JsonElement>) {
      return json;
    } else {
      if (Value value{}; json.get(value) == simdjson::SUCCESS) return value;
      if constexpr (std::is_same_v<Value, std::int64_t>) return convert_fraction(key, json);
      if (std::is_same_v<Value, std::string_view>) reject_value(key, json, "a string");
      if (std::is_same_v<Value, double>) reject_value(key, json, "a number");
      reject_value(key, json, std::is_same_v<Value, bool> ? "true or false" : "an array");
      return std::nullopt;
    }
  }

  /// Accepts a number such as 3.0.
  std::optional<std::int64_t> convert_fraction(std::string_view key, JsonElement json);
  void reject_missing_field(std::string_view key);
  void reject_element(std::string_view key, std::size_t index, JsonElement json,
                      const Error& error);

  boost::container::small_vector<Field, 8> fields_;
  std::array<std::string_view, 16> known_keys_;
  std::size_t known_key_count_ = 0;
  std::optional<Error> error_;
};

}  // namespace cuelock
