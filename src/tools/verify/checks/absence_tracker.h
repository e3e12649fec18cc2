#pragma once

#include <deque>

#include "model/log.h"
#include "model/request.h"

namespace cuelock::verify {

/// The surfaces of which no picture is expected. A surface is absent from the frame of the
/// RigChange that says so until it is presented after one that admits it.
class AbsenceTracker {
 public:
  AbsenceTracker(const Rig& rig, const Log& log);

  /// `tick` must not decrease from call to call.
  [[nodiscard]] SurfaceSet advance_to(ShowFrame tick);
  void observe_presented(const SurfaceSet& presented) { joining_ = joining_ - presented; }
  /// Those that have been admitted, but not presented since.
  [[nodiscard]] SurfaceSet get_waiting_surfaces() const {
    return (joining_ - absent_) & all_surfaces_;
  }

 private:
  SurfaceSet all_surfaces_;
  std::deque<std::pair<ShowFrame, RigChange>> changes_;
  SurfaceSet absent_;
  SurfaceSet joining_;
};

}  // namespace cuelock::verify
