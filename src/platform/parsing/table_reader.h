#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace cuelock {

struct IntegerRange {
  std::int64_t minimum = 0;
  std::int64_t maximum = 0;
};

/// Typed access to one table of a TOML file. A key without a fallback is required. Every error is
/// thrown with its line, and `read_toml_file` turns it into an Error.
class TableReader {
 public:
  /// `prefix` precedes keys in messages, for example "nodes.sink.".
  explicit TableReader(const toml::table& table, std::string prefix = {})
      : table_(&table), prefix_(std::move(prefix)) {}

  /// Call this before reading values, so that a misspelled key is not reported as a missing one.
  void reject_unknown_keys(const std::vector<std::string_view>& known_keys) const;
  [[nodiscard]] std::vector<std::string> list_keys() const;
  /// The keys, of which there may be `max_count`. Each must be valid for `get_name`.
  [[nodiscard]] std::vector<std::string> list_names(std::size_t max_count) const;
  [[nodiscard]] const toml::table& get_toml_table() const { return *table_; }
  [[nodiscard]] bool contains(std::string_view key) const { return table_->contains(key); }

  [[nodiscard]] std::int64_t get_integer(std::string_view key, IntegerRange range,
                                         std::optional<std::int64_t> fallback = {}) const;
  [[nodiscard]] bool get_boolean(std::string_view key, bool fallback) const;
  /// The result is not empty.
  [[nodiscard]] std::string get_string(std::string_view key,
                                       const std::optional<std::string>& fallback = {}) const;
  /// A string that needs no quoting as a file name, a TOML key, a URL segment or a CSV field.
  [[nodiscard]] std::string get_name(std::string_view key) const;
  /// A string, which may be empty, or the shortest decimal form of a number.
  [[nodiscard]] std::string get_text(std::string_view key) const;
  /// One string, or an array of at least one.
  [[nodiscard]] std::vector<std::string> get_strings(std::string_view key) const;
  [[nodiscard]] TableReader get_table(std::string_view key) const;
  /// An array of 1 to `max_count` tables.
  [[nodiscard]] std::vector<TableReader> get_tables(std::string_view key,
                                                    std::size_t max_count) const;
  /// The same, but the array may be empty or absent.
  [[nodiscard]] std::vector<TableReader> get_optional_tables(std::string_view key,
                                                             std::size_t max_count) const;

  /// Returns the value of `result`, or throws its error as that of `key`.
  template <typename Value>
  [[nodiscard]] Value require_value(std::string_view key, Result<Value> result) const {
    if (!result) reject_key(key, "is invalid: " + result.error().message);
    return *std::move(result);
  }
  void require_success(std::string_view key, const Result<>& result) const {
    if (!result) reject_key(key, "is invalid: " + result.error().message);
  }
  /// The value of `parse(get_text(key), arguments...)`.
  [[nodiscard]] auto parse_text(std::string_view key, auto parse, auto... arguments) const {
    return require_value(key, parse(get_text(key), arguments...));
  }
  /// Throws "`key` `problem`" with the line of `key`, or that of the table if `key` is absent. An
  /// empty `key` denotes the table itself.
  [[noreturn]] void reject_key(std::string_view key, std::string_view problem) const;

 private:
  void check_name(std::string_view key, std::string_view name) const;
  template <typename Type>
  [[nodiscard]] const auto& get_node(std::string_view key, std::string_view type_name) const;

  const toml::table* table_;
  std::string prefix_;
};

/// Parses `text`, checks that its key `version` equals `version`, and calls `read_root`. An error
/// starts with "`source_name`:line: ".
[[nodiscard]] Result<> read_toml_text(std::string_view text, std::string_view source_name,
                                      std::int64_t version,
                                      const std::function<void(const TableReader&)>& read_root);
/// The same for a file of at most 4 MiB.
[[nodiscard]] Result<> read_toml_file(const std::filesystem::path& path, std::int64_t version,
                                      const std::function<void(const TableReader&)>& read_root);

}  // namespace cuelock
