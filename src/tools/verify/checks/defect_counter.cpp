#include "verify/checks/defect_counter.h"

namespace cuelock::verify {

void DefectCounter::CleanTicks::limit_to(const CleanTicks& limit) {
  without_blank = std::min(without_blank, limit.without_blank);
  without_defect = std::min(without_defect, limit.without_defect);
}

void DefectCounter::add_tick(const TickDefects& defects, const SurfaceSet& presented,
                             bool is_blank_exempt) {
  const auto presented_surfaces = presented.to_vector();
  for (const SurfaceId surface : presented_surfaces) {
    if (const auto& before_gap = clean_before_gap_[surface.value]) clean_.limit_to(*before_gap);
  }
  // A gap that started inside one that has just ended counted some of its ticks as clean.
  for (auto& before_gap : clean_before_gap_) {
    if (before_gap) before_gap->limit_to(clean_);
  }

  if (defects.split) ++counts_.split;
  if (defects.rewound) ++counts_.rewound;
  if (defects.skipped) ++counts_.skipped;
  if (defects.wrong_content) ++counts_.wrong_content;
  if (defects.late) ++counts_.late;
  const bool defective = defects != TickDefects();
  if (defective || !is_blank_exempt) ++counts_.any;
  if (!is_blank_exempt) {
    ++counts_.blank;
    ++clean_.without_blank;
    if (!defective) ++clean_.without_defect;
  }
  for (const SurfaceId surface : presented_surfaces) clean_before_gap_[surface.value] = clean_;
  if (!presented.empty()) clean_before_shutdown_ = clean_;
}

void DefectCounter::close_gaps(const SurfaceSet& dark_surfaces) {
  counts_ = get_counts(dark_surfaces);
  clean_ = clean_before_shutdown_ = {};
  for (auto& before_gap : clean_before_gap_) {
    if (before_gap) before_gap = CleanTicks();
  }
}

DefectCounts DefectCounter::get_counts(const SurfaceSet& dark_surfaces) const {
  CleanTicks clean_in_show = clean_before_shutdown_;
  for (const SurfaceId surface : dark_surfaces.to_vector()) {
    if (const auto& before_gap = clean_before_gap_[surface.value])
      clean_in_show.limit_to(*before_gap);
  }
  const auto count_clean_ticks = [&](std::int64_t CleanTicks::* member) {
    return clean_in_show.*member + (clean_.*member - clean_before_shutdown_.*member);
  };
  DefectCounts counts = counts_;
  counts.any -= count_clean_ticks(&CleanTicks::without_defect);
  counts.blank -= count_clean_ticks(&CleanTicks::without_blank);
  return counts;
}

}  // namespace cuelock::verify
