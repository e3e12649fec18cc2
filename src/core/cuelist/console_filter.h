#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/state_fields.h"
#include "cuelist/loaded_show.h"
#include "model/broadcast_id.h"
#include "model/operation.h"

namespace cuelock {

/// The most by which the consoles of a group may differ in sending one command.
inline constexpr Duration kCopyWindow = 500ms;
/// Replaces kCopyWindow for a copy that may be a retry. It covers two attempts that time out.
inline constexpr Duration kRetriedCopyWindow = 5s;

/// Follows one console of each group, and refuses copies of broadcasts and double presses.
///
/// A group follows the console that ran its last command. Another console takes over at once if it
/// has sent that command too, or kCopyWindow later, so its command is known to come later. Any
/// other command is refused, or waits in TakeoverQueue. Desks that sample one fade never send equal
/// values, so only a fade has to follow a fade.
///
/// It matches operations, because two consoles may divide them into requests differently. A Cue
/// counts as one kActions operation.
class ConsoleFilter {
 public:
  struct Rejection {
    /// ConsoleFilter gives kDuplicateGo or kConsoleNotFollowed.
    RefusalReason reason = RefusalReason::kDuplicateGo;
    /// The entry that the request copies, or that its console has not copied.
    LogIndex index;
    /// The operation, if any, that may be a GO of its own: it names no cue, and no GO coincides
    /// with it. One lost message from each console gives the same input as a late copy.
    std::optional<std::size_t> ambiguous_operation_index;
    /// With kConsoleNotFollowed, the `received_frame` of the entry at `index`.
    ShowFrame uncopied_frame;
    /// With kConsoleNotFollowed, whether the request has only fade and level actions.
    bool is_fade = false;
  };

  explicit ConsoleFilter(const Rig& rig)
      : frame_rate_(rig.frame_rate), lead_frames_(rig.lead_frames), voter_count_(rig.voter_count) {}

  /// `first_send_frame` is 0, or a frame in which the console may have sent the request first. It
  /// may have arrived up to `uncertainty_frames` before its `received_frame`.
  [[nodiscard]] std::optional<Rejection> find_rejection(const StampedRequest& stamped,
                                                        const LoadedShow& show,
                                                        ShowFrame first_send_frame,
                                                        std::int64_t uncertainty_frames) const;
  /// For a request that was not logged, and arrived from `stamped.received_frame` to `last_frame`:
  /// the entries with a GO that it may copy.
  [[nodiscard]] std::vector<LogIndex> list_copied_gos(const StampedRequest& stamped,
                                                      ShowFrame last_frame,
                                                      const LoadedShow& show) const;
  /// The last rejected request, up to a minute before `frame`, with an operation that no other
  /// console has run in its place.
  [[nodiscard]] std::optional<LogIndex> find_skipped_request(ShowFrame frame) const;
  /// The latest `received_frame` of an accepted Stop or panic, from any console.
  [[nodiscard]] ShowFrame get_stop_frame() const { return stop_frame_; }

  /// Returns true if the request makes its group follow another console.
  bool add_accepted(LogIndex index, const StampedRequest& stamped, const LoadedShow& show);
  /// `stamped.target_frame` must be the `first_send_frame` of `find_rejection`.
  void add_rejected(LogIndex index, const StampedRequest& stamped, const LoadedShow& show);
  /// A Reschedule has refused the entry at `index`.
  void remove_accepted(LogIndex index);

 private:
  /// The index of an entry, and of one of its operations.
  using OperationId = std::pair<LogIndex, std::size_t>;

