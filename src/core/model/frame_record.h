#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/time.h"
#include "base/types.h"
#include "model/sink_round.h"

namespace cuelock {

/// One rendered frame. Its surface is that of the player that sent it.
struct FrameRecord {
  ShowFrame show_frame;
  Epoch epoch;
  /// The number of cues executed up to and including `show_frame`, show-wide.
  std::int64_t cue_sequence = 0;
  std::uint64_t history_hash = 0;
  std::uint64_t content_hash = 0;
  /// The player received nothing from the sink between its previous frame and this one. That is
  /// normal while the surface is presented, so the sink keeps it only on a blank tick.
  bool is_sink_silent = false;

  bool operator==(const FrameRecord&) const = default;
};

/// The epoch on air on one surface, and the process that it is leased to (0: none).
struct Fence {
  Epoch epoch;
  Incarnation holder;

  /// The only epoch that the sink accepts from `incarnation` of the player in `slot`.
  [[nodiscard]] Epoch get_valid_epoch(std::size_t slot, Incarnation incarnation) const {
    if (incarnation == holder) return epoch;
    return epoch + (static_cast<std::size_t>(epoch.value % 2) == slot ? 1 : 2);
  }
  bool operator==(const Fence&) const = default;
};

/// When several apply to a record, the last one listed is reported.
enum class Verdict : std::uint8_t {
  kPresented,
  kStandby,     ///< Good, but another good record was presented.
  kMismatch,    ///< Its frame, cue sequence or history differs from the sink's.
  kLate,        ///< It arrived after the start of its frame.
  kNoLease,     ///< Its epoch is at or above the fence, but not valid for its sender.
  kStaleEpoch,  ///< Its epoch is below the fence.
};

struct ClassifiedRecord {
  NodeId player;
  Incarnation incarnation;
  FrameRecord record;
  Verdict verdict = Verdict::kPresented;

  bool operator==(const ClassifiedRecord&) const = default;
};

/// Consecutive ticks that no sink presented. Earlier ticks may have been presented or not.
struct Downtime {
  std::int64_t tick_count = 0;
  /// A new era of the show clock started after them.
  bool clock_skipped = false;

  bool operator==(const Downtime&) const = default;
};

/// What the sink decided on one tick. A surface without a presented record was blank.
struct ClosedTick {
  ShowFrame tick;
  /// The sink's monotonic clock when it closed the tick, and how long after the tick's start.
  LocalTime presented_at;
  Duration lateness{};
  LogIndex release_index;
  /// Ordered by surface, then by arrival. A player may send several records for one frame. A late
  /// record belongs to the first tick after its arrival.
  std::vector<ClassifiedRecord> records;
  /// The outputs were black. The records were judged as usual.
  bool muted = false;
  /// Ends immediately before `tick`. Only a sink's first tick has one.
  Downtime downtime;
  /// Of the sink's pair. Zero for a single sink.
  SinkEpoch sink_epoch;
  /// A sink of a pair presented nothing, because it did not know the release for this tick.
  bool is_in_doubt = false;
  /// One bit per voter, according to the leader; 0 if the sink heard none. Older logs lack it.
  std::optional<std::uint8_t> healthy_voters;

  bool operator==(const ClosedTick&) const = default;
};

}  // namespace cuelock
