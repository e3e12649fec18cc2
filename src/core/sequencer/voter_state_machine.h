#pragma once

#include <deque>
#include <map>

#include "cuelist/broadcast_filter.h"
#include "cuelist/console_filter.h"
#include "cuelist/resolver.h"
#include "model/node.h"
#include "sequencer/level_table.h"
#include "sequencer/logged_assignments.h"
#include "sequencer/refused_go_table.h"
#include "sequencer/request_table.h"
#include "timeline/cue_schedule.h"
#include "wire/operation_codec.h"

namespace cuelock {

/// Small, because a voter's caches are cold by the time of the Outcome.
/// VoterStateMachine::read_request gives the rest.
struct UndecidedRequest {
  LogIndex index;
  RequestRecord* record = nullptr;
  /// These two have every later Reschedule applied. The second is null if none has changed it.
  ShowFrame assigned_frame;
  std::shared_ptr<const SurfaceSet> skipped_surfaces;
  /// The received frame if the request starts playback at once, and otherwise 0.
  ShowFrame playback_frame;
  /// False for an immediate cue that no chain follows.
  bool affects_schedule = false;
  /// With the playheads remapped by each later show load; null if there was none.
  std::shared_ptr<const Resolution> resolution;
};

/// What a voter derives from its whole log, uncommitted entries included, apart from the table of
/// requests. Only `media_switches` and `scope_end_frames` grow with the log.
struct VoterState {
  explicit VoterState(const Rig& rig);

  /// Timed requests that no Outcome covers yet.
  std::deque<UndecidedRequest> undecided;
  LogIndex decided_index;
  /// The last entry that has decided any request.
  LogIndex last_decision_index;
  /// The highest index that an entry declares released.
  LogIndex release_index;
  /// The undecided cancels whose targets a lost sink may have shown.
  std::vector<LogIndex> unconfirmed_cancels;
  /// No later cue is stamped before this frame, so immediate cues run in log order.
  ShowFrame minimum_frame;
  /// The decided requests with `affects_schedule`, executed up to the settled frame, on no surface.
  CueSchedule schedule;
  /// Of the decided requests.
  LevelSchedule levels;
  SurfaceSet out_of_service;
  /// By index, `out_of_service` before each service change. Released ones are dropped.
  std::map<LogIndex, SurfaceSet> previous_out_of_service;
  /// The part of `out_of_service` that only an operator may return.
  SurfaceSet disabled_by_operator;
  /// The parts of `out_of_service` that a RigChange keeps out, and that it has admitted.
  SurfaceSet absent_surfaces;
  SurfaceSet joining_surfaces;
  /// The last logged epoch of each surface.
  std::vector<Epoch> epochs;
  /// The media switches that were not refused, by index. The initial version has index 0.
  std::map<LogIndex, MediaSwitch> media_switches;

  ShowLoader shows;
  /// The received frame of the last part of the loaded show.
  ShowFrame show_load_frame;
  /// The state after the decided requests, and after the undecided ones too.
  TransportState decided_transport;
  TransportState transport;
  ConsoleFilter console_filter;
  BroadcastFilter broadcast_filter;
  RefusedGoTable refused_gos;
  /// The last GO that was not a duplicate, or the start of a performance after it.
  std::optional<RecordNumber> last_go;
  LogIndex last_go_index;
  /// By list, the last ambiguous duplicate, until a command moves the playhead to a named cue.
  std::map<std::string, RecordNumber> ambiguous_gos;
  /// For each scope of request ids so far, the highest `received_frame` up to its end.
  std::vector<ShowFrame> scope_end_frames{ShowFrame()};
  /// The scope that the last start of a performance began.
  std::int64_t performance_scope = 0;
  /// The last start or end of a performance that was stamped.
  LogIndex last_performance_command_index;
  /// The last media switch, anchor, or command that starts or stops the timecode chase.
  LogIndex last_chase_input_index;
  /// The latest received frame of the decided requests that start playback, and of the panics.
  ShowFrame last_playback_frame;
  std::optional<ShowFrame> last_panic_frame;
  /// The received frame and the forward_id of the latest panic that was stamped, decided or not.
  std::pair<ShowFrame, std::uint64_t> stamped_panic;
  /// The last stamped panic in log order.
  LogIndex stamped_panic_index;
  LoggedAssignments hosts;
  /// With sink pairs: the last round that is known to be released, and those after it.
  std::deque<SinkRound> sink_rounds{SinkRound()};

  [[nodiscard]] std::int64_t get_request_scope() const { return std::ssize(scope_end_frames) - 1; }
  /// The first scope that has or can get a request with a `received_frame` of at least `frame`.
  [[nodiscard]] std::int64_t find_first_scope(ShowFrame frame) const;
  [[nodiscard]] const MediaSwitch& get_media() const { return media_switches.rbegin()->second; }
  /// `out_of_service` without the changes above `commit_index` that may be uncommitted.
  [[nodiscard]] SurfaceSet get_committed_out_of_service(LogIndex commit_index) const;
  [[nodiscard]] const SinkRound& get_committed_sink_round(LogIndex commit_index) const;
  /// The last version other than the active one, or 0.
  [[nodiscard]] MediaVersion get_previous_media_version() const;

