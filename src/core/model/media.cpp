#include "model/media.h"

#include <fmt/core.h>

#include <array>
#include <charconv>

namespace cuelock {

std::string_view get_phase_name(MediaPhase phase) {
  constexpr std::array kNames{"verifying", "repairing", "verified", "missing"};
  return kNames.at(static_cast<std::size_t>(phase));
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
