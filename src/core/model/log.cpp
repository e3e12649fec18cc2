#include "model/log.h"

#include "base/invariant.h"

namespace cuelock {
namespace {

/// An upper bound on the encoding of an entry's fields other than the payload.
constexpr std::size_t kEntryOverheadBytes = 10;

struct SpilledEntryHeader {
  ShowFrame cue_frame;
  std::int64_t timed = 0;
};

}  // namespace

LogEntry Log::get_entry(LogIndex index) const {
  if (index > get_last_spilled_index()) return get_resident_entry(index);
  auto [header, payload] = spilled_.read_element<SpilledEntryHeader>(index - base_.index - 1);
  return {get_spilled_term(index), header.timed != 0, std::move(payload), header.cue_frame};
}

Term Log::get_spilled_term(LogIndex index) const {
  CUELOCK_INVARIANT(index >= base_.index);
  const auto next = std::ranges::upper_bound(term_starts_, index, {}, &LogPosition::index);
  return next == term_starts_.begin() ? base_.term : std::prev(next)->term;
}

LogIndex Log::prefetch_entries(LogIndex after) const {
  const auto end = spilled_.prefetch_elements(after - base_.index);
  return end < spilled_.size() ? base_.index + end : get_last_index();
}

std::optional<LogPosition> Log::find_last_timed(LogIndex after, LogIndex last) const {
  for (auto index = last; index > after; index = index - 1) {
    if (get_entry(index).timed) return get_position(index);
  }
  return std::nullopt;
}

LogSlice Log::copy_slice(LogIndex after, LogIndex last) const {
  CUELOCK_INVARIANT(after <= last && last <= get_last_index());
  LogSlice slice{get_position(after)};
  slice.entries.reserve(last - after);
  while (after < last) slice.entries.push_back(get_entry(++after));
  return slice;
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
    if (get_position(index).term != entry.term) return index;
  }
  return std::nullopt;
}

void Log::discard_through(LogIndex index) {
  const auto discarded_count = index - base_.index;
  if (discarded_count <= 0) return;
  CUELOCK_INVARIANT(spilled_.size() == 0);
  base_ = get_position(index);
  resident_.erase(resident_.begin(), resident_.begin() + discarded_count);
}

void Log::reset_base(LogPosition base) {
  truncate_after(base_.index);
  base_ = base;
}

Log::Image Log::copy_image(LogIndex last) const {
  CUELOCK_INVARIANT(base_ == LogPosition() && last <= get_last_index());
  const auto resident_count = std::max<std::int64_t>(0, last - get_last_spilled_index());
  return {
      spilled_.copy_image(), term_starts_, {resident_.begin(), resident_.begin() + resident_count}};
}

void Log::restore_image(Image image) {
  spilled_.restore_image(std::move(image.spilled));
  term_starts_ = std::move(image.term_starts);
  resident_.assign(image.resident.begin(), image.resident.end());
}

void Log::append_entry(LogEntry entry) {
  resident_.push_back(std::move(entry));
  if (resident_.size() <= resident_count_) return;
  const auto& oldest = resident_.front();
  if (term_starts_.empty() || term_starts_.back().term != oldest.term)
    term_starts_.push_back({oldest.term, get_last_spilled_index() + 1});
  spilled_.append_element(SpilledEntryHeader{oldest.cue_frame, oldest.timed ? 1 : 0},
                          oldest.payload.get_view());
  resident_.pop_front();
}

void Log::truncate_after(LogIndex last) {
  spilled_.truncate_elements(last - base_.index);
  while (!term_starts_.empty() && term_starts_.back().index > last) term_starts_.pop_back();
  resident_.resize(static_cast<std::size_t>(last - get_last_spilled_index()));
}

void Log::merge_slice(const LogSlice& slice) {
  CUELOCK_INVARIANT(can_attach(slice.previous));
  if (const auto conflict = find_conflict(slice)) truncate_after(*conflict - 1);
  while (get_last_index() < slice.get_last_index())
    append_entry(slice.entries[get_last_index() - slice.previous.index]);
}

}  // namespace cuelock
