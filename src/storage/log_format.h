#pragma once

// The log file of a voter or the sink; docs/formats.md has the layout.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "model/stored_state.h"

namespace cuelock {

inline constexpr std::string_view kLogFileName = "cue.log";

/// The end of a chain of records.
struct LogFileTail {
  std::uint64_t offset = 0;
  std::uint64_t hash = 0;
  bool operator==(const LogFileTail&) const = default;
};

struct StoredLog {
  HardState hard_state;
  Log log;
  LogFileTail tail;
  /// The process that wrote the last record.
  Incarnation writer;
  /// A valid record follows an invalid one, so synced data was lost, not just a torn last write.
  bool damaged = false;
};

/// Encodes `record` as whole blocks to be written at `tail.offset`, and advances `tail`.
[[nodiscard]] std::string encode_log_blocks(const LogRecord& record, LogFileTail& tail);

/// Replays the valid prefix of a log file, or only up to `stop_at` if the chain passes through it.
/// Fails only if the file has an unsupported format version.
[[nodiscard]] Result<StoredLog> parse_log_file(std::string_view bytes,
                                               std::optional<LogFileTail> stop_at = std::nullopt);

/// Continues `parse_log_file` from `stored.tail`, for a file that has grown.
[[nodiscard]] Result<> replay_log_records(std::string_view bytes, StoredLog& stored,
                                          std::optional<LogFileTail> stop_at = std::nullopt);

/// The log file of a voter in a new cluster. A missing file never means a new cluster.
[[nodiscard]] std::string make_initial_log_file();

}  // namespace cuelock
