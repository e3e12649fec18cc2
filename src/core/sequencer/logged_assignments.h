#pragma once

// A voter must never count a replaced host beside its replacement. The replacement counts only once
// a majority has stored its Readmit entry, so every later leader has that entry. But a restarted
// voter does not know which entries are committed. A spare starts only after its assignment has
// committed, so the Readmit itself is the proof, and the log alone shuts the old host out.

#include <map>

#include "base/state_fields.h"
#include "model/operation.h"

namespace cuelock {

/// The HostAssignment entries of a voter's log, uncommitted ones included.
class LoggedAssignments {
 public:
  void add_assignment(LogIndex index, const HostAssignment& assignment);
  void observe_readmit(const Readmit& readmit);

  /// Merges the assignments above `after` that are known to be committed into `hosts`. Returns the
  /// value of `after` for the next call.
  [[nodiscard]] LogIndex merge_committed(LogIndex after, LogIndex commit_index,
                                         HostTable& hosts) const;
  /// Whether `assignment` has a later generation than its node, and names a free host.
  [[nodiscard]] bool can_append(const HostAssignment& assignment, HostTable known_hosts) const;
  [[nodiscard]] const HostTable& get_latest() const { return latest_; }

 private:
  std::map<LogIndex, HostAssignment> assignments_;
  HostTable latest_;
  /// The last assignment that a Readmit proves committed.
  LogIndex proven_index_;

  CUELOCK_STATE_FIELDS(assignments_, latest_, proven_index_)
};

}  // namespace cuelock
