#include "parsing/table_reader.h"

#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>
#include <cctype>

#include "system/files.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxTomlBytes = 4U << 20U;
/// toml++ limits the nesting of values, but recurses without a limit on dotted keys.
constexpr std::size_t kMaxDotsPerLine = 256;
/// Each value takes about 100 bytes when it is parsed, however short its text is.
constexpr std::size_t kMaxArrayLength = 100'000;
constexpr std::size_t kMaxSeparatorCount = 12'000'000;
/// Just above the estimate for the densest valid show.
constexpr std::size_t kMaxTreeBytes = 1'450'000'000;
/// The allocator keeps the freed nodes resident. Trimming also unmaps a node's prefaulted heap.
constexpr std::size_t kMinTrimmedTreeBytes = 200'000'000;
constexpr std::size_t kMaxNameBytes = 64;

bool is_name_character(unsigned char character) {
  return std::isalnum(character) != 0 || character == '-' || character == '_';
}

/// Estimates the memory of the parsed text from its punctuation, with the node sizes of toml++.
std::size_t estimate_tree_bytes(std::string_view text) {
  constexpr std::size_t kValueBytes = 72;
  constexpr std::size_t kKeyBytes = 118;
  /// What a table or an array takes more than a plain value.
  constexpr std::size_t kContainerBytes = 50;
  constexpr std::size_t kNamedTableBytes = kKeyBytes + kValueBytes + kContainerBytes;
  std::size_t bytes = 0;
  std::size_t dot_count = 0;
  char previous = '\n';
  for (const char character : text) {
    if (character == '.') ++dot_count;
    if (std::string_view("=,{[]\n").find(character) == std::string_view::npos) continue;
    // Dots before these belong to a key. A second '=' can only be in a string or a comment.
    if (character == '=' || character == ']') bytes += dot_count * kNamedTableBytes;
    if (character == '=' && previous != '=')
      bytes += kKeyBytes + (previous == ',' ? 0 : kValueBytes);
    if (character == ',') bytes += kValueBytes;
    if (character == '{') bytes += kContainerBytes;
    if (character == '[')
      bytes += previous == '\n' ? kNamedTableBytes : kContainerBytes + kValueBytes;
    dot_count = 0;
    previous = character;
  }
  return bytes;
}

toml::table parse_toml(std::string_view text, std::size_t tree_bytes) {
  toml::source_position position{.line = 1};
  std::size_t dot_count = 0;
  std::size_t element_count = 0;
  std::size_t separator_count = 0;
  const auto increment_count = [&](std::size_t& count, std::size_t limit,
                                   fmt::format_string<std::size_t&> message) {
    if (++count > limit) throw toml::parse_error(fmt::format(message, limit).c_str(), position);
  };
  for (const char character : text) {
    if (character == '\n') {
      ++position.line;
      dot_count = 0;
    } else if (character == '=') {
      element_count = 0;
    } else if (character == '.') {
      increment_count(dot_count, kMaxDotsPerLine, "a line may have at most {} dots");
    } else if (character == ',') {
      increment_count(element_count, kMaxArrayLength, "an array may have at most {} plain values");
    }
    if (character == '.' || character == ',' || character == '[') {
      increment_count(separator_count, kMaxSeparatorCount,
                      "a file may have at most {} dots, commas and opening brackets");
    }
  }
  if (tree_bytes > kMaxTreeBytes) {
    throw toml::parse_error(fmt::format("the file has too many keys, tables and values: they need "
                                        "about {} MB; the limit is {} MB",
                                        tree_bytes / 1'000'000, kMaxTreeBytes / 1'000'000)
                                .c_str(),
                            position);
  }
  return toml::parse(text);
}

}  // namespace

template <typename Type>
const auto& TableReader::get_node(std::string_view key, std::string_view type_name) const {
  if (!contains(key)) reject_key(key, "is missing");
  const auto* const node = table_->get_as<Type>(key);
  if (node == nullptr) reject_key(key, fmt::format("must be {}", type_name));
  return *node;
}

void TableReader::reject_unknown_keys(const std::vector<std::string_view>& known_keys) const {
  for (const auto& [key, value] : *table_) {
    if (std::ranges::find(known_keys, key.str()) != known_keys.end()) continue;
    reject_key(key, fmt::format("is not a known key; expected {}", fmt::join(known_keys, ", ")));
  }
}

std::vector<std::string> TableReader::list_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, value] : *table_) keys.emplace_back(key.str());
  return keys;
}

std::int64_t TableReader::get_integer(std::string_view key, IntegerRange range,
                                      std::optional<std::int64_t> fallback) const {
  if (fallback && !contains(key)) return *fallback;
  const std::int64_t value = get_node<std::int64_t>(key, "an integer").get();
  if (value < range.minimum || value > range.maximum) {
    reject_key(key,
               fmt::format("is {}; it must be from {} to {}", value, range.minimum, range.maximum));
  }
  return value;
}

