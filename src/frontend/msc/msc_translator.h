#pragma once

// The commands of docs/reference/msc.md.

#include "adapter/console_command.h"
#include "api/name_index.h"
#include "config/control_config.h"
#include "msc/msc_codec.h"

namespace cuelock {

/// The error says why the message is ignored: it is malformed, or concerns another device or a cue
/// that `show` lacks. `profile` replaces that of `input`.
[[nodiscard]] Result<ConsoleCommand> translate_msc_message(const MscMessage& message,
                                                           const MscInputConfig& input,
                                                           MscProfile profile, const Show& show,
                                                           const NameIndex& names);

}  // namespace cuelock
