#pragma once

#include <vector>

#include "model/node.h"

namespace cuelock {

inline constexpr Duration kSinkStatusTimeout = 350ms;

/// The last status of each sink, and what follows from them for the displays.
class SinkStatusTable {
 public:
  explicit SinkStatusTable(const NodeContext& context);

  /// Returns false if `status` is outdated. `now` is the show time, if this node has it.
  bool receive_status(const Origin& origin, const SinkStatus& status, std::optional<ShowTime> now);
  void set_status(const Origin& origin, const SinkStatus& status);
  /// Takes the outputs of the surfaces that the displays show from `sink`.
  void receive_outputs(NodeId sink, const OutputReport& report);

  /// As if one sink had sent it. The object never moves.
  [[nodiscard]] const SinkStatus& get_status() const { return merged_; }
  [[nodiscard]] const std::vector<std::optional<FrameRecord>>& get_outputs() const {
    return outputs_;
  }
  [[nodiscard]] bool is_any_reachable() const;
  /// A sink is silent, or has neither its marker nor a working disk. It may hide released entries.
  [[nodiscard]] bool is_any_log_unknown() const;
  /// Sets ClusterStatus::sinks and ClusterStatus::arbiter.
  void describe_sinks(ClusterStatus& status) const;

 private:
  struct Row {
    NodeId sink;
    Incarnation incarnation;
    SinkStatus status;
    LocalTime time = kDistantPast;
  };

  [[nodiscard]] bool is_reachable(const Row& row) const;
  [[nodiscard]] bool is_member(const Row& row) const;
  [[nodiscard]] bool is_presenting(const Row& row) const;
  void merge_rows();
  void merge_pair(const Row& main, const Row& backup);
  void add_misses(const Row& row, const Row& partner);

  const NodeContext& context_;
  std::vector<Row> rows_;  ///< By sink index.
  SinkStatus merged_;
  /// By surface.
  std::vector<NodeId> shown_sinks_;
  std::vector<std::optional<FrameRecord>> outputs_;
};

}  // namespace cuelock
