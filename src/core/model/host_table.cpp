#include "model/host_table.h"

#include <tuple>

namespace cuelock {

void HostTable::merge_assignment(const HostAssignment& assignment) {
  const HostAssignment current = get_assignment(assignment.node);
  // Two spares share a generation only after a forced recovery has lost a committed assignment.
  if (std::tie(assignment.generation, assignment.spare) <=
      std::tie(current.generation, current.spare)) {
    return;
  }
  assignments_[assignment.node] = assignment;
  ++revision_;
}

void HostTable::merge_assignments(const std::vector<HostAssignment>& assignments) {
  for (const HostAssignment& assignment : assignments) merge_assignment(assignment);
}

HostAssignment HostTable::get_assignment(NodeId node) const {
  const auto found = assignments_.find(node);
  return found == assignments_.end() ? HostAssignment{.node = node} : found->second;
}

std::vector<HostAssignment> HostTable::list_assignments() const {
  std::vector<HostAssignment> assignments;
  assignments.reserve(assignments_.size());
  for (const auto& [node, assignment] : assignments_) assignments.push_back(assignment);
  return assignments;
}

std::optional<NodeId> HostTable::find_node(std::string_view spare) const {
  for (const auto& [node, assignment] : assignments_) {
    if (assignment.spare == spare) return node;
  }
  return std::nullopt;
}

}  // namespace cuelock
