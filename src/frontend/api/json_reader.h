#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/json/value.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace cuelock {

/// An array of cues needs 5 levels.
inline constexpr std::size_t kMaxJsonDepth = 16;

/// Parses one JSON document after an optional byte-order mark. An error names line and column.
[[nodiscard]] Result<boost::json::value> parse_json(std::string_view text,
                                                    boost::json::storage_ptr storage = {});

/// Parses a file written by hand: any number of documents, with comments and trailing commas.
[[nodiscard]] Result<boost::json::array> parse_json_sequence(std::string_view text);

/// A description of `value` of bounded length, for an error message.
[[nodiscard]] std::string describe_json(const boost::json::value& value);

/// Reads the fields of one JSON object and keeps the first error, so that a decoder checks once,
/// at its end. A read of a missing or mistyped field records an error and returns an empty value.
class ObjectReader {
 public:
  /// `value` must outlive the reader and the views that it returns.
  explicit ObjectReader(const boost::json::value& value);

  /// Whether an optional field is present. A null counts as absent.
  [[nodiscard]] bool has_field(std::string_view key);

  std::string_view read_string(std::string_view key);
  /// Accepts any number without a fraction, such as 3.0.
  std::int64_t read_integer(std::string_view key);
  std::optional<std::int64_t> read_optional_integer(std::string_view key);
  bool read_boolean(std::string_view key);
  const boost::json::array& read_array(std::string_view key);
  const boost::json::value& read_value(std::string_view key);
  /// The index of a string in `choices`.
  std::size_t read_choice(std::string_view key, std::span<const std::string_view> choices);

  /// Reads an array of objects with `decode_element`, which returns Result<Element>.
  template <typename Element, typename Decoder>
  std::vector<Element> read_objects(std::string_view key, const Decoder& decode_element) {
    std::vector<Element> elements;
    for (const auto& json : read_array(key)) {
      if (!json.is_object()) {
        reject_value(fmt::format("{}[{}]", key, elements.size()), json, "an object");
        break;
      }
      auto element = decode_element(json);
      if (!element) {
        record_error(fmt::format("{}[{}].{}", key, elements.size(), element.error().message));
        break;
      }
      elements.push_back(std::move(*element));
    }
    return elements;
  }

  /// `message` starts with the name of the field.
  void record_error(std::string message);
  /// Records the error "<name> is <value>; it must be <expectation>".
  void reject_value(std::string_view name, const boost::json::value& value,
                    std::string_view expectation);
  void reject_field(std::string_view key, std::string_view expectation) {
    reject_value(key, read_value(key), expectation);
  }
  /// Records an error if the object has a field that no earlier call named.
  void reject_unknown_fields();

  /// `value`, or the first error.
  template <typename Value>
  [[nodiscard]] Result<Value> make_result(Value value) const {
    if (error_) return tl::unexpected(*error_);
    return value;
  }

 private:
  const boost::json::value* find_field(std::string_view key);

  const boost::json::object* object_;
  boost::container::small_vector<std::string_view, 16> known_keys_;
  std::optional<Error> error_;
};

}  // namespace cuelock
