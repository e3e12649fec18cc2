#pragma once

#include <bitset>
#include <deque>
#include <map>

#include "base/state_fields.h"
#include "cuelist/action_copy_table.h"
#include "cuelist/action_write_table.h"
#include "cuelist/loaded_show.h"
#include "model/broadcast_id.h"
#include "model/operation.h"

namespace cuelock {

/// Remembers the recently logged operations, to recognise a backup console's copy and a double
/// press. It matches operations, because two consoles may divide them into requests differently. A
/// Cue counts as one kActions operation.
class GoFilter {
 public:
  struct Duplicate {
    LogIndex original_index;
    /// The operation, if any, that may be a GO of its own: it names no cue, and no GO coincides
    /// with it. One lost message from each console gives the same input as a late copy.
    std::optional<std::size_t> ambiguous_operation_index;
    /// Set for a copy of a GO that its console has undone by a new command. The copy is not
    /// refused: it fires this cue, the original's, again.
    std::string undone_cue_number;
  };

  explicit GoFilter(const Rig& rig) : frame_rate_(rig.frame_rate), lead_frames_(rig.lead_frames) {}

  /// `voter_failure_frame` is the start of the last outage of a voter, or 0. An attempt that the
  /// voter lost then may return as a late retry. The request may have arrived up to
  /// `uncertainty_frames` before its `received_frame`.
  [[nodiscard]] std::optional<Duplicate> find_original(const StampedRequest& stamped,
                                                       const LoadedShow& show,
                                                       ShowFrame voter_failure_frame,
                                                       std::int64_t uncertainty_frames) const;
  /// For a request that was not logged, and arrived from `stamped.received_frame` to `last_frame`:
  /// the entries with a GO that it may copy, in log order.
  [[nodiscard]] std::vector<LogIndex> list_copied_gos(const StampedRequest& stamped,
                                                      ShowFrame last_frame,
                                                      const LoadedShow& show) const;
  void add_original(LogIndex index, const StampedRequest& stamped, const LoadedShow& show);
  /// `stamped.target_frame` must be the `voter_failure_frame` of `find_original`.
  void add_duplicate(const StampedRequest& stamped, const LoadedShow& show);
  void remove_original(LogIndex index);

 private:
  struct Sender {
    std::string console;
    ShowFrame received_frame;
    ShowFrame requested_frame;
    bool names_cue = false;
    BroadcastSource broadcast;
    bool may_be_retry = false;
  };
  /// A console's new command that undid a GO which that console had not copied yet.
  struct Undo {
    std::string console;
    LogIndex index;
    ShowFrame received_frame;
    /// While `is_forward`, the cue after the last one that the console has fired.
    std::string next_cue_number;
    /// False once the console has used the GO's playhead, or the GO's console has copied this
    /// command. A GO without a cue number may then mean another cue.
    bool permits_unnumbered = true;
    /// The console has undone the GO only by firing the next cues, in order. A list runs forward,
    /// so a copy that may be a retry then counts as overtaken by those, and not as following them.
    bool is_forward = true;
    /// The console has sent a Stop or a panic.
    bool has_stop = false;
    /// The console has moved the playhead from where the GO left it, and no GO has moved it since.
    bool has_moved_playhead = false;
    /// The GO's console has copied this command.
    bool is_confirmed = false;
  };
  struct RecentOperation {
    LogIndex index;
    TransportVerb verb = TransportVerb::kGo;
    /// Of the verb, the list, the name of a performance, and the actions and their delay.
    std::uint64_t content_hash = 0;
    std::string cue_number;
    /// That of the original, then the first duplicate of each other console or broadcast source.
    std::vector<Sender> senders;
    /// The resolved list, and where the operation plays or stops a clip.
    std::string list;
    SurfaceSet surfaces;
    std::bitset<kLayerCount> layers;
    /// Of a GO. The first of each console.
    std::vector<Undo> undos;
    std::optional<ShowFrame> at_frame;
    /// Whether the request came by OSC, so that `at_frame`, if any, is from a time tag.
    bool is_osc = false;
    std::vector<Action> actions;
    /// Null until the operation is stamped, and for a Cue.
    std::shared_ptr<const ResolvedOperation> resolved;
  };
  /// What a grouped console has run. Refusing its actions as the copy of an earlier entry that this
  /// has undone would reverse their order.
  struct ConsoleWrites {
    /// Its last request with another verb than kActions, which may undo any action.
    LogIndex last_command_index;
    ActionWriteTable actions;
  };
  struct Match {
    LogIndex original_index;
    /// Into `get_recent`, unless the verb is kActions.
    std::size_t offset = 0;
    ActionCopyTable::ExpectedCopy action_copy;
    bool is_double_press = false;
  };
  /// For each operation of a request.
  using Matches = std::vector<std::optional<Match>>;
  /// In order of precedence.
  enum class MatchKind : std::uint8_t { kCopy, kDoublePress, kRetriedCopy, kNone };

