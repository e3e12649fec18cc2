#pragma once

// The messages that copy the log between any two nodes, and those between a player and the sink.

#include <optional>
#include <vector>

#include "model/frame_record.h"
#include "model/log.h"
#include "model/status.h"

namespace cuelock {

/// What a player sends to the sink in answer to an update. Each record carries a report anyway.
enum class ReportRequest : std::uint8_t {
  kHold,  ///< A report once it holds the entries, at the latest at their hold deadline.
  kNone,
  kImmediate,
  /// As kHold, unless the sink has set `defers_holds`.
  kStandbyHold,
};

/// Entries, or with an empty slice an announcement of `target` and `release`.
struct FeedUpdate {
  LogSlice slice;
  /// A position in the sender's log. A receiver that is behind it fetches the difference.
  LogPosition target;
  LogPosition release;
  /// Another slice of the same batch follows.
  bool continued = false;
  /// Replaces `slice.entries` in updates to and from players; see wire/projection.h.
  SharedBytes projection;
  ReportRequest report_request = ReportRequest::kHold;
  /// Set by the sink, for an UpdateEcho.
  std::optional<ShowTime> sent_at;
  /// The sink has no time for reports before their hold deadline.
  bool defers_holds = false;
  /// Only this sink of the pair needs the hold before the next record.
  std::optional<NodeId> hold_sink;
};

struct FetchRequest {
  /// Positions in the sender's log, its last one first. The reply starts after the first that the
  /// receiver has too.
  std::vector<LogPosition> positions;
  /// From a voter to the sink: the operator accepts the loss of entries that no node can supply.
  bool recovery_forced = false;
};

/// The times of the sink's last update to a player, and of the player's next report.
struct UpdateEcho {
  ShowTime sent_at;
  ShowTime received_at;
  ShowTime answered_at;
};

struct PlayerReport {
  /// The player has the entries up to here, and the first media frame of the imminent cues.
  LogPosition held;
  LogPosition release;
  /// Every frame after this one will be rendered with `release`.
  ShowFrame rendered_frame;
  /// Rendered with `release`.
  std::optional<FrameRecord> record;
  std::optional<UpdateEcho> echo;
  /// NodeContext::round_trip.
  Duration round_trip{};
};

/// The sink's answer to a record with an invalid epoch.
struct FenceUpdate {
  Fence fence;
};

/// The sink has no good record for `frame` yet and asks for it again.
struct RecordRequest {
  ShowFrame frame;
};

/// From a player to the sink, and aggregated from the sink to the voters.
struct MediaReport {
  std::vector<PlayerMedia> players;
};

}  // namespace cuelock
