#pragma once

#include <fmt/core.h>

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "base/types.h"
#include "verify/missed_cues.h"

namespace cuelock {

inline constexpr std::size_t kPromiseCount = 6;
inline constexpr std::int64_t kMaxTakeoverBlankTicks = 2;
/// A longer blank interval at the end of the recording is probably not a shutdown.
inline constexpr Duration kMaxShutdownDuration = 2s;
inline constexpr std::size_t kMaxViolationExamples = 5;
/// The length of the lists of takeovers, blank intervals and gaps. Their counts are not limited.
inline constexpr std::size_t kMaxListedEvents = 2000;

/// Each value names a violation; docs/operating/verification.md defines them.
enum class Check : std::uint8_t {
  // The recording itself.
  kEmptyRecording,
  kDamagedRecording,
  // P1
  kLogsDiverge,
  kReleasedEntryLost,
  kAcknowledgedWithoutMajority,
  kAcknowledgementDiffersFromLog,
  kReleasedLate,
  kReleaseRevoked,
  kInvalidCancel,
  kWrongHistoryHash,
  kWrongContentHash,
  // P2
  kWrongShowFrame,
  kWrongCueSequence,
  // P3
  kTickOutOfOrder,
  kSeveralPresented,
  kEpochDecreased,
  kWrongEpochParity,
  kEpochShared,
  kGoodRecordNotPresented,
  /// The only check that depends on timing: it can also fail if the on-air player fails while the
  /// other one still sends records but receives nothing.
  kSlowTakeover,
  // P4
  kWrongRequestedFrame,
  kAssignedFrameOutOfRange,
  kRefusedRequestRan,
  kWrongMediaDecision,
  // P5
  kAcknowledgedWhileCutOff,
  kWrongFrameWhileCutOff,
  kReleasedWithoutMajority,
  // P6
  kRequestRanTwice,
  kFinalRepliesDiffer,
  kUnsentRequestRan,
  kStaleReply,
};

struct Violations {
  std::int64_t count = 0;
  std::vector<std::string> examples;  ///< The first kMaxViolationExamples.
};

/// Numbers of ticks. A tick counts once in `any` and once for each kind of defect that it has.
struct DefectCounts {
  std::int64_t any = 0;
  std::int64_t split = 0;
  std::int64_t blank = 0;
  std::int64_t rewound = 0;
  std::int64_t skipped = 0;
  std::int64_t wrong_content = 0;
  std::int64_t late = 0;  ///< Closed more than a frame after its start.

  bool operator==(const DefectCounts&) const = default;
};

/// A change of a surface's presented epoch between consecutive ticks or across blank ones.
struct ObservedTakeover {
  SurfaceId surface;
  ShowFrame tick;
  NodeId player;
  Epoch epoch;
  std::int64_t blank_tick_count = 0;
  /// The surface was dark before it, so kMaxTakeoverBlankTicks does not apply.
  bool after_dark = false;
};

/// Consecutive recorded ticks on which a surface was blank, except at start-up and shutdown.
struct ObservedBlankInterval {
  SurfaceId surface;
  ShowFrame first_tick;
  std::int64_t tick_count = 0;
};

/// The recording has no tick between `last_tick` and `next_tick`.
struct RecordingGap {
  ShowFrame last_tick;
  ShowFrame next_tick;
  /// If false, the sink presented the ticks but could not store them.
  bool sink_restarted = false;
  /// Set if the show clock stood still, so that the missing ticks understate the outage.
  std::optional<Duration> min_outage;
};

/// An interval of a performance in which no surface had a picture, by cause.
struct Blackout {
  ShowFrame first_tick;
  Duration sink_down_duration{};
  /// Under the mute with which the rig restarted.
  Duration muted_duration{};
  /// Every surface was blank, or the tick was late.
  Duration blank_duration{};

  [[nodiscard]] Duration get_duration() const {
    return sink_down_duration + muted_duration + blank_duration;
  }
};

struct TickFigures {
  std::optional<ShowFrame> first_tick;
  std::int64_t tick_count = 0;
  std::int64_t sink_run_count = 0;
  std::int64_t presented_count = 0;
  std::int64_t standby_count = 0;
  std::int64_t stale_epoch_count = 0;
  DefectCounts defects;
  DefectCounts defects_outside_stalls;
  /// Blank ticks before a surface's first presented frame and after its last; not defects.
  std::int64_t startup_tick_count = 0;
  std::int64_t shutdown_tick_count = 0;
  std::int64_t dark_interval_count = 0;
  std::int64_t cut_off_tick_count = 0;
  Duration max_lateness{};

  std::int64_t takeover_count = 0;
  /// Over the takeovers that are not `after_dark`.
  std::int64_t max_takeover_blank_ticks = 0;
  /// Over all takeovers.
  std::int64_t max_blank_ticks_before_takeover = 0;
  std::vector<ObservedTakeover> takeovers;

  std::int64_t blank_interval_count = 0;
  std::vector<ObservedBlankInterval> blank_intervals;

