#pragma once

#include <map>

#include "cuelist/list_schedule.h"
#include "model/show_status.h"

namespace cuelock {

/// The offsets of a step that an anchor has carried, and of its trigger.
struct ArmedStep {
  std::int64_t offset = 0;
  std::int64_t chain_offset = 0;
};

struct ListState {
  Playhead playhead;
  /// The last anchor. Whatever else ends the timecode sequence changes its type to kStop.
  std::optional<Anchor> anchor;
  /// The last anchor that was no kUpdate.
  std::optional<Anchor> source_change;
  /// The last timecode sequence that ended, with its `reached_offset` as `end_offset`.
  std::optional<Anchor> ended_sequence;
  /// The sequence has passed the triggers below this one, even if a trim has moved it back since.
  std::int64_t reached_offset = 0;
  /// The steps of the sequence that had not run at its last anchor. It may include a few that the
  /// players have omitted.
  std::vector<ArmedStep> armed_steps;
  /// The offset after the last step that the sequence, running or ended, has run; at least the
  /// `first_offset` of its start. The steps of a chain can take it beyond `reached_offset`.
  std::int64_t executed_end_offset = 0;
  /// Anchor::show_index of the last kStart.
  LogIndex start_show_index;
  /// Whether a pause ended `ended_sequence`, and no start, locate or disarm has followed.
  bool is_paused = false;
  /// Of the last Stop, until a start, locate or disarm. A load resets it too, unless `is_paused`.
  std::optional<ShowFrame> stop_frame;
  /// By cue number, the frame of each Stop cue since timecode last started or jumped.
  std::map<std::string, ShowFrame> cue_stop_frames;

  [[nodiscard]] bool is_chasing() const { return anchor && anchor->is_rolling(); }
  /// Whether `start` omits `timed`, because a Stop cue has ended its chain.
  [[nodiscard]] bool is_chain_stopped(const TimedCue& timed, const Anchor& start) const;
};

/// The effect of the logged transport operations on the voters. Each one assigns absolute values,
/// so leaving out a refused one is enough to undo it.
struct TransportState {
  /// By name, so that they survive a show load.
  std::map<std::string, ListState> lists;
  bool paused = false;
  bool chase_armed = true;
  Performance performance;

  /// Call it for each load. It also makes the lists of `show` known to a later Stop.
  void remap_playheads(const LoadedShow& show);
  void apply_operation(const ResolvedOperation& operation, ShowFrame frame);
  [[nodiscard]] const ListState& get_list(const std::string& name) const;
};

}  // namespace cuelock
