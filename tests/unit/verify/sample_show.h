#pragma once

#include <map>
#include <set>

#include "model/operation.h"
#include "verify/verifier.h"

namespace cuelock {

/// A valid show with 3 voters and 2 surfaces over ticks 100 to 139, for tests to corrupt. Its
/// records are written out from docs/reference/playback.md, not computed by the code under test.
///
///   index  entry
///    1     TermStart
///    2     Reschedule
///    3     "play":  both surfaces, frame 105
///    4     Outcome
///    5     "fade":  surface 1, stamped 110
///    6     "exact": stamped 110 with max_delay_frames 0
///    7     Reschedule: moves "fade" to 112 and refuses "exact"
///    8     "stop":  frame 130
///    9     "cancel": removes "stop" at frame 118
///   10     Outcome
///
/// On surface 0, player b takes over at tick 120, and player a returns at tick 130 with a stale
/// epoch. Voter 2 is cut off during ticks 125 to 135 and refuses the request "isolated".
struct SampleShow {
  static constexpr int kFirstTick = 100;
  static constexpr int kLastTick = 139;

  explicit SampleShow(Rig initial_rig = make_rig(),
                      MediaDigestFunction digest_function = compute_fake_digest);

  static Rig make_rig();
  static std::uint64_t compute_fake_digest(MediaPosition position);
  static LocalTime get_tick_start(int tick);
  static Log make_log(const std::vector<Operation>& operations);

  template <typename OperationType = StampedRequest>
  OperationType& get_operation(int index) {
    return std::get<OperationType>(operations.at(index - 1));
  }
  /// The first attempt of the request.
  ClientAttempt& get_attempt(std::string_view request_id);
  Reply& get_reply(std::string_view request_id);
  /// The player's last record in the tick.
  ClassifiedRecord& get_record(int tick, int surface, std::size_t slot);
  void remove_records(int first_tick, int last_tick, int surface);
  /// Appends a cue without visible effect, released with `release_tick`. Changes no record.
  void append_released_cue(const std::string& request_id, int frame, int release_tick);
  /// Appends a transport command and its Outcome, released two ticks before `frame`.
  void append_transport(const std::string& request_id, const ResolvedOperation& operation,
                        int frame);
  /// Adds the cue at `index` to the records' cue_sequence and history_hash from `frame` on.
  void execute_cue(int index, int frame, int last_tick = kLastTick);

  [[nodiscard]] VerificationReport verify_show() const;

  Rig rig;
  MediaDigestFunction get_media_digest;
  std::vector<Operation> operations;
  /// By node id. Other voters store `operations`, and the sink stores nothing.
  std::map<std::size_t, Log> replaced_logs;
  std::map<int, ClosedTick> ticks;
  /// By first tick.
  std::map<int, SinkMarker> sink_runs{{kFirstTick, SinkMarker::kPossiblyLost}};
  /// By the tick after the dropped ones.
  std::map<int, int> dropped_counts;
  ClientHistory history;
  std::vector<TimeInterval> stalls;

 private:
  void add_operations();
  void add_attempts();
  void add_tick(int tick);
};

}  // namespace cuelock
