#pragma once

#include "model/show_status.h"
#include "sim/checkers/list_model.h"
#include "verify/log_interpreter.h"

namespace cuelock::sim {

/// Resolves each transport command that ran again, from the loaded shows and its own playheads, and
/// compares the result with the leader's. Refused commands do not exist for it, so it notices a
/// playhead that one of them moved.
class ResolutionChecker {
 public:
  /// The arguments must outlive the checker.
  ResolutionChecker(const Rig& rig, const verify::LogInterpreter& interpreter)
      : rig_(rig), interpreter_(interpreter) {}

  void check_log();
  /// Call it after `check_log`, with the status of a voter that has that log.
  void check_status(const ShowStatus& status) const;
  /// By the index of the entry that completed each load.
  [[nodiscard]] const std::map<LogIndex, Show>& get_shows() const { return shows_; }

 private:
  void add_show_part(const ShowPart& part, LogIndex index);
  void check_command(const TransportCommand& command, const verify::LoggedRequest& logged);
  void update_chase_state(TransportVerb verb);
  void check_refusal(const verify::LoggedRequest& logged) const;
  void check_list_operation(const TransportOperation& operation, const ResolvedOperation& resolved);
  void check_anchors(const verify::LoggedRequest& logged);
  [[nodiscard]] AnchoredSteps check_anchor_steps(const ResolvedOperation& resolved,
                                                 bool follows_load);
  /// In the show's order: `restored`, the lists that stand with a source that locates, and the
  /// running ones at the position that they reach by `frame`.
  [[nodiscard]] std::vector<AnchoredSteps> list_chases(
      const std::map<std::string, AnchoredSteps>& restored, ShowFrame frame) const;
  void check_restore(const PlayedState& state, const ResolvedOperation& resolved) const;
  void set_playhead(const CueList& list, std::size_t cue_index);

  [[nodiscard]] const Show& get_show() const { return shows_.rbegin()->second; }
  [[nodiscard]] std::size_t get_playhead(const CueList& list) const;

  const Rig& rig_;
  const verify::LogInterpreter& interpreter_;
  std::map<LogIndex, Show> shows_{{LogIndex(), Show()}};
  std::vector<const ShowPart*> parts_;
  std::map<std::string, Playhead> playheads_;
  /// By list: the last anchor, and AnchoredSteps::cue_stop_frames.
  std::map<std::string, Anchor> anchors_;
  std::map<std::string, std::map<std::string, ShowFrame>> cue_stop_frames_;
  /// The lists that have had a pause or Stop since their last start or locate.
  std::set<std::string> resumable_lists_;
  MediaSwitch media_ = get_initial_media(rig_);
};

}  // namespace cuelock::sim
