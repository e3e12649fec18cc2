#include "rehearsal/fault_evidence.h"

#include <algorithm>

namespace cuelock {

void FaultEvidence::expect_record(std::string description, TimeInterval interval,
                                  RecordPredicate predicate) {
  unmet_record_expectations_.emplace_back(std::move(description), interval, std::move(predicate));
}

void FaultEvidence::expect_in_report(std::string description, ReportPredicate predicate) {
  report_expectations_.emplace_back(std::move(description), std::move(predicate));
}

void FaultEvidence::expect_takeover(std::string description, SurfaceId surface,
                                    ShowFrame after_tick, ShowFrame last_tick) {
  expect_in_report(std::move(description), [=](const VerificationReport& report) {
    return std::ranges::any_of(report.ticks.takeovers, [&](const ObservedTakeover& takeover) {
      return takeover.surface == surface && takeover.tick > after_tick &&
             takeover.tick <= last_tick;
    });
  });
}

void FaultEvidence::report_missing(std::string description) {
  missing_descriptions_.push_back(std::move(description));
}

void FaultEvidence::observe_tick(LocalTime closed_at, const std::vector<JudgedRecord>& records) {
  std::erase_if(unmet_record_expectations_, [&](const RecordExpectation& expectation) {
    return expectation.interval.contains(closed_at) &&
           std::ranges::any_of(records, expectation.predicate);
  });
}

std::vector<std::string> FaultEvidence::list_missing(const VerificationReport& report) const {
  auto descriptions = missing_descriptions_;
  std::ranges::transform(unmet_record_expectations_, std::back_inserter(descriptions),
                         &RecordExpectation::description);
  for (const auto& [description, predicate] : report_expectations_) {
    if (!predicate(report)) descriptions.push_back(description);
  }
  return descriptions;
}

}  // namespace cuelock