  /// Empty if no rule applies to `stamped`.
  [[nodiscard]] static std::vector<RecentOperation> list_operations(const StampedRequest& stamped,
                                                                    const LoadedShow& show);
  [[nodiscard]] const std::deque<RecentOperation>& get_recent(TransportVerb verb) const;
  [[nodiscard]] std::deque<RecentOperation>& get_recent(TransportVerb verb);
  [[nodiscard]] bool is_within(ShowFrame first, ShowFrame second, Duration window) const;
  [[nodiscard]] MatchKind classify_match(const RecentOperation& operation,
                                         const RecentOperation& original, const ConsoleGroup* group,
                                         ShowFrame voter_failure_frame) const;
  [[nodiscard]] std::optional<Match> match_actions(const RecentOperation& operation,
                                                   const Matches& earlier_matches,
                                                   ShowFrame voter_failure_frame) const;
  [[nodiscard]] Matches match_operations(const std::vector<RecentOperation>& operations,
                                         const LoadedShow& show,
                                         ShowFrame voter_failure_frame) const;
  [[nodiscard]] LogIndex get_last_original_index(const std::string& console) const;
  /// The console of `operation` has not undone the equal actions of any entry after this one.
  [[nodiscard]] LogIndex find_last_conflict(const RecentOperation& operation) const;
  [[nodiscard]] bool is_ambiguous(const RecentOperation& operation) const;
  /// Null unless the console of `copy` has undone `original`, and has sent `copy` after that.
  [[nodiscard]] static const Undo* find_undo(const RecentOperation& original, const Sender& copy);
  [[nodiscard]] bool is_undone(const RecentOperation& operation, const Match& match,
                               const LoadedShow& show) const;
  void add_senders(const std::vector<RecentOperation>& operations, const Matches& matches);
  void expect_copies(const RecentOperation& operation, std::size_t operation_index,
                     const LoadedShow& show);
  void record_writes(const RecentOperation& operation, LogIndex index, ShowFrame assigned_frame);
  /// `operation` is a later GO of the console of `go`, on the same list.
  void remove_repaired_undos(RecentOperation& go, const RecentOperation& operation) const;
  void mark_undone_gos(const RecentOperation& operation);
  void forget_outdated_panics(const StampedRequest& stamped);

  FrameRate frame_rate_;
  std::int64_t lead_frames_;
  /// By grouped console, its last request with an operation that was no copy. Refusing its later
  /// command as a copy of an earlier one would reverse their order.
  std::map<std::string, LogIndex> last_original_indexes_;
  std::map<std::string, ConsoleWrites> console_writes_;
  ActionCopyTable action_copies_;
  /// GOs and panics have their own queues, so that other commands cannot evict them.
  std::deque<RecentOperation> recent_gos_;
  std::deque<RecentOperation> recent_panics_;
  std::deque<RecentOperation> recent_commands_;
  /// While this holds, a copy of a panic has nothing to undo.
  bool is_last_original_panic_ = false;

  CUELOCK_STATE_FIELDS(frame_rate_, lead_frames_, last_original_indexes_, console_writes_,
                       action_copies_, recent_gos_, recent_panics_, recent_commands_,
                       is_last_original_panic_)
};

/// False if a voter has generated `request_id`, so that the sender cannot send it again.
[[nodiscard]] bool can_be_retried(const Request& request);

}  // namespace cuelock
