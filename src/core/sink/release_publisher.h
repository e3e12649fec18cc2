#pragma once

#include "sink/confirmation_tracker.h"
#include "sink/player_table.h"
#include "sink/switcher.h"

namespace cuelock {

/// Tells players the release and the position that they should hold.
///
/// Waking a process costs more than anything it then does with an announcement, and every player
/// wakes for the next tick anyway. So an announcement is urgent only if the cue path waits for that
/// player's answer, or if the player may render without it.
class ReleasePublisher {
 public:
  ReleasePublisher(NodeContext& context, const PlayerTable& players, const Switcher& switcher,
                   const ConfirmationTracker& confirmations)
      : context_(context), players_(players), switcher_(switcher), confirmations_(confirmations) {}

  /// Announces a new `release`, and reminds the surfaces that delay a hold or a confirmation.
  void poll(LogPosition limit, LogPosition release, VoterSet healthy_voters, LocalTime next_cutoff);
  /// Called before the `poll` that has its release.
  void observe_released_cue(LocalTime cutoff) { cue_cutoff_ = std::min(cue_cutoff_, cutoff); }
  /// Called when the players start to render a frame.
  void start_tick() { tick_release_ = update_.release; }
  /// Repairs lost announcements. Called a few times per tick, after the players have reported.
  void repeat_release(bool is_last_in_tick);

 private:
  void wake_responders(VoterSet healthy_voters);
  /// Returns whether another reminder may be needed, if only for a player that is not ready yet.
  bool retransmit_offer();

  NodeContext& context_;
  const PlayerTable& players_;
  const Switcher& switcher_;
  const ConfirmationTracker& confirmations_;
  FeedUpdate update_;
  LogPosition tick_release_;
  LocalTime announcement_time_ = kDistantFuture;
  /// The earliest among the released cues that await the announcement.
  LocalTime cue_cutoff_ = kDistantFuture;
  LocalTime next_reminder_time_ = kDistantFuture;
};

}  // namespace cuelock
