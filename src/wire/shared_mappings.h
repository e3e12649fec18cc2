#pragma once

// Structs that occur both in operations and in messages. Internal to wire/.

#include <cuelock.pb.h>

#include "model/operation.h"
#include "wire/field_mapping.h"

namespace cuelock::wire {

CUELOCK_MAP_FIELDS(Action, type, surfaces, layer, asset, loop, position_frames, opacity,
                   duration_frames)
CUELOCK_MAP_FIELDS(Cue, actions)
CUELOCK_MAP_FIELDS(Cancel, target_request_id)
CUELOCK_MAP_FIELDS(ServiceChange, surface, in_service)
CUELOCK_MAP_FIELDS(MediaSwitch, version, frame_counts, surfaces)
CUELOCK_MAP_FIELDS(UnconfirmedCue, index, surfaces)
CUELOCK_MAP_FIELDS(Outcome, last_index, unconfirmed_cues, settled_frame)

CUELOCK_MAPPING(Request) {
  CUELOCK_FIELDS(request_id, console, at_frame, delay_frames, max_delay_frames)
  CUELOCK_ALTERNATIVE(model.command, Cue, cue);
  CUELOCK_ALTERNATIVE(model.command, Cancel, cancel);
  CUELOCK_ALTERNATIVE(model.command, ServiceChange, service_change);
  CUELOCK_ALTERNATIVE(model.command, MediaSwitch, media_switch);
}

}  // namespace cuelock::wire
