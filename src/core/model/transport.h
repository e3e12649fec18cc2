#pragma once

// What operators ask of the cue lists. docs/operating/cue-lists.md defines each verb.

#include <string>
#include <vector>

#include "model/action.h"

namespace cuelock {

inline constexpr std::size_t kMaxTransportOperationCount = 256;
/// One minute at 60 fps.
inline constexpr std::int64_t kMaxPanicFrames = 3600;

/// The values are stored in the log.
enum class TransportVerb : std::uint8_t {
  kGo,  ///< Fires `cue_number`, or the cue at the playhead, and moves the playhead past its chain.
  kStart,        ///< Fires `cue_number` and leaves the playhead.
  kGoto,         ///< Restores the state before `cue_number`, then acts as kGo.
  kBack,         ///< kGoto to the chain before the one that precedes the playhead.
  kSetPlayhead,  ///< To `cue_number`, or to the first cue.
  kNextPlayhead,
  kPreviousPlayhead,
  kStopCue,  ///< Stops the layers that `cue_number` plays on, and the rest of its chain.
  // The following verbs use neither `list` nor `cue_number`.
  kActions,  ///< Runs `actions`. It lets one command mix actions with other verbs.
  kPause,
  kResume,
  kStop,
  kPanic,
  kArmChase,
  kDisarmChase,
  kStartPerformance,
  kEndPerformance,
  kAnchor,  ///< Only the leader creates it.
};

struct TransportOperation {
  TransportVerb verb = TransportVerb::kGo;
  /// If empty: the first list that has `cue_number`, or the first list.
  std::string list;
  /// Empty, or the result of normalize_cue_number.
  std::string cue_number;
  std::vector<Action> actions;       ///< kActions
  std::string performance_name;      ///< kStartPerformance; may be empty.
  std::int64_t duration_frames = 0;  ///< kPanic: the length of the fade to black.
  bool operator==(const TransportOperation&) const = default;
};

/// Operations that run in order on one frame, or are refused together. Only kGo, kStart and
/// kActions can be scheduled ahead. A change of performance must be the only operation.
struct TransportCommand {
  std::vector<TransportOperation> operations;
  bool operator==(const TransportCommand&) const = default;
};

/// "go", "start", "goto", "back", "set_playhead", and so on.
[[nodiscard]] std::string_view get_verb_name(TransportVerb verb);

[[nodiscard]] constexpr bool is_immediate_only(TransportVerb verb) {
  return verb > TransportVerb::kStart && verb != TransportVerb::kActions;
}
[[nodiscard]] constexpr bool affects_chase(TransportVerb verb) {
  return verb >= TransportVerb::kPause || verb == TransportVerb::kStopCue;
}
[[nodiscard]] constexpr bool fires_cue(TransportVerb verb) {
  return verb <= TransportVerb::kBack;
}
[[nodiscard]] constexpr bool uses_list(TransportVerb verb) {
  return verb <= TransportVerb::kStopCue;
}
/// Pause, resume, stop and panic.
[[nodiscard]] constexpr bool controls_playback(TransportVerb verb) {
  return verb >= TransportVerb::kPause && verb <= TransportVerb::kPanic;
}
/// These skip a dark surface, which refuses other commands.
[[nodiscard]] constexpr bool addresses_all_surfaces(TransportVerb verb) {
  return controls_playback(verb) || verb == TransportVerb::kStartPerformance;
}
[[nodiscard]] constexpr bool is_panic(TransportVerb verb) {
  return verb == TransportVerb::kPanic;
}
[[nodiscard]] constexpr bool changes_performance(TransportVerb verb) {
  return verb == TransportVerb::kStartPerformance || verb == TransportVerb::kEndPerformance;
}

}  // namespace cuelock
