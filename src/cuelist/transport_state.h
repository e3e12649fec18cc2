#pragma once

#include <map>

#include "cuelist/list_schedule.h"
#include "model/show_status.h"

namespace cuelock {

struct ListState {
  Playhead playhead;
  /// The last anchor. Whatever else ends the timecode sequence changes its type to kStop.
  std::optional<Anchor> anchor;
  /// The last anchor that was no kUpdate.
  std::optional<Anchor> source_change;
  /// The last timecode sequence that ended, with `end_offset` after the last step that it ran.
  std::optional<Anchor> ended_sequence;
  /// The sequence has passed the offsets below this one, even if a trim has moved it back since.
  std::int64_t reached_offset = 0;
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
