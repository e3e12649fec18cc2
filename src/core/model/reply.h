#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"
#include "base/types.h"

namespace cuelock {

/// A voter answers within this time, which leaves some to deliver the reply within the documented 2
/// s.
inline constexpr Duration kRequestTimeout = 1900ms;
/// For this long after its arrival, a request that has no final answer keeps its id through a
/// change of performance.
inline constexpr Duration kRetryWindow = 10s;
/// Input that cannot be ordered by its arrival time is dropped after a longer stall of its voter.
/// This is below the 500 ms in which a GO that another voter has also received counts as a
/// duplicate.
inline constexpr Duration kMaxInputStall = 450ms;

enum class ReplyStatus : std::uint8_t { kUnconfirmed, kAcknowledged, kRefused };

/// The values are stored in the log.
enum class RefusalReason : std::uint8_t {
  kNone = 0,
  // Final: decided by the log, so every retry gets the same answer.
  kTooLate = 1,               ///< No frame within max_delay_frames could be met.
  kSurfaceDark = 2,           ///< See Reply::failed_surfaces.
  kUnknownTarget = 3,         ///< A cancel's target is not a cue in the log, or was refused.
  kCancelTooLate = 4,         ///< A cancel could not take effect before its target's frame.
  kRequestIdReused = 5,       ///< The log has this request_id with a different command.
  kMediaMissing = 6,          ///< See Reply::failed_players.
  kUnknownAsset = 7,          ///< The active media version lacks an asset that the cue plays.
  kMediaSwitchRefused = 8,    ///< The request followed a media switch that was then refused.
  kScheduleFull = 9,          ///< Too many actions are scheduled for future frames.
  kUnknownCue = 10,           ///< The loaded show has no such list or cue number.
  kEndOfList = 11,            ///< The playhead is after the last cue.
  kDuplicateGo = 12,          ///< A backup console's copy of a GO, or a double press.
  kEarlierGoRefused = 13,     ///< The request followed one for the same list that was then refused.
  kShowLoadInterrupted = 14,  ///< Another load started between the parts of this one.
  kAssetInUse = 15,           ///< See Reply::dependent_cue.
  kAmbiguousRetry = 16,       ///< It may be a retry of a request of the previous performance.
  kUnknownGroup = 17,         ///< A load has removed a surface group that the request names.
  kPlayheadMoved = 18,        ///< One of the `expected_` fields of a command differs.
  kCancelledByPanic = 19,     ///< It arrived before a panic, but reached the leader after it.
  kPanicSuperseded = 20,      ///< Playback has started since the arrival of a delayed panic.
  kAssetIndexConflict = 21,   ///< It gives another name to an asset index that is in use.
  kShowChanged = 22,          ///< The Request::expected_show_index of a show part differs.
  kBroadcastCopy = 23,        ///< Another voter has submitted the same datagram.
  kConsoleNotFollowed = 24,   ///< The followed console of its group has continued without it.

  // Not final: decided by one voter before it forwarded the request.
  kNoQuorum = 128,
  kSinkUnavailable = 129,
  kRecovering = 130,
  kOverloaded = 131,
  kNoStandby = 132,   ///< A manual takeover names a player that could not take over.
  kSuperseded = 133,  ///< A later command has replaced a panic or a command to the sink.
};

[[nodiscard]] constexpr bool is_final(RefusalReason reason) {
  return reason < RefusalReason::kNoQuorum;
}

struct Reply {
  ReplyStatus status = ReplyStatus::kUnconfirmed;
  RefusalReason reason = RefusalReason::kNone;
  /// 0 unless the reply is a committed outcome. The frames are 0 unless the request was stamped.
  LogIndex log_index;
  ShowFrame received_frame;
  ShowFrame requested_frame;
  ShowFrame assigned_frame;
  /// Addressed surfaces that were out of service.
  std::vector<SurfaceId> skipped_surfaces;
  /// Surfaces that did not confirm (kUnconfirmed) or that were dark (kSurfaceDark).
  std::vector<SurfaceId> failed_surfaces;
  /// Players that lack the version of a media switch (kMediaMissing).
  std::vector<NodeId> failed_players;
  /// What the first operation of a TransportCommand was resolved to.
  std::string list;
  std::string cue_number;
  /// Describes a waiting cue whose asset a media switch would remove (kAssetInUse).
  std::string dependent_cue;
  /// With kDuplicateGo: it may have been a GO of its own, for `cue_number`.
  bool is_ambiguous_go = false;
  /// The members on which an acknowledged sink command may not be in effect. It is never stored.
  std::vector<NodeId> unconfirmed_sinks;

  bool operator==(const Reply&) const = default;
};

/// Chosen by the caller of Voter::submit_request to match a reply to its attempt.
using AttemptId = Tagged<struct AttemptIdTag, std::uint64_t>;

struct AttemptReply {
  AttemptId attempt;
  Reply reply;
};

}  // namespace cuelock