bool TableReader::get_boolean(std::string_view key, bool fallback) const {
  return contains(key) ? get_node<bool>(key, "true or false").get() : fallback;
}

std::string TableReader::get_string(std::string_view key,
                                    const std::optional<std::string>& fallback) const {
  if (fallback && !contains(key)) return *fallback;
  std::string value = get_node<std::string>(key, "a string in quotes").get();
  if (value.empty()) reject_key(key, "is empty");
  return value;
}

std::vector<std::string> TableReader::list_names(std::size_t max_count) const {
  std::vector<std::string> names = list_keys();
  if (names.size() > max_count) {
    reject_key(names.back(), fmt::format("exceeds the limit of {} entries", max_count));
  }
  for (const std::string& name : names) check_name(name, name);
  return names;
}

std::string TableReader::get_name(std::string_view key) const {
  std::string name = get_string(key);
  check_name(key, name);
  return name;
}

void TableReader::check_name(std::string_view key, std::string_view name) const {
  if (name.empty() || name.size() > kMaxNameBytes || name.starts_with('-') ||
      !std::ranges::all_of(name, is_name_character)) {
    reject_key(key, fmt::format("is {:?}; it must have at most {} ASCII letters, digits, '-' or "
                                "'_', and not start with '-'",
                                name, kMaxNameBytes));
  }
}

std::string TableReader::get_text(std::string_view key) const {
  if (const auto* integer = table_->get_as<std::int64_t>(key))
    return fmt::to_string(integer->get());
  if (const auto* number = table_->get_as<double>(key)) return fmt::to_string(number->get());
  return get_node<std::string>(key, "a number or a string in quotes").get();
}

std::vector<std::string> TableReader::get_strings(std::string_view key) const {
  const auto* const array = table_->get_as<toml::array>(key);
  if (array == nullptr) return {get_string(key)};
  if (!array->is_homogeneous<std::string>())
    reject_key(key, "must hold one or more strings in quotes");
  std::vector<std::string> strings;
  for (const toml::node& element : *array) strings.push_back(element.as_string()->get());
  return strings;
}

TableReader TableReader::get_table(std::string_view key) const {
  return TableReader(get_node<toml::table>(key, "a table"), fmt::format("{}{}.", prefix_, key));
}

std::vector<TableReader> TableReader::get_tables(std::string_view key,
                                                 std::size_t max_count) const {
  const toml::array& array = get_node<toml::array>(key, "an array of tables");
  if (!array.is_array_of_tables() || array.size() > max_count) {
    reject_key(key, fmt::format("must be an array of 1 to {} tables", max_count));
  }
  std::vector<TableReader> tables;
  for (const toml::node& element : array) {
    tables.emplace_back(*element.as_table(), fmt::format("{}{}[{}].", prefix_, key, tables.size()));
  }
  return tables;
}

std::vector<TableReader> TableReader::get_optional_tables(std::string_view key,
                                                          std::size_t max_count) const {
  const auto* const array = table_->get_as<toml::array>(key);
  if (!contains(key) || (array != nullptr && array->empty())) return {};
  return get_tables(key, max_count);
}

void TableReader::reject_key(std::string_view key, std::string_view problem) const {
  const toml::node* const node = contains(key) ? table_->get(key) : table_;
  const std::string prefix = key.empty() ? prefix_.substr(0, prefix_.size() - 1) : prefix_;
  throw toml::parse_error(fmt::format("{}{} {}", prefix, key, problem).c_str(), node->source());
}

Result<> read_toml_text(std::string_view text, std::string_view source_name, std::int64_t version,
                        const std::function<void(const TableReader&)>& read_root) {
  const auto tree_bytes = estimate_tree_bytes(text);
  Result<> result;
  try {
    const toml::table table = parse_toml(text, tree_bytes);
    const TableReader root(table);
    if (const auto actual = root.get_integer("version", {1, INT32_MAX}); actual != version) {
      root.reject_key("version", fmt::format("is {}; this program reads only {}", actual, version));
    }
    read_root(root);
  } catch (const toml::parse_error& error) {
    result = make_error("{}:{}: {}", source_name, error.source().begin.line, error.description());
  }
  if (tree_bytes >= kMinTrimmedTreeBytes) ::malloc_trim(0);
  return result;
}

Result<> read_toml_file(const std::filesystem::path& path, std::int64_t version,
                        const std::function<void(const TableReader&)>& read_root) {
  return read_file(path, kMaxTomlBytes).and_then([&](const std::string& text) {
    return read_toml_text(text, path.string(), version, read_root);
  });
}

}  // namespace cuelock
