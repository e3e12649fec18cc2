#pragma once

#include "control/background_thread.h"
#include "model/playback_state.h"
#include "osc/osc_feedback.h"

namespace cuelock {

/// The recent layers of all surfaces, for the subscribers of one.
class LayerFeedback {
 public:
  explicit LayerFeedback(ControlHub& hub) : hub_(hub) {}

  /// Adds nothing while the layers are unknown, and refreshes them in the background.
  void add_values(SurfaceId surface, FeedbackValues& values);

 private:
  void refresh_state();

  ControlHub& hub_;
  PlaybackState state_;
  ShowFrame frame_;
  LocalTime query_time_ = kDistantPast;
  /// When `state_` was queried.
  LocalTime state_time_ = kDistantPast;
  BackgroundThread thread_{hub_, "osc-layers"};
};

}  // namespace cuelock