  CUELOCK_STATE_FIELDS(undecided, decided_index, last_decision_index, release_index,
                       unconfirmed_cancels, minimum_frame, schedule, levels, out_of_service,
                       previous_out_of_service, disabled_by_operator, absent_surfaces,
                       joining_surfaces, epochs, media_switches, shows, show_load_frame,
                       decided_transport, transport, console_filter, broadcast_filter, refused_gos,
                       last_go, last_go_index, ambiguous_gos, scope_end_frames, performance_scope,
                       last_performance_command_index, last_chase_input_index, last_playback_frame,
                       last_panic_frame, stamped_panic, stamped_panic_index, hosts, sink_rounds)
};

/// Keeps a VoterState and a RequestTable equal to a function of the log. Every voter has one,
/// which is why each gives the same answer to a request.
class VoterStateMachine {
 public:
  /// A checkpoint with its records. It is valid for a log that contains `position`.
  struct Image {
    LogPosition position;
    /// Its pointers to records are invalid.
    VoterState state;
    RequestTable::Image requests;

    CUELOCK_STATE_FIELDS(position, state, requests)
  };

  /// Applies the entries of `log` after `image`, or all of them.
  VoterStateMachine(NodeContext& context, const Log& log, PageStore& store,
                    std::optional<Image> image = std::nullopt);

  /// That of the oldest checkpoint, or 0.
  [[nodiscard]] LogIndex get_image_index() const {
    return checkpoints_.empty() ? LogIndex() : checkpoints_.front().position.index;
  }
  /// Requires a checkpoint.
  [[nodiscard]] Image copy_image() const;

  /// Reads new entries. If a suffix was replaced, it first returns to a checkpoint before it.
  void follow_log();
  /// The same for a log that has only gained `operation`, without decoding it.
  void apply_appended(Operation operation);

  /// Whether the log has grown, and has not replaced any entry that the state refers to.
  [[nodiscard]] bool is_behind() const {
    return position_ != log_.get_last_position() && log_.contains(position_);
  }
  [[nodiscard]] LogPosition get_position() const { return position_; }
  [[nodiscard]] std::int64_t get_truncation_count() const { return truncation_count_; }
  [[nodiscard]] const VoterState& get_state() const { return state_; }
  [[nodiscard]] const RequestTable& get_requests() const { return requests_; }
  /// The first record of the id in `scope` or a later one, or else in kPermanentScope. It is valid
  /// until the next lookup.
  [[nodiscard]] const RequestRecord* find_record(const WideHash& id_hash, std::int64_t scope) const;
  [[nodiscard]] StampedRequest read_request(const UndecidedRequest& undecided) const;
  /// The received frame of the last GO, scheduled or not, if it has played by `frame`. Otherwise 0.
  [[nodiscard]] ShowFrame get_played_go_frame(std::optional<ShowFrame> frame) const;
  /// The levels at `frame` if no undecided request is refused.
  [[nodiscard]] LevelTable preview_levels(ShowFrame frame) const;
  [[nodiscard]] ShowInputs get_show_inputs() const {
    return {context_.rig, *state_.shows.get_loaded(), state_.transport, state_.get_media()};
  }

 private:
  struct Checkpoint {
    LogPosition position;
    VoterState state;
  };

  void restore_checkpoint();
  /// Undoes the decisions that were made after `state_` was saved.
  void reset_undecided_records();
  void add_checkpoint();
  RequestRecord& add_record(const StampedRequest& stamped);
  /// The last record becomes `last_go`.
  void set_last_go();
  void apply_operation(StampedRequest& stamped);
  void apply_operation(const RefusedRequest& refused);
  void apply_operation(const Reschedule& reschedule);
  void apply_operation(const Outcome& outcome);
  void apply_operation(const TakeoverList& list);
  void apply_operation(const TermStart& /*unused*/) {}
  void apply_operation(const Readmit& readmit) { state_.hosts.observe_readmit(readmit); }
  void apply_operation(const HostAssignment& assignment) {
    state_.hosts.add_assignment(position_.index, assignment);
  }
  void apply_untimed(Request& request);
  void remap_playheads();
  void decide_request(RequestRecord& record, const StampedRequest& stamped, ReplyStatus status,
                      const Refusal& failure = {});

  NodeContext& context_;
  const Log& log_;
  LogPosition position_;
  std::int64_t truncation_count_ = 0;
  VoterState state_;
  RequestTable requests_;
  std::deque<Checkpoint> checkpoints_;
  /// No checkpoint can change a record below this index.
  LogIndex spill_end_;
};

}  // namespace cuelock
