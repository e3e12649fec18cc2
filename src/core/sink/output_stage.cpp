#include "sink/output_stage.h"

namespace cuelock {

OutputStage::OutputStage(const Rig& rig) : rig_(rig) {
  for (const auto& surface : rig.surfaces) rings_.emplace_back(surface.output_delay_frames + 1);
}

void OutputStage::add_tick(ShowFrame tick, std::span<const ClassifiedRecord> records) {
  last_tick_ = tick;
  for (const auto& classified : records) {
    auto& ring = rings_[rig_.get_surface(classified.player).value];
    if (classified.verdict == Verdict::kPresented)
      ring[tick.value % ring.size()] = classified.record;
  }
}

OutputReport OutputStage::make_report() const {
  OutputReport report;
  for (SurfaceId surface; surface.value < rings_.size(); ++surface) {
    const auto& ring = rings_[surface.value];
    const auto frame = last_tick_ - (std::ssize(ring) - 1);
    if (frame > ShowFrame() && ring[frame.value % ring.size()].show_frame == frame) {
      report.outputs.push_back({surface, ring[frame.value % ring.size()]});
    }
  }
  return report;
}

}  // namespace cuelock
