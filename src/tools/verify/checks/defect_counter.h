#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "model/surface_set.h"
#include "verify/report.h"

namespace cuelock::verify {

/// The defects of one tick that are known when it closes.
struct TickDefects {
  bool split = false;
  bool rewound = false;
  bool skipped = false;
  bool wrong_content = false;
  bool late = false;

  bool operator==(const TickDefects&) const = default;
};

/// Counts defective ticks in constant memory.
///
/// A blank is a defect only if its surface is presented again, which is unknown when the tick
/// closes. So each blank surface keeps the numbers of clean ticks from the start of its gap. When
/// the gap ends, no tick in it was clean, and the totals return to those numbers.
class DefectCounter {
 public:
  explicit DefectCounter(std::size_t surface_count) : clean_before_gap_(surface_count) {}

  /// Counts the blanks before a surface's first presented tick too. Call it before `add_tick`.
  void omit_startup() { std::ranges::fill(clean_before_gap_, CleanTicks()); }
  /// Extends the final gaps to the last tick. Call it after the last `add_tick`.
  void omit_shutdown() { clean_before_shutdown_ = clean_; }
  /// With `is_blank_exempt`, a blank surface does not make this tick defective.
  void add_tick(const TickDefects& defects, const SurfaceSet& presented, bool is_blank_exempt);
  /// The final gap of each of `dark_surfaces` counts up to the last tick that presented any
  /// surface.
  [[nodiscard]] DefectCounts get_counts(const SurfaceSet& dark_surfaces) const;
  /// Counts the open gaps as `get_counts` does, although ticks follow.
  void close_gaps(const SurfaceSet& dark_surfaces);

 private:
  /// Of the ticks without `is_blank_exempt`.
  struct CleanTicks {
    std::int64_t without_blank = 0;
    std::int64_t without_defect = 0;

    void limit_to(const CleanTicks& limit);
  };

  /// `any` and `blank` include the clean ticks.
  DefectCounts counts_;
  CleanTicks clean_;
  /// `clean_` after the last tick that presented any surface.
  CleanTicks clean_before_shutdown_;
  /// For each surface, `clean_` after its last presented tick; unset before its first.
  std::vector<std::optional<CleanTicks>> clean_before_gap_;
};

}  // namespace cuelock::verify
