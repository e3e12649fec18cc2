#include "osc/osc_pattern.h"

#include <bitset>
#include <ranges>

namespace cuelock {
namespace {

constexpr std::size_t kMaxNameBytes = 64;
/// The lengths of the prefixes of a name that the pattern so far matches.
using PrefixSet = std::bitset<kMaxNameBytes + 1>;

/// `members` is the text between square brackets.
bool is_in_class(std::string_view members, char character) {
  const bool is_negated = members.starts_with('!');
  if (is_negated) members.remove_prefix(1);
  while (!members.empty()) {
    const auto range = members.substr(0, members.size() >= 3 && members[1] == '-' ? 3 : 1);
    if (range.front() <= character && character <= range.back()) return !is_negated;
    members.remove_prefix(range.size());
  }
  return is_negated;
}

/// The lengths of the prefixes of `text` that one element of a pattern matches.
PrefixSet match_element(std::string_view element, std::string_view text) {
  if (element == "*") return PrefixSet().set() >> (kMaxNameBytes - text.size());
  const auto content = element.substr(1, element.size() - 2);
  PrefixSet lengths;
  if (element.starts_with('{')) {
    for (const auto word : std::views::split(content, ',')) {
      if (text.starts_with(std::string_view(word.begin(), word.end()))) lengths.set(word.size());
    }
  } else if (!text.empty()) {
    lengths[1] = element.starts_with('[') ? is_in_class(content, text.front())
                                          : element == "?" || text.starts_with(element);
  }
  return lengths;
}

}  // namespace

bool match_osc_pattern(std::string_view pattern, std::string_view name) {
  if (name.size() > kMaxNameBytes) return false;
  PrefixSet prefixes(1);
  while (!pattern.empty() && prefixes.any()) {
    std::size_t last_index = 0;
    if (pattern.starts_with('[')) last_index = pattern.find(']');
    if (pattern.starts_with('{')) last_index = pattern.find('}');
    if (last_index == std::string_view::npos) return false;
    const auto element = pattern.substr(0, last_index + 1);
    pattern.remove_prefix(element.size());
    PrefixSet next_prefixes;
    for (std::size_t length = 0; length <= name.size(); ++length) {
      if (prefixes[length]) next_prefixes |= match_element(element, name.substr(length)) << length;
    }
    prefixes = next_prefixes;
  }
  return prefixes[name.size()];
}

}  // namespace cuelock
