#pragma once

// The storage that a host supplies to a voter or the sink. Reading a segment may block, and only
// constructors do it.

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"
#include "model/page_store.h"

namespace cuelock {

inline constexpr std::size_t kDiskBlockBytes = 4096;

/// The log is a sequence of segment files, numbered from 0.
using SegmentNumber = std::uint64_t;

/// A byte of a segment.
struct LogAddress {
  /// The low bits of the packed form hold `offset`, and the high bits `segment`.
  static constexpr unsigned kOffsetBitCount = 32;

  SegmentNumber segment = 0;
  std::uint64_t offset = 0;

  [[nodiscard]] static LogAddress unpack_address(std::uint64_t packed) {
    return {packed >> kOffsetBitCount, packed % (std::uint64_t{1} << kOffsetBitCount)};
  }
  [[nodiscard]] std::uint64_t pack_address() const { return (segment << kOffsetBitCount) + offset; }
};

struct Segment {
  SegmentNumber number = 0;
  /// May end in preallocated zeros.
  std::string bytes;
};

class SegmentReader {
 public:
  virtual ~SegmentReader() = default;

  /// The existing segment with the lowest number that is at least `minimum`, if any.
  [[nodiscard]] virtual Result<std::optional<Segment>> read_next_segment(
      SegmentNumber minimum) const = 0;
};

struct LogWrite {
  LogAddress address;
  /// Whole blocks.
  std::string blocks;
  /// Removes every later segment from the log, but only after `blocks` are durable: until then,
  /// those segments are the evidence of damage. Allowed only in the first write of a process.
  bool orphans_later_segments = false;
};

/// Six integers in memory-backed storage outside the data directory. A marker survives a restart
/// of the process, is lost in a reboot, and is never rolled back with the disk.
using Marker = std::array<std::uint64_t, 6>;
/// A round with kMaxSinkCount members fits.
inline constexpr std::size_t kMaxMemberMarkerBytes = 4088;

class MarkerStore {
 public:
  virtual ~MarkerStore() = default;

  [[nodiscard]] virtual std::optional<Marker> read_marker() = 0;
  /// Replaces or removes the marker, atomically with respect to a kill of the process.
  virtual void write_marker(const std::optional<Marker>& marker) = 0;
};

/// The log segments, the marker and the spilled history of a voter or the sink.
class Disk : public SegmentReader, public MarkerStore {
 public:
  enum class WriteState : std::uint8_t { kSynced, kInProgress, kFailed };

  /// The record that ends at or after this offset seals its segment.
  [[nodiscard]] virtual std::uint64_t get_segment_bytes() const = 0;
  /// Writes and syncs in the background; the host polls the node when that ends. Requires a
  /// state other than kInProgress. Completion also makes every earlier segment durable, and permits
  /// the disk to compact those segments, so a process never returns to one.
  virtual void start_write(LogWrite write) = 0;
  /// The state of the last write; kSynced before the first. After kFailed, the next write must
  /// have the same address. After a failed read it stays kFailed, and no write has an effect.
  [[nodiscard]] virtual WriteState get_write_state() const = 0;

  [[nodiscard]] virtual PageStore& get_page_store() = 0;

  /// A second part of the marker, for a sink of a pair. It is empty after the marker's removal.
  [[nodiscard]] virtual std::string read_member_marker() = 0;
  /// Atomic like `write_marker`. `bytes` has at most kMaxMemberMarkerBytes.
  virtual void write_member_marker(std::string_view bytes) = 0;
};

}  // namespace cuelock
