#pragma once

#include "model/node.h"

namespace cuelock {

/// The leader's latest report from each sink of a rig with pairs, and their aggregate over the
/// members of a round.
class SinkReportTable {
 public:
  struct Row {
    ReleaseReport report{.member = MemberReport()};
    LocalTime time = kDistantPast;
    /// The last time at which it could hold, or its first report, or else the start of the term.
    LocalTime hold_time = kDistantPast;

    [[nodiscard]] const MemberReport& get_member() const { return report.member.value(); }
  };

  explicit SinkReportTable(const NodeContext& context)
      : context_(context), rows_(context.rig.sink_count, {.hold_time = context.now}) {}

  /// Ignores an outdated report.
  void add_report(const ReleaseReport& report);
  [[nodiscard]] const Row& get_row(NodeId sink) const {
    return rows_.at(context_.rig.get_sink_index(sink));
  }

  /// A surface is dark if every member of its pair says so.
  [[nodiscard]] SurfaceSet find_dark_surfaces(const SinkRound& round) const;
  /// Those of the pairs without a member.
  [[nodiscard]] SurfaceSet find_unserved_surfaces(const SinkRound& round) const;
  /// The results above `decided_index`. Either member's confirmation counts for a surface.
  [[nodiscard]] Outcome merge_outcomes(const SinkRound& round, LogIndex decided_index) const;

 private:
  [[nodiscard]] std::vector<const ReleaseReport*> list_reports(const SinkRound& round,
                                                               std::size_t pair) const;

  const NodeContext& context_;
  std::vector<Row> rows_;  ///< By sink index.
};

}  // namespace cuelock
