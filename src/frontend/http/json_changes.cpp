#include "http/json_changes.h"

#include <algorithm>
#include <boost/json/value.hpp>

namespace cuelock {
namespace {

using OptionalChanges = std::optional<boost::json::object>;

OptionalChanges find_element_changes(const boost::json::array& previous,
                                     const boost::json::array& current);

/// Sets `changes[key]` if `current` differs. Returns false if the difference cannot be expressed.
bool add_json_change(std::string_view key, const boost::json::value& previous,
                     const boost::json::value& current, boost::json::object& changes) {
  OptionalChanges nested;
  if (previous.is_object() && current.is_object()) {
    nested = find_json_changes(previous.get_object(), current.get_object());
  } else if (previous.is_array() && current.is_array() &&
             previous.get_array().size() == current.get_array().size()) {
    nested = find_element_changes(previous.get_array(), current.get_array());
  } else {
    if (previous != current) changes[key] = current;
    // A client would merge this object into the array.
    return !(previous.is_array() && current.is_object());
  }
  if (nested && !nested->empty()) changes[key] = std::move(*nested);
  return nested.has_value();
}

OptionalChanges find_element_changes(const boost::json::array& previous,
                                     const boost::json::array& current) {
  boost::json::object changes;
  for (std::size_t index = 0; index < current.size(); ++index) {
    if (!add_json_change(std::to_string(index), previous[index], current[index], changes))
      return std::nullopt;
  }
  return changes;
}

}  // namespace

OptionalChanges find_json_changes(const boost::json::object& previous,
                                  const boost::json::object& current) {
  boost::json::object changes;
  std::size_t kept_count = 0;
  for (const auto& field : current) {
    const auto* previous_value = previous.if_contains(field.key());
    if (previous_value == nullptr) {
      changes[field.key()] = field.value();
      continue;
    }
    ++kept_count;
    if (!add_json_change(field.key(), *previous_value, field.value(), changes)) return std::nullopt;
  }
  if (kept_count < previous.size()) return std::nullopt;
  return changes;
}

}  // namespace cuelock
