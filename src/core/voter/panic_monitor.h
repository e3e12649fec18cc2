#pragma once

#include <deque>
#include <map>
#include <set>

#include "voter/gateway.h"
#include "voter/sink_command_client.h"

namespace cuelock {

/// Passes requests to the gateway, and makes sure that a panic acts: it mutes the sink when one is
/// not acknowledged in time, and runs one that waited through a stall unless it is superseded.
class PanicMonitor {
 public:
  /// Appends the refusals of superseded panics to `replies`.
  PanicMonitor(NodeContext& context, const ClockFollower& clock,
               const VoterStateMachine& state_machine, Gateway& gateway,
               SinkCommandClient& command_client, std::vector<AttemptReply>& replies)
      : context_(context),
        clock_(clock),
        state_machine_(state_machine),
        gateway_(gateway),
        command_client_(command_client),
        replies_(replies) {}

  void submit_request(AttemptId attempt, EncodedRequest request, Arrival arrival);
  /// Judges the stale panics once the log shows what has happened since. If that takes too long, it
  /// refuses them.
  void release_requests(bool is_log_current, LogIndex release_index);
  /// Called with the answer to every request.
  void observe_answer(const AttemptReply& answer);
  void mute_overdue_panics();
  /// A late mute must not black a show that has resumed, so it needs to know what the sink has
  /// released. `release_index` is the part of that in the log, or unset if that is unknown.
  [[nodiscard]] SinkCommandClient::MuteDecision decide_late_mute(
      LocalTime panic_time, std::optional<LogIndex> release_index, LogIndex commit_index) const;

 private:
  struct HeldRequest {
    AttemptId attempt;
    EncodedRequest request;
    Arrival arrival;
    bool is_stale_panic = false;
    bool is_superseded = false;
  };

  struct PendingMute {
    LocalTime deadline;
    /// The mute counts from kPanicTimeout after this at the latest, so a later restore supersedes
    /// it.
    Arrival arrival;
    WideHash id_hash;
    /// Every voter has received the panic, so another one's copy may run if this one is refused.
    bool is_shared = false;
  };

  struct MuteTimes {
    LocalTime mute_time = kDistantPast;
    LocalTime panic_time = kDistantPast;
  };

  struct LastPanic {
    Arrival arrival{kDistantPast};
    bool is_stale = false;
  };

  /// Sockets are read in the order in which they became readable, not in that of their requests.
  [[nodiscard]] bool precedes_last_panic(Arrival arrival) const;
  void forward_request(HeldRequest held);
  void handle_stale_panic(HeldRequest held, LogIndex release_index);
  /// The latest received frame of the released requests that have started playback.
  [[nodiscard]] ShowFrame get_last_playback_frame(LogIndex release_index) const;

  NodeContext& context_;
  const ClockFollower& clock_;
  const VoterStateMachine& state_machine_;
  Gateway& gateway_;
  SinkCommandClient& command_client_;
  std::vector<AttemptReply>& replies_;
  /// A stale panic and the requests behind it, which must not overtake it.
  std::deque<HeldRequest> held_requests_;
  LocalTime release_deadline_;
  LastPanic last_panic_;
  /// The clients' requests, other than panics, that the gateway has yet to answer.
  std::size_t unanswered_count_ = 0;
  std::set<AttemptId> unanswered_panics_;
  /// When the gateway last reported that one of those other requests runs.
  LocalTime last_success_time_ = kDistantPast;
  std::map<AttemptId, PendingMute> pending_mutes_;
  /// By request id, for kRetryWindow. A retry repeats the mute of its first attempt.
  std::map<WideHash, MuteTimes> first_mutes_;
};

}  // namespace cuelock
