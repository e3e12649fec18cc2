#include "sink/sink.h"

#include <algorithm>

#include "base/overloaded.h"
#include "sink/release_rule.h"

namespace cuelock {
namespace {

/// How long presentation waits for absent players: during a show, and when the whole rig starts.
constexpr Duration kRestartWarmUpTimeout = 50ms;
constexpr Duration kColdWarmUpTimeout = 2s;

constexpr Duration kStatusInterval = 100ms;
/// When lost releases and records are repaired, as percentages of the render window before the
/// deadline. Players that share a host render in its first half.
constexpr std::array kRepairPercentages{38, 25, 12};

std::optional<ShowTime> get_marked_time(const SinkStore& store, const Rig& rig) {
  const auto tick = store.get_marked_tick();
  return tick ? std::optional(rig.frame_rate.get_frame_start(*tick)) : std::nullopt;
}

}  // namespace

Sink::Sink(NodeContext& context, Disk& disk, TickRecorder& recorder)
    : context_(context),
      recorder_(recorder),
      store_(context, disk),
      clock_(context, store_.get_clock_bound(), get_marked_time(store_, context.rig)),
      feed_(context, store_.get_stored_log()),
      log_(feed_.get_log()),
      timeline_(context, log_, feed_.get_snapshots(),
                [this](const TimedRequest& request) {
                  confirmations_.add_request(request);
                  panics_.add_request(request);
                }),
      switcher_(context, store_.get_registers()),
      players_(context),
      media_table_(context),
      leader_link_(context),
      release_publisher_(context, players_, switcher_, confirmations_) {}

void Sink::receive_message(const Origin& origin, const Message& message) {
  const auto release = store_.get_release();
  std::visit(
      Overloaded{
          [&](const FrameRecord& record) { handle_record(origin, record); },
          [&](const PlayerReport& report) { handle_report(origin, report); },
          [&](const ReleaseRequest& request) {
            leader_link_.receive_request(origin.node, request);
            confirmations_.observe_decision(leader_link_.get_request().decided_index);
            feed_.get_fetcher().announce_position(origin.node, request.limit);
          },
          [&](const FeedUpdate& update) { handle_update(origin, update); },
          [&](const SinkCommand& command) { handle_command(origin, command); },
          [&](const FetchRequest& request) {
            if (!can_supply_release()) lost_release_.observe_fetch(origin.node, request, release);
            // Voters take the entries up to `release` for committed.
            if (log_.contains(release)) feed_.serve_fetch(origin.node, request, release);
          },
          [&](const Snapshot& snapshot) { feed_.receive_snapshot(snapshot, release); },
          [&](const MediaReport& report) { media_table_.merge_report(report); },
          [&](const ClockProbe& probe) { clock_.answer_probe(origin, probe); },
          [&](const ClockReply& reply) { handle_clock_reply(origin, reply); },
          [&](const RegisterUpdate& update) { control_.receive_update(origin.node, update); },
          [](const auto&) {},
      },
      message);
}

void Sink::handle_record(const Origin& origin, const FrameRecord& record) {
  record_time_ = context_.now;
  bool usable = false;
  if (clock_.is_running()) {
    usable = switcher_.receive_record(origin, record,
                                      std::max(open_tick_, get_frame_at(origin.arrival) + 1));
  }
  players_.observe_record(origin, usable);
}

void Sink::handle_report(const Origin& origin, const PlayerReport& report) {
  feed_.get_fetcher().announce_position(origin.node, report.release);
  if (players_.observe_report(origin, report) && presenting_ && log_.contains(report.release)) {
    confirmations_.confirm_adoption(
        context_.rig.get_surface(origin.node), report.release.index,
        std::max(report.rendered_frame, get_frame_at(context_.now)) + 1);
  }
}

void Sink::handle_update(const Origin& origin, const FeedUpdate& update) {
  lost_release_.observe_update(origin.node, update, store_.get_release());
  const auto partial_index = feed_.get_partial_index();
  feed_.receive_update(origin.node, update, store_.get_release());
  if (feed_.get_partial_index() != LogIndex() || partial_index <= timeline_.get_decided_index())
    return;
  // The complete entries tell which surfaces must still confirm them. Later cues keep their
  // confirmations, because their frames may have passed.
  follow_log();
  const auto previous = confirmations_;
  timeline_.request_rebuild(LogIndex());
  follow_log();
  confirmations_.restore_groups_after(previous, partial_index);
}

void Sink::handle_clock_reply(const Origin& origin, const ClockReply& reply) {
  // The voters for which the clock waits thereby also supply the mute before the first tick.
  if (context_.rig.get_role(origin.node) != Role::kVoter || control_.has_merged_copy(origin.node)) {
    clock_.receive_reply(origin, reply);
  } else {
    clock_.receive_bound(origin.node, reply);
  }
}

void Sink::handle_command(const Origin& origin, const SinkCommand& command) {
  const bool is_withheld = command.max_release_index
                               ? store_.get_release().index > *command.max_release_index &&
                                     (!clock_.is_running() || !has_current_release() ||
                                      panics_.may_be_superseded(command.panic_frame, open_tick_))
                               : command.panic_frame > ShowFrame() && clock_.is_running() &&
                                     clock_.to_show_time(origin.arrival) >
                                         command.writes.at(0).version.time + kMaxPanicMuteDelay &&
                                     panics_.is_superseded(command.panic_frame, open_tick_);
  if (is_withheld) return;
  const auto reply = control_.receive_command(origin.incarnation, command);
  if (is_storing_command()) return;
  // It precedes the answer, so that the operator's next status query shows the effect.
  if (clock_.is_running()) send_status();
  context_.send_message(origin.node, reply);
}

Reply Sink::submit_command(SinkVerb verb, NodeId player, Arrival arrival) {
  const auto refusal = control_.submit_command(verb, player, arrival);
  if (clock_.is_running()) {
    send_status();
  } else if (refusal == RefusalReason::kNone && store_.get_clock_bound() == ClockBound()) {
    // With neither the time nor an earlier state, the write may lose to an older one in a restart.
    return {ReplyStatus::kUnconfirmed};
  }
  return make_command_reply(refusal);
}

bool Sink::is_storing_command() {
  if (control_.is_sync_pending()) store_released();
  return control_.is_sync_pending();
}

void Sink::poll() {
  if (needs_restart_) return;
  if (clock_.is_marker_refuted() || (lost_release_.is_release_lost() && !can_supply_release())) {
    context_.record_event(clock_.is_marker_refuted() ? "stale_marker_discarded"
                                                     : "lost_release_discarded");
    store_.discard_marker();
    needs_restart_ = true;
    return;
  }
  const bool was_running = clock_.is_running();
  clock_.poll();
  if (!was_running && store_.get_marked_tick() && !clock_.has_marked_time())
    store_.discard_marker();
  feed_.poll(store_.get_release());
  follow_log();
  if (clock_.is_running()) {
    const auto logged_time =
        context_.rig.frame_rate.get_frame_start(leader_link_.get_request().logged_frame);
    if (clock_.skip_past(logged_time) || !was_running) start_ticks();
    close_due_ticks();
    if (store_.has_pending_release()) store_released();
    feed_monitor_.poll();
    release_entries();
    const auto open_frame = context_.rig.get_first_open_frame(clock_.to_show_time(context_.now));
    release_publisher_.poll(get_offered_position(), store_.get_release(),
                            leader_link_.get_request().healthy_voters,
                            clock_.to_local_time(context_.rig.get_cutoff(open_frame)));
    repair_losses();
    report_to_voters();
  }
}

void Sink::start_ticks() {
  tick_start_time_ = context_.now;
  open_tick_ = get_frame_at(context_.now) + 1;
  // A fence rises by at most 2 per tick, so no earlier incarnation has leased a higher epoch.
  switcher_.reset_fences(Epoch(clock_.is_first_start() ? 0 : 2 * open_tick_.value));
  control_.observe_clock_start();
  panics_.observe_clock_start(open_tick_);
  misses_.observe_clock_start(clock_.get_bound().presented_time,
                              clock_.get_previous_presented_time());
}

void Sink::follow_log() {
  // Until the sink can present or release, the timeline would only accumulate the whole history.
  const auto limit = leader_link_.get_request().limit;
  if (!presenting_ && !has_current_release() && (limit == LogPosition() || !log_.contains(limit))) {
    feed_.fold_old_entries();
    return;
  }
  timeline_.follow_log(has_current_release() ? store_.get_release().index : LogIndex());
  confirmations_.forget_decided(timeline_.get_decided_index());
}

void Sink::close_due_ticks() {
  while (context_.check_deadline(get_tick_deadline())) {
    const auto lateness = context_.now - get_tick_deadline();
    // Reading a long log can take several ticks. Presentation starts with the current one.
    if (!presenting_ && has_current_release() && is_warm_up_over() &&
        lateness <= context_.rig.frame_rate.get_period()) {
      context_.record_event("presentation_started");
      presenting_ = true;
    }
    if (!presenting_ && lateness <= context_.rig.frame_rate.get_period())
      startup_holds_.observe_tick(get_offered_position());
    const auto presented = presenting_ ? present_tick(lateness) : SurfaceSet();
    confirmations_.close_tick(open_tick_, presented,
                              presenting_ ? get_dark_surfaces() : SurfaceSet());
    switcher_.discard_tick(open_tick_);
    store_released();
    release_publisher_.start_tick();
    ++open_tick_;
    repair_count_ = 0;
  }
  // The leader logs frames before presentation starts, and a new era must not begin before them.
  if (const auto tick = store_.get_marked_tick(); tick && *tick < open_tick_ - 1)
    store_.write_marker(store_.get_release(), open_tick_ - 1);
}

bool Sink::store_released() {
  return store_.store_released(feed_.get_partial_index() == LogIndex() ? &log_ : nullptr,
                               clock_.is_running() ? clock_.get_bound() : store_.get_clock_bound());
}

bool Sink::is_warm_up_over() {
  warm_up_start_ = std::min(warm_up_start_, context_.now);
  const auto timeout = clock_.is_show_in_progress() ? kRestartWarmUpTimeout : kColdWarmUpTimeout;
  const auto delivered =
      switcher_.find_delivered(open_tick_, timeline_.advance_to(open_tick_).history);
  // A new player renders nothing until it has fetched a release that the sink may only just have.
  const bool is_cue_due =
      confirmations_.has_cue_at(open_tick_) &&
      std::ranges::all_of(players_.list_connected_players(), [&](NodeId player) {
        return delivered[player.value] || delivered[context_.rig.get_partner(player).value];
      });
  return context_.now - warm_up_start_ >= timeout || is_cue_due ||
         std::ranges::count(delivered, true) == std::ssize(context_.rig.list_nodes(Role::kPlayer));
}

SurfaceSet Sink::present_tick(Duration lateness) {
  const auto release = store_.get_release();
  store_.write_marker(release, open_tick_);
  clock_.set_presented_tick(open_tick_, release);

  const bool is_late = lateness > context_.rig.frame_rate.get_period();
  auto records =
      switcher_.close_tick(open_tick_, timeline_.advance_to(open_tick_).history, is_late);
  if (!is_late) holds_.observe_tick(get_offered_position());
  if (get_surface_statuses() != reported_statuses_) next_status_time_ = context_.now;
  outputs_.add_tick(open_tick_, records);

  const auto first_frame = get_frame_at(context_.now) + 2;
  SurfaceSet presented;
  for (SurfaceId surface; surface.value < context_.rig.surfaces.size(); ++surface) {
    if (!switcher_.get_statuses()[surface.value].on_air) continue;
    presented.insert(surface);
    // A report that arrived before its player was ready is not repeated.
    confirmations_.confirm_adoption(surface, players_.get_adopted_index(surface, log_),
                                    first_frame);
  }
  check_executions(presented);
  recorder_.record_tick({open_tick_, context_.now, lateness, release.index, std::move(records),
                         store_.get_mute() != MuteState::kOff, clock_.take_downtime(open_tick_)});
  return presented;
}

void Sink::check_executions(const SurfaceSet& presented) {
  const auto executions = timeline_.take_executions();
  misses_.observe_tick(open_tick_, executions, presented, leader_link_.get_request().out_of_service,
                       feed_.get_partial_index() == LogIndex() ? &log_ : nullptr);
  if (executions.empty()) return;
  // A successor without this marker and disk must not take these cues for missed.
  auto witnesses = context_.rig.list_nodes(Role::kVoter);
  if (!presented.empty())
    witnesses.push_back(
        switcher_.get_statuses()[presented.to_vector().front().value].on_air.value());
  clock_.send_presented_time(witnesses);
}

void Sink::repair_losses() {
  const auto previous_count = repair_count_;
  const auto window = context_.rig.get_render_window();
  while (repair_count_ < kRepairPercentages.size() &&
         context_.check_deadline(get_tick_deadline() -
                                 window * kRepairPercentages.at(repair_count_) / 100)) {
    ++repair_count_;
  }
  if (repair_count_ == previous_count) return;
  release_publisher_.repeat_release(repair_count_ == kRepairPercentages.size());
  if (!presenting_) return;
  if (repair_count_ == 1) feed_.compact_log(store_.get_release());
  // The cutoff of the open tick has passed, so no release can change its history.
  switcher_.request_missing_records(open_tick_, timeline_.advance_to(open_tick_).history);
}

void Sink::release_entries() {
  const auto release = find_releasable_position(
      {context_.rig, context_.incarnation, clock_.to_show_time(context_.now),
       leader_link_.get_request(), log_, store_.get_release().index, timeline_.get_unreleased(),
       players_, get_dark_surfaces()});
  if (!release) return;
  if (const auto unreleased = timeline_.get_unreleased();
      !unreleased.empty() && unreleased.front().key.index <= release->index) {
    release_margin_ =
        context_.rig.get_cutoff(unreleased.front().key.frame) - clock_.to_show_time(context_.now);
  }
  for (const auto& request : timeline_.get_unreleased()) {
    if (request.key.index > release->index) break;
    release_publisher_.observe_released_cue(
        clock_.to_local_time(context_.rig.get_cutoff(request.key.frame)));
  }
  confirmations_.start_release(store_.get_release().index);
  store_.write_marker(*release, open_tick_ - 1);
  // The next poll stores the entries, after the announcement has left.
  context_.wake_at(context_.now);
  follow_log();
}

void Sink::report_to_voters() {
  const auto& request = leader_link_.get_request();
  const auto release = store_.get_release();
  const auto stored_index = store_.find_stored_release();
  const bool knows_results =
      has_current_release() &&
      feed_.get_partial_index() <= std::max(request.decided_index, timeline_.get_decided_index());
  ReleaseReport report{
      request.round,
      context_.incarnation,
      clock_.get_bound().era,
      can_run_cues(),
      release,
      knows_results ? confirmations_.get_outcome(request.decided_index, stored_index) : Outcome(),
      get_dark_surfaces(),
      !store_.get_marked_tick()};
  if (report.is_release_unknown) {
    report.presented_time = clock_.get_bound().presented_time;
    report.presented_release = clock_.get_bound().presented_release;
  }
  leader_link_.send_report(std::move(report));
  if (context_.check_interval(next_media_report_time_, kMediaReportInterval))
    media_table_.send_to_voters();
  if (context_.check_interval(next_status_time_, kStatusInterval)) {
    context_.multicast_message(context_.rig.list_nodes(Role::kVoter), outputs_.make_report(),
                               Delivery::kDeferred);
    send_status();
  }
}

void Sink::send_status() {
  reported_statuses_ = get_surface_statuses();
  context_.multicast_message(
      context_.rig.list_nodes(Role::kVoter),
      SinkStatus{store_.get_release(),
                 std::max(leader_link_.get_request().round.term, log_.get_last_position().term),
                 can_run_cues(), recorder_.is_failing(), reported_statuses_,
                 clock_.to_show_time(context_.now), store_.get_mute(), release_margin_,
                 store_.get_registers().digest, misses_.get_recent_misses(), store_.is_failing()});
}

ClusterStatus Sink::get_status() const {
  const auto& request = leader_link_.get_request();
  ClusterStatus status{.presenting = presenting_,
                       .frame_log_failing = recorder_.is_failing(),
                       .cue_log_failing = store_.is_failing(),
                       .term = request.round.term,
                       .last_index = log_.get_last_index(),
                       .release_index = store_.get_release().index,
                       .out_of_service = request.out_of_service,
                       .surfaces = get_surface_statuses(),
                       .media_version = timeline_.get_state().media->version,
                       .players = media_table_.list_players(),
                       .mute = store_.get_mute(),
                       .release_margin = release_margin_,
                       .misses = misses_.get_recent_misses()};
  if (presenting_) status.outputs = outputs_.make_report().index_by_surface(context_.rig);
  if (clock_.is_running()) status.show_frame = get_frame_at(context_.now);
  if (leader_link_.is_leader_reachable()) {
    status.feed_stalled = feed_monitor_.is_stalled();
    status.leader = request.leader;
    status.healthy_voters = request.healthy_voters;
  }
  status.derive_readiness(context_.rig, can_run_cues());
  return status;
}

bool Sink::has_current_release() const {
  return store_.get_marked_tick() && log_.contains(store_.get_release());
}

bool Sink::can_run_cues() const {
  return presenting_ && !feed_monitor_.is_stalled();
}

bool Sink::can_supply_release() const {
  return log_.contains(store_.get_release()) && feed_.get_partial_index() == LogIndex();
}

SurfaceSet Sink::get_dark_surfaces() const {
  if (presenting_) return switcher_.get_dark_surfaces() | holds_.get_blocking_surfaces();
  // Presentation may be waiting for a release, which a surface without players must not block.
  // But it waits longer for one of the rendering players, or no other node might have that release.
  const auto unready = players_.find_unready_surfaces() | startup_holds_.get_blocking_surfaces();
  const bool expects_player =
      unready == context_.rig.get_all_surfaces() && context_.now - record_time_ < kDarkDelay;
  const auto delay = expects_player ? kColdWarmUpTimeout : kDarkDelay;
  if (context_.now - tick_start_time_ < delay) return {};
  return unready | players_.find_diverged_surfaces(log_);
}

std::vector<SurfaceStatus> Sink::get_surface_statuses() const {
  auto statuses = switcher_.get_statuses();
  holds_.get_blocking_surfaces().visit_members([&](SurfaceId surface) {
    auto& status = statuses[surface.value];
    status.blocks_cues = !std::exchange(status.dark, true);
  });
  return statuses;
}

LogPosition Sink::get_offered_position() const {
  const auto limit = leader_link_.get_request().limit;
  return log_.contains(limit) ? std::max(limit, store_.get_release()) : store_.get_release();
}

ShowFrame Sink::get_frame_at(LocalTime time) const {
  return context_.rig.frame_rate.get_frame_at(clock_.to_show_time(time));
}

LocalTime Sink::get_tick_deadline() const {
  return clock_.to_local_time(context_.rig.frame_rate.get_frame_start(open_tick_));
}

}  // namespace cuelock
