#pragma once

#include "model/log.h"

namespace cuelock {

/// Builds one slice that is equivalent to replaying several. The payloads share one buffer, which,
/// unlike many small ones, returns to the system when it is freed.
class SliceCombiner {
 public:
  explicit SliceCombiner(std::size_t max_bytes) { payloads_.reserve(max_bytes); }

  /// Returns false if `next` leaves a gap.
  [[nodiscard]] bool add_slice(const LogSlice& next) {
    if (offsets_.empty() || next.previous.index <= slice_.previous.index)
      slice_.previous = next.previous;
    if (next.previous.index > slice_.get_last_index()) return false;
    slice_.truncate_after(next.previous.index);
    offsets_.resize(slice_.entries.size() + 1);
    payloads_.resize(offsets_.back());
    for (const auto& entry : next.entries) {
      slice_.entries.push_back({entry.term, entry.timed});
      offsets_.push_back(payloads_.append(entry.payload.get_view()).size());
    }
    return true;
  }

  [[nodiscard]] LogSlice take_slice() {
    SharedBytes payloads(std::move(payloads_));
    for (std::size_t index = 0; index < slice_.entries.size(); ++index)
      slice_.entries[index].payload = payloads.take_prefix(offsets_[index + 1] - offsets_[index]);
    return std::move(slice_);
  }

 private:
  LogSlice slice_;
  std::string payloads_;
  /// Of each entry's payload, and of the end.
  std::vector<std::size_t> offsets_;
};

}  // namespace cuelock
