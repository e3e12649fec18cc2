#pragma once

#include <memory>
#include <optional>

#include "model/reply.h"
#include "model/show.h"
#include "model/transport.h"

namespace cuelock {

struct Performance {
  /// A new cluster is in performance 1.
  std::int64_t number = 1;
  std::string name;
  bool running = true;
  ShowFrame start_frame;
};

struct ListStatus {
  /// The index of the cue that the next GO fires; the number of cues at the end of the list.
  std::size_t playhead_index = 0;
  /// The list's timecode cues are running.
  bool chasing = false;
  /// Its source has another rate than the list.
  bool rate_mismatch = false;
  /// The cue of the last GO that was refused as a duplicate, but may have been a GO of its own.
  std::optional<std::string> ambiguous_cue_number;
};

enum class TimecodeState : std::uint8_t {
  kLost,     ///< No signal, and the freewheel has ended.
  kStopped,  ///< The source stands at a position.
  kRolling,
  kFreewheeling,
};

struct TimecodeStatus {
  std::string source;
  TimecodeState state = TimecodeState::kLost;
  /// The last confirmed reading, and the voter and rank of its reader.
  Timecode timecode;
  NodeId voter;
  std::int64_t rank = 0;
};

/// A request and its answer.
struct Decision {
  std::string request_id;
  std::string console;
  /// Of the first operation, for a TransportCommand.
  std::optional<TransportVerb> verb;
  Reply reply;
  /// For a Cue: the type of the first action, and the surfaces of all.
  std::optional<ActionType> action_type;
  /// Also the surface of a ServiceChange.
  SurfaceSet surfaces;
  std::optional<bool> in_service;
};

struct InputMismatches {
  /// Indexes into Show::lists.
  std::vector<std::size_t> lists_without_reader;
  /// MSC inputs that share a broadcast, but no console group.
  std::vector<std::string> ungrouped_consoles;
};

/// What a voter knows about the show.
struct ShowStatus {
  /// Never null. It has no lists until a show is loaded. Any thread may read it.
  std::shared_ptr<const Show> show;
  /// The entry that loaded `show`, or 0.
  LogIndex show_index;
  std::vector<ListStatus> lists;  ///< Parallel to Show::lists.
  bool paused = false;
  bool chase_armed = true;
  /// A kLevel action for each layer and level below full.
  std::vector<Action> levels;
  Performance performance;
  std::vector<TimecodeStatus> timecode_sources;
  /// The last GO, if it was refused for a reason other than being a duplicate. It raises an alarm.
  std::optional<Decision> refused_go;
  /// The last recent command of a grouped console that no other console has run in its place.
  std::optional<Decision> skipped_command;
  /// Set by the daemon, which has the configuration.
  InputMismatches input_mismatches;
  /// No immediate request has started playback since the last panic.
  bool is_panicked = false;
};

}  // namespace cuelock
