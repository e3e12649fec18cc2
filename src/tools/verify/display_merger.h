#pragma once

// What the displays of sink pairs showed; docs/operating/verification.md defines the rule.

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "model/frame_record.h"
#include "model/rig.h"

namespace cuelock {

struct SinkTick {
  NodeId sink;
  ClosedTick tick;
  /// Ticks immediately before this one that the sink closed but could not store.
  std::int64_t dropped_count = 0;
  bool is_first_of_run = false;
  /// Set by the merger: it was on time, and not below the epoch of its displays.
  bool is_current = false;
};

struct DisplayedTick {
  /// Has, for each surface with a picture, the records of its source, the presented one first.
  /// `presented_at` is in the first sink's clock, and `release_index` is the highest of a current
  /// output so far.
  ClosedTick tick;
  /// The sink whose picture each surface showed, by SurfaceId. Unset for a blank.
  std::vector<std::optional<NodeId>> sources;
  SurfaceSet muted_surfaces;
  /// The sinks' own ticks, in the order of the sinks. It includes any earlier tick that was added
  /// after its turn.
  std::vector<SinkTick> outputs;
  /// Every output is the first of its run: no sink was presenting before this tick.
  bool follows_outage = false;
  /// Ticks immediately before this one that a sink closed but could not store.
  std::int64_t dropped_count = 0;
};

/// Add each sink's assertions and ticks in the order of its frame log; the sinks may interleave in
/// any way. It stores only the ticks that have not been taken.
class DisplayMerger {
 public:
  /// `rig` must outlive the merger.
  explicit DisplayMerger(const Rig& rig);

  void add_assertion(NodeId sink, const EpochAssertion& assertion);
  void add_tick(SinkTick output);
  /// The next tick, unless it is at or after `end`. Every on-time tick and every assertion that
  /// concerns a tick before `end` must have been added. A tick that no sink closed is blank, except
  /// in an outage or among dropped ticks, which are omitted.
  [[nodiscard]] std::optional<DisplayedTick> take_tick(ShowFrame end = ShowFrame(INT64_MAX));

 private:
  struct SinkInput {
    std::deque<SinkTick> ticks;
    /// The first sink's monotonic clock minus this one's, when both last closed a tick.
    Duration clock_offset{};
  };
  struct PairDisplay {
    SurfaceSet surfaces;
    SinkEpoch epoch;
    /// The assertions that are not yet in effect, by first tick.
    std::multimap<ShowFrame, SinkEpoch> assertions;
    bool is_muted = false;
  };

  /// A DisplayedTick with only the fields that describe the gap before it.
  [[nodiscard]] std::optional<DisplayedTick> find_next_tick() const;
  void take_outputs(DisplayedTick& displayed);
  void select_sources(DisplayedTick& displayed);
  void set_presentation_time(DisplayedTick& displayed);

  const Rig& rig_;
  std::vector<SinkInput> inputs_;
  std::vector<PairDisplay> displays_;
  std::optional<ShowFrame> last_tick_;
  LocalTime last_tick_start_;
  LogIndex release_index_;
};

}  // namespace cuelock
