#pragma once

// What OSC and MIDI Show Control have in common after decoding.

#include <optional>

#include "model/request.h"

namespace cuelock {

/// One atomic command. It has either operations or a mute, or is empty.
struct ConsoleCommand {
  std::vector<TransportOperation> operations;
  std::optional<bool> muted;
  std::vector<GroupReference> group_references;
  bool operator==(const ConsoleCommand&) const = default;
};

/// `verb` for a list and cue of a lighting console; either number may be empty. The list is the one
/// that has `list_number` as its name, and for "1" otherwise the first. Such a console reports all
/// its cues, so one that `show` lacks is no failure and gives no operation.
[[nodiscard]] std::optional<TransportOperation> find_console_operation(const Show& show,
                                                                       TransportVerb verb,
                                                                       std::string_view list_number,
                                                                       std::string_view cue_number);

/// Stops everything and moves every playhead to the top.
[[nodiscard]] std::vector<TransportOperation> make_reset_operations(const Show& show);

}  // namespace cuelock
