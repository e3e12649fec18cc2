#pragma once

#include "clock/reference_clock.h"
#include "sink/sink_store.h"

namespace cuelock {

/// Decides whether the outputs are muted. The state is in the store, so that it survives a restart.
class MuteControl {
 public:
  MuteControl(NodeContext& context, SinkStore& store, const ReferenceClock& clock);

  /// The latest time at which `command` can have been issued. It is unset while the command cannot
  /// be ordered against one that the previous sink process executed.
  [[nodiscard]] std::optional<LocalTime> find_issue_time(const SinkCommand& command,
                                                         LocalTime arrival) const;
  /// Commands travel through different voters, so they are ordered by `issued_at`, not by arrival.
  /// Returns false, and does nothing, if an earlier process may have run a later one.
  [[nodiscard]] bool execute_command(bool muted, LocalTime issued_at);
  /// Takes over the latest state that a voter saw on an earlier sink, unless the marker, the disk
  /// or an operator has given one.
  void inherit_state(const SinkCommand& command);
  /// Whether a power loss could still undo the last command. It is false after a short timeout.
  [[nodiscard]] bool is_sync_pending();
  /// Mutes if the whole rig has restarted.
  void observe_clock_start();

 private:
  void mark_command_time();

  NodeContext& context_;
  SinkStore& store_;
  const ReferenceClock& clock_;
  bool started_with_marker_ = store_.get_marked_tick().has_value();
  LocalTime start_time_ = context_.now;
  bool has_command_ = false;
  /// Only an operator ends a mute that is on the disk.
  bool may_inherit_ = !started_with_marker_ && store_.get_mute() == MuteState::kOff;
  /// The sink generation and the time of the inherited state. A replaced sink may keep running.
  std::pair<std::int64_t, ShowTime> inherited_version_;
  LocalTime sync_deadline_ = kDistantPast;
  /// Of the last command, including those of the previous process.
  LocalTime command_time_ = kDistantPast;
};

}  // namespace cuelock
