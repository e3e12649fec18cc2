#pragma once

// The log segments of a voter or the sink; docs/reference/formats.md has the layout.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "model/disk.h"
#include "model/stored_state.h"

namespace cuelock {

/// The subdirectory of a data directory that holds the segments.
inline constexpr std::string_view kLogDirectoryName = "cues";
inline constexpr std::uint64_t kDefaultSegmentBytes = 16U << 20U;

/// The end of a chain of records.
struct LogFileTail {
  /// Of the next record.
  std::uint64_t packed_address = 0;
  std::uint64_t hash = 0;

  [[nodiscard]] LogAddress get_address() const {
    return LogAddress::unpack_address(packed_address);
  }
  bool operator==(const LogFileTail&) const = default;
};

/// The result of replaying every segment before that of `tail`, apart from the entries.
struct SegmentStart {
  LogFileTail tail;
  HardState hard_state;
  Incarnation writer;
  LogPosition last_position;
};

struct StoredLog {
  HardState hard_state;
  Log log;
  LogFileTail tail;
  /// The process that wrote the last record.
  Incarnation writer;
  /// A valid record follows an invalid or missing one, so synced data was lost, not just a torn
  /// last write.
  bool damaged = false;
  /// If `damaged`: the tail's segment has only zeros from this block boundary on.
  std::uint64_t damage_end_offset = 0;
  std::size_t compacted_segment_count = 0;
  /// The last bound with each wall origin, in order. A compacted segment has only its last one.
  std::vector<ClockBound> clock_bounds;
  /// Of the segment of `tail`.
  SegmentStart segment_start;
};

struct ChainSummary {
  LogFileTail tail;
  std::size_t compacted_segment_count = 0;
};

[[nodiscard]] std::filesystem::path get_segment_path(const std::filesystem::path& data_directory,
                                                     SegmentNumber number);

/// Encodes `record` as whole blocks to be written at `tail`, and advances `tail`. A record that
/// ends at or after `segment_bytes` seals its segment, and `tail` moves to the start of the next.
[[nodiscard]] std::string encode_log_blocks(const LogRecord& record, LogFileTail& tail,
                                            std::uint64_t segment_bytes = kDefaultSegmentBytes);

/// Replays the valid prefix of a log, or only up to `stop_at` if the chain passes through it. Holds
/// one segment at a time. Fails only if `segments` does, or on an unsupported format version.
[[nodiscard]] Result<StoredLog> load_log(const SegmentReader& segments,
                                         std::optional<LogFileTail> stop_at = std::nullopt);

/// Continues `load_log` from `stored.tail`, whose segment must not have been compacted since.
[[nodiscard]] Result<> replay_log_records(const SegmentReader& segments, StoredLog& stored,
                                          std::optional<LogFileTail> stop_at = std::nullopt);

/// Follows the valid records up to the start of segment `end`, and decodes none. Fails only if
/// `segments` does.
[[nodiscard]] Result<ChainSummary> verify_segments(const SegmentReader& segments,
                                                   SegmentNumber end);

/// Judges by the first block of a segment, and verifies no hash.
[[nodiscard]] bool is_compacted_segment(std::string_view first_block);

/// One unpadded record whose replay has the same result, including the tail, as that of the sealed
/// segment `bytes`. Returns nothing if the segment is unsealed, damaged or already compacted.
[[nodiscard]] std::optional<std::string> compact_segment(std::string_view bytes);

/// Segment 0 of a voter in a new cluster, with `show` loaded if it has a list. A missing file never
/// means a new cluster.
[[nodiscard]] std::string make_initial_log_file(const Show& show = {});

}  // namespace cuelock
