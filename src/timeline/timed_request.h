#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>

#include "model/log.h"
#include "model/operation.h"
#include "timeline/surface_state.h"

namespace cuelock {

/// Cues execute in the order of their keys.
struct CueKey {
  ShowFrame frame;
  LogIndex index;
  auto operator<=>(const CueKey&) const = default;
};

/// What one node keeps of a cue or cancel. Every player builds hundreds per burst, with cold
/// caches, so it is small and usually owns no allocation.
struct TimedRequest {
  /// Keeps only the actions that address `surface`.
  TimedRequest(LogPosition position, const StampedRequest& stamped,
               std::optional<SurfaceId> surface);

  /// A cue that does not address this node's surface.
  TimedRequest(LogPosition position, ShowFrame frame)
      : key{frame, position.index}, term(position.term), stamp_index(position.index) {}

  CueKey key;
  Term term;
  /// The entry that fixed `key.frame`: the request's own, or the last Reschedule that covered it.
  LogIndex stamp_index;
  SurfaceSet required_surfaces;
  std::optional<CueKey> cancel_target;
  boost::container::small_vector<LayerAction, 1> actions;
};

}  // namespace cuelock
