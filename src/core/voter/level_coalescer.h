#pragma once

#include "clock/clock_follower.h"
#include "sequencer/voter_state_machine.h"
#include "voter/pending_moves.h"

namespace cuelock {

/// Merges fader moves into at most one cue per frame, and repeats each move until the log has it or
/// a later level.
class LevelCoalescer {
 public:
  /// Identifies that cue's attempt. No client's attempt has this id.
  static constexpr AttemptId kAttempt{UINT64_MAX};

  LevelCoalescer(NodeContext& context, const ClockFollower& clock,
                 const VoterStateMachine& state_machine)
      : context_(context),
        clock_(clock),
        state_machine_(state_machine),
        own_moves_(context.rig.surfaces.size()),
        previous_era_levels_(context.rig.surfaces.size()),
        pending_(context.rig.surfaces.size()) {}

  /// `group` is the surface group that gave `action` its surfaces, or empty.
  void set_level(const Action& action, LocalTime arrival, std::string group);
  /// The time of a request that sets levels. It is not before the moves that arrived earlier.
  [[nodiscard]] ShowTime assign_request_time(LocalTime arrival);
  /// Takes the moves of another process, which gets some time to log them itself.
  void adopt_moves(const Cue& moves);
  /// Those with a FaderMove::serial above `after_serial`.
  [[nodiscard]] Cue list_pending_moves(std::int64_t after_serial = 0);
  [[nodiscard]] std::int64_t get_last_serial() const { return last_serial_; }
  /// The next cue, if one is due.
  [[nodiscard]] std::optional<Request> take_request();
  void finish_request(bool succeeded);
  /// Must precede the state machine's reading of the entries of a new era.
  void observe_era();
  /// Whether a step of the clock has changed the time of a pending move since the last call.
  [[nodiscard]] bool take_time_change() { return std::exchange(has_time_change_, false); }

 private:
  struct UntimedMove {
    Action action;
    LocalTime arrival;
    std::string group;
    /// An upper limit for the show time at `arrival`, in the last era that the voter knew then.
    ShowTime max_time;
  };

  struct InputTime {
    LocalTime arrival = kDistantPast;
    ShowTime time = ShowTime::min();

    /// The lower limit for the time of a later input that arrived at `next_arrival`.
    [[nodiscard]] ShowTime get_lower_limit(LocalTime next_arrival) const {
      return next_arrival >= arrival ? time : ShowTime::min();
    }
  };

  void assign_move_times();
  /// Raises `time` above the start of the present era, and above the levels that the previous era
  /// logged for the faders of `move`. It keeps the order of times.
  [[nodiscard]] ShowTime clamp_to_era(ShowTime time, const Action& move) const;
  /// The upper limit for the time of an input that this voter had at `receipt_time`.
  [[nodiscard]] ShowTime get_max_time(LocalTime receipt_time, const Action& move) const;
  [[nodiscard]] ShowTime convert_arrival(LocalTime arrival, ShowTime min_time,
                                         const Action& move) const;
  /// Visits the pending moves only if the era or the clock's estimate has changed.
  void limit_move_times();
  void limit_move_time(FaderMove& move);
  void add_move(FaderMove move);
  /// Gives `move` the surfaces that its group has in the loaded show, unless that load came later.
  void expand_group(FaderMove& move) const;
  [[nodiscard]] Cue take_due_moves(ShowFrame frame);

  NodeContext& context_;
  const ClockFollower& clock_;
  const VoterStateMachine& state_machine_;
  const Duration period_ = context_.rig.frame_rate.get_period();
  /// The moves that wait for the show time.
  std::vector<UntimedMove> untimed_;
  LevelTable own_moves_;
  /// The levels in this voter's log when it learned of `era_`.
  LevelTable previous_era_levels_;
  ShowTime era_;
  InputTime last_move_;
  InputTime last_request_;
  PendingMoves pending_;
  /// When all pending moves were last limited, and the estimate's show time for that.
  std::optional<InputTime> last_limit_;
  bool in_flight_ = false;
  bool has_time_change_ = false;
  std::int64_t request_count_ = 0;
  std::int64_t last_serial_ = 0;
  LocalTime next_request_time_ = kDistantPast;
};

}  // namespace cuelock
