#include "sequencer/logged_assignments.h"

namespace cuelock {

void LoggedAssignments::add_assignment(LogIndex index, const HostAssignment& assignment) {
  assignments_[index] = assignment;
  latest_.merge_assignment(assignment);
}

void LoggedAssignments::observe_readmit(const Readmit& readmit) {
  for (const auto& [index, assignment] : assignments_) {
    if (assignment.node == readmit.voter &&
        assignment.generation == get_host_generation(readmit.incarnation)) {
      proven_index_ = std::max(proven_index_, index);
    }
  }
}

LogIndex LoggedAssignments::merge_committed(LogIndex after, LogIndex commit_index,
                                            HostTable& hosts) const {
  const LogIndex last = std::max(commit_index, proven_index_);
  for (auto entry = assignments_.upper_bound(after);
       entry != assignments_.end() && entry->first <= last; ++entry) {
    hosts.merge_assignment(entry->second);
  }
  return last;
}

bool LoggedAssignments::can_append(const HostAssignment& assignment, HostTable known_hosts) const {
  known_hosts.merge_assignments(latest_.list_assignments());
  // After a restore from backups, other hosts may know generations that the log has lost.
  return assignment.generation > known_hosts.get_assignment(assignment.node).generation &&
         assignment.generation <= kMaxHostGeneration &&
         (assignment.spare.empty() || !known_hosts.find_node(assignment.spare));
}

}  // namespace cuelock
