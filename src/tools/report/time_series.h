#pragma once

#include <cstdint>
#include <vector>

#include "base/types.h"

namespace cuelock::report {

/// Of values that are not negative.
struct SampleSummary {
  std::int64_t count = 0;
  double sum = 0;
  double max = 0;

  void merge_summary(const SampleSummary& other);
  [[nodiscard]] double get_mean() const { return count > 0 ? sum / static_cast<double>(count) : 0; }
};

/// Summarises any number of samples in at most kMaxBucketCount equal intervals of show frames. It
/// keeps each interval's maximum, so one outlier in a three-hour show stays visible.
class TimeSeries {
 public:
  static constexpr std::int64_t kMaxBucketCount = 400;

  explicit TimeSeries(ShowFrame origin) : origin_(origin) {}

  /// A `frame` before the origin counts in the first bucket.
  void add_sample(ShowFrame frame, double value);

  [[nodiscard]] const std::vector<SampleSummary>& get_buckets() const { return buckets_; }
  [[nodiscard]] std::int64_t get_bucket_frames() const { return bucket_frames_; }
  [[nodiscard]] SampleSummary compute_total() const;

 private:
  ShowFrame origin_;
  std::int64_t bucket_frames_ = 1;
  std::vector<SampleSummary> buckets_;
};

}  // namespace cuelock::report
