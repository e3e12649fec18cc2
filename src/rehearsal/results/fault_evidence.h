#pragma once

#include <functional>
#include <string>
#include <vector>

#include "model/frame_record.h"
#include "verify/evidence.h"
#include "verify/report.h"

namespace cuelock {

/// What the recording must contain to prove that the injected faults took effect. Without it, a
/// fault that missed its target would pass as a fault that the cluster tolerated.
class FaultEvidence {
 public:
  using RecordPredicate = std::function<bool(const JudgedRecord&)>;
  using ReportPredicate = std::function<bool(const VerificationReport&)>;

  /// A tick that was closed during `interval` must have a record that satisfies `predicate`.
  void expect_record(std::string description, TimeInterval interval, RecordPredicate predicate);
  void expect_in_report(std::string description, ReportPredicate predicate);
  /// `successor` must be presented with an epoch above `previous_epoch`, by `last_tick`. It does
  /// not use the report's list of takeovers, which is bounded.
  void expect_takeover(std::string description, NodeId successor, Epoch previous_epoch,
                       ShowFrame last_tick);
  /// For an effect that the caller has already found to be missing.
  void report_missing(std::string description);

  void observe_tick(LocalTime closed_at, const std::vector<JudgedRecord>& records);
  /// The descriptions of the unmet expectations. Call it after the last tick.
  [[nodiscard]] std::vector<std::string> list_missing(const VerificationReport& report) const;

 private:
  struct RecordExpectation {
    std::string description;
    TimeInterval interval;
    RecordPredicate predicate;
  };
  struct ReportExpectation {
    std::string description;
    ReportPredicate predicate;
  };

  std::vector<RecordExpectation> unmet_record_expectations_;
  std::vector<std::string> missing_descriptions_;
  std::vector<ReportExpectation> report_expectations_;
};

}  // namespace cuelock
