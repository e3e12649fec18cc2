#pragma once

#include <span>

#include "model/node.h"

namespace cuelock {

/// Delays each surface's presented records by its `output_delay_frames`. It comes after the
/// switcher, so a takeover does not disturb it.
class OutputStage {
 public:
  explicit OutputStage(const Rig& rig);

  void add_tick(ShowFrame tick, std::span<const ClassifiedRecord> records);
  /// The outputs of the last tick.
  [[nodiscard]] OutputReport make_report() const;

 private:
  const Rig& rig_;
  /// Per surface, a ring of its delay plus one records, indexed by frame.
  std::vector<std::vector<FrameRecord>> rings_;
  ShowFrame last_tick_;
};

}  // namespace cuelock
