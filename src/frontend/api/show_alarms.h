#pragma once

// The states and settings that keep a cue of the show from firing or from being seen.

#include "api/alarms.h"
#include "config/control_config.h"

namespace cuelock {

/// The alarms that `show load` prints, because they affect the cues of the new show.
inline constexpr auto kShowWarningCodes = std::to_array<std::string_view>(
    {kShowAssetMissingCode, "timecode_reader_missing", "consoles_not_grouped", "layer_level_zero",
     "show_paused", "chase_disarmed"});

/// Where `show` does not fit the configured inputs.
[[nodiscard]] InputMismatches find_input_mismatches(const Show& show, const ControlConfig& control);

[[nodiscard]] std::vector<Alarm> list_input_alarms(const Show& show,
                                                   const InputMismatches& mismatches);

/// For the faders, the pause, the chase, ambiguous GOs and `status.input_mismatches`.
[[nodiscard]] std::vector<Alarm> list_control_alarms(const ShowStatus& status, const Rig& rig);

}  // namespace cuelock
