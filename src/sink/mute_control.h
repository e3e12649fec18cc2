#pragma once

#include "clock/reference_clock.h"
#include "sink/sink_store.h"

namespace cuelock {

/// Decides whether the outputs are muted. The state is in the store, so that it survives a restart.
class MuteControl {
 public:
  MuteControl(NodeContext& context, SinkStore& store, const ReferenceClock& clock)
      : context_(context), store_(store), clock_(clock) {}

  /// Commands travel through different voters, so they are ordered by `issued_at`, not by arrival.
  void execute_command(bool muted, std::optional<ShowTime> issued_at);
  /// Takes over the mute of an earlier sink, unless the marker or an operator has given a state.
  void inherit_mute();
  /// Mutes if the whole rig has restarted. Called when the clock starts.
  void mute_after_rig_restart();

 private:
  NodeContext& context_;
  SinkStore& store_;
  const ReferenceClock& clock_;
  bool started_with_marker_ = store_.get_marked_tick().has_value();
  bool has_command_ = false;
  ShowTime command_time_;
};

}  // namespace cuelock
