#include "model/log.h"

#include "base/invariant.h"

namespace cuelock {
namespace {

/// An upper bound on the encoding of an entry's fields other than the payload.
constexpr std::size_t kEntryOverheadBytes = 10;

}  // namespace

std::optional<LogPosition> Log::find_last_timed(LogIndex after, LogIndex last) const {
  for (auto index = last; index > after; index = index - 1) {
    if (get_entry(index).timed) return get_position(index);
  }
  return std::nullopt;
}

LogSlice Log::copy_slice(LogIndex after, LogIndex last) const {
  CUELOCK_INVARIANT(after <= last && last <= get_last_index());
  return {get_position(after),
          {entries_.begin() + (after - base_.index), entries_.begin() + (last - base_.index)}};
}

std::vector<LogSlice> Log::copy_batch(LogIndex after, LogIndex last) const {
  std::vector<LogSlice> batch;
  std::size_t datagram_count = 0;
  while (batch.empty() || (after < last && datagram_count < kMaxBatchDatagramCount)) {
    auto end = after;
    std::size_t slice_bytes = 0;
    for (; end < last; ++end) {
      const auto entry_bytes = get_entry(end + 1).payload.size() + kEntryOverheadBytes;
      if (slice_bytes + entry_bytes >= kDatagramPayloadBudget && end > after) break;
      slice_bytes += entry_bytes;
    }
    batch.push_back(copy_slice(after, end));
    datagram_count += 1 + (slice_bytes / kDatagramPayloadBudget);
    after = end;
  }
  return batch;
}

std::optional<LogIndex> Log::find_conflict(const LogSlice& slice) const {
  auto index = slice.previous.index;
  for (const auto& entry : slice.entries) {
    if (++index > get_last_index()) break;
    if (get_entry(index).term != entry.term) return index;
  }
  return std::nullopt;
}

void Log::discard_through(LogIndex index) {
  const auto discarded_count = index - base_.index;
  if (discarded_count <= 0) return;
  base_ = get_position(index);
  entries_.erase(entries_.begin(), entries_.begin() + discarded_count);
}

void Log::merge_slice(const LogSlice& slice) {
  CUELOCK_INVARIANT(can_attach(slice.previous));
  if (const auto conflict = find_conflict(slice)) truncate_after(*conflict - 1);
  if (const auto missing_count = slice.get_last_index() - get_last_index(); missing_count > 0) {
    entries_.insert(entries_.end(), slice.entries.end() - missing_count, slice.entries.end());
  }
}

}  // namespace cuelock
