#include "cuelist/action_copy_table.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxExpectedCopyCount = 4096;

}  // namespace

void ActionCopyTable::add_copy(const ExpectedCopy& copy) {
  copies_.insert(history_.emplace_back(copy));
  if (history_.size() <= kMaxExpectedCopyCount) return;
  copies_.erase(history_.front());
  history_.pop_front();
}

std::optional<ActionCopyTable::ExpectedCopy> ActionCopyTable::find_copy(
    const Query& query, LogIndex after, std::span<const ExpectedCopy> excluded) const {
  const auto last = std::tie(query.key, query.last_at_frame, query.last_received_frame);
  for (auto copy =
           copies_.lower_bound({query.key, query.first_at_frame, query.first_received_frame});
       copy != copies_.end() && std::tie(copy->key, copy->at_frame, copy->received_frame) <= last;
       ++copy) {
    if (copy->index > after && copy->received_frame >= query.first_received_frame &&
        copy->received_frame <= query.last_received_frame &&
        std::ranges::count(excluded, *copy) == 0)
      return *copy;
  }
  return std::nullopt;
}

void ActionCopyTable::remove_copies(std::uint64_t key, ShowFrame last_at_frame) {
  auto copy = copies_.lower_bound({key, std::nullopt, ShowFrame(INT64_MIN)});
  while (copy != copies_.end() && copy->key == key && copy->at_frame <= last_at_frame)
    copy = copies_.erase(copy);
}

void ActionCopyTable::remove_original(LogIndex index) {
  for (const auto& copy : std::ranges::equal_range(history_, index, {}, &ExpectedCopy::index))
    copies_.erase(copy);
}

}  // namespace cuelock
