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
  using RecordPredicate = std::function<bool(const ClassifiedRecord&)>;

  /// A tick that was closed during `interval` must have a record that satisfies `predicate`.
  void expect_record(std::string description, TimeInterval interval, RecordPredicate predicate);
  /// Call it once for each cut-off in the history. Its voters must answer a new request during it.
  void expect_cut_off_reply() { ++cut_off_count_; }
  /// `successor` must be presented with an epoch above `previous_epoch`, by `last_tick`. It does
  /// not use the report's list of takeovers, which is bounded.
  void expect_takeover(std::string description, NodeId successor, Epoch previous_epoch,
                       ShowFrame last_tick);
  /// After `start`, the sink must reject a record of `player` with an epoch below
  /// `successor_epoch`. A later stall of that player has a higher epoch.
  void expect_stale_epoch(NodeId player, Epoch successor_epoch, LocalTime start);
  /// For an effect that the caller has already found to be missing.
  void report_missing(std::string description);

  void observe_tick(LocalTime closed_at, const std::vector<ClassifiedRecord>& records);
  /// The descriptions of the unmet expectations. Call it after the last tick.
  [[nodiscard]] std::vector<std::string> list_missing(const VerificationReport& report) const;

 private:
  struct RecordExpectation {
    std::string description;
    TimeInterval interval;
    RecordPredicate predicate;
  };

  std::vector<RecordExpectation> unmet_record_expectations_;
  std::vector<std::string> missing_descriptions_;
  std::size_t cut_off_count_ = 0;
};

}  // namespace cuelock
