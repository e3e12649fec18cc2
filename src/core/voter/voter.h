#pragma once

#include <optional>

#include "consensus/raft.h"
#include "feed/feed_publisher.h"
#include "feed/feed_server.h"
#include "feed/fetcher.h"
#include "model/sink_status_table.h"
#include "sequencer/sequencer.h"
#include "voter/gateway.h"
#include "voter/leader_placement.h"
#include "voter/level_replicator.h"
#include "voter/panic_monitor.h"
#include "voter/sink_monitor.h"
#include "voter/voter_relay.h"
#include "voter/voter_snapshot.h"

namespace cuelock {

/// Stores the cue log, takes requests and feeds players. While it leads, it also runs the
/// sequencer.
class Voter final : public Node {
 public:
  Voter(NodeContext& context, Disk& disk);

  void receive_message(const Origin& origin, const Message& message) override;
  void observe_unreachable(NodeId node) override { raft_.observe_unreachable(node); }
  void poll() override;

  /// The reply follows within 2 s.
  void submit_request(AttemptId attempt, EncodedRequest request, Arrival arrival) {
    if (request.sets_levels) request.level_time = levels_.assign_request_time(arrival.latest);
    panics_.submit_request(attempt, std::move(request), arrival);
  }
  /// Sends a command to the sink, without the log. The reply is kAcknowledged when the sink has
  /// executed it, and follows within 2 s.
  void submit_sink_command(AttemptId attempt, SinkVerb verb, NodeId player, Arrival arrival) {
    command_client_.submit_command(attempt, verb, player, arrival);
  }
  /// Sets a fader, with no reply. `action` is a kLevel that has passed validate_actions.
  void submit_level(const Action& action, LocalTime arrival, std::string group = {}) {
    levels_.set_level(action, arrival, std::move(group));
  }
  /// The reply is kAcknowledged when the levels so far would survive the end of this process.
  void confirm_levels(AttemptId attempt);
  /// The reply is kAcknowledged when get_show has every load that was acknowledged before.
  void confirm_show(AttemptId attempt) { gateway_.confirm_show(attempt); }
  /// `frame_start` is when `reading.timecode` began, as far as the reader can tell.
  void submit_timecode(TimecodeReading reading, LocalTime frame_start);
  [[nodiscard]] std::vector<AttemptReply> take_replies() { return std::exchange(replies_, {}); }
  /// Permits an election by any majority for the next few seconds.
  void force_recovery();
  /// The leader appends `assignment` if it is valid. When it commits, it appears in the context.
  void propose_assignment(const HostAssignment& assignment);

  [[nodiscard]] ClusterStatus get_status() const;
  [[nodiscard]] const Raft& get_raft() const { return raft_; }
  [[nodiscard]] const Log& get_log() const { return log_; }
  [[nodiscard]] const VoterStateMachine& get_state_machine() const { return state_machine_; }
  [[nodiscard]] const SnapshotBuilder& get_snapshots() const { return snapshots_; }
  [[nodiscard]] bool is_waiting_for_takeover(const Request& request) const {
    return sequencer_ && sequencer_->get_takeover_queue().has_request(request);
  }
  [[nodiscard]] LogIndex get_last_index() const { return log_.get_last_index(); }
  [[nodiscard]] std::optional<Duration> get_clock_error() const { return clock_.get_error(); }
  [[nodiscard]] std::optional<ShowTime> get_show_time(LocalTime time) const {
    return clock_.get_show_time(time);
  }
  /// For the current frame. Null without a show clock, or while this voter reads its log.
  [[nodiscard]] std::shared_ptr<const PlaybackForecast> prepare_forecast() const;
  /// The loaded show; see ShowStatus::show.
  [[nodiscard]] std::shared_ptr<const Show> get_show() const;
  /// When the last part of that show reached a voter, or kDistantFuture if that is unknown.
  [[nodiscard]] LocalTime get_show_load_time() const;
  /// The last `max_count` final answers to requests from any voter, above the Reply::log_index
  /// `after`, in log order. It ends before the first request that is still undecided.
  [[nodiscard]] std::vector<Decision> list_decisions(LogIndex after, std::size_t max_count) const;
  [[nodiscard]] const std::map<LogIndex, MediaSwitch>& get_media_switches() const {
    return state_machine_.get_state().media_switches;
  }
  [[nodiscard]] bool is_recovering() const {
    return store_.get_recovery_state() != RecoveryState::kAdmitted;
  }
  /// True after a failed write. The host must end the process.
  [[nodiscard]] bool has_failed() const;

 private:
  void handle_relayed_message(const Origin& origin, const RelayedMessage& message);
  void handle_raft_message(const Origin& origin, const Message& message);
  void handle_release_report(const Origin& origin, const ReleaseReport& report);
  void handle_media_report(const Origin& origin, const MediaReport& report);
  void handle_sink_status(const Origin& origin, const SinkStatus& status);
  void observe_sink_round(const SinkRound& round);
  void adopt_released_entries(NodeId sink, const FeedUpdate& update);
  void publish_assignments();
  void drop_stale_sequencer();
  void process_requests();
  void poll_gateway();
  void advance_snapshot();
  void store_snapshot();

  [[nodiscard]] bool is_sink_reachable() const { return sinks_.is_any_reachable(); }
  [[nodiscard]] bool lacks_released_entries() const;
  [[nodiscard]] bool is_log_stale() const;
  [[nodiscard]] bool is_sequencer_accepting() const;
  /// Set if the sink has just reported its release, and the log has it or is not catching up.
  [[nodiscard]] std::optional<LogIndex> find_current_release() const;
  [[nodiscard]] RefusalReason get_unavailability() const;

  NodeContext& context_;
  Disk& disk_;
  VoterStore store_;
  const Log& log_;
  Raft raft_;
  ClockFollower clock_;
  /// Used only during construction.
  VoterImages stored_images_;
  VoterStateMachine state_machine_;
  Gateway gateway_;
  SinkStatusTable sinks_{context_};
  const SinkStatus& sink_status_ = sinks_.get_status();
  SinkMonitor sink_monitor_{context_};
  LeaderPlacement placement_{context_};
  VoterRelay relay_{context_};
  FeedPublisher publisher_;
  SnapshotBuilder snapshots_;
  FeedServer server_;
  MediaTable media_table_;
  Fetcher sink_fetcher_;
  std::optional<Sequencer> sequencer_;
  TimecodeTracker timecode_{context_};
  std::vector<AttemptReply> replies_;
  SinkCommandClient command_client_{context_, clock_, store_, replies_};
  PanicMonitor panics_{context_, clock_, state_machine_, gateway_, command_client_, replies_};
  LevelCoalescer levels_{context_, clock_, state_machine_};
  LevelReplicator level_replicator_{context_, store_, levels_, replies_};

  /// The highest release that this voter has heard of. Its log may not have it yet.
  LogPosition release_;
  /// The context has the host assignments up to here.
  LogIndex assigned_index_;

  bool is_apply_postponed_ = false;
  LocalTime raft_arrival_time_ = kDistantPast;
  LocalTime sink_status_arrival_ = kDistantPast;
  /// The arrival of the last ReleaseRequest that this voter has passed on to the sink.
  LocalTime relay_time_ = kDistantPast;
  /// Since then, the sink has been reporting a release that the log lacks.
  LocalTime release_lag_start_ = kDistantPast;
  LocalTime next_fold_time_ = kDistantPast;
  LocalTime forced_until_ = kDistantPast;
};

}  // namespace cuelock
