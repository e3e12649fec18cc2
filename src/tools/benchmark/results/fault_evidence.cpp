#include "benchmark/results/fault_evidence.h"

#include <algorithm>

namespace cuelock {

void FaultEvidence::expect_record(std::string description, TimeInterval interval,
                                  RecordPredicate predicate) {
  unmet_record_expectations_.emplace_back(std::move(description), interval, std::move(predicate));
}

void FaultEvidence::expect_stale_epoch(NodeId player, Epoch successor_epoch, LocalTime start) {
  expect_record("a rejection of the resumed primary's stale epoch", {start, kDistantFuture},
                [=](const auto& classified) {
                  return classified.player == player &&
                         classified.verdict == Verdict::kStaleEpoch &&
                         classified.record.epoch < successor_epoch;
                });
}

void FaultEvidence::expect_takeover(std::string description, NodeId successor, Epoch previous_epoch,
                                    ShowFrame last_tick) {
  expect_record(
      std::move(description), {kDistantPast, kDistantFuture}, [=](const auto& classified) {
        return classified.player == successor && classified.verdict == Verdict::kPresented &&
               classified.record.epoch > previous_epoch &&
               classified.record.show_frame <= last_tick;
      });
}

void FaultEvidence::report_missing(std::string description) {
  missing_descriptions_.push_back(std::move(description));
}

void FaultEvidence::observe_tick(LocalTime closed_at,
                                 const std::vector<ClassifiedRecord>& records) {
  std::erase_if(unmet_record_expectations_, [&](const RecordExpectation& expectation) {
    return expectation.interval.contains(closed_at) &&
           std::ranges::any_of(records, expectation.predicate);
  });
}

std::vector<std::string> FaultEvidence::list_missing(const VerificationReport& report) const {
  auto descriptions = missing_descriptions_;
  std::ranges::transform(unmet_record_expectations_, std::back_inserter(descriptions),
                         &RecordExpectation::description);
  for (std::size_t index = 0; index < cut_off_count_; ++index) {
    if (report.history.exercised_cut_offs.contains(index)) continue;
    descriptions.push_back(fmt::format("a reply from the minority during cut-off {}", index + 1));
  }
  return descriptions;
}

}  // namespace cuelock
