#pragma once

#include <optional>
#include <vector>

#include "model/node.h"

namespace cuelock {

/// The interval of a player's media reports, and of the sink's summary of them.
inline constexpr Duration kMediaReportInterval = 500ms;

/// The latest media status of each player. Its size and the traffic that it causes do not depend on
/// how often players report, and nothing in it is logged.
class MediaTable {
 public:
  explicit MediaTable(NodeContext& context)
      : context_(context), rows_(context.rig.get_node_count()) {}

  void merge_report(const MediaReport& report);
  /// Sends the rows of the players of `pair` to those of `nodes` that do not hear these players, in
  /// pages with the same `staged_versions`. Only the first row of a page carries that list, which
  /// has no length limit.
  void send_pages(std::vector<NodeId> nodes, std::size_t pair) const;

  /// True once reports have arrived for long enough that an absent player is not running.
  [[nodiscard]] bool is_complete() const;
  /// Whether each of `players` has reported its staged versions.
  [[nodiscard]] bool has_reports(std::span<const NodeId> players) const;
  /// The players that have reported recently.
  [[nodiscard]] std::vector<PlayerMedia> list_players() const;
  /// The players of `surfaces` that are running without `version`, or whose partner is not running
  /// either.
  [[nodiscard]] std::vector<NodeId> list_players_without(MediaVersion version,
                                                         const SurfaceSet& surfaces) const;

 private:
  struct Row {
    MediaStatus status;
    LocalTime report_time = kDistantPast;
  };

  [[nodiscard]] bool is_running(NodeId player) const;

  NodeContext& context_;
  /// The first and the last of an uninterrupted series of reports.
  LocalTime first_report_time_ = kDistantFuture;
  LocalTime last_report_time_ = kDistantPast;
  std::vector<Row> rows_;  ///< Indexed by NodeId.
};

}  // namespace cuelock
