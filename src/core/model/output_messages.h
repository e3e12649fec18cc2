#pragma once

// The sink's status, and the operator's commands that change its output without the log.

#include <optional>
#include <vector>

#include "model/frame_record.h"
#include "model/output_registers.h"
#include "model/reply.h"
#include "model/sink_round.h"
#include "model/status.h"

namespace cuelock {

/// From a sink to every voter and every other sink, periodically and on change.
struct SinkStatus {
  LogPosition release;
  /// The highest term that the sink has seen.
  Term term;
  bool presenting = false;
  bool frame_log_failing = false;
  std::vector<SurfaceStatus> surfaces;
  ShowTime sent_at;
  MuteState mute = MuteState::kOff;
  std::optional<Duration> release_margin;
  /// OutputRegisters::digest. A voter with another one answers with a RegisterUpdate.
  std::uint64_t register_digest = 0;
  RecentMisses misses;
  bool cue_log_failing = false;
  /// Set by a sink of a pair: its adopted round, its id, and its first tick since the last gap.
  SinkRound round;
  Incarnation member_id;
  ShowFrame presenting_since;

  bool operator==(const SinkStatus&) const = default;
};

struct SurfaceOutput {
  SurfaceId surface;
  FrameRecord record;
};

/// From the sink to every voter, for display only. It omits the blank surfaces.
struct OutputReport {
  std::vector<SurfaceOutput> outputs;

  /// The form of ClusterStatus::outputs.
  [[nodiscard]] std::vector<std::optional<FrameRecord>> index_by_surface(const Rig& rig) const {
    std::vector<std::optional<FrameRecord>> records(rig.surfaces.size());
    for (const auto& [surface, record] : outputs) records.at(surface.value) = record;
    return records;
  }
};

enum class SinkVerb : std::uint8_t {
  kMute,
  kRestore,
  kTakeOver,  ///< Puts `player` on air on the next tick.
  kDrain,     ///< Sets SurfaceStatus::drained to `player`.
  kUndrain,
};

/// After this delay of a panic's mute, an operator may have resumed the show.
inline constexpr Duration kMaxPanicMuteDelay = 100ms;

/// An operator's command that bypasses the log. A voter or sink repeats it until it is answered.
struct SinkCommand {
  SinkVerb verb = SinkVerb::kMute;
  NodeId player;
  std::vector<RegisterWrite> writes;
  std::int64_t sequence = 0;
  /// Set for the mute of a panic that is sent late. A sink that has released a later entry ignores
  /// the command, unless it knows that nothing has superseded the panic.
  std::optional<LogIndex> max_release_index;
  /// When that panic arrived; 0 if unknown. A copy that only arrives late is judged by it too.
  ShowFrame panic_frame;
  /// Every voter has received that panic. A sink that has released a copy ignores the command.
  bool is_panic_shared = false;
};

[[nodiscard]] inline Reply make_command_reply(RefusalReason refusal) {
  return {refusal == RefusalReason::kNone ? ReplyStatus::kAcknowledged : ReplyStatus::kRefused,
          refusal};
}

struct SinkCommandReply {
  Incarnation sender;
  std::int64_t sequence = 0;
  RefusalReason refusal = RefusalReason::kNone;
  /// With sink pairs: the round that the sink has adopted, and its SinkMember::id.
  SinkRound round;
  Incarnation member_id;
};

/// From a voter, all its registers. From the sink, those that the receiver may lack.
struct RegisterUpdate {
  std::vector<RegisterWrite> writes;
  /// Set if `writes` are all the registers of a pair's sink: the round that it has adopted.
  std::optional<LogPosition> round;
  /// That sink is a member with every write that was acknowledged before it joined.
  bool is_merged = false;
  /// The receiver answers with all its registers.
  bool is_query = false;
};

}  // namespace cuelock
