#pragma once

#include <optional>
#include <vector>

#include "base/state_fields.h"
#include "model/operation.h"

namespace cuelock {

/// For each property of each layer and surface, the last request of one console that set it.
/// Actions that set different properties have the same result in either order.
class ActionWriteTable {
 public:
  /// `actions` are of the entry `index`, and run on `frame`.
  void add_writes(const std::vector<Action>& actions, LogIndex index, ShowFrame frame);
  /// Forgets the writes that another console's `actions` replace on `frame`.
  void remove_writes(const std::vector<Action>& actions, ShowFrame frame);
  /// The last entry that set a property of `actions`, or 0. It ignores those that run before
  /// `at_frame`.
  [[nodiscard]] LogIndex find_last_write(const std::vector<Action>& actions,
                                         std::optional<ShowFrame> at_frame) const;

 private:
  struct Write {
    LogIndex index;
    /// The latest of this write and those before it, which may be scheduled later.
    ShowFrame frame;
  };

  /// By surface, then layer, then property. It grows to the last one that was set.
  std::vector<Write> writes_;

  CUELOCK_STATE_FIELDS(writes_)
};

}  // namespace cuelock
