#include "sink/sink.h"

#include <algorithm>

#include "base/overloaded.h"

namespace cuelock {
namespace {

constexpr Duration kStatusInterval = 100ms;

std::optional<ShowTime> get_marked_time(const SinkStore& store, const Rig& rig) {
  const auto tick = store.get_marked_tick();
  return tick ? std::optional(rig.frame_rate.get_frame_start(*tick)) : std::nullopt;
}

}  // namespace

Sink::Sink(NodeContext& context, Disk& disk, TickRecorder& recorder)
    : context_(context),
      recorder_(recorder),
      log_(context, disk),
      clock_(context, log_.store.get_clock_bound(), get_marked_time(log_.store, context.rig)) {}

void Sink::receive_message(const Origin& origin, const Message& message) {
  load_.count_messages(1);
  const auto release = log_.store.get_release();
  std::visit(
      Overloaded{
          [&](const PlayerReport& report) { presenter_.receive_report(origin, report); },
          [&](const ReleaseRequest& request) { arbiter_.receive_request(origin.node, request); },
          [&](const MemberUpdate& update) { arbiter_.receive_update(origin.node, update); },
          [&](const SinkProbe& probe) { context_.send_message(origin.node, probe); },
          [&](const SinkStatus& status) {
            if (statuses_.receive_status(origin, status, std::nullopt) &&
                origin.node == context_.rig.get_partner_sink(context_.id))
              presenter_.observe_partner_statuses(status.surfaces);
          },
          [&](const OutputReport& report) { statuses_.receive_outputs(origin.node, report); },
          [&](const FeedUpdate& update) {
            lost_release_.observe_update(origin.node, update, release);
            log_.receive_update(origin.node, update);
          },
          [&](const SinkCommand& command) { handle_command(origin, command); },
          [&](const SinkCommandReply& reply) { control_.receive_reply(origin.node, reply); },
          [&](const FetchRequest& request) {
            if (!can_supply_release()) lost_release_.observe_fetch(origin.node, request, release);
            // Voters take the entries up to `release` for committed.
            if (log_.entries.contains(release))
              log_.feed.serve_fetch(origin.node, request, release);
          },
          [&](const Snapshot& snapshot) { log_.feed.receive_snapshot(snapshot, release); },
          [&](const MediaReport& report) { media_table_.merge_report(report); },
          [&](const ClockProbe& probe) { clock_.answer_probe(origin, probe); },
          [&](const ClockReply& reply) { handle_clock_reply(origin, reply); },
          [&](const RegisterUpdate& update) { control_.receive_update(origin.node, update); },
          [](const auto&) {},
      },
      message);
}

void Sink::handle_clock_reply(const Origin& origin, const ClockReply& reply) {
  // The voters for which the clock waits thereby also supply the mute before the first tick.
  if (context_.rig.get_role(origin.node) != Role::kVoter || control_.has_merged_copy(origin.node)) {
    clock_.receive_reply(origin, reply);
  } else {
    clock_.receive_bound(origin, reply);
  }
}

void Sink::handle_command(const Origin& origin, const SinkCommand& command) {
  const bool is_withheld =
      command.max_release_index
          ? log_.store.get_release().index > *command.max_release_index &&
                (!clock_.is_running() || !log_.has_current_release() ||
                 log_.panics.may_be_superseded(command.panic_frame, presenter_.get_open_tick()))
          : command.panic_frame > ShowFrame() && clock_.is_running() &&
                clock_.to_show_time(origin.arrival) >
                    command.writes.at(0).version.time + kMaxPanicMuteDelay &&
                log_.panics.is_superseded(command.panic_frame, presenter_.get_open_tick());
  if (is_withheld ||
      (command.is_panic_shared && clock_.is_running() &&
       log_.panics.has_shared_panic_run(command.panic_frame, presenter_.get_open_tick())))
    return;
  const auto reply = control_.receive_command(origin.incarnation, command);
  if (is_storing_command()) return;
  // It precedes the answer, so that the operator's next status query shows the effect.
  if (clock_.is_running()) send_status(list_status_receivers());
  context_.send_message(origin.node, reply);
}

std::vector<AttemptReply> Sink::take_replies() {
  if (is_storing_command()) return {};
  auto replies = control_.take_replies();
  if (!replies.empty() && clock_.is_running()) send_status(list_status_receivers());
  return replies;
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
    log_.store.discard_marker();
    needs_restart_ = true;
    return;
  }
  const bool was_running = clock_.is_running();
  clock_.poll();
  control_.poll();
  if (!was_running && log_.store.get_marked_tick() && !clock_.has_marked_time())
    log_.store.discard_marker();
  log_.feed.poll(log_.store.get_release());
  log_.follow_log();
  if (clock_.is_running()) {
    run_ticks(was_running);
  } else if (log_.is_paired) {
    // Rounds are adopted, sealed and latched without the time, and an era needs a round.
    arbiter_.update_membership(false);
    arbiter_.poll();
    report_to_voters();
  }
}

