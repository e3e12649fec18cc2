#include "verify/report.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/invariant.h"

namespace cuelock {
namespace {

struct CheckDescription {
  std::size_t promise_number;
  std::string_view name;
};

CheckDescription describe_check(Check check) {
  switch (check) {
    case Check::kEmptyRecording:
      return {0, "empty_recording"};
    case Check::kDamagedRecording:
      return {0, "damaged_recording"};
    case Check::kLogsDiverge:
      return {1, "logs_diverge"};
    case Check::kReleasedEntryLost:
      return {1, "released_entry_lost"};
    case Check::kAcknowledgedWithoutMajority:
      return {1, "acknowledged_without_majority"};
    case Check::kAcknowledgementDiffersFromLog:
      return {1, "acknowledgement_differs_from_log"};
    case Check::kReleasedLate:
      return {1, "released_late"};
    case Check::kReleaseRevoked:
      return {1, "release_revoked"};
    case Check::kInvalidCancel:
      return {1, "invalid_cancel"};
    case Check::kWrongHistoryHash:
      return {1, "wrong_history_hash"};
    case Check::kWrongContentHash:
      return {1, "wrong_content_hash"};
    case Check::kWrongShowFrame:
      return {2, "wrong_show_frame"};
    case Check::kWrongCueSequence:
      return {2, "wrong_cue_sequence"};
    case Check::kTickOutOfOrder:
      return {3, "tick_out_of_order"};
    case Check::kSeveralPresented:
      return {3, "several_presented"};
    case Check::kEpochDecreased:
      return {3, "epoch_decreased"};
    case Check::kWrongEpochParity:
      return {3, "wrong_epoch_parity"};
    case Check::kEpochShared:
      return {3, "epoch_shared"};
    case Check::kGoodRecordNotPresented:
      return {3, "good_record_not_presented"};
    case Check::kSlowTakeover:
      return {3, "slow_takeover"};
    case Check::kWrongRequestedFrame:
      return {4, "wrong_requested_frame"};
    case Check::kAssignedFrameOutOfRange:
      return {4, "assigned_frame_out_of_range"};
    case Check::kRefusedRequestRan:
      return {4, "refused_request_ran"};
    case Check::kWrongMediaDecision:
      return {4, "wrong_media_decision"};
    case Check::kAcknowledgedWhileCutOff:
      return {5, "acknowledged_while_cut_off"};
    case Check::kWrongFrameWhileCutOff:
      return {5, "wrong_frame_while_cut_off"};
    case Check::kReleasedWithoutMajority:
      return {5, "released_without_majority"};
    case Check::kRequestRanTwice:
      return {6, "request_ran_twice"};
    case Check::kFinalRepliesDiffer:
      return {6, "final_replies_differ"};
    case Check::kUnsentRequestRan:
      return {6, "unsent_request_ran"};
    case Check::kStaleReply:
      return {6, "stale_reply"};
  }
  fail_invariant("check is an enumerator", __FILE__, __LINE__);
}

constexpr std::array<const char*, kPromiseCount> kPromiseTitles{
    "An acknowledged cue runs on every surface at its frame.",
    "All surfaces show the same frame and cue sequence.",
    "A takeover is fenced and leaves at most 2 blank ticks.",
    "A late cue is refused or gets a later, reported frame.",
    "A cut-off minority keeps playing and accepts no cue.",
    "A retried request runs at most once."};

struct PromiseEvidence {
  bool present;
  std::string summary_if_present;
  std::string summary_if_absent;
};

std::array<PromiseEvidence, kPromiseCount> summarize_evidence(const VerificationReport& report) {
  const TickFigures& ticks = report.ticks;
  const CueFigures& cues = report.cues;
  const HistoryFigures& history = report.history;
  const auto missed_count = report.misses.missed.total_count;
  const auto miss_summary =
      missed_count == 0 ? "" : fmt::format("; {} MISSED", format_quantity(missed_count, "cue"));
  return {{
      {cues.observed_count > 0,
       fmt::format("a majority has {}; the recording shows {} on the assigned frame{}",
                   format_quantity(cues.acknowledged_count, "acknowledged cue"),
                   cues.observed_count, miss_summary),
       "the recording has the frame of no acknowledged cue" + miss_summary},
      {ticks.presented_count > 0,
       fmt::format("{} in {} agree on show frame and cue sequence",
                   format_quantity(ticks.presented_count + ticks.standby_count, "record"),
                   format_quantity(ticks.tick_count, "tick")),
       "no frame was presented"},
      {ticks.presented_count > 0,
       ticks.takeover_count == 0
           ? "one epoch per surface; the recording has no takeover"
           : fmt::format("one epoch per surface; {}, at most {} each{}",
                         format_quantity(ticks.takeover_count, "takeover"),
                         format_quantity(ticks.max_takeover_blank_ticks, "blank tick"),
                         ticks.dark_interval_count > 0 ? " unless the surface was dark" : ""),
       "no frame was presented"},
      {cues.released_count + cues.refused_count > 0,
       fmt::format("{} got the requested frame; {} deferred within limits, {} refused",
                   format_quantity(cues.released_count - cues.deferred_count, "cue"),
                   cues.deferred_count, cues.refused_count),
       "the log has no cue"},
      {history.cut_off_attempt_count > 0,
       fmt::format("cut-off voters received {} and acknowledged none; {} stayed correct",
                   format_quantity(history.cut_off_attempt_count, "new attempt"),
                   format_quantity(ticks.cut_off_tick_count, "tick")),
       history.attempt_count == 0 ? "normal for a live show, which has no client history"
                                  : "the history has no new request to a cut-off voter"},
      {history.retried_request_count > 0,
       fmt::format("no request ran twice; the final replies to {} do not conflict",
                   format_quantity(history.retried_request_count, "retried request")),
       history.attempt_count == 0
           ? "no request ran twice; retries show only in a client history, which a live show lacks"
           : "no request ran twice, but the history has no retry"},
  }};
}

}  // namespace

std::string format_quantity(std::int64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string_view get_check_name(Check check) {
  return describe_check(check).name;
}

std::size_t get_promise_number(Check check) {
  return describe_check(check).promise_number;
}

const RecordedPerformance* VerificationReport::find_performance(ShowFrame frame) const {
  const auto performance = std::ranges::partition_point(performances, [&](const auto& other) {
    return other.end_frame && *other.end_frame <= frame;
  });
  return performance != performances.end() && performance->contains(frame) ? &*performance
                                                                           : nullptr;
}

bool VerificationReport::has_passed(bool strict) const {
  return violations.empty() &&
         (!strict || (ticks.defects_outside_stalls.any == 0 && !lacks_ticks && blackouts.empty()));
}

ShowResult VerificationReport::get_result(bool strict) const {
  if (!has_passed(strict)) return ShowResult::kFailed;
  return describe_interruptions().empty() ? ShowResult::kPassed : ShowResult::kInterrupted;
}

std::string VerificationReport::describe_interruptions() const {
  std::vector<std::string> parts;
  if (!blackouts.empty()) {
    Duration duration{};
    for (const Blackout& blackout : blackouts) duration += blackout.get_duration();
    parts.push_back(fmt::format("black for {:.1f} s", duration / 1.0s));
  }
  if (ticks.dark_interval_count > 0)
    parts.push_back(format_quantity(ticks.dark_interval_count, "dark interval"));
  if (misses.missed.total_count > 0)
    parts.push_back(format_quantity(misses.missed.total_count, "cue") + " missed");
  return fmt::to_string(fmt::join(parts, "; "));
}

std::array<PromiseResult, kPromiseCount> VerificationReport::evaluate_promises() const {
  const auto evidence = summarize_evidence(*this);
  std::array<PromiseResult, kPromiseCount> results;
  for (std::size_t index = 0; index < kPromiseCount; ++index) {
    std::vector<std::string> failed_checks;
    for (const auto& [check, found] : violations) {
      if (get_promise_number(check) != index + 1) continue;
      failed_checks.push_back(fmt::format("{} ({})", get_check_name(check), found.count));
    }
    const auto name = fmt::format("P{}", index + 1);
    const auto* title = kPromiseTitles.at(index);
    if (!failed_checks.empty()) {
      results[index] = {name, title, PromiseStatus::kViolated,
                        fmt::format("{}", fmt::join(failed_checks, ", "))};
    } else if (index == 0 && misses.missed.acknowledged_count > 0) {
      results[index] = {name, title, PromiseStatus::kMissed, evidence[index].summary_if_present};
    } else if (evidence[index].present) {
      results[index] = {name, title, PromiseStatus::kHeld, evidence[index].summary_if_present};
    } else {
      results[index] = {name, title, PromiseStatus::kNoEvidence, evidence[index].summary_if_absent};
    }
  }
  return results;
}

}  // namespace cuelock
