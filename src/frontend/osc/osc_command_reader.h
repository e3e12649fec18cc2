#pragma once

#include "adapter/console_command.h"
#include "api/name_index.h"
#include "osc/osc_message_reader.h"

namespace cuelock {

/// Bounds the time and memory that the patterns of one packet take on the control thread. Comparing
/// a name costs the length of the pattern, and a match 16 more.
inline constexpr std::int64_t kOscWorkBudget = 250'000;

/// The command of the message in `reader`, which gets any error. It is empty for the release of a
/// button and for the status output of an Eos console.
[[nodiscard]] ConsoleCommand read_osc_command(OscMessageReader& reader, const Show& show,
                                              const NameIndex& names, std::int64_t& work_budget);

/// Whether `error` is about a name that a later show may have as a surface group.
[[nodiscard]] bool is_unknown_surface(const Error& error);

}  // namespace cuelock
