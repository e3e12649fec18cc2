#pragma once

#include <optional>
#include <vector>

#include "base/types.h"

namespace cuelock {

/// The frames that depend on the entries that a sink has held and whose release is undecided. They
/// are recorded with the hold, because an uncommitted Reschedule may later move them in the log.
struct DoubtList {
  /// No entry from `first_index` on has an earlier frame.
  struct Step {
    LogIndex first_index;
    LogIndex last_index;
    ShowFrame frame;
    bool operator==(const Step&) const = default;
  };

  /// Ascending in every field.
  std::vector<Step> steps;

  /// Entries are added in log order.
  void add_entry(LogIndex index, ShowFrame frame);
  void remove_through(LogIndex index);
  void remove_after(LogIndex index);
  /// At most the earliest frame of the entries after `index`. Empty if there is no such entry.
  [[nodiscard]] std::optional<ShowFrame> find_first_frame(LogIndex index = {}) const;

  bool operator==(const DoubtList&) const = default;
};

}  // namespace cuelock
