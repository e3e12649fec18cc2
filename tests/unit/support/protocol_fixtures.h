#pragma once

#include <fmt/format.h>

#include "adapter/console_command.h"

namespace cuelock {

/// Ignores spaces.
inline std::string parse_hex(std::string text) {
  std::erase(text, ' ');
  std::string bytes;
  for (std::size_t index = 0; index < text.size(); index += 2)
    bytes += static_cast<char>(std::stoi(text.substr(index, 2), nullptr, 16));
  return bytes;
}

/// Pieces with the given sizes, and then the rest.
inline std::vector<std::string> split_bytes(std::string_view bytes,
                                            const std::vector<std::uint8_t>& sizes) {
  std::vector<std::string> pieces;
  for (const auto size : sizes)
    bytes.remove_prefix(pieces.emplace_back(bytes.substr(0, size)).size());
  pieces.emplace_back(bytes);
  return pieces;
}

inline Rig make_protocol_rig() {
  return {.voter_count = 1,
          .surfaces = {{"left"}, {"right"}, {"floor"}},
          .assets = {{"intro", 600}, {"song", 600}}};
}

/// The lists "main" and "2", and the group "wall" of the surfaces left and right.
inline Show make_protocol_show() {
  return {.lists = {{"main", {{"1"}, {"5"}, {"5.1"}, {"20"}, {"53"}, {"A7"}}},
                    {"2", {{"5"}, {"55.6"}}}},
          .surface_groups = {{"wall", {SurfaceId(0), SurfaceId(1)}}}};
}

/// For example "go main/5, stop".
inline std::string describe_command(const ConsoleCommand& command) {
  if (command.muted) return *command.muted ? "mute" : "restore";
  std::vector<std::string> parts;
  for (const auto& operation : command.operations) {
    auto& part = parts.emplace_back(get_verb_name(operation.verb));
    if (uses_list(operation.verb))
      part += fmt::format(" {}/{}", operation.list, operation.cue_number);
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace cuelock