  struct ConsoleOperation {
    TransportVerb verb = TransportVerb::kGo;
    /// Of the verb, the list, the name of a performance, and the actions and their delay.
    std::uint64_t content_hash = 0;
    /// The cue that it names or, once it has run, that it has selected.
    std::string cue_number;
    std::string console;
    BroadcastSource broadcast;
    /// `at_frame`, if any, is from a time tag.
    bool is_osc = false;
    /// It has only fade and level actions.
    bool is_fade = false;
    ShowFrame received_frame;
    ShowFrame requested_frame;
    std::optional<ShowFrame> at_frame;
    /// Its own entry or, for a copy, that of its original.
    LogIndex index;
  };
  struct Original {
    ConsoleOperation operation;
    /// Of its elements of `expected_copies_`.
    std::vector<std::uint64_t> copy_keys;
  };
  struct ExpectedCopy {
    /// Of the content, and the console or the broadcast input that is to send the copy.
    std::uint64_t key = 0;
    ShowFrame received_frame;
    OperationId original_id;
    auto operator<=>(const ExpectedCopy&) const = default;
  };
  struct Match {
    OperationId original_id;
    bool is_double_press = false;
  };
  /// For each operation of a request.
  using Matches = std::vector<std::optional<Match>>;
  struct LastOperations {
    OperationId any;
    OperationId without_fades;
  };
  struct Playback {
    /// The hash of the group's name or, without a group, of the console.
    std::uint64_t sender_hash = 0;
    LogIndex index;
  };

  /// Empty if no rule applies to `stamped`.
  [[nodiscard]] static std::vector<ConsoleOperation> list_operations(const StampedRequest& stamped,
                                                                     const LoadedShow& show);
  [[nodiscard]] bool is_within(ShowFrame first, ShowFrame second, Duration window) const;
  [[nodiscard]] LastOperations get_last_operations(const std::string& console) const;
  [[nodiscard]] bool is_same_command(const ConsoleOperation& copy,
                                     const ConsoleOperation& original) const;
  /// The earliest original from `first_frame` to `last_frame` that is not in `excluded`.
  [[nodiscard]] std::optional<Match> find_original(const ConsoleOperation& copy,
                                                   ShowFrame first_frame, ShowFrame last_frame,
                                                   const Matches& excluded) const;
  [[nodiscard]] std::optional<Match> find_first_press(const ConsoleOperation& operation) const;
  [[nodiscard]] Matches match_operations(const std::vector<ConsoleOperation>& operations,
                                         ShowFrame first_send_frame) const;
  /// The last operation of the group's other consoles, if `stamped` may precede it.
  [[nodiscard]] std::optional<OperationId> find_uncopied_operation(
      const StampedRequest& stamped, const ConsoleGroup* group,
      const std::vector<ConsoleOperation>& operations, const Matches& matches) const;
  [[nodiscard]] bool is_ambiguous(const ConsoleOperation& operation) const;

  void add_original(OperationId id, Original original, const ConsoleGroup* group);
  void add_copy(ConsoleOperation copy, const Match& match);
  void add_press(const ConsoleOperation& operation);
  void expect_copy(OperationId id, std::uint64_t key);
  void expect_broadcast_copies(OperationId id, const ConsoleOperation& operation);
  void remove_original(OperationId id);

  FrameRate frame_rate_;
  std::int64_t lead_frames_;
  std::size_t voter_count_;
  /// The operations of grouped consoles and of broadcasts that have run.
  std::map<OperationId, Original> originals_;
  /// The order in which `originals_` are evicted. Other commands cannot evict a GO or a panic.
  std::deque<OperationId> go_ids_;
  std::deque<OperationId> command_ids_;
  /// Cues arrive by the thousand, so a lookup must not depend on the number of equal ones.
  std::set<ExpectedCopy> expected_copies_;
  /// The recent GOs of all consoles, copies included.
  std::deque<ConsoleOperation> presses_;
  /// Rejected operations without an original. The followed console may still send each one.
  std::deque<ConsoleOperation> skipped_;
  /// By grouped console, what the others must copy to take over.
  std::map<std::string, LastOperations> last_operations_;
  /// By group name.
  std::map<std::string, std::string> followed_consoles_;
  /// The last request that a panic would undo, and the last one of any other sender.
  Playback last_playback_;
  Playback other_playback_;
  ShowFrame stop_frame_;

  CUELOCK_STATE_FIELDS(frame_rate_, lead_frames_, voter_count_, originals_, go_ids_, command_ids_,
                       expected_copies_, presses_, skipped_, last_operations_, followed_consoles_,
                       last_playback_, other_playback_, stop_frame_)
};

/// False if a voter has generated `request_id`, so that the sender cannot send it again.
[[nodiscard]] bool can_be_retried(const Request& request);

}  // namespace cuelock
