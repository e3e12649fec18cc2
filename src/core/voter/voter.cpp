#include "voter/voter.h"

#include "base/overloaded.h"

namespace cuelock {
namespace {

/// The sink sends its status every 100 ms.
constexpr Duration kMaxReleaseAge = 150ms;
/// After this time, a late mute is judged by a log that lacks some of the sink's release.
constexpr Duration kMaxReleaseLag = 500ms;
constexpr Duration kMaxLogAge = 100ms;
constexpr Duration kMaxRelayAge = 100ms;
constexpr Duration kMaxReportAge = 500ms;
constexpr std::int64_t kMaxSnapshotBacklog = 4096;
constexpr Duration kSnapshotBatchInterval = 2ms;
constexpr Duration kForcedRecoveryWindow = 5s;

}  // namespace

Voter::Voter(NodeContext& context, Disk& disk)
    : context_(context),
      disk_(disk),
      store_(context, disk),
      log_(store_.get_log()),
      raft_(context, store_),
      clock_(context, store_.get_hard_state().clock_bound),
      stored_images_(load_voter_snapshot(context, store_.take_snapshot_state(), log_)),
      state_machine_(context, log_, disk.get_page_store(),
                     std::exchange(stored_images_.state_machine, std::nullopt)),
      gateway_(context, state_machine_),
      publisher_(context, log_, sink_status_.surfaces),
      snapshots_(context, log_, std::exchange(stored_images_.playback, std::nullopt)),
      server_(context, log_, snapshots_),
      media_table_(context),
      sink_fetcher_(context, log_, context.rig.list_sinks()) {
  gateway_.observe_clock(clock_.get_bound());
  publish_assignments();
}

void Voter::receive_message(const Origin& origin, const Message& message) {
  std::visit(
      Overloaded{
          [&](const ForwardedRequests& batch) {
            if (sequencer_) sequencer_->submit_requests(batch);
          },
          [&](const RetryQuery& query) {
            state_machine_.follow_log();
            if (!is_recovering()) gateway_.answer_query(origin, query);
          },
          [&](const RetryReport& report) { gateway_.receive_report(origin, report); },
          [&](const LevelCopy& copy) { level_replicator_.receive_copy(origin, copy); },
          [&](const LevelCopyReply& reply) { level_replicator_.receive_reply(origin.node, reply); },
          [&](const ReleaseRequest& request) {
            relay_time_ = origin.arrival;
            context_.send_message(context_.rig.get_sink(request.sink_index), request);
          },
          [&](const MemberUpdate& update) { context_.send_message(update.receiver, update); },
          [&](const SinkProbe& probe) { sink_monitor_.receive_answer(origin, probe); },
          [&](const SinkObservation& observation) {
            sink_monitor_.receive_observation(origin, observation);
          },
          [&](const ReleaseReport& report) { handle_release_report(origin, report); },
          [&](const SinkStatus& status) {
            if (context_.now - sink_status_arrival_ > kSinkStatusTimeout || log_.contains(release_))
              release_lag_start_ = context_.now;
            sink_status_arrival_ = origin.arrival;
            handle_sink_status(origin, status);
          },
          [&](const FeedUpdate& update) { adopt_released_entries(origin.node, update); },
          [&](const FetchRequest& request) { server_.serve_fetch(origin.node, request, release_); },
          [&](const MediaReport& report) { handle_media_report(origin, report); },
          [&](const TimecodeReport& report) { timecode_.receive_report(origin.node, report); },
          [&](const OutputReport& report) { sinks_.receive_outputs(origin.node, report); },
          [&](const SinkCommandReply& reply) { command_client_.receive_reply(origin, reply); },
          [&](const RegisterUpdate& update) {
            command_client_.receive_update(origin.node, update);
          },
          [&](const ClockProbe& probe) {
            if (context_.rig.is_sink(origin.node) && !probe.is_periodic)
              command_client_.send_registers({origin.node});
            clock_.answer_probe(origin, probe, raft_.get_clock_recovery_state(),
                                context_.now < forced_until_);
          },
          [&](const ClockReply& reply) {
            clock_.receive_reply(origin, reply);
            raft_.observe_clock_reply(origin, reply);
            command_client_.observe_clock_reply(origin, reply);
          },
          [&](const RelayedMessage& relayed) { handle_relayed_message(origin, relayed); },
          [&](const auto&) {
            if (context_.rig.get_role(origin.node) == Role::kVoter)
              relay_.observe_direct_message(origin.node);
            handle_raft_message(origin, message);
          },
      },
      message);
}

void Voter::handle_relayed_message(const Origin& origin, const RelayedMessage& message) {
  const auto sender = relay_.receive_message(origin, message);
  if (!sender) return;
  std::visit(Overloaded{[&](const ForwardedRequests& batch) {
                          if (sequencer_) sequencer_->submit_requests(batch);
                        },
                        [&](const auto& content) { handle_raft_message(*sender, content); }},
             message.content);
}

void Voter::handle_raft_message(const Origin& origin, const Message& message) {
  raft_arrival_time_ = std::max(raft_arrival_time_, origin.arrival);
  raft_.receive_message(origin, message);
  drop_stale_sequencer();
}

void Voter::handle_release_report(const Origin& origin, const ReleaseReport& report) {
  // A new leader may not know yet that the assignment is committed and another sink is presenting.
  if (state_machine_.get_state().hosts.get_latest().is_replaced(
          context_.rig.get_sink(report.sink_index), report.sink_incarnation)) {
    return;
  }
  release_ = std::max(release_, report.release);
  raft_.observe_term(report.round.term);
  if (raft_.is_leader() && report.round.term == store_.get_term() &&
      !log_.contains(report.release)) {
    // The sink released entries of an older generation after this voter won a forced election.
    context_.record_event("leader_lacks_release");
    raft_.step_down();
  }
  drop_stale_sequencer();
  // The sink may have ended since. The leader would log frames that no clock has reached.
  if (context_.now - origin.arrival > kMaxReportAge) return;
  const auto leader = raft_.get_leader();
  if (sequencer_) {
    sequencer_->receive_report(origin.node, report);
  } else if (leader && leader != context_.id && context_.rig.is_sink(origin.node)) {
    context_.send_message(*leader, report);
  }
}

void Voter::handle_media_report(const Origin& origin, const MediaReport& report) {
  media_table_.merge_report(report);
  // A leader that releases through this voter does not hear the sink.
  const auto leader = raft_.get_leader();
  if (leader && leader != context_.id && context_.rig.is_sink(origin.node) &&
      context_.now - std::min(relay_time_, origin.arrival) < kMaxRelayAge)
    context_.send_message(*leader, report, Delivery::kDeferred);
}

void Voter::handle_sink_status(const Origin& origin, const SinkStatus& status) {
  command_client_.observe_sink(origin.incarnation, status);
  observe_sink_round(status.round);
  if (!sinks_.receive_status(origin, status, clock_.get_show_time(context_.now))) return;
  release_ = std::max(release_, status.release);
  if (sequencer_) sequencer_->log_takeovers(sink_status_);
  if (sequencer_) sequencer_->admit_joining_surfaces(sink_status_);
}

void Voter::observe_sink_round(const SinkRound& round) {
  if (round.position <= context_.sink_round.position) return;
  context_.sink_round = round;
  // A leader's next round must follow every committed one.
  if (raft_.is_leader()) raft_.observe_term(round.position.term);
  drop_stale_sequencer();
}

void Voter::adopt_released_entries(NodeId sink, const FeedUpdate& update) {
  if (raft_.get_leader() || !lacks_released_entries()) return;
  const auto previous_last = log_.get_last_position();
  auto slice = update.slice;
  slice.truncate_after(update.release.index);
  raft_.adopt_released_slice(slice);
  sink_fetcher_.observe_update(sink, update, log_.get_last_position() != previous_last);
}

void Voter::poll() {
  const auto first_message_index = context_.outbox.size();
  if (raft_.get_leader() && !raft_.is_leader()) clock_.merge_bound(raft_.get_notice().clock_bound);
  clock_.poll();
  store_.get_hard_state().clock_bound = clock_.get_bound();
  timecode_.observe_era(clock_.get_bound().era);
  if (log_.contains(state_machine_.get_position())) levels_.observe_era();

  RecoveryPermission permission{.forced = context_.now < forced_until_};
  if (is_sink_reachable()) permission.sink_term = sink_status_.term;
  permission.is_sink_log_unknown = sinks_.is_any_log_unknown();
  raft_.poll(!lacks_released_entries(), permission);
  if (!raft_.get_leader() && lacks_released_entries()) {
    sink_fetcher_.set_recovery_forced(permission.forced);
    sink_fetcher_.poll(log_.get_position(raft_.get_commit_index()), true);
  }
  release_ = std::max(release_, raft_.get_notice().release);
  if (context_.rig.has_sink_pairs()) {
    sink_monitor_.poll(raft_.get_healthy_voters(), raft_.get_leader());
    raft_.offer_leadership(
        placement_.find_successors(raft_.get_leader(), sink_monitor_.get_verdict()));
  }
  drop_stale_sequencer();
  // New entries leave for the disk and the other nodes first. The next poll applies them. A
  // candidate cannot wait: it must know the replaced hosts before their votes arrive.
  is_apply_postponed_ = !is_apply_postponed_ && state_machine_.is_behind() && raft_.get_leader();
  if (is_apply_postponed_) {
    context_.wake_at(context_.now);
  } else {
    process_requests();
  }
  raft_.flush({release_, sequencer_ && is_sequencer_accepting(), clock_.get_bound()});
  if (context_.rig.has_sink_pairs())
    relay_.send_copies(first_message_index, raft_.get_healthy_voters(), raft_.get_reply_timeout());
  publisher_.publish_entries(raft_.get_healthy_voters(), raft_.get_leader(),
                             raft_.get_commit_index(), release_);
}

void Voter::process_requests() {
  state_machine_.follow_log();
  publish_assignments();
  observe_sink_round(state_machine_.get_state().get_committed_sink_round(raft_.get_commit_index()));
  if (raft_.is_leader() && !sequencer_) {
    sequencer_.emplace(context_, store_, state_machine_, clock_, media_table_, snapshots_,
                       log_.contains(release_) ? release_.index : LogIndex());
  }
  panics_.release_requests(!is_log_stale(), release_.index);
  poll_gateway();
  panics_.mute_overdue_panics();
  command_client_.poll(
      [this](LocalTime panic_time) {
        return panics_.decide_late_mute(panic_time, find_current_release(),
                                        raft_.get_commit_index());
      },
      raft_.get_commit_index());
  if (context_.now - sink_status_arrival_ > kMaxReleaseAge) command_client_.replicate_registers();
  level_replicator_.poll(raft_.get_reply_timeout());
  if (sequencer_) {
    sequencer_->chase_timecode(timecode_);
    sequencer_->poll(
        raft_.get_commit_index(), raft_.get_healthy_voters(), gateway_.get_outage_starts(),
        {sink_monitor_.get_verdict(),
         context_.now < forced_until_ ? forced_until_ - kForcedRecoveryWindow : kDistantPast,
         sink_monitor_.find_unsteady_sinks()});
  }
  advance_snapshot();
  store_snapshot();
}

void Voter::store_snapshot() {
  if (!store_.check_snapshot_due(
          std::min(state_machine_.get_image_index(), snapshots_.get_read_position().index)))
    return;
  store_.start_snapshot_write(make_voter_snapshot_encoder(state_machine_, snapshots_, log_));
}

void Voter::advance_snapshot() {
  if (!log_.contains(snapshots_.get_read_position())) snapshots_.install_snapshot(std::nullopt);
  if (!log_.contains(release_)) return;
  // Cues in progress come first, unless they never stop.
  const auto backlog = release_.index - snapshots_.get_read_position().index;
  const bool is_busy = !state_machine_.get_state().undecided.empty() ||
                       raft_.get_commit_index() < log_.get_last_index() || !replies_.empty();
  if (is_busy && backlog < kMaxSnapshotBacklog) {
    next_fold_time_ = context_.now + kSnapshotBatchInterval;
    return;
  }
  if (backlog >= context_.rig.snapshot_interval &&
      context_.check_interval(next_fold_time_, kSnapshotBatchInterval))
    snapshots_.fold_batch(release_.index);
}

void Voter::drop_stale_sequencer() {
  if (!raft_.is_leader()) sequencer_.reset();
}

void Voter::poll_gateway() {
  gateway_.observe_clock(clock_.get_bound());
  if (const auto frame = clock_.get_frame_at(context_.now)) gateway_.observe_frame(*frame);
  if (auto request = levels_.take_request())
    submit_request(LevelCoalescer::kAttempt, EncodedRequest(*request), {context_.now});
  gateway_.set_reply_timeout(raft_.get_reply_timeout());
  gateway_.answer_show_attempts(get_unavailability(), replies_);
  auto requests = gateway_.poll(
      {store_.get_term(),
       std::min(raft_.get_commit_index(), state_machine_.get_state().last_decision_index),
       get_unavailability(), state_machine_.get_truncation_count(),
       std::max(release_.index, state_machine_.get_state().release_index),
       raft_.get_leader() && relay_.is_relayed(*raft_.get_leader())});
  auto answers = gateway_.take_replies();
  for (const auto& answer : answers) panics_.observe_answer(answer);
  if (const auto own = std::ranges::find(answers, LevelCoalescer::kAttempt, &AttemptReply::attempt);
      own != answers.end()) {
    // A cue that some surface did not confirm has run all the same.
    levels_.finish_request(own->reply.assigned_frame > ShowFrame());
    answers.erase(own);
  }
  std::ranges::move(replies_, std::back_inserter(answers));
  replies_ = std::move(answers);
  for (auto& batch : requests) {
    if (sequencer_) {
      sequencer_->submit_requests(std::move(batch));
    } else if (const auto leader = raft_.get_leader()) {
      context_.send_message(*leader, std::move(batch));
    }
  }
}

void Voter::submit_timecode(TimecodeReading reading, LocalTime frame_start) {
  const auto time = get_show_time(frame_start);
  if (!time) return;
  const TimecodeReport report{std::move(reading), *time};
  timecode_.receive_report(context_.id, report);
  auto voters = context_.rig.list_nodes(Role::kVoter);
  std::erase(voters, context_.id);
  context_.multicast_message(voters, report, Delivery::kDeferred);
}

void Voter::confirm_levels(AttemptId attempt) {
  // A move without a show time cannot be ordered by another process.
  if (clock_.get_estimate() == nullptr)
    return replies_.push_back({attempt, {ReplyStatus::kUnconfirmed}});
  level_replicator_.add_attempt(attempt);
}

std::shared_ptr<const PlaybackForecast> Voter::prepare_forecast() const {
  const auto frame = clock_.get_frame_at(context_.now);
  if (!frame || is_recovering()) return nullptr;
  const auto& state = state_machine_.get_state();
  const auto release_index =
      std::max(state.release_index, log_.contains(release_) ? release_.index : LogIndex());
  auto forecast =
      snapshots_.prepare_forecast(std::min(release_index, log_.get_last_index()), *frame);
  if (!forecast) return nullptr;
  auto start_frame = *frame;
  if (state.last_performance_command_index <= state.decided_index) {
    start_frame = state.performance_scope > 0
                      ? state.scope_end_frames.at(state.performance_scope - 1)
                      : ShowFrame();
  }
  forecast->stop_frame = std::max(state.console_filter.get_stop_frame(), start_frame);
  return forecast;
}

std::shared_ptr<const Show> Voter::get_show() const {
  const auto& loaded = state_machine_.get_state().shows.get_loaded();
  return {loaded, &loaded->get_show()};
}

LocalTime Voter::get_show_load_time() const {
  const auto index = state_machine_.get_state().shows.get_loaded()->get_index();
  const auto* estimate = clock_.get_estimate();
  if (index == LogIndex() || estimate == nullptr) return kDistantFuture;
  const auto frame = std::get<StampedRequest>(decode_entry(log_.get_entry(index))).received_frame;
  return estimate->to_local_time(context_.rig.frame_rate.get_frame_start(frame));
}

std::vector<Decision> Voter::list_decisions(LogIndex after, std::size_t max_count) const {
  return list_committed_decisions(log_, state_machine_, raft_.get_commit_index(), after, max_count);
}

void Voter::force_recovery() {
  forced_until_ = context_.now + kForcedRecoveryWindow;
}

void Voter::propose_assignment(const HostAssignment& assignment) {
  state_machine_.follow_log();
  if (!raft_.is_leader() || !context_.rig.has_node(assignment.node) ||
      !has_majority_without(context_.rig, raft_.get_healthy_voters(), assignment.node) ||
      !state_machine_.get_state().hosts.can_append(assignment, context_.hosts)) {
    return;
  }
  context_.record_event("host_assignment_appended");
  store_.append_operation(assignment);
  state_machine_.apply_appended(assignment);
}

void Voter::publish_assignments() {
  assigned_index_ = state_machine_.get_state().hosts.merge_committed(
      assigned_index_, raft_.get_commit_index(), context_.hosts);
}

bool Voter::lacks_released_entries() const {
  return is_sink_reachable() && !log_.contains(sink_status_.release);
}

bool Voter::is_log_stale() const {
  // After a pause, Raft takes the messages that waited in the socket for recent ones.
  return !raft_.get_leader() || !log_.contains(release_) ||
         (context_.rig.voter_count > 1 && context_.now - raft_arrival_time_ > kMaxLogAge);
}

bool Voter::is_sequencer_accepting() const {
  // The waiting requests travel to a new leader while it opens its first round.
  return sequencer_->is_accepting() || (sequencer_->is_starting() && sink_status_.presenting &&
                                        context_.now - sink_status_arrival_ < kMaxReleaseAge);
}

std::optional<LogIndex> Voter::find_current_release() const {
  if (context_.now - sink_status_arrival_ > kMaxReleaseAge) return std::nullopt;
  if (log_.contains(release_)) return release_.index;
  if (context_.now - release_lag_start_ > kMaxReleaseLag) return raft_.get_commit_index();
  return std::nullopt;
}

RefusalReason Voter::get_unavailability() const {
  if (is_recovering()) return RefusalReason::kRecovering;
  if (!raft_.get_leader()) return RefusalReason::kNoQuorum;
  const bool accepting = sequencer_ ? is_sequencer_accepting() : raft_.get_notice().accepting;
  if (!accepting || clock_.get_estimate() == nullptr) return RefusalReason::kSinkUnavailable;
  return RefusalReason::kNone;
}

ClusterStatus Voter::get_status() const {
  ClusterStatus status{
      .presenting = is_sink_reachable() && sink_status_.presenting,
      .frame_log_failing = sink_status_.frame_log_failing,
      .cue_log_failing = sink_status_.cue_log_failing,
      .leader = raft_.get_leader(),
      .recovery_state = store_.get_recovery_state(),
      .election_timeout = raft_.get_election_timeout(),
      .needless_election_count = raft_.get_needless_election_count(),
      .term = store_.get_term(),
      .last_index = log_.get_last_index(),
      .release_index = release_.index,
      .show_frame = clock_.get_frame_at(context_.now),
      .out_of_service = state_machine_.get_state().get_committed_out_of_service(std::max(
          raft_.get_commit_index(), log_.contains(release_) ? release_.index : LogIndex())),
      .surfaces = sink_status_.surfaces,
      .media_version = state_machine_.get_state().get_media().version,
      .previous_media_version = state_machine_.get_state().get_previous_media_version(),
      .players = media_table_.list_players(),
      .mute = sink_status_.mute,
      .release_margin = sink_status_.release_margin,
      .misses = sink_status_.misses,
      .show = make_show_status(log_, state_machine_, timecode_, gateway_.get_go_failure(),
                               clock_.get_frame_at(context_.now).value_or(ShowFrame()))};
  if (status.presenting) status.outputs = sinks_.get_outputs();
  sinks_.describe_sinks(status);
  if (status.leader) status.healthy_voters = raft_.get_healthy_voters();
  status.clock_error = get_clock_error().value_or(Duration());
  if (!status.presenting) {
    // The sink adopts this register when it returns.
    status.mute = command_client_.get_mute_write().value;
    for (auto& surface : status.surfaces) surface.on_air = surface.standby = std::nullopt;
  }
  // A voter that cannot send still hears the leader, and learns from it that it is not heard.
  status.derive_readiness(context_.rig, get_unavailability() == RefusalReason::kNone &&
                                            status.healthy_voters[context_.id.value]);
  return status;
}

bool Voter::has_failed() const {
  return disk_.get_write_state() == Disk::WriteState::kFailed;
}

}  // namespace cuelock
