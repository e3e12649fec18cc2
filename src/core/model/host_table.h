#pragma once

// A node's name can move to another host. Each move raises the node's host generation, and every
// process carries its generation in its incarnation, so a receiver recognises a replaced host from
// any one message. journal/host-replacement.md has the safety argument.

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/state_fields.h"
#include "base/types.h"

namespace cuelock {

inline constexpr unsigned kIncarnationRandomBitCount = 56;
inline constexpr std::int64_t kMaxHostGeneration = 255;

[[nodiscard]] constexpr Incarnation make_incarnation(std::int64_t host_generation,
                                                     std::uint64_t random_bits) {
  return Incarnation((static_cast<std::uint64_t>(host_generation) << kIncarnationRandomBitCount) |
                     (random_bits >> (64 - kIncarnationRandomBitCount)) | 1U);
}

[[nodiscard]] constexpr std::int64_t get_host_generation(Incarnation incarnation) {
  return static_cast<std::int64_t>(incarnation.value >> kIncarnationRandomBitCount);
}

/// Moves `node` to another host. Generation 0 is the host in the configuration.
struct HostAssignment {
  NodeId node;
  std::int64_t generation = 0;
  /// Empty for the node's configured host.
  std::string spare;

  bool operator==(const HostAssignment&) const = default;
};

/// The latest assignment of each node. Merging is commutative and idempotent, so assignments may
/// arrive in any order, from any node and any number of times.
class HostTable {
 public:
  void merge_assignment(const HostAssignment& assignment);
  void merge_assignments(const std::vector<HostAssignment>& assignments);

  [[nodiscard]] HostAssignment get_assignment(NodeId node) const;
  /// Those above generation 0, in ascending order of node.
  [[nodiscard]] std::vector<HostAssignment> list_assignments() const;
  /// The node that runs on `spare`.
  [[nodiscard]] std::optional<NodeId> find_node(std::string_view spare) const;
  /// Whether `incarnation` of `node` runs on a host that has been replaced.
  [[nodiscard]] bool is_replaced(NodeId node, Incarnation incarnation) const {
    return !assignments_.empty() &&
           get_host_generation(incarnation) < get_assignment(node).generation;
  }
  /// Increases with every change.
  [[nodiscard]] std::int64_t get_revision() const { return revision_; }

 private:
  std::map<NodeId, HostAssignment> assignments_;
  std::int64_t revision_ = 0;

  CUELOCK_STATE_FIELDS(assignments_, revision_)
};

}  // namespace cuelock
