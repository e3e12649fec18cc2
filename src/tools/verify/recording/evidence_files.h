#pragma once

// The client history and the host stalls as JSON Lines; docs/operating/verification.md has the
// formats.

#include <filesystem>
#include <string_view>
#include <vector>

#include "api/name_index.h"
#include "base/result.h"
#include "verify/evidence.h"

namespace cuelock {

/// `cuelock verify` reads these files in the cluster directory by default.
inline constexpr std::string_view kHistoryFileName = "history.jsonl";
inline constexpr std::string_view kStallsFileName = "stalls.jsonl";

[[nodiscard]] Result<ClientHistory> read_history_file(const std::filesystem::path& path,
                                                      const NameIndex& names);
/// Throws std::system_error.
void write_history_file(const std::filesystem::path& path, const ClientHistory& history,
                        const Rig& rig);
/// Adds to the result of `write_history_file`, whose `complete` stays. Throws std::system_error.
void append_history_file(const std::filesystem::path& path, const ClientHistory& history,
                         const Rig& rig);

[[nodiscard]] Result<std::vector<TimeInterval>> read_stalls_file(const std::filesystem::path& path);
/// Throws std::system_error.
void write_stalls_file(const std::filesystem::path& path, const std::vector<TimeInterval>& stalls);

}  // namespace cuelock
