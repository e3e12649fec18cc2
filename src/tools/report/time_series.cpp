#include "report/time_series.h"

#include <algorithm>

namespace cuelock::report {

void SampleSummary::merge_summary(const SampleSummary& other) {
  count += other.count;
  sum += other.sum;
  max = std::max(max, other.max);
}

void TimeSeries::add_sample(ShowFrame frame, double value) {
  const auto offset = std::max<std::int64_t>(frame - origin_, 0);
  for (; offset / bucket_frames_ >= kMaxBucketCount; bucket_frames_ *= 2) {
    std::vector<SampleSummary> merged((buckets_.size() + 1) / 2);
    for (std::size_t index = 0; index < buckets_.size(); ++index) {
      merged[index / 2].merge_summary(buckets_[index]);
    }
    buckets_ = std::move(merged);
  }
  const auto index = static_cast<std::size_t>(offset / bucket_frames_);
  buckets_.resize(std::max(buckets_.size(), index + 1));
  buckets_[index].merge_summary({.count = 1, .sum = value, .max = value});
}

SampleSummary TimeSeries::compute_total() const {
  SampleSummary total;
  for (const SampleSummary& bucket : buckets_) total.merge_summary(bucket);
  return total;
}

}  // namespace cuelock::report
