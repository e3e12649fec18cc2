#pragma once

#include <deque>
#include <set>
#include <span>

#include "base/state_fields.h"
#include "model/operation.h"

namespace cuelock {

/// The copies of cues that the other consoles of a group have yet to send. Cues arrive by the
/// thousand, so a lookup does not depend on the number of equal ones.
class ActionCopyTable {
 public:
  struct ExpectedCopy {
    /// Of the actions, their `delay_frames` and the console that is to send the copy.
    std::uint64_t key = 0;
    /// These four are of the original.
    std::optional<ShowFrame> at_frame;
    ShowFrame received_frame;
    LogIndex index;
    std::size_t operation_index = 0;
    auto operator<=>(const ExpectedCopy&) const = default;
  };

  /// The inclusive ranges of an original's frames. An unset `at_frame` is less than any other.
  struct Query {
    std::uint64_t key = 0;
    std::optional<ShowFrame> first_at_frame;
    std::optional<ShowFrame> last_at_frame;
    ShowFrame first_received_frame;
    ShowFrame last_received_frame;
  };

  /// Forgets the oldest copy if the table is full.
  void add_copy(const ExpectedCopy& copy);
  /// The least copy that matches `query`, and whose original follows `after` in the log.
  [[nodiscard]] std::optional<ExpectedCopy> find_copy(const Query& query, LogIndex after,
                                                      std::span<const ExpectedCopy> excluded) const;
  void remove_copy(const ExpectedCopy& copy) { copies_.erase(copy); }
  /// Keeps those whose `at_frame` is after `last_at_frame`.
  void remove_copies(std::uint64_t key, ShowFrame last_at_frame);
  void remove_original(LogIndex index);

 private:
  std::set<ExpectedCopy> copies_;
  /// In log order, removed ones included.
  std::deque<ExpectedCopy> history_;

  CUELOCK_STATE_FIELDS(copies_, history_)
};

}  // namespace cuelock
