#include "model/media.h"

#include <fmt/core.h>

#include <array>
#include <charconv>

namespace cuelock {

std::string_view get_phase_name(MediaPhase phase) {
  constexpr std::array kNames{"verifying", "repairing", "verified", "missing"};
  return kNames.at(static_cast<std::size_t>(phase));
}

std::string_view remove_revision_suffix(std::string_view name) {
  constexpr std::size_t kMaxDigitCount = 9;
  const std::string_view prefix = name.substr(0, name.find_last_not_of("0123456789") + 1);
  const std::size_t digit_count = name.size() - prefix.size();
  if (digit_count == 0 || digit_count > kMaxDigitCount) return name;
  if (!prefix.ends_with("_v") && !prefix.ends_with("_V")) return name;
  const std::string_view stem = prefix.substr(0, prefix.size() - 2);
  return stem.empty() || stem.ends_with('/') ? name : stem;
}

std::string format_media_version(MediaVersion version) {
  return fmt::format("{:016x}", version.value);
}

std::optional<MediaVersion> parse_media_version(std::string_view text) {
  constexpr int kBase = 16;
  MediaVersion version;
  if (text.size() != 2 * sizeof(version) ||
      std::from_chars(text.begin(), text.end(), version.value, kBase).ptr != text.end()) {
    return std::nullopt;
  }
  return version;
}

}  // namespace cuelock
