#pragma once

#include "model/show_status.h"
#include "sim/list_model.h"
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
  void check_refusal(const verify::LoggedRequest& logged) const;
  void check_list_operation(const TransportOperation& operation, const ResolvedOperation& resolved);
  void check_anchor(const Anchor& anchor, const ResolvedOperation& resolved) const;
  void check_restore(const PlayedState& state, const ResolvedOperation& resolved) const;
  void set_playhead(const CueList& list, std::size_t cue_index);

  [[nodiscard]] const Show& get_show() const { return shows_.rbegin()->second; }
  [[nodiscard]] std::size_t get_playhead(const CueList& list) const;

  const Rig& rig_;
  const verify::LogInterpreter& interpreter_;
  std::map<LogIndex, Show> shows_{{LogIndex(), Show()}};
  std::vector<const ShowPart*> parts_;
  std::map<std::string, Playhead> playheads_;
  MediaSwitch media_ = get_initial_media(rig_);
};

}  // namespace cuelock::sim
