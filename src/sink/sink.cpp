#include "sink/sink.h"

#include <algorithm>

#include "base/overloaded.h"
#include "sink/release_rule.h"

namespace cuelock {
namespace {

/// How long presentation waits for absent players: during a show, and when the whole rig starts.
constexpr Duration kRestartWarmUpTimeout = 50ms;
constexpr Duration kColdWarmUpTimeout = 2s;

/// The sink settles for a player's snapshot only if no node has sent it entries for this long.
constexpr Duration kSnapshotDelay = 50ms;
constexpr Duration kStatusInterval = 100ms;
/// When lost releases and records are repaired, as percentages of a tick before its deadline.
constexpr std::array kRepairPercentages{50, 32, 16};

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
                [this](const TimedRequest& request) { confirmations_.add_request(request); }),
      switcher_(context),
      players_(context),
      media_table_(context),
      leader_link_(context),
      announcer_(context, players_, switcher_, confirmations_) {}

void Sink::receive_message(const Origin& origin, const Message& message) {
  const auto release = store_.get_release();
  std::visit(Overloaded{
                 [&](const FrameRecord& record) { handle_record(origin, record); },
                 [&](const PlayerReport& report) { handle_report(origin, report); },
                 [&](const ReleaseRequest& request) {
                   leader_link_.receive_request(origin.node, request);
                   feed_.get_fetcher().announce_position(origin.node, request.limit);
                 },
                 [&](const FeedUpdate& update) {
                   if (!update.slice.entries.empty() && log_.can_attach(update.slice.previous))
                     feed_time_ = context_.now;
                   feed_.receive_update(origin.node, update, release);
                 },
                 [&](const FetchRequest& request) {
                   // Voters take the entries up to `release` for committed.
                   if (log_.contains(release))
                     feed_.get_server().serve_fetch(origin.node, request, release);
                 },
                 [&](const Snapshot& snapshot) {
                   if (!presenting_ && context_.now - feed_time_ > kSnapshotDelay)
                     feed_.receive_snapshot(snapshot);
                 },
                 [&](const MediaReport& report) { media_table_.merge_report(report); },
                 [&](const ClockProbe& probe) { clock_.answer_probe(origin, probe); },
                 [&](const ClockReply& reply) { clock_.receive_reply(origin, reply); },
                 [](const auto&) {},
             },
             message);
}

void Sink::handle_record(const Origin& origin, const FrameRecord& record) {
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

void Sink::poll() {
  const bool was_running = clock_.is_running();
  clock_.poll();
  feed_.poll(store_.get_release());
  follow_log();
  if (clock_.is_running()) {
    if (!was_running) start_ticks();
    close_due_ticks();
    release_entries();
    const auto release = store_.get_release();
    const auto limit = leader_link_.get_request().limit;
    announcer_.poll(log_.contains(limit) ? std::max(limit, release) : release, release);
    repair_losses();
    report_to_voters();
  }
}

void Sink::start_ticks() {
  tick_start_time_ = context_.now;
  open_tick_ = get_frame_at(context_.now) + 1;
  // A fence rises by at most 2 per tick, so no earlier incarnation has leased a higher epoch.
  const bool is_first_start = clock_.to_show_time(context_.now) == ShowTime();
  switcher_.reset_fences(Epoch(is_first_start ? 0 : 2 * open_tick_.value));
}

void Sink::follow_log() {
  timeline_.follow_log(has_current_release() ? store_.get_release().index : LogIndex());
  confirmations_.forget_decided(timeline_.get_decided_index());
}

void Sink::close_due_ticks() {
  while (context_.check_deadline(get_tick_deadline())) {
    if (!presenting_ && has_current_release() && is_warm_up_over()) {
      context_.record_event("presentation_started");
      presenting_ = true;
    }
    const auto presented =
        presenting_ ? present_tick(context_.now - get_tick_deadline()) : SurfaceSet();
    confirmations_.close_tick(open_tick_, presented, switcher_.get_dark_surfaces());
    switcher_.discard_tick(open_tick_);
    store_.store_released(log_, clock_.get_bound());
    announcer_.start_tick();
    ++open_tick_;
    repair_count_ = 0;
  }
}

bool Sink::is_warm_up_over() {
  warm_up_start_ = std::min(warm_up_start_, context_.now);
  const auto timeout = clock_.is_show_in_progress() ? kRestartWarmUpTimeout : kColdWarmUpTimeout;
  const auto delivered =
      switcher_.find_delivered(open_tick_, timeline_.advance_to(open_tick_).history);
  return context_.now - warm_up_start_ >= timeout || confirmations_.has_cue_at(open_tick_) ||
         std::ranges::count(delivered, true) == std::ssize(context_.rig.list_nodes(Role::kPlayer));
}

SurfaceSet Sink::present_tick(Duration lateness) {
  const auto release = store_.get_release();
  store_.write_marker(release, open_tick_);
  const auto previous_statuses = switcher_.get_statuses();
  auto records = switcher_.close_tick(open_tick_, timeline_.advance_to(open_tick_).history,
                                      lateness > context_.rig.frame_rate.get_period());
  if (switcher_.get_statuses() != previous_statuses) next_status_time_ = context_.now;

  SurfaceSet presented;
  for (const auto& record : records) {
    if (record.verdict == Verdict::kPresented)
      presented.insert(context_.rig.get_surface(record.player));
  }
  // A report that arrived before its player was ready is not repeated.
  for (const auto surface : presented.to_vector()) {
    confirmations_.confirm_adoption(surface, players_.get_adopted_index(surface, log_),
                                    get_frame_at(context_.now) + 2);
  }
  recorder_.record_tick({open_tick_, context_.now, lateness, release.index, std::move(records)});
  return presented;
}

void Sink::repair_losses() {
  const auto previous_count = repair_count_;
  const auto period = context_.rig.frame_rate.get_period();
  while (repair_count_ < kRepairPercentages.size() &&
         context_.check_deadline(get_tick_deadline() -
                                 period * kRepairPercentages.at(repair_count_) / 100)) {
    ++repair_count_;
  }
  if (repair_count_ == previous_count) return;
  announcer_.repeat_release(repair_count_ == kRepairPercentages.size());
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
  store_.write_marker(*release, open_tick_ - 1);
  follow_log();
}

void Sink::report_to_voters() {
  const auto& request = leader_link_.get_request();
  const auto release = store_.get_release();
  leader_link_.send_report(
      {request.round, context_.incarnation, clock_.get_bound().era, presenting_, release,
       has_current_release() ? confirmations_.get_outcome(request.decided_index, release.index)
                             : Outcome(),
       get_dark_surfaces()});
  if (context_.check_interval(next_media_report_time_, kMediaReportInterval))
    media_table_.send_to_voters();
  if (context_.check_interval(next_status_time_, kStatusInterval)) {
    context_.multicast_message(
        context_.rig.list_nodes(Role::kVoter),
        SinkStatus{release, std::max(request.round.term, log_.get_last_position().term),
                   presenting_, recorder_.is_failing(), announcer_.get_surface_statuses(),
                   clock_.to_show_time(context_.now)});
  }
}

ClusterStatus Sink::get_status() const {
  const auto& request = leader_link_.get_request();
  ClusterStatus status{.presenting = presenting_,
                       .frame_log_failing = recorder_.is_failing(),
                       .term = request.round.term,
                       .last_index = log_.get_last_index(),
                       .release_index = store_.get_release().index,
                       .out_of_service = request.out_of_service,
                       .surfaces = announcer_.get_surface_statuses(),
                       .media_version = timeline_.get_state().media.version,
                       .players = media_table_.list_players()};
  if (clock_.is_running()) status.show_frame = get_frame_at(context_.now);
  if (leader_link_.is_leader_reachable()) {
    status.leader = request.leader;
    status.healthy_voters = request.healthy_voters;
  }
  status.derive_readiness(context_.rig, true);
  return status;
}

bool Sink::has_current_release() const {
  return store_.get_marked_tick() && log_.contains(store_.get_release());
}

SurfaceSet Sink::get_dark_surfaces() const {
  if (presenting_) return switcher_.get_dark_surfaces();
  // Presentation may be waiting for a release, which a surface without players must not block.
  return context_.now - tick_start_time_ < kDarkDelay ? SurfaceSet()
                                                      : players_.find_unready_surfaces();
}

ShowFrame Sink::get_frame_at(LocalTime time) const {
  return context_.rig.frame_rate.get_frame_at(clock_.to_show_time(time));
}

LocalTime Sink::get_tick_deadline() const {
  return clock_.to_local_time(context_.rig.frame_rate.get_frame_start(open_tick_));
}

}  // namespace cuelock
