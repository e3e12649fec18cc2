#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "model/surface_set.h"

namespace cuelock {

/// Limits each cause separately, so that the cues of rotated frame logs displace no others.
inline constexpr std::int64_t kMaxListedCuesPerCause = 10'000;

/// Why the recording does not show a frame; docs/operating/verification.md defines the
/// values.
enum class MissCause : std::uint8_t {
  kSurfaceBlank,
  kSinkDown,
  kClockSkipped,
  kMutedByRestart,
  // With the following causes, the sink may have presented the frame.
  kSinkRestarted,
  kNotRecorded,
};

struct MissCauseText {
  const char* name;
  const char* description;
};

/// Indexed by MissCause.
inline constexpr auto kMissCauseTexts = std::to_array<MissCauseText>({
    {"surface_blank", "no player delivered the frame"},
    {"sink_down", "the sink was down"},
    {"clock_skipped", "a restart of the rig skipped the frame"},
    {"muted_after_restart", "the outputs were still muted after a restart"},
    {"sink_restarted", "the frame log has a gap at a restart of the sink"},
    {"not_recorded", "the frame log lacks the tick"},
});

[[nodiscard]] constexpr MissCauseText describe_miss_cause(MissCause cause) {
  return kMissCauseTexts.at(static_cast<std::size_t>(cause));
}

struct MissedCue {
  /// For a list cue, those of the entry that started its sequence. A timecode cue has no id.
  std::string request_id;
  LogIndex log_index;
  bool acknowledged = false;
  /// "cue", "media" or a transport verb.
  std::string command;
  /// Both are empty unless it is a list cue.
  std::string list;
  std::string cue_number;
  ShowFrame frame;
  /// The required surfaces that have no presented record of `frame`.
  SurfaceSet surfaces;
  MissCause cause = MissCause::kSurfaceBlank;
};

struct MissedCueList {
  std::int64_t total_count = 0;
  /// The first kMaxListedCuesPerCause of each cause, in execution order.
  std::vector<MissedCue> cues;
  std::int64_t acknowledged_count = 0;
};

struct MissFigures {
  MissedCueList missed;
  /// The cues whose tick is only missing from the frame log.
  MissedCueList unverified;
  /// Indexed by SurfaceId.
  std::vector<std::string> surface_names;
};

}  // namespace cuelock
