#pragma once

#include <optional>
#include <vector>

#include "model/arrival.h"
#include "model/message.h"
#include "model/reply.h"
#include "model/request.h"
#include "model/timecode_reading.h"
#include "wire/operation_codec.h"

namespace cuelock {

struct ControlAttempt {
  AttemptId id;
  EncodedRequest request;
  /// When the kernel received the last bytes of the request.
  Arrival arrival;
};

struct SinkAttempt {
  AttemptId id;
  SinkVerb verb = SinkVerb::kMute;
  NodeId player;
  Arrival arrival;
};

struct LevelInput {
  Action action;
  LocalTime arrival;
  /// The last attempt before this level. The inputs of one read have the same arrival.
  AttemptId previous_attempt;
  /// The surface group that `action` names, or empty.
  std::string group;
  /// Arrival::has_later_input: the value may have come before `arrival`.
  bool has_later_input = false;
  /// The value may have come as late as this. A stall can make it differ from `arrival`.
  LocalTime latest_arrival;
};

struct TimecodeInput {
  TimecodeReading reading;
  LocalTime frame_start;
};

/// What clients ask of the protocol thread. The sink gets only its commands and status requests.
struct ControlInput {
  std::vector<ControlAttempt> attempts;
  std::vector<SinkAttempt> sink_commands;
  std::vector<LevelInput> levels;
  /// For Voter::confirm_levels.
  std::vector<AttemptId> level_attempts;
  /// For Voter::confirm_show.
  std::vector<AttemptId> show_attempts;
  std::vector<TimecodeInput> timecodes;
  bool recovery_requested = false;
  bool status_requested = false;
  /// The status is to be delivered with Voter::prepare_forecast.
  bool forecast_requested = false;
  /// If set, the status is to be delivered with the decisions above this index.
  std::optional<LogIndex> last_decision_index;
};

}  // namespace cuelock
