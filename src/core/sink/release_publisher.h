#pragma once

#include "clock/reference_clock.h"
#include "sink/load_monitor.h"
#include "sink/release_rule.h"
#include "sink/switcher.h"

namespace cuelock {

/// How the two members of a pair divide the messages to their players, who answer both.
struct PairShare {
  /// The players to which this sink announces. It serves the others only if they fall behind. Each
  /// surface thus hears from both sinks.
  std::optional<std::size_t> side;
  /// It sends the messages from the budget.
  bool sends_early_updates = true;
  /// The only member that gets the players' holds between their records, if the other has no time.
  std::optional<NodeId> hold_sink;
  /// The earliest frame for which it awaits a release or a close.
  std::optional<ShowFrame> doubt_frame;
  /// When it last pushed entries to its players, which their holds answer.
  LocalTime push_time = kDistantPast;
};

/// 0 if the main of a whole pair serves `player`, and 1 for the backup. Each sink has one player of
/// every surface, in its own rack if possible, so a rack's loss leaves each surface a served one.
[[nodiscard]] std::size_t find_serving_side(const Rig& rig, NodeId player);

/// Tells players the release, and asks for the holds and confirmations that the cue path awaits.
/// Each message has the entries that its player has not held, if they fit one datagram.
///
/// Every player that lacks the release gets it once per tick, before it renders, and answers with
/// its record. Earlier messages only shorten the wait for a release or an acknowledgement, so they
/// are sent from a budget.
class ReleasePublisher {
 public:
  ReleasePublisher(NodeContext& context, const ReferenceClock& clock, const PlayerTable& players,
                   const Switcher& switcher, UnheldEntries& unheld_entries, LoadMonitor& load);

  /// `surfaces` must confirm a cue of `release`, at `frame`. Precedes the `poll` with that release.
  void observe_released_cue(LogPosition release, ShowFrame frame, const SurfaceSet& surfaces);
  /// A player has reported `release`. It may have been disconnected at the last announcement.
  void observe_player_release(LogPosition release) {
    if (release < release_) is_announcement_needed_ = true;
  }
  /// `limit` is the position that the players should hold.
  void poll(LogPosition limit, LogPosition release, const ReleaseDecision& decision,
            const SurfaceSet& unconfirmed_surfaces);
  [[nodiscard]] LogPosition get_announced_release() const { return announced_release_; }
  void set_share(const PairShare& share) { share_ = share; }
  /// Called when the players start to render a frame, and for a later release that changes it.
  void raise_tick_release(LogPosition release) { tick_release_ = release; }
  /// Repeats the release to the players that are not `delivered` and may have rendered `frame`
  /// without it. With `needs_evidence`, only if their record shows that.
  void repair_release(ShowFrame frame, const std::vector<bool>& delivered, bool needs_evidence);
  /// True if `player` lacks the release of the open tick, but its answer is not due yet.
  [[nodiscard]] bool is_release_in_flight(NodeId player) const;
  /// Sends every player an update, for the LoadMonitor.
  void probe_players();

 private:
  /// The last message to one player.
  struct Link {
    LogPosition release;
    LocalTime send_time = kDistantPast;
    bool awaits_report = false;
    /// When a request may be repeated, and how often it was since the player last made progress.
    LocalTime retry_time = kDistantPast;
    int retry_count = 0;
    std::pair<LogPosition, LogPosition> progress;
  };

  void announce_release(std::optional<ShowFrame> blocked_frame);
  void request_reports(const ReleaseDecision& decision, const SurfaceSet& unconfirmed_surfaces);
  [[nodiscard]] LocalTime get_hold_request_time(const PlayerTable::Process& process) const;
  [[nodiscard]] LocalTime get_confirmation_request_time(const PlayerTable::Process& process) const;
  /// When holds that have not arrived count as lost, and are requested whatever the budget.
  [[nodiscard]] LocalTime get_overdue_time(std::optional<ShowFrame> blocked_frame) const;
  void send_update(const PlayerTable::Process& process, ReportRequest request, Delivery delivery);

  NodeContext& context_;
  const ReferenceClock& clock_;
  const PlayerTable& players_;
  const Switcher& switcher_;
  UnheldEntries& unheld_entries_;
  LoadMonitor& load_;
  LogPosition limit_;
  LogPosition release_;
  LogPosition tick_release_;
  std::vector<Link> links_;  ///< Indexed by NodeId.
  /// By surface: the last release that it must confirm, and the time of that release.
  std::vector<std::pair<LogPosition, LocalTime>> addressed_releases_;
  /// Since when the release has waited for a hold without advancing.
  LocalTime blocked_time_ = kDistantFuture;
  /// Set until an announcement finds that every player has the release.
  bool is_announcement_needed_ = false;
  PairShare share_;
  /// The release at the last announcement for an earlier frame, and at the last of all.
  LogPosition previous_announced_release_;
  LogPosition announced_release_;
  ShowFrame announced_frame_;
  /// The earliest among the cues that were released since the last announcement.
  std::optional<ShowFrame> cue_frame_;
};

}  // namespace cuelock