  std::int64_t missing_tick_count = 0;
  std::int64_t gap_count = 0;
  std::vector<RecordingGap> gaps;
};

/// A round that removed a member of a sink pair.
struct SinkExclusion {
  std::string sink_name;
  LogIndex log_index;
  ShowFrame frame;
  std::optional<ShowFrame> readmission_frame;
};

struct PairFigures {
  std::string main_name;
  std::string backup_name;
  /// Of the ticks for which the displays lacked a usable output of either sink.
  Duration non_redundant_duration{};
  Duration max_non_redundant_duration{};
  /// Ticks on which a display showed the backup's picture.
  std::int64_t backup_tick_count = 0;
};

/// From the log, so they need no client history. A request that fires a chain counts as one cue.
struct CueFigures {
  LogIndex release_index;
  std::int64_t released_count = 0;
  std::int64_t acknowledged_count = 0;
  /// Acknowledged, not cancelled, and presented on its frame by every required surface.
  std::int64_t observed_count = 0;
  /// The same, but no surface has a presented record of its frame, although of a later one.
  std::int64_t unobserved_count = 0;
  std::int64_t cancelled_count = 0;
  std::int64_t refused_count = 0;
  std::int64_t deferred_count = 0;
  std::int64_t max_deferral_frames = 0;
  /// Unacknowledged entries that were moved or refused after a sink lost their release.
  std::int64_t revoked_count = 0;
  /// The values of Rig::lead_frames with which the immediate requests ran.
  std::set<std::int64_t> lead_frames;
};

struct HistoryFigures {
  std::int64_t attempt_count = 0;
  std::int64_t retried_request_count = 0;
  /// Attempts of new requests that a cut-off voter received and answered.
  std::int64_t cut_off_attempt_count = 0;
  /// The indexes in ClientHistory::cut_offs of those with such an attempt.
  std::set<std::size_t> exercised_cut_offs;
};

/// The ticks and the entries from its start up to, but not including, its end.
struct RecordedPerformance {
  std::int64_t number = 1;
  std::string name;
  ShowFrame start_frame;
  LogIndex start_index;
  /// Unset if it was still running.
  std::optional<ShowFrame> end_frame;
  std::optional<LogIndex> end_index;

  [[nodiscard]] bool contains(ShowFrame frame) const {
    return frame >= start_frame && (!end_frame || frame < *end_frame);
  }
  [[nodiscard]] bool contains(LogIndex index) const {
    return index >= start_index && (!end_index || index < *end_index);
  }
};

enum class PromiseStatus : std::uint8_t { kHeld, kViolated, kNoEvidence, kMissed };
/// Indexed by PromiseStatus.
inline constexpr std::array kPromiseStatusNames{"held", "violated", "no_evidence", "missed"};

/// kInterrupted: no check failed, but the audience lost a picture or a cue.
enum class ShowResult : std::uint8_t { kPassed, kInterrupted, kFailed };
/// Indexed by ShowResult.
inline constexpr std::array kShowResultNames{"passed", "interrupted", "failed"};

struct PromiseResult {
  std::string name;  ///< "P1" to "P6".
  std::string title;
  PromiseStatus status = PromiseStatus::kNoEvidence;
  std::string summary;
};

struct VerificationReport {
  std::map<Check, Violations> violations;
  TickFigures ticks;
  CueFigures cues;
  MissFigures misses;
  std::vector<Blackout> blackouts;
  HistoryFigures history;
  /// Empty for a single sink.
  std::vector<PairFigures> pairs;
  std::vector<SinkExclusion> exclusions;
  std::size_t exclusion_count = 0;
  /// Findings that break no promise, such as a surface that was never presented.
  std::vector<std::string> warnings;
  /// The sink presented ticks that the recording lacks, so the verdict covers only a part.
  bool incomplete = false;
  /// It is incomplete for another reason than blank ticks, the end of a copy of a running show or,
  /// unless a performance is selected, rotation.
  bool lacks_ticks = false;
  /// The first ticks are in frame logs that rotation removed or that a replaced sink kept.
  bool lacks_earlier_frame_logs = false;
  /// Every performance in the log.
  std::vector<RecordedPerformance> performances;
  /// If set, the ticks and the requests of other performances are neither checked nor counted.
  std::optional<RecordedPerformance> selected_performance;

  /// Takes a ShowFrame or a LogIndex.
  [[nodiscard]] bool is_selected(auto position) const {
    return !selected_performance || selected_performance->contains(position);
  }

  /// Null between the end of a performance and the start of the next.
  [[nodiscard]] const RecordedPerformance* find_performance(ShowFrame frame) const;

  template <typename... Arguments>
  void add_violation(Check check, fmt::format_string<Arguments...> format,
                     Arguments&&... arguments) {
    auto& [count, examples] = violations[check];
    ++count;
    if (examples.size() < kMaxViolationExamples) {
      examples.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }

  /// True without violations and, if `strict`, without `lacks_ticks`, blackouts or defects outside
  /// host stalls.
  [[nodiscard]] bool has_passed(bool strict = false) const;
  [[nodiscard]] ShowResult get_result(bool strict = false) const;
  /// For example "black for 18.4 s; 2 cues missed". Empty if nothing interrupted the show.
  [[nodiscard]] std::string describe_interruptions() const;
  [[nodiscard]] std::array<PromiseResult, kPromiseCount> evaluate_promises() const;
};

/// For example "1 cue" or "2 cues".
[[nodiscard]] std::string format_quantity(std::int64_t count, std::string_view noun);
/// For example "logs_diverge".
[[nodiscard]] std::string_view get_check_name(Check check);
/// 1 to 6, or 0 for a check of the recording itself.
[[nodiscard]] std::size_t get_promise_number(Check check);

}  // namespace cuelock