void Sink::run_ticks(bool was_running) {
  const auto& request = arbiter_.get_leader_link().get_request();
  if (clock_.skip_past(context_.rig.frame_rate.get_frame_start(request.logged_frame)) ||
      !was_running) {
    presenter_.start_ticks();
    control_.observe_clock_start();
  }
  arbiter_.update_membership(control_.is_merged());
  presenter_.set_healthy_voters(
      arbiter_.get_leader_link().is_leader_reachable() ? request.healthy_voters : VoterSet());
  load_.set_min_cutoff_advance(request.min_cutoff_advance);
  if (request.is_paced && arbiter_.get_leader_link().is_leader_reachable()) load_.observe_pacing();
  if (presenter_.close_due_ticks(request.out_of_service) &&
      presenter_.get_surface_statuses() != reported_statuses_)
    next_status_time_ = context_.now;
  if (log_.store.has_pending_release()) store_released();
  // The leader's report leaves before the messages to the players.
  if (const auto decision = arbiter_.poll()) presenter_.update_players(*decision);
  report_to_voters();
  if (log_.get_complete_entries() != nullptr)
    log_.snapshot_writer.poll(log_.feed.get_snapshots(), log_.store);
  load_.count_messages(std::ssize(context_.outbox));
}

void Sink::report_to_voters() {
  if (const std::pair membership(context_.sink_round.position, is_presenting());
      log_.is_paired && std::exchange(reported_membership_, membership) != membership)
    next_status_time_ = context_.now;
  if (context_.check_interval(next_media_report_time_, kMediaReportInterval))
    media_table_.send_pages(list_status_receivers(), context_.rig.get_pair(context_.id));
  if (context_.check_interval(next_status_time_, kStatusInterval)) {
    // On hosts that stall, the status changes on every tick. Other pairs only display it.
    auto receivers = list_status_receivers();
    if (context_.now < other_pairs_status_time_ + (kStatusInterval / 2)) {
      std::erase_if(receivers, [&rig = context_.rig, this](NodeId node) {
        return rig.is_sink(node) && node != rig.get_partner_sink(context_.id);
      });
    } else {
      other_pairs_status_time_ = context_.now;
    }
    context_.multicast_message(receivers, presenter_.make_output_report(), Delivery::kDeferred);
    send_status(receivers);
  }
}

bool Sink::store_released() {
  return log_.store.store_released(log_.get_complete_entries(), clock_.is_running()
                                                                    ? clock_.get_bound()
                                                                    : log_.store.get_clock_bound());
}

SinkStatus Sink::make_status() const {
  return {log_.store.get_release(),
          std::max({arbiter_.get_leader_link().get_request().round.term,
                    log_.entries.get_last_position().term, context_.sink_round.position.term}),
          arbiter_.can_run_cues(),
          recorder_.is_failing(),
          presenter_.get_surface_statuses(),
          clock_.is_running() ? clock_.to_show_time(context_.now) : ShowTime(),
          log_.store.get_mute(),
          arbiter_.get_release_margin(),
          log_.store.get_registers().digest,
          presenter_.get_recent_misses(),
          log_.store.is_failing(),
          context_.sink_round,
          log_.is_paired ? log_.store.get_member_marker().state.id : Incarnation(),
          log_.is_paired ? presenter_.get_first_presented_tick() : ShowFrame()};
}

void Sink::send_status(std::span<const NodeId> receivers) {
  auto status = make_status();
  reported_statuses_ = status.surfaces;
  context_.multicast_message(receivers, std::move(status));
}

std::vector<NodeId> Sink::list_status_receivers() const {
  auto nodes = context_.rig.list_voters_and_sinks();
  std::erase(nodes, context_.id);
  return nodes;
}

ClusterStatus Sink::get_status() const {
  const auto& request = arbiter_.get_leader_link().get_request();
  ClusterStatus status{.presenting = is_presenting(),
                       .frame_log_failing = recorder_.is_failing(),
                       .cue_log_failing = log_.store.is_failing(),
                       .term = request.round.term,
                       .last_index = log_.entries.get_last_index(),
                       .release_index = log_.store.get_release().index,
                       .out_of_service = request.out_of_service,
                       .surfaces = presenter_.get_surface_statuses(),
                       .media_version = log_.timeline.get_state().media->version,
                       .players = media_table_.list_players(),
                       .mute = log_.store.get_mute(),
                       .release_margin = arbiter_.get_release_margin(),
                       .misses = presenter_.get_recent_misses()};
  if (is_presenting())
    status.outputs = presenter_.make_output_report().index_by_surface(context_.rig);
  status.clock_error = get_clock_error().value_or(Duration());
  if (clock_.is_running()) status.show_frame = presenter_.get_frame_at(context_.now);
  if (arbiter_.get_leader_link().is_leader_reachable()) {
    status.feed_stalled = arbiter_.is_feed_stalled();
    status.leader = request.leader;
    status.healthy_voters = request.healthy_voters;
  }
  if (log_.is_paired) merge_sink_statuses(status);
  status.derive_readiness(context_.rig, log_.is_paired || arbiter_.can_run_cues());
  return status;
}

void Sink::merge_sink_statuses(ClusterStatus& status) const {
  auto statuses = statuses_;
  statuses.set_status({context_.id, context_.incarnation}, make_status());
  statuses.receive_outputs(context_.id, presenter_.make_output_report());
  statuses.describe_sinks(status);
  const auto& merged = statuses.get_status();
  status.presenting = merged.presenting;
  status.frame_log_failing = merged.frame_log_failing;
  status.cue_log_failing = merged.cue_log_failing;
  status.surfaces = merged.surfaces;
  if (merged.presenting) status.outputs = statuses.get_outputs();
  status.release_margin = merged.release_margin;
  status.mute = merged.mute;
  status.misses = merged.misses;
}

bool Sink::can_supply_release() const {
  return log_.entries.contains(log_.store.get_release()) &&
         log_.feed.get_partial_index() == LogIndex();
}

}  // namespace cuelock
